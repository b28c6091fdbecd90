import type { Mail } from "./inbox.js";
import { Deadline } from "./patience.js";
import type { Hex } from "./wire.js";

/** The bytes of the latest answers that a client keeps, and what each counts besides its data. */
const maxAnswers = 8 << 20;
const overhead = 1 << 10;

/** Bounds what a look knows of the answers that it has passed, and that are kept no longer. At that, any may be. */
const maxForgotten = 1 << 16;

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
  private look?: { reading: Deadline; forgotten: Set<string> };

  constructor(private readonly lookOn: (signal: AbortSignal) => AsyncIterable<Mail>) {}

  /** Takes a letter, if it is an answer. */
  add(letter: Mail): void {
    if (!letter.envelope?.answers || letter.incomplete) return;
    const asked = question(letter.place.stream.sender, letter.envelope.answers, letter.confirmation !== undefined);
    if (this.letters.has(asked)) return;
    for (const waiter of this.waiters.get(asked) ?? []) waiter.resolve(letter);
    this.letters.set(asked, letter);
    this.bytes += letter.envelope.size + overhead;
    for (const [oldest, { envelope }] of this.letters) {
      if (this.bytes <= maxAnswers || oldest === asked) break;
      this.letters.delete(oldest);
      this.bytes -= envelope!.size + overhead;
      if (this.look && this.look.forgotten.size < maxForgotten) this.look.forgotten.add(oldest);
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
      if (this.waiters.size === 0) this.look?.reading.end();
    }
  }

  private keepLooking(asked: string): void {
    const { look } = this;
    if (look && (look.forgotten.has(asked) || look.forgotten.size === maxForgotten)) look.reading.end();
    if (!look || look.reading.signal.aborted) {
      this.look = { reading: new Deadline(Infinity), forgotten: new Set() };
      void this.read(this.look.reading);
    }
  }

  private async read(reading: Deadline): Promise<void> {
    try {
      for await (const letter of this.lookOn(reading.signal)) this.add(letter);
    } catch (error) {
      if (!reading.signal.aborted) for (const waiters of this.waiters.values())
        for (const { reject } of waiters) reject(error);
    }
    reading.end();
  }
}
