// Keys, links and proofs, and the checks that need no memory: docs/protocol.md, sections 5 and 6.

import { hex } from "@scure/base";
import { Census, type Network } from "./network.js";
import { addressUnder, Prefix, side } from "./prefix.js";
import { Certificate, checkCertificate, differing, Roster, Seats, validRoster } from "./quorum.js";
import { inForce, latest } from "./revision.js";
import { rootOf } from "./stamp.js";
import { Path, valueAt } from "./tree.js";
import {
  atMost, bool, type Codec, type Decoded, digest, encode, Hash, type Hex, InvalidError, lastTime, list, must, oneOf, optional, type Reader, Signature, struct, time, uint, zeros,
  type Writer,
} from "./wire.js";

/** A section this deep cannot split. */
const maxDepth = 32;

/** The most heads, and the most tips, that a Known may list. */
export const maxKnown = 1024;

const Written = struct({ digest: Hash, absorbs: bool });

/** The link by which a section asked to merge or, if it absorbs, accepted. */
const Pledge: typeof Written = {
  read(from) {
    const pledge = Written.read(from);
    must(pledge.digest !== zeros, "an empty pledge");
    return pledge;
  },
  write: Written.write,
};

const [hasPledge, hasRefounded, hasRegister] = [1, 2, 4];
const Has = atMost(hasPledge | hasRefounded | hasRegister);

/** What few keys have. Mail that had its receipt before a section was `refounded` may be missing from it. `register` is a revision's number. */
const Rarities: Codec<{ pledge: Decoded<typeof Pledge> | undefined; refounded?: number; register?: bigint }> = {
  read(from) {
    const has = Has.read(from);
    const pledge = has & hasPledge ? Pledge.read(from) : undefined;
    const rare = has & hasRefounded ? { pledge, refounded: time.read(from) } : { pledge };
    if (!(has & hasRegister)) return rare;
    const register = uint.read(from);
    must(register > 0n, "an empty register");
    return { ...rare, register };
  },
  write(to, { pledge, refounded, register }) {
    Has.write(to, (pledge ? hasPledge : 0) | (refounded === undefined ? 0 : hasRefounded) | (register ? hasRegister : 0));
    if (pledge) Pledge.write(to, pledge);
    if (refounded !== undefined) time.write(to, refounded);
    if (register) uint.write(to, register);
  },
};

/** Adds to the first fields of a key those that follow its birth and roster. */
function withParticulars<T>(first: Codec<T>) {
  const second = struct({ census: Hash, root: Hash, origins: list(Hash, 2) });
  const whole: Codec<T & Decoded<typeof second> & Decoded<typeof Rarities>> = {
    read: (from) => ({ ...first.read(from), ...second.read(from), ...Rarities.read(from) }),
    write(to, key) {
      first.write(to, key);
      second.write(to, key);
      Rarities.write(to, key);
    },
  };
  return whole;
}

export const Key = withParticulars(struct({ prefix: Prefix, generation: uint, birth: time, roster: Roster }));
export type Key = Decoded<typeof Key>;

export const Ref = struct({ prefix: Prefix, generation: uint, id: Hash });
export type Ref = Decoded<typeof Ref>;

/** A key with its ID, which makes it its own Ref. */
export type NamedKey = Key & Ref;

const Diff = struct({ kept: Seats, added: Roster, census: Hash });
type Diff = Decoded<typeof Diff>;

const Half = struct({ pledge0: Hash, pledge1: Hash, yield: Hash });
export type Half = Decoded<typeof Half>;

const kinds = ["renew", "change", "split", "ask", "accept", "yield", "absorb", "refound"] as const;
type Kind = (typeof kinds)[number];

/** These are added to the kind of a statement that has `rebind`, and of a link that is `entered`. */
const [rebinds, isEntered] = [16, 32];
const MarkedKind = atMost(isEntered + rebinds + kinds.length - 1);
const diffCount = { renew: 0, change: 1, split: 2, ask: 1, accept: 1, yield: 0, absorb: 1, refound: 1 };

/** `rebind` is the children's register, or 0 for none. Without it they have their parent's. */
export type Statement = { parent: Hex; kind: Kind; birth: number; roots: Hex[]; diffs: Diff[]; half?: Half; under?: Hex; rebind?: bigint };

function readStatement(from: Reader): { statement: Statement; entered?: true } {
  const [parent, marked] = [Hash.read(from), MarkedKind.read(from)];
  const kind = kinds[marked % rebinds];
  must(kind, "the kind of link is unknown");
  must(marked < rebinds || kind !== "refound", "a refounding neither rebinds nor has an entry");
  must(!(marked & rebinds) || kind !== "yield", "a yield cannot rebind");
  const opening = { parent, kind, ...(marked & rebinds ? { rebind: uint.read(from) } : {}), birth: time.read(from) };
  const roots = Array.from({ length: kind === "split" ? 2 : 1 }, () => Hash.read(from));
  const diffs = Array.from({ length: diffCount[kind] }, () => Diff.read(from));
  const half = kind === "yield" || kind === "absorb" ? Half.read(from) : undefined;
  const statement = { ...opening, roots, diffs, half, ...(kind === "refound" && { under: Hash.read(from) }) };
  return marked >= isEntered ? { statement, entered: true } : { statement };
}

function writeStatement(to: Writer, statement: Statement, entered = false): void {
  Hash.write(to, statement.parent);
  MarkedKind.write(to, kinds.indexOf(statement.kind) + (statement.rebind === undefined ? 0 : rebinds) + (entered ? isEntered : 0));
  if (statement.rebind !== undefined) uint.write(to, statement.rebind);
  time.write(to, statement.birth);
  for (const root of statement.roots) Hash.write(to, root);
  for (const diff of statement.diffs) Diff.write(to, diff);
  if (statement.half) Half.write(to, statement.half);
  if (statement.under) Hash.write(to, statement.under);
}

export const Statement: Codec<Statement> = {
  read(from) {
    const { statement, entered } = readStatement(from);
    must(!entered, "only a link is entered");
    return statement;
  },
  write: (to, statement) => writeStatement(to, statement),
};

/** The certificate of a link that is `entered` is the register's entry, and not the members'. */
export type Link = { statement: Statement; certificate: Certificate; entered?: true };
export const Link: Codec<Link> = {
  read: (from) => ({ ...readStatement(from), certificate: Certificate.read(from) }),
  write(to, { statement, certificate, entered }) {
    writeStatement(to, statement, entered);
    Certificate.write(to, certificate);
  },
};

const [wholeLink, shortRenewal, shortChange] = [0, 1, 2];
const Form = atMost(shortChange + 32);

/** How a link of a proof is written after another. */
function formOf({ statement: { parent, kind, birth, diffs, rebind }, certificate, entered }: Link, previous?: Link): number {
  if (entered || rebind !== undefined) return wholeLink;
  if (!previous || parent !== zeros || birth < previous.statement.birth || !certificate.key) return wholeLink;
  return kind === "renew" ? shortRenewal : kind === "change" ? shortChange + diffs[0]!.added.length : wholeLink;
}

/** The seats that the last link with a Diff kept. */
const lastKept = (links: Link[]) => links.findLast((link) => link.statement.diffs.length > 0)?.statement.diffs[0]!.kept ?? [];

function readShort(from: Reader, form: number, earlier: Link[]): Link {
  const previous = earlier.at(-1)!;
  const birth = previous.statement.birth + atMost(lastTime - previous.statement.birth).read(from);
  const roots = [Hash.read(from)];
  const diffs = form === shortRenewal ? [] : [{
    kept: differing(Seats.read(from), lastKept(earlier)),
    added: Array.from({ length: form - shortChange }, () => Hash.read(from)),
    census: Hash.read(from),
  }];
  const signers = differing(Seats.read(from), previous.certificate.signers);
  return {
    statement: { parent: zeros, kind: form === shortRenewal ? "renew" : "change", birth, roots, diffs, half: undefined },
    certificate: { signers, joint: true, key: Hash.read(from), signatures: [Signature.read(from)] },
  };
}

function writeShort(to: Writer, { statement, certificate }: Link, earlier: Link[]): void {
  const previous = earlier.at(-1)!;
  time.write(to, statement.birth - previous.statement.birth);
  Hash.write(to, statement.roots[0]!);
  for (const { kept, added, census } of statement.diffs) {
    Seats.write(to, differing(kept, lastKept(earlier)));
    for (const hash of [...added, census]) Hash.write(to, hash);
  }
  Seats.write(to, differing(certificate.signers, previous.certificate.signers));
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
const Particulars = withParticulars(struct({ birth: time }));

/** A key as a vouch spells it. Nodes send each other bare ones, which start no trail here. */
const Signer: Codec<Key> = {
  read(from) {
    const bare = Bare.read(from);
    if (bare.roster.length === 0) return { ...bare, birth: 0, census: zeros, root: zeros, origins: [], pledge: undefined };
    return { ...bare, ...Particulars.read(from) };
  },
  write(to, key) {
    Bare.write(to, key);
    if (key.roster.length > 0) Particulars.write(to, key);
  },
};

export const Vouch = struct({ by: Signer, for: Ref, certificate: Certificate });
export type Vouch = Decoded<typeof Vouch>;

export const Checkpoint = struct({ for: Ref, under: Hash, certificate: Certificate });
export type Checkpoint = Decoded<typeof Checkpoint>;

/** Asks the anchors whether the machine's `time` is right, for a verifier whose own is `ahead`. */
export const Challenge = struct({ nonce: Hash, time, ahead: time });
export type Challenge = Decoded<typeof Challenge>;

/** Shows that a challenge is in a bundle, for which the anchors give one answer. */
export const Among = struct({ earliest: time, latest: time, path: list(Hash, 32) });
export type Among = Decoded<typeof Among>;

/** What a section's table says of a key. */
export const TableEntry = struct({ prefix: Prefix, generation: uint, id: Hash, birth: time });

const tableStatement = { by: Hash, entries: list(TableEntry, 128) };
export const TableCertificate = struct({ ...tableStatement, certificate: Certificate });
export type TableCertificate = Decoded<typeof TableCertificate>;

const Warrant = oneOf("anchors", "pledge", "root", "certificate");
const InRoot = struct({ under: Hash, path: Path });

/** A key that a proof gives without its chain. */
export interface Base {
  key: Key;
  warrant: Decoded<typeof Warrant>;
  inRoot?: Decoded<typeof InRoot>;
  certified?: TableCertificate;
}

const Base: Codec<Base> = {
  read(from) {
    const [key, warrant] = [Key.read(from), Warrant.read(from)];
    return { key, warrant, inRoot: warrant === "root" ? InRoot.read(from) : undefined, certified: warrant === "certificate" ? TableCertificate.read(from) : undefined };
  },
  write(to, { key, warrant, inRoot, certified }) {
    Key.write(to, key);
    Warrant.write(to, warrant);
    if (inRoot) InRoot.write(to, inRoot);
    if (certified) TableCertificate.write(to, certified);
  },
};

export const Proof = struct({ links: Page, trail: list(Vouch, 32), checkpoint: optional(Checkpoint), widen: optional(Prefix), bases: list(Base, 16) });
export type Proof = Decoded<typeof Proof>;

export const Known = struct({ scope: Prefix, heads: list(Ref, maxKnown), tips: list(Ref, maxKnown) });
export type Known = Decoded<typeof Known>;

export const Fork = struct({ key: Key, first: Link, second: Link });
export type Fork = Decoded<typeof Fork>;

/** The report of a key that is not on one line with an accepted one. It convinces nobody else. */
export const Rival = struct({ held: Ref, other: Ref, replaced: bool });
export type Rival = Decoded<typeof Rival>;

/** Orders the keys of one address. A forger can reach any generation, but no birth beyond the skew. */
export const before = (a: Key, b: Key): boolean => (a.birth === b.birth ? a.generation < b.generation : a.birth < b.birth);

export const named = (network: Network, key: Key): NamedKey => ({ ...key, id: digest(network.id, "key", Key, key) });

export const names = (ref: Ref, key: Ref): boolean => ref.id === key.id && ref.prefix === key.prefix && ref.generation === key.generation;

export const pledged = (key: Key): boolean => key.pledge !== undefined;

export const censusDigest = (network: Network, census: Census): Hex => digest(network.id, "census", Census, census);

export const linkDigest = (network: Network, link: Link): Hex => digest(network.id, "link", Statement, link.statement);

export const checkpointDigest = (network: Network, checkpoint: Checkpoint): Hex => digest(network.id, "checkpoint", Ref, checkpoint.for);

const challengeDigest = (network: Network, challenge: Challenge): Hex => digest(network.id, "challenge", Challenge, challenge);

/** Returns the digest of the bundle that a challenge is shown to be in, or else is alone in, unless that does not cover its time. */
export function bundleDigest(network: Network, challenge: Challenge, among?: Among): Hex | undefined {
  const { earliest, latest, path } = among ?? { earliest: challenge.time, latest: challenge.time, path: [] as Hex[] };
  if (challenge.time < earliest || challenge.time > latest) return undefined;
  const root = rootOf(network, challengeDigest(network, challenge), path);
  return digest(network.id, "bundle", struct({ root: Hash, earliest: time, latest: time }), { root, earliest, latest });
}

export const tableDigest = (network: Network, table: TableCertificate): Hex => digest(network.id, "table", struct(tableStatement), table);

export function vouchDigest(network: Network, vouch: Vouch): Hex {
  return digest(network.id, "vouch", struct({ by: Hash, for: Ref }), { by: named(network, vouch.by).id, for: vouch.for });
}

export function firstKey(network: Network): NamedKey {
  const { founded, founders } = network;
  const [roster, census] = [founders.members.map(({ key }) => key), censusDigest(network, founders)];
  const register = network.revisions[0]!.register && { register: 1n };
  return named(network, { prefix: "", generation: 0n, birth: founded, roster, census, root: zeros, origins: [], pledge: undefined, ...register });
}

/** Whether a link of some kind may succeed a key. */
function allows({ prefix, pledge }: Key, kind: Kind): boolean {
  if (kind === "renew" || kind === "change" || kind === "refound") return true;
  if (kind === "split") return !pledge && prefix.length < maxDepth;
  if (prefix === "") return false;
  if (!pledge) return kind === "ask" || kind === "accept";
  if (pledge.absorbs) return kind === "absorb";
  return kind === "yield" || (kind === "accept" && side(prefix) === 0);
}

/** Checks a link against the key that it names as its parent. */
export function checkLink(network: Network, parent: Key, link: Link): void {
  const { kind, birth, diffs, half } = link.statement;
  must(birth >= parent.birth, "a link is older than its parent");
  must(allows(parent, kind), `this key cannot ${kind}`);
  if (half) {
    must(parent.pledge?.digest === [half.pledge0, half.pledge1][side(parent.prefix)], "a merge does not honour the key's pledge");
    must((half.yield === zeros) === (kind === "yield"), "only an absorption names a yield, and it must");
  }
  for (const diff of diffs) {
    must(diff.kept.every((seat) => seat < parent.roster.length), "a link keeps a seat that does not exist");
    const roster = rosterAfter(parent, diff);
    must(validRoster(roster) && roster.length <= network.maxSeats, "a link makes an invalid roster");
  }
  checkSigners(network, parent, link);
}

/** Checks a link's certificate. That of a refounding is the anchors' checkpoint for its key, and outlasts their revision. */
function checkSigners(network: Network, parent: Key, link: Link): void {
  const { certificate, statement: { under, birth, diffs } } = link;
  if (link.entered) return checkEntry(network, parent, link);
  if (!under) return checkCertificate(certificate, parent.roster, linkDigest(network, link));
  const terms = network.revisions.find(({ id }) => id === under);
  must(terms, "a refounding names an unknown revision of the network file");
  must(birth >= parent.birth + network.lifetime, "a link refounds a key that had not expired");
  must(diffs[0]!.added.length === 0, "a link refounds a key with members that it never had");
  const signed = checkpointDigest(network, { for: children(network, parent, link)[0]!, under, certificate });
  checkCertificate(certificate, terms.anchors.map(({ signer }) => signer), signed, terms.threshold);
}

/** Checks that the anchors of a key's register have entered a link. That too outlasts their revision. */
function checkEntry(network: Network, parent: Key, link: Link): void {
  const terms = network.revisions.find(({ number }) => number === parent.register);
  must(terms, "a link is entered, but its key is in no known register");
  const signed = digest(network.id, "register-entry", Hash, linkDigest(network, link));
  checkCertificate(link.certificate, terms.anchors.map(({ signer }) => signer), signed, terms.threshold);
}

const byAnchors = ({ statement, entered }: Link): boolean => Boolean(entered || statement.under);

/** Whether a link can be a candidate yet. The anchors' must not be a rival to the link of a live key. */
export function judged(network: Network, now: number, parent: Key, link: Link): boolean {
  const known = link.entered ? (parent.register ?? 0n) <= latest(network).number : network.revisions.some(({ id }) => id === link.statement.under);
  return !byAnchors(link) || (known && now >= parent.birth + network.lifetime);
}

const rosterAfter = (parent: Key, diff: Diff) => [...diff.kept.map((seat) => parent.roster[seat]!), ...diff.added];

/** What a valid link makes of its parent. That of an absorption is not a whole key yet. */
function successors(network: Network, parent: Key, link: Link): Key[] {
  const { kind, birth, roots, diffs, rebind } = link.statement;
  const origin = linkDigest(network, link);
  const pledge = kind === "ask" || kind === "accept" ? { digest: origin, absorbs: kind === "accept" } : parent.pledge;
  const dates = kind === "refound" ? { refounded: birth } : { birth };
  const child: Key = { ...parent, generation: parent.generation + 1n, ...dates, origins: [origin], pledge };
  if (rebind) child.register = rebind;
  else if (rebind === 0n) delete child.register;
  if (kind === "renew") return [{ ...child, root: roots[0]! }];
  return diffs.map((diff, bit) => ({
    ...child,
    prefix: kind === "split" ? parent.prefix + bit : parent.prefix,
    roster: rosterAfter(parent, diff),
    census: diff.census,
    root: roots[bit]!,
  }));
}

/** The keys that a valid link makes alone: none if it is half of a merge. */
export function children(network: Network, parent: Key, link: Link): NamedKey[] {
  return link.statement.half ? [] : successors(network, parent, link).map((key) => named(network, key));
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

  const [absorbing, yielding] = zero.link.statement.kind === "absorb" ? [zero, one] : [one, zero];
  if (yielding.link.statement.kind !== "yield" || absorbing.link.statement.half!.yield !== linkDigest(network, yielding.link)) return undefined;
  const refoundings = [zero, one].flatMap(({ parent }) => parent.refounded ?? []);
  return named(network, {
    ...successors(network, absorbing.parent, absorbing.link)[0]!,
    prefix,
    generation: (zero.parent.generation > one.parent.generation ? zero : one).parent.generation + 1n,
    birth: Math.max(zero.link.statement.birth, one.link.statement.birth),
    origins: [linkDigest(network, zero.link), linkDigest(network, one.link)],
    pledge: undefined,
    ...(refoundings.length > 0 && { refounded: Math.max(...refoundings) }),
  });
}

/** Says whether a checkpoint counts. A stale one, whose revision is not in force, does not. A false one throws. */
export function checkCheckpoint(network: Network, now: number, checkpoint: Checkpoint): boolean {
  const terms = inForce(network, now, checkpoint.under);
  if (terms) checkCertificate(checkpoint.certificate, terms.anchors.map(({ signer }) => signer), checkpointDigest(network, checkpoint), terms.threshold);
  return terms !== undefined;
}

/**
 * Returns a checkpoint under the latest revision, if its own is unknown and the signatures count under the latest.
 * The anchors do not sign `under`, so any node could have done this.
 */
export function relabeled(network: Network, now: number, checkpoint?: Checkpoint): Checkpoint | undefined {
  if (!checkpoint || network.revisions.some(({ id }) => id === checkpoint.under)) return checkpoint;
  const other = { ...checkpoint, under: latest(network).id };
  try {
    return checkCheckpoint(network, now, other) ? other : checkpoint;
  } catch (error) {
    if (error instanceof InvalidError) return checkpoint;
    throw error;
  }
}

/** Checks that a base is in the table of another key: in its root, or in a certificate under it. */
export function checkTabled(network: Network, own: Key, key: NamedKey, { inRoot, certified }: Base): void {
  if (certified) {
    must(certified.entries.some((entry) => names(entry, key) && entry.birth === key.birth), "a table certificate does not list its base");
    checkCertificate(certified.certificate, own.roster, tableDigest(network, certified));
  } else {
    const place = "01" + addressUnder(key.prefix).slice(0, 8) + key.prefix.length.toString(16).padStart(2, "0") + "00".repeat(27);
    must(valueAt(own.root, place, inRoot!.path) === hex.encode(encode(TableEntry, key)), "a base is not in the section's root");
  }
}

/** Checks evidence of a fork, and returns the members who signed both links. */
export function checkFork(network: Network, { key, first, second }: Fork): Hex[] {
  must(validRoster(key.roster), "a fork's key has an invalid roster");
  must(linkDigest(network, first) !== linkDigest(network, second), "a fork's links are the same");
  for (const link of [first, second]) {
    must(link.statement.parent === named(network, key).id, "a fork's link is from another key");
    checkSigners(network, key, link);
  }
  if (byAnchors(first) || byAnchors(second)) return []; // no member has signed that one
  return key.roster.filter((_, seat) => [first, second].every((link) => link.certificate.signers.includes(seat)));
}
