import { Deadline } from "./patience.js";
import type { Mail } from "./received.js";
import { fromOf } from "./signer.js";
import { Queue } from "./store.js";
import type { Hex } from "./wire.js";

/** The bytes of the latest answers that a client keeps, and what each counts besides its data. */
const maxAnswers = 8 << 20;
const overhead = 1 << 10;

/** Bounds what a look knows of the answers that it has passed, and that are kept no longer. At that, any may be. */
const maxForgotten = 1 << 16;

/** How many letters an onlooker may read, however empty its mailbox was at first. */
const leastLetters = 256;

/** Reads the mailbox, and acknowledges nothing. Each reading goes on from the last. */
export interface Onlooker {
  read(signal: AbortSignal): AsyncIterable<Mail>;
  close(): Promise<void>;
}

/**
 * An onlooker has a cursor for each stream that it has ever met. To replace it once it has read as much again as at
 * first keeps both that state and the rereading in proportion.
 */
class Lookout {
  /** The answers that it may have passed, and that are kept no longer. */
  readonly forgotten = new Set<string>();
  passed = 0;
  most?: number;

  constructor(readonly onlooker: Onlooker) {}

  misses(asked: string): boolean {
    return this.forgotten.has(asked) || this.forgotten.size === maxForgotten;
  }

  get worn(): boolean {
    return this.passed > (this.most ?? Infinity);
  }
}

/** Says which answer is wanted. */
export const question = (from: Hex, id: Hex, confirmation: boolean): string => `${from}/${id.toLowerCase()}/${confirmation}`;

interface Waiter {
  resolve(letter: Mail): void;
  reject(error: unknown): void;
}

/** The latest answers that a client has read, or that its onlooker has. One may come before it is waited for. */
export class Answers {
  private readonly letters = new Map<string, Mail>();
  private bytes = 0;
  private readonly waiters = new Map<string, Set<Waiter>>();
  /** The onlooker's reading, while anyone waits. */
  private reading?: Deadline;
  private lookout?: Lookout;
  /** Its readings take turns. */
  private readonly turns = new Queue();

  constructor(private readonly newOnlooker: () => Onlooker) {}

  /** Is for when the client is closed. */
  close(): Promise<void> {
    return this.turns.run(async () => this.lookout?.onlooker.close());
  }

  /** Takes a letter, if it is an answer. */
  add(letter: Mail): void {
    if (!letter.envelope?.answers || letter.incomplete) return;
    const asked = question(fromOf(letter.place.stream.sender), letter.envelope.answers, letter.confirmation !== undefined);
    if (this.letters.has(asked)) return;
    for (const waiter of this.waiters.get(asked) ?? []) waiter.resolve(letter);
    this.letters.set(asked, letter);
    this.bytes += letter.envelope.size + overhead;
    for (const [oldest, { envelope }] of this.letters) {
      if (this.bytes <= maxAnswers || oldest === asked) break;
      this.letters.delete(oldest);
      this.bytes -= envelope!.size + overhead;
      if (this.lookout && this.lookout.forgotten.size < maxForgotten) this.lookout.forgotten.add(oldest);
    }
  }

  async wait(asked: string, closed: AbortSignal, signal?: AbortSignal): Promise<Mail> {
    const letter = this.letters.get(asked);
    if (letter) return letter;
    const [waiting, waiters] = [new Deadline(Infinity, closed, signal), this.waiters.get(asked) ?? new Set<Waiter>()];
    let waiter: Waiter;
    try {
      return await new Promise<Mail>((resolve, reject) => {
        this.waiters.set(asked, waiters.add((waiter = { resolve, reject })));
        void waiting.ended().then(() => reject(signal?.reason ?? closed.reason));
        this.keepLooking(asked);
      });
    } finally {
      waiting.end();
      waiters.delete(waiter!);
      if (waiters.size === 0) this.waiters.delete(asked);
      if (this.waiters.size === 0) this.reading?.end();
    }
  }

  private keepLooking(asked: string): void {
    if (this.lookout?.misses(asked)) this.reading?.end();
    if (this.reading?.signal.aborted === false) return;
    const reading = (this.reading = new Deadline(Infinity));
    void this.turns.run(() => this.read(reading));
  }

  private async read(reading: Deadline): Promise<void> {
    if (reading.signal.aborted) return;
    const old = this.lookout;
    const anew = !old || old.worn || [...this.waiters.keys()].some((asked) => old.misses(asked));
    const lookout = (this.lookout = anew ? new Lookout(this.newOnlooker()) : old);
    try {
      if (anew) await old?.onlooker.close();
      for await (const letter of lookout.onlooker.read(reading.signal)) {
        lookout.passed++;
        this.add(letter);
      }
      lookout.most ??= 2 * lookout.passed + leastLetters;
    } catch (error) {
      lookout.most = -1; // it may have lost a letter
      if (reading.signal.aborted) return;
      for (const waiters of this.waiters.values()) for (const { reject } of waiters) reject(error);
    }
    reading.end();
  }
}
