// The reading of a device with a key of its own.

import { Locked, type Reading } from "./locked.js";
import { maxMarks, type Place, type Stream, streamID } from "./mail.js";
import { Deadline, sleep } from "./patience.js";
import type { Mail } from "./received.js";

/** How long a drain waits for the unlocks of the letters that it has found. */
const unlockWait = 10_000;

/** How often a reader asks whether what it holds has been discarded. */
const lockedPoll = 15_000;

/** Asks a quorum how far some streams are acknowledged. It gives nothing once the signal has aborted. */
export type Recall = (streams: Stream[], signal: AbortSignal) => Promise<bigint[] | undefined>;

/** Opens the messages that one order hands out. */
export class Opener {
  private readonly locked: Locked;

  constructor(reading: Reading, private readonly recall: Recall) {
    this.locked = new Locked(reading);
  }

  /** Yields the open letters among some messages, until those end. They must once the signal aborts. */
  async *follow(messages: AsyncGenerator<Mail, void>, signal: AbortSignal): AsyncGenerator<Mail, void> {
    yield* this.locked.resume();
    let next: Promise<IteratorResult<Mail, void>> | undefined;
    try {
      for (let polled = performance.now(); ; ) {
        const pause = new Deadline(Math.max(polled + lockedPoll - performance.now(), 0));
        const waits = [(next ??= messages.next()), pause.ended().then(() => undefined)];
        const settling = this.locked.settling?.then(() => "settle" as const);
        const step = await Promise.race(settling ? [settling, ...waits] : waits).finally(() => pause.end());
        if (step === "settle") {
          yield* this.locked.settle();
        } else if (step?.done) {
          while (!signal.aborted && this.locked.settling) yield* this.locked.settle();
          return;
        } else if (step) {
          next = undefined;
          yield* this.locked.take(step.value);
        }
        if (performance.now() < polled + lockedPoll) continue;
        yield* this.review(signal);
        polled = performance.now();
      }
    } finally {
      const ended = messages.return().catch(() => {});
      if (!next) await ended; // otherwise that waits for the signal
    }
  }

  /**
   * Is `follow` for a drain, which it repeats while the letters that the first has left may yet be unlocked.
   * It returns the streams of those that have not been.
   */
  async *drain(drain: () => AsyncGenerator<Mail, void>, signal: AbortSignal): AsyncGenerator<Mail, Stream[]> {
    yield* this.follow(drain(), signal);
    const [began, due] = [performance.now(), new Set<Place>(this.locked.places)];
    const left = () => this.locked.places.filter((place) => due.has(place));
    while (left().length > 0 && performance.now() - began < unlockWait && !signal.aborted) {
      await sleep(Math.max((performance.now() - began) / 2, unlockWait / 100), signal);
      yield* this.follow(drain(), signal);
    }
    yield* this.review(signal);
    return distinct(left().map(({ stream }) => stream));
  }

  private async *review(signal: AbortSignal): AsyncGenerator<Mail> {
    for (const left = distinct(this.locked.doubtful); left.length > 0; ) {
      const [streams, limit] = [left.splice(0, maxMarks), new Deadline(lockedPoll, signal)];
      const numbers = await this.recall(streams, limit.signal).finally(() => limit.end());
      if (numbers) yield* this.locked.recall(streams, numbers);
    }
  }

  close = (): Promise<void> => this.locked.close().catch(() => {}); // the next client deletes what is left
}

const distinct = (streams: Stream[]): Stream[] => [...new Map(streams.map((each) => [streamID(each), each])).values()];
