// The dates of streams: docs/protocol.md, section 8.

import type { Network } from "./network.js";
import type { Hex } from "./wire.js";

type Calendar = Pick<Network, "founded" | "lifetime">;

/** The first byte of a nonce whose next three are its epoch. */
const marker = "d0";
const maxEpoch = 2 ** 24 - 1;
const epochsPerLifetime = 6;

/** For how many epochs a client signs messages in a stream. */
const writableEpochs = 12;

/** For how many a section keeps the stream after that. */
const keptEpochs = 48;

const epochLength = ({ lifetime }: Calendar): number => Math.max(Math.floor(lifetime / epochsPerLifetime), 1);

export function epochAt(network: Calendar, time: number): number {
  return Math.min(1 + Math.floor(Math.max(time - network.founded, 0) / epochLength(network)), maxEpoch);
}

/** Returns a nonce's epoch, or 0 if it has no date. */
export const epochOf = (nonce: Hex): number => (nonce.startsWith(marker) ? parseInt(nonce.slice(2, 8), 16) : 0);

/** Returns a nonce that has an epoch in its first half. With no date it returns the nonce as it is. */
export const dated = (nonce: Hex, epoch: number): Hex =>
  epoch > 0 ? marker + epoch.toString(16).padStart(6, "0") + nonce.slice(8) : nonce;

/** Says whether a stream has a date, and is young enough for further messages. */
export const writable = (network: Calendar, nonce: Hex): boolean =>
  epochOf(nonce) > 0 && epochAt(network, Date.now()) < epochOf(nonce) + writableEpochs;

/** Says whether a section may have forgotten a stream by some time. */
export const forgettable = (network: Calendar, nonce: Hex, time: number): boolean =>
  epochOf(nonce) > 0 && epochAt(network, time) >= epochOf(nonce) + writableEpochs + keptEpochs;

/** Says whether a section may have forgotten a stream with a higher rank than one, so that no check can clear it. */
export const staleRank = (network: Calendar, rank: bigint): boolean =>
  rank > 0n && rank / 1024n < Date.now() - (keptEpochs - writableEpochs) * epochLength(network);

/**
 * How far below its sender's clock a message may be ranked. The rank must stay above those of the streams that a section
 * has forgotten, which were last written keptEpochs ago.
 */
export const rankLeeway = (network: Calendar): number => Math.min(3_600_000, (keptEpochs / 4) * epochLength(network));
