// The anchors' stamps: docs/protocol.md, section 4.

import type { Network } from "./network.js";
import { signedBy } from "./quorum.js";
import { Endorsement, latest, type Terms } from "./revision.js";
import {
  type Decoded, digest, Hash, type Hex, lastTime, list, must, optional, Signature, struct, time,
} from "./wire.js";

const Path = list(Hash, 64);

export const Stamp = struct({ path: Path, cosignatures: list(struct({ time, key: Hash, signature: Signature }), 32) });
export type Stamp = Decoded<typeof Stamp>;

export const LoggedStamp = struct({ stamp: Stamp, logged: list(Endorsement, 32) });
export type LoggedStamp = Decoded<typeof LoggedStamp>;

export const Timestamp = struct({ stamp: Stamp, restamp: optional(Stamp), seal: optional(Path) });
export type Timestamp = Decoded<typeof Timestamp>;

const Pair = struct({ a: Hash, b: Hash });
const Cosigned = struct({ root: Hash, time });
const Logged = struct({ root: Hash, stamp: Stamp });

/** Returns the root to which a path leads from a digest. */
export const rootOf = (network: Network, leaf: Hex, path: Hex[]): Hex =>
  path.reduce((a, b) => digest(network.id, "bundle-pair", Pair, a < b ? { a, b } : { a: b, b: a }), leaf);

const idOf = (network: Network, leaf: Hex, { path, cosignatures }: Stamp): Hex =>
  digest(network.id, "stamp", Logged, { root: rootOf(network, leaf, path), stamp: { path: [], cosignatures } });

const backs = ({ anchors, threshold }: Terms, signed: { key: Hex }[]): boolean =>
  anchors.filter(({ signer }) => signed.some(({ key }) => key === signer)).length >= threshold;

/** Anchors sign for the first purpose. The second marks a stamp as older than their upgrade to wire format 3. */
const [cosigning, formerCosigning] = ["cosignature-2", "cosignature"];

const cosigned = (network: Network, purpose: string, root: Hex, { time, key, signature }: Stamp["cosignatures"][0]) =>
  signedBy(key, digest(network.id, purpose, Cosigned, { root, time }), signature);

/** Whether all of a stamp's signers ran a program that put founders' keys into plain sums. */
export const isFormer = (network: Network, leaf: Hex, { path, cosignatures }: Stamp): boolean =>
  cosignatures.every((each) => cosigned(network, formerCosigning, rootOf(network, leaf, path), each));

const backersOf = (network: Network, { cosignatures }: Stamp) => network.revisions.filter((each) => backs(each, cosignatures));

export const timeOf = ({ cosignatures }: Stamp): number => Math.max(...cosignatures.map(({ time }) => time));

/** A revision's stamps count for the whole overlap that its successors give, even beyond its own expiry. */
function stampsEnd(network: Network, { number, expires }: Terms): number {
  const later = network.revisions.filter((each) => each.number > number);
  return Math.min(Math.max(expires, latest(network).expires), ...later.map(({ retires }) => retires));
}

/** Returns when a stamp's signers stop counting, or 0 if they never did. It checks no signature. */
export const stampEnd = (network: Network, stamp: Stamp): number =>
  Math.max(0, ...backersOf(network, stamp).map((revision) => stampsEnd(network, revision)));

/** Returns a stamp's ID, its time, its end and the last revision that backs it, or throws an InvalidError. */
function checkStamp(network: Network, leaf: Hex, stamp: Stamp) {
  const root = rootOf(network, leaf, stamp.path);
  const backers = backersOf(network, stamp);
  must(backers.length > 0, "too few anchors have signed the stamp");
  for (const each of stamp.cosignatures) {
    const saw = [cosigning, formerCosigning].some((purpose) => cosigned(network, purpose, root, each));
    must(saw, "the stamp is for something else");
  }
  return {
    id: idOf(network, leaf, stamp),
    time: timeOf(stamp),
    end: stampEnd(network, stamp),
    backer: backers.at(-1)!.number,
  };
}

/** Checks that the present anchors have stamped a digest by now, and have logged the stamp. */
export function checkLogged(network: Network, leaf: Hex, { stamp, logged }: LoggedStamp, now: number): void {
  const { id, time, backer } = checkStamp(network, leaf, stamp);
  const statement = digest(network.id, "stamp-logged", Hash, id);
  const keepers = logged.filter(({ key, signature }) => signedBy(key, statement, signature));
  const terms = latest(network);
  must(backer === terms.number && backs(terms, keepers), "too few of the present anchors have logged the stamp");
  must(time <= now + network.skew, "the stamp is dated ahead of this machine's clock");
}

/** Returns by when a digest existed, and until when its timestamp shows that, which is lastTime if it is sealed. */
export function checkTimestamp(network: Network, leaf: Hex, timestamp: Timestamp): { by: number; until: number } {
  const { stamp, restamp, seal } = timestamp;
  const first = checkStamp(network, leaf, stamp);
  const last = restamp ? checkStamp(network, first.id, restamp) : first;
  if (restamp && last.time >= first.end) return { by: first.time, until: first.end };
  if (seal) {
    const head = rootOf(network, last.id, seal);
    const sealer = network.revisions.find(({ logs }) => logs?.some(({ root }) => root === head));
    must(sealer, "no revision of the network file seals the stamp");
    if (sealer.number <= last.backer + 1n) return { by: first.time, until: lastTime };
  }
  return { by: first.time, until: Math.max(first.end, last.end) };
}
