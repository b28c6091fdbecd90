// Revisions of the network file: docs/protocol.md, section 4.

import { Roster, signedBy, soundKey, validRoster } from "./quorum.js";
import {
  atMost, bytes, type Codec, convert, type Decoded, digest, Hash, type Hex, list, must, Signature, struct, time, uint,
} from "./wire.js";

/** The most revisions in one answer. */
export const maxRevisions = 32;

const Anchor = struct({ signer: Hash, key: Hash, endpoint: bytes(128), api: bytes(128) });

/** These are added to the threshold in the encoding of terms that list logs, and of those that keep the register. */
const [hasLogs, hasRegister] = [64, 128];

const Fields = struct({
  number: uint, expires: time, retires: time, anchors: list(Anchor, 32), threshold: atMost(hasRegister + hasLogs + 32),
  offline: Roster, offlineThreshold: atMost(32), leastWire: atMost(65535), admission: bytes(4096),
});

/** The heads of the anchors' logs of stamps, which a revision seals. */
const Logs = list(struct({ size: atMost(2 ** 40), root: Hash }), 32);

export type Terms = Decoded<typeof Fields> & { logs?: Decoded<typeof Logs>; register?: boolean };
export const Terms: Codec<Terms> = {
  read(from) {
    const fields = Fields.read(from);
    const threshold = fields.threshold % hasLogs;
    must(threshold <= 32, "the threshold is too large");
    const terms = { ...fields, threshold, ...(fields.threshold >= hasRegister && { register: true }) };
    if (!(fields.threshold & hasLogs)) return terms;
    const logs = Logs.read(from);
    must(logs.length > 0, "the list of logs is empty");
    return { ...terms, logs };
  },
  write(to, { logs = [], register, ...fields }) {
    must(fields.threshold <= 32, "the threshold is too large");
    Fields.write(to, { ...fields, threshold: fields.threshold + (logs.length > 0 ? hasLogs : 0) + (register ? hasRegister : 0) });
    if (logs.length > 0) Logs.write(to, logs);
  },
};

export const Endorsement = struct({ key: Hash, signature: Signature });

export const Revision = convert(
  struct({ terms: Terms, signatures: list(Endorsement, 64) }),
  ({ terms, signatures }) => ({ ...terms, signatures }),
  ({ signatures, ...terms }) => ({ terms, signatures }),
);
export type Revision = Decoded<typeof Revision>;

/** The part of a network that its revisions need. */
interface Revised {
  id: Hex;
  founders: { members: { key: Hex }[] };
  revisions: (Revision & { id: Hex })[];
}

export const revisionID = (network: Pick<Revised, "id">, revision: Terms): Hex => digest(network.id, "revision", Terms, revision);

export const latest = ({ revisions }: Revised) => revisions.at(-1)!;

/** The URLs of the anchors' APIs. */
export const anchorAPIs = (network: Revised): string[] => latest(network).anchors.map(({ api }) => new TextDecoder().decode(api));

/** Checks what does not depend on who has signed. */
export function checkTerms({ founders }: Pick<Revised, "founders">, { anchors, threshold, offline, offlineThreshold, register }: Terms): void {
  const most = (needed: number, of: Hex[]) => validRoster(of) && 2 * needed > of.length && needed <= of.length;
  const [signers, nodes] = [anchors.map(({ signer }) => signer), anchors.map(({ key }) => key)];
  must(most(threshold, signers) && validRoster(nodes), "anchors must be distinct, and a checkpoint must need most of them");
  must(!register || 3 * threshold > 2 * signers.length, "with the register, a checkpoint must need over two thirds of the anchors");
  must(most(offlineThreshold, offline), "offline keys must be distinct, and a revision must need most of them");
  must([...nodes, ...signers, ...offline].every(soundKey), "an anchor's or an offline key is not sound");
  const nodeKeys = new Set([...founders.members.map(({ key }) => key), ...nodes]);
  must(validRoster([...nodeKeys, ...signers, ...offline]), "node keys, anchors' keys and offline keys must all differ");
  must(anchors.every(({ endpoint, api }) => isUTF8(endpoint) && isUTF8(api)), "an anchor's endpoint or API is not UTF-8");
}

function isUTF8(text: Uint8Array): boolean {
  try {
    new TextDecoder("utf-8", { fatal: true }).decode(text);
    return true;
  } catch {
    return false;
  }
}

/** Returns the network with its next revision, or as it is if it holds that, or nothing for a rival. An invalid one throws an InvalidError. */
export function revise<N extends Revised>(network: N, revision: Revision): N | undefined {
  const id = revisionID(network, revision);
  if (network.revisions.some((held) => held.id === id)) return network;
  const before = network.revisions.find(({ number }) => number + 1n === revision.number);
  must(before, `revision ${revision.number} does not follow revision ${latest(network).number}`);
  for (const { offline, offlineThreshold } of [before, revision]) {
    const signatures = offline.flatMap((key) => revision.signatures.find((each) => each.key === key) ?? []);
    must(signatures.length >= offlineThreshold, `too few offline keys have signed revision ${revision.number}`);
    must(signatures.every(({ key, signature }) => signedBy(key, id, signature)), `a signature of revision ${revision.number} is wrong`);
  }
  checkTerms(network, revision);
  return before === latest(network) ? { ...network, revisions: [...network.revisions, { ...revision, id }] } : undefined;
}

/** Returns when the anchors of a revision stop counting. */
export function endOf({ revisions }: Revised, { number, expires }: Terms): number {
  return Math.min(expires, ...revisions.filter((later) => later.number > number).map(({ retires }) => retires));
}

/** Returns a revision if its checkpoints count: it is known, has not expired, and no later one has retired it. */
export function inForce({ revisions }: Revised, now: number, id: Hex): Terms | undefined {
  const found = revisions.find((revision) => revision.id === id);
  if (!found || now >= found.expires) return undefined;
  return revisions.some(({ number, retires }) => number > found.number && now >= retires) ? undefined : found;
}
