// Keys, links and proofs, and the checks that need no memory: docs/protocol.md, sections 5 and 6.

import { Census, maxNodes, type Network, Node } from "./network.js";
import { Prefix, side } from "./prefix.js";
import { Certificate, checkCertificate, differing, Roster, Seats, validRoster } from "./quorum.js";
import {
  atMost, type Codec, type Decoded, digest, Hash, type Hex, lastTime, list, must, oneOf, optional, type Reader, Signature, struct, time, uint, zeros,
} from "./wire.js";

/** A section this deep cannot split. */
const maxDepth = 32;

/** The most heads, and the most tips, that a Known may list. */
export const maxKnown = 1024;

export const Key = struct({ prefix: Prefix, generation: uint, birth: time, roster: Roster, census: Hash, origins: list(Hash, 2), pledge: Hash });
export type Key = Decoded<typeof Key>;

export const Ref = struct({ prefix: Prefix, generation: uint, id: Hash });
export type Ref = Decoded<typeof Ref>;

/** A key with its ID, which makes it its own Ref. */
export type NamedKey = Key & Ref;

const Diff = struct({ kept: Seats, added: Roster, census: Hash });
type Diff = Decoded<typeof Diff>;

const Half = struct({ pledge0: Hash, pledge1: Hash, ready: list(Node, maxNodes), others: list(Node, maxNodes) });
export type Half = Decoded<typeof Half>;

const Opening = struct({ parent: Hash, kind: oneOf("renew", "change", "commit", "split", "merge"), birth: time });
const diffCount = { renew: 0, change: 1, commit: 1, split: 2, merge: 0 };

export type Statement = Decoded<typeof Opening> & { diffs: Diff[]; half?: Half };
export const Statement: Codec<Statement> = {
  read(from) {
    const opening = Opening.read(from);
    const diffs = Array.from({ length: diffCount[opening.kind] }, () => Diff.read(from));
    return { ...opening, diffs, half: opening.kind === "merge" ? Half.read(from) : undefined };
  },
  write(to, statement) {
    Opening.write(to, statement);
    for (const diff of statement.diffs) Diff.write(to, diff);
    if (statement.half) Half.write(to, statement.half);
  },
};

export const Link = struct({ statement: Statement, certificate: Certificate });
export type Link = Decoded<typeof Link>;

const [wholeLink, shortRenewal, shortChange] = [0, 1, 2];
const Form = atMost(shortChange + 32);

/** How a link of a proof is written after another. */
function formOf({ statement: { parent, kind, birth, diffs }, certificate }: Link, before?: Link): number {
  if (!before || parent !== zeros || birth < before.statement.birth || !certificate.key) return wholeLink;
  return kind === "renew" ? shortRenewal : kind === "change" ? shortChange + diffs[0]!.added.length : wholeLink;
}

/** The seats that the last link with a Diff kept. */
const lastKept = (links: Link[]) => links.findLast((link) => link.statement.diffs.length > 0)?.statement.diffs[0]!.kept ?? [];

function readShort(from: Reader, form: number, earlier: Link[]): Link {
  const before = earlier.at(-1)!;
  const birth = before.statement.birth + atMost(lastTime - before.statement.birth).read(from);
  const diffs = form === shortRenewal ? [] : [{
    kept: differing(Seats.read(from), lastKept(earlier)),
    added: Array.from({ length: form - shortChange }, () => Hash.read(from)),
    census: Hash.read(from),
  }];
  const signers = differing(Seats.read(from), before.certificate.signers);
  return {
    statement: { parent: zeros, kind: form === shortRenewal ? "renew" : "change", birth, diffs, half: undefined },
    certificate: { signers, joint: true, key: Hash.read(from), signatures: [Signature.read(from)] },
  };
}

function writeShort(to: number[], { statement, certificate }: Link, earlier: Link[]): void {
  const before = earlier.at(-1)!;
  time.write(to, statement.birth - before.statement.birth);
  for (const { kept, added, census } of statement.diffs) {
    Seats.write(to, differing(kept, lastKept(earlier)));
    for (const hash of [...added, census]) Hash.write(to, hash);
  }
  Seats.write(to, differing(certificate.signers, before.certificate.signers));
  Hash.write(to, certificate.key!);
  Signature.write(to, certificate.signatures[0]!);
}

const Count = atMost(128);

/** The links of a proof. One whose parent is zeros follows from the link before. */
const Page: Codec<Link[]> = {
  read(from) {
    const links: Link[] = [];
    for (let left = Count.read(from); left > 0; left--) {
      const form = Form.read(from);
      const link = form === wholeLink || links.length === 0 ? Link.read(from) : readShort(from, form, links);
      must(form === formOf(link, links.at(-1)), "a link is not in its shortest form");
      links.push(link);
    }
    return links;
  },
  write(to, links) {
    Count.write(to, links.length);
    links.forEach((link, at) => {
      const form = formOf(link, links[at - 1]);
      Form.write(to, form);
      if (form === wholeLink) Link.write(to, link);
      else writeShort(to, link, links.slice(0, at));
    });
  },
};

const Bare = struct({ prefix: Prefix, generation: uint, roster: Roster });
const Particulars = struct({ birth: time, census: Hash, origins: list(Hash, 2), pledge: optional(Hash) });

/** A key as a vouch spells it. Nodes send each other bare ones, which start no trail here. */
const Signer: Codec<Key> = {
  read(from) {
    const bare = Bare.read(from);
    if (bare.roster.length === 0) return { ...bare, birth: 0, census: zeros, origins: [], pledge: zeros };
    const rest = Particulars.read(from);
    must(rest.pledge !== zeros, "an empty pledge");
    return { ...bare, ...rest, pledge: rest.pledge ?? zeros };
  },
  write(to, key) {
    Bare.write(to, key);
    if (key.roster.length > 0) Particulars.write(to, { ...key, pledge: pledged(key) ? key.pledge : undefined });
  },
};

export const Vouch = struct({ by: Signer, for: Ref, certificate: Certificate });
export type Vouch = Decoded<typeof Vouch>;

export const Checkpoint = struct({ for: Ref, certificate: Certificate });
export type Checkpoint = Decoded<typeof Checkpoint>;

export const Proof = struct({ links: Page, trail: list(Vouch, 32), checkpoint: optional(Checkpoint), widen: optional(Prefix) });
export type Proof = Decoded<typeof Proof>;

export const Known = struct({ scope: Prefix, heads: list(Ref, maxKnown), tips: list(Ref, maxKnown) });
export type Known = Decoded<typeof Known>;

export const Fork = struct({ key: Key, first: Link, second: Link });
export type Fork = Decoded<typeof Fork>;

export const named = (network: Network, key: Key): NamedKey => ({ ...key, id: digest(network.id, "key", Key, key) });

export const names = (ref: Ref, key: Ref): boolean => ref.id === key.id && ref.prefix === key.prefix && ref.generation === key.generation;

export const pledged = (key: Key): boolean => key.pledge !== zeros;

export const censusDigest = (network: Network, census: Census): Hex => digest(network.id, "census", Census, census);

export const linkDigest = (network: Network, link: Link): Hex => digest(network.id, "link", Statement, link.statement);

export const checkpointDigest = (network: Network, checkpoint: Checkpoint): Hex => digest(network.id, "checkpoint", Ref, checkpoint.for);

export function vouchDigest(network: Network, vouch: Vouch): Hex {
  return digest(network.id, "vouch", struct({ by: Hash, for: Ref }), { by: named(network, vouch.by).id, for: vouch.for });
}

function seated(network: Network, census: Census): Pick<Key, "roster" | "census" | "pledge"> {
  return { roster: census.members.map(({ key }) => key), census: censusDigest(network, census), pledge: zeros };
}

export function firstKey(network: Network): NamedKey {
  return named(network, { prefix: "", generation: 0n, birth: network.founded, origins: [], ...seated(network, network.founders) });
}

/** Checks a link against the key that it names as its parent. */
export function checkLink(network: Network, parent: Key, link: Link): void {
  const { kind, birth, diffs, half } = link.statement;
  must(birth >= parent.birth, "a link is older than its parent");
  if (kind === "split") must(!pledged(parent) && parent.prefix.length < maxDepth, "this key cannot split");
  if (kind === "commit") must(!pledged(parent) && parent.prefix !== "", "this key cannot commit to a merge");
  if (half) {
    must(pledged(parent) && parent.pledge === [half.pledge0, half.pledge1][side(parent.prefix)], "a merge does not honour the key's pledge");
    must(half.ready.length > 0, "a merge has nobody ready");
  }
  for (const diff of diffs) {
    must(diff.kept.every((seat) => seat < parent.roster.length), "a link keeps a seat that does not exist");
    const roster = rosterAfter(parent, diff);
    must(validRoster(roster) && roster.length <= network.maxSeats, "a link makes an invalid roster");
  }
  checkCertificate(link.certificate, parent.roster, linkDigest(network, link));
}

const rosterAfter = (parent: Key, diff: Diff) => [...diff.kept.map((seat) => parent.roster[seat]!), ...diff.added];

/** The keys that a valid link makes alone: none if it is half of a merge. */
export function children(network: Network, parent: Key, link: Link): NamedKey[] {
  const { kind, birth, diffs } = link.statement;
  const origin = linkDigest(network, link);
  const child = { ...parent, generation: parent.generation + 1n, birth, origins: [origin] };
  if (kind === "renew") return [named(network, child)];
  return diffs.map((diff, bit) =>
    named(network, {
      ...child,
      prefix: kind === "split" ? parent.prefix + bit : parent.prefix,
      roster: rosterAfter(parent, diff),
      census: diff.census,
      pledge: kind === "commit" ? origin : parent.pledge,
    }),
  );
}

export const Step = struct({ parent: Key, link: Link });
export type Step = Decoded<typeof Step>;

/** The key that two valid links make together, if they are the halves of one merge. */
export function merged(network: Network, a: Step, b: Step): NamedKey | undefined {
  const [zero, one] = side(a.parent.prefix) === 0 ? [a, b] : [b, a];
  const [left, right] = [zero.link.statement.half, one.link.statement.half];
  const prefix = zero.parent.prefix.slice(0, -1);
  if (!left || !right || zero.parent.prefix !== prefix + "0" || one.parent.prefix !== prefix + "1") return undefined;
  if (left.pledge0 !== right.pledge0 || left.pledge1 !== right.pledge1) return undefined;

  const taken = new Set<Hex>();
  const ready = interleave(left.ready, right.ready, taken);
  const all = [...ready, ...interleave(left.others, right.others, taken)].slice(0, maxNodes);
  const seats = Math.min(ready.length, network.maxSeats);
  return named(network, {
    prefix,
    generation: (zero.parent.generation > one.parent.generation ? zero : one).parent.generation + 1n,
    birth: Math.max(zero.link.statement.birth, one.link.statement.birth),
    origins: [linkDigest(network, zero.link), linkDigest(network, one.link)],
    ...seated(network, { members: all.slice(0, seats), reserves: all.slice(seats) }),
  });
}

function interleave(left: Node[], right: Node[], taken: Set<Hex>): Node[] {
  const nodes: Node[] = [];
  for (let at = 0; at < Math.max(left.length, right.length); at++) {
    for (const node of [left[at], right[at]]) {
      if (!node || taken.has(node.key)) continue;
      taken.add(node.key);
      nodes.push(node);
    }
  }
  return nodes;
}

export function checkCheckpoint(network: Network, checkpoint: Checkpoint): void {
  const anchors = network.anchors.map(({ key }) => key);
  checkCertificate(checkpoint.certificate, anchors, checkpointDigest(network, checkpoint), network.threshold);
}

/** Checks evidence of a fork, and returns the members who signed both links. */
export function checkFork(network: Network, { key, first, second }: Fork): Hex[] {
  must(validRoster(key.roster), "a fork's key has an invalid roster");
  must(linkDigest(network, first) !== linkDigest(network, second), "a fork's links are the same");
  for (const link of [first, second]) {
    must(link.statement.parent === named(network, key).id, "a fork's link is from another key");
    checkCertificate(link.certificate, key.roster, linkDigest(network, link));
  }
  return key.roster.filter((_, seat) => [first, second].every((link) => link.certificate.signers.includes(seat)));
}
