// The network file: docs/protocol.md, section 4.

import { hex } from "@scure/base";
import { soundKey, validRoster } from "./quorum.js";
import { checkTerms, revise, Revision, revisionID, Terms } from "./revision.js";
import { atMost, bytes, type Decoded, digest, encode, Hash, type Hex, list, must, struct, time, uint, utf8, zeros } from "./wire.js";

/** The most nodes that a census may list. */
const maxNodes = 1024;

// Text stays bytes, since it is hashed and need not be UTF-8.
export const Node = struct({ key: Hash, endpoint: bytes(128), api: bytes(128), address: Hash, expires: time });
export type Node = Decoded<typeof Node>;

export const Census = struct({ members: list(Node, 32), reserves: list(Node, maxNodes) });
export type Census = Decoded<typeof Census>;

const small = atMost(64);
export const Params = struct({
  lifetime: uint, renewal: uint, grace: uint, skew: uint, silence: uint, batch: uint,
  min_seats: small, max_seats: small, split_seats: small,
});

const Founding = struct({ name: bytes(Infinity), params: Params, founded: time, founders: Census, first: Terms });

/** What a client needs of a network file. Times are in milliseconds. */
export interface Network {
  id: Hex;
  name: string;
  founded: number;
  founders: Census;
  /** In order, from the first. */
  revisions: (Revision & { id: Hex })[];
  lifetime: number;
  renewal: number;
  grace: number;
  skew: number;
  /** The longest that unread mail is kept after its stream has closed, or 0 for until it is acknowledged. */
  maxSeats: number;
}

/** Reads a network file. It is the root of all trust, so it must come from somewhere that the user trusts. */
export function parseNetwork(text: string): Network {
  const parsed = JSON.parse(text.trimStart()); // which drops a byte order mark
  const version = parsed?.version;
  must([2, 3, 4].includes(version), `the network file has version ${version}, and this client reads versions 2 to 4`);
  const file = fields(parsed, "version", "name", "founded", "params", "founders", "revisions");
  const params = parseParams(file.params);
  const founded = Date.parse(file.founded);
  must(founded >= 0, "the network file does not say when it was founded");
  const founders = { members: (file.founders as unknown[]).map(parseFounder), reserves: [] };
  must(validRoster(founders.members.map(({ key }) => key)), "the founders are no valid roster");
  must(founders.members.every(({ key }) => soundKey(key)), "a founder's key is not sound");
  const [first, ...later] = (file.revisions as unknown[]).map(parseRevision);
  must(first && first.signatures.length === 0, "the network file must have a first revision, without signatures");
  checkTerms({ founders }, first);
  const { name } = file;
  const id = digest(zeros, "network", Founding, { name: utf8(name), params, founded, founders, first });
  const founding: Network = {
    id, name, founded, founders,
    revisions: [{ ...first, id: revisionID({ id }, first) }],
    lifetime: Number(params.lifetime) / 1e6, renewal: Number(params.renewal) / 1e6,
    grace: Number(params.grace) / 1e6,
    skew: Number(params.skew) / 1e6,
    maxSeats: params.max_seats,
  };
  return later.reduce((network, revision) => revise(network, revision)!, founding); // there is no rival, since the numbers are in order
}

function fields<N extends string>(value: unknown, ...names: N[]): Record<N, any> {
  must(typeof value === "object" && value !== null, "the network file lacks an object");
  for (const name of Object.keys(value)) must(names.includes(name as N), `the network file has the unknown field ${name}`);
  return value as Record<N, any>;
}

function parseFounder(value: unknown): Node {
  const { key, endpoint, api = "", address } = fields(value, "key", "endpoint", "api", "address");
  return { key: key.toLowerCase(), endpoint: utf8(endpoint), api: utf8(api), address: address.toLowerCase(), expires: 0 };
}

function parseRevision(value: unknown, index: number): Revision {
  const r = fields(
    value, "number", "expires", "retires", "threshold", "anchors", "offline_threshold", "offline", "least_wire",
    "admission", "logs", "register", "signatures",
  );
  must(r.number === index + 1, "the network file's revisions must be numbered in order");
  must([undefined, true, false].includes(r.register), "a revision's register must be true or false");
  const revision = {
    number: BigInt(r.number), expires: Date.parse(r.expires), retires: Date.parse(r.retires),
    anchors: (r.anchors as unknown[]).map(parseAnchor), threshold: r.threshold,
    offline: (r.offline as string[]).map((key) => key.toLowerCase()), offlineThreshold: r.offline_threshold,
    leastWire: r.least_wire ?? 0, admission: hex.decode(r.admission ?? ""),
    ...(r.logs && { logs: (r.logs as unknown[]).map(parseLogHead) }),
    ...(r.register && { register: true }),
    signatures: ((r.signatures ?? []) as unknown[]).map(parseSignature),
  };
  encode(Revision, revision); // which throws if anything is out of range
  return revision;
}

function parseAnchor(value: unknown): Revision["anchors"][0] {
  const { signer, key, endpoint, api = "" } = fields(value, "signer", "key", "endpoint", "api");
  return { signer: signer.toLowerCase(), key: key.toLowerCase(), endpoint: utf8(endpoint), api: utf8(api) };
}

function parseLogHead(value: unknown): { size: number; root: Hex } {
  const { size, root } = fields(value, "size", "root");
  return { size, root: root.toLowerCase() };
}

function parseSignature(value: unknown): Revision["signatures"][0] {
  const { key, signature } = fields(value, "key", "signature");
  return { key: key.toLowerCase(), signature: signature.toLowerCase() };
}

function parseParams(value: unknown): Decoded<typeof Params> {
  const durations = ["lifetime", "renewal", "grace", "skew", "silence", "batch"] as const;
  const params = fields(value, ...durations, "min_seats", "max_seats", "split_seats");
  return { ...params, ...Object.fromEntries(durations.map((name) => [name, nanoseconds(params[name] ?? "")])) };
}

const units: Record<string, number> = { h: 3600e9, m: 60e9, s: 1e9, ms: 1e6, us: 1e3, µs: 1e3, ns: 1 };

function nanoseconds(duration: string): bigint {
  const terms = [...String(duration).matchAll(/(\d+)(?:\.(\d+))?(ms|us|µs|ns|h|m|s)/g)];
  must(terms.length > 0 && terms.map(([term]) => term).join("") === duration, `${duration} is no duration`);
  return terms.reduce(
    (sum, [, whole, fraction = "", unit]) => sum + (BigInt(whole + fraction) * BigInt(units[unit!]!)) / 10n ** BigInt(fraction.length),
    0n,
  );
}
