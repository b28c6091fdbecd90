// Gaps and late mail: docs/api.md, "Gaps, late mail and rivals".

import { fromClock } from "./guess.js";
import { type Place, start, type Stream, streamID } from "./mail.js";
import { isSequel, originalOf } from "./sequel.js";
import type { Hex } from "./wire.js";

/** The ranks in a millisecond. */
const rankStep = 1024n;

/** Messages whose ranks are closer than the 30 s of the fourth promise may have been on their way together. */
const onItsWay = 30_000n * rankStep;

/** How many of the sender's messages come before a stream's first. */
export const baseOf = (stream: Stream): bigint => originalOf({ stream, position: start }).position.number;

const originalStream = (stream: Stream): Stream => originalOf({ stream, position: start }).stream;

/** How a message stands to those that were handed out before it. */
export interface Turn {
  lost: number;
  late: boolean;
  /** It has been handed out already, under another of its stream's names. */
  repeat: boolean;
}

/** Compares a message with the other names of its stream, and with its sender's other streams. */
export class Turns {
  /** The latest time at which the section is known to have lost mail. */
  private loss = 0;
  /** By their original stream. */
  private readonly sequels = new Map<Hex, Map<Hex, Stream>>();
  /** The highest that has been handed out, by stream and by sender. */
  private readonly ranks = new Map<Hex, bigint>();

  /** Notes a stream, a rank that it has reached, and one that its sender has. */
  note(stream: Stream, rank = 0n, top = rank): void {
    if (rank > this.rankOf(stream)) this.ranks.set(streamID(stream), rank);
    if (top > (this.ranks.get(stream.sender) ?? 0n)) this.ranks.set(stream.sender, top);
    if (!isSequel(stream)) return;
    const id = streamID(originalStream(stream));
    this.sequels.set(id, (this.sequels.get(id) ?? new Map<Hex, Stream>()).set(stream.nonce, stream));
  }

  /** Notes when the section was refounded, and when it was found to have been restored. */
  noteLoss(refounded: number, restored: number): void {
    this.loss = Math.max(this.loss, refounded, restored);
  }

  rankOf(stream: Stream): bigint {
    return this.ranks.get(streamID(stream)) ?? 0n;
  }

  /** Returns the other names under which a stream's mail has come, and the original's. */
  siblings(stream: Stream): Stream[] {
    const original = originalStream(stream);
    const sequels = this.sequels.get(streamID(original))?.values() ?? [];
    return [original, ...sequels].filter(({ nonce }) => nonce !== stream.nonce);
  }

  /** Takes the next message that is handed out. `had` says how far a stream has been, here or elsewhere. */
  take(place: Place, rank: bigint, had: (stream: Stream) => bigint): Turn {
    const { stream } = place;
    const { number } = originalOf(place).position;
    this.note(stream, rank);
    const begun = this.siblings(stream).filter((other) => had(other) > 0n);
    const before = begun.filter((other) => baseOf(other) < number);
    const reached = before.map((other) => baseOf(other) + had(other)).reduce((a, b) => (a > b ? a : b), 0n);
    const lost = place.position.number === 1n ? Math.max(Number(number - 1n - reached), 0) : 0;
    return { lost, late: before.length < begun.length || this.overtaken(stream), repeat: reached >= number };
  }

  /** Messages that two clients send at once may pass each other too, so a lower rank alone does not make one late. */
  private overtaken(stream: Stream): boolean {
    const [rank, top] = [this.rankOf(stream), this.ranks.get(stream.sender) ?? 0n];
    if (rank === 0n || rank >= top) return false;
    return (fromClock(rank) && top - rank > onItsWay) || rank < BigInt(this.loss) * rankStep;
  }
}
