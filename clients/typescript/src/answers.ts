// Waits for answers. The follower never goes back for a wait, since that would hold up all others. The searcher drains
// the mailbox for what the follower has passed.

import { IncompleteError } from "./inbox.js";
import { Lookout } from "./lookout.js";
import { Deadline, sleep } from "./patience.js";
import type { Mail } from "./received.js";
import { fromOf } from "./signer.js";
import { Queue } from "./store.js";
import type { Hex } from "./wire.js";

/** The bytes of the latest answers that a client keeps, and what each counts besides its data. */
const maxAnswers = 8 << 20;
const overhead = 1 << 10;

/** The same for those that the application has read from its partners. The mailbox drops them once they are acknowledged. */
const maxShelved = 64 << 20;

/** How many answers an onlooker's Lookout knows of, which is more than a mailbox holds by default, and the application's. */
const [maxPassed, maxYielded] = [1 << 20, 1 << 17];

/** How many letters an onlooker may read, however empty its mailbox was at first. */
const leastLetters = 256;

/** The time before an incomplete search is made again. */
const searchPause = 5_000;

/** Reads the mailbox, and acknowledges nothing. Each reading goes on from the last. */
export interface Onlooker {
  read(signal: AbortSignal, untilEmpty: boolean): AsyncIterable<Mail>;
  close(): Promise<void>;
}

/**
 * An onlooker has a cursor for each stream that it has ever met. To replace it once it has read as much again as at
 * first keeps both that state and the rereading in proportion.
 */
class Look {
  readonly lookout = new Lookout(maxPassed);
  letters = 0;
  most?: number;

  constructor(readonly onlooker: Onlooker) {}

  get worn(): boolean {
    return this.letters > (this.most ?? Infinity);
  }
}

/** The follower or the searcher. Its readings take turns. */
interface Role {
  turns: Queue;
  look?: Look;
}

/** The latest answers, up to some bytes. */
class Latest {
  readonly letters = new Map<string, Mail>();
  private bytes = 0;

  constructor(private readonly limit: number) {}

  add(asked: string, letter: Mail): void {
    if (this.letters.has(asked)) return;
    this.letters.set(asked, letter);
    this.bytes += letter.envelope!.size + overhead;
    for (const [oldest, { envelope }] of this.letters) {
      if (this.bytes <= this.limit || oldest === asked) break;
      this.letters.delete(oldest);
      this.bytes -= envelope!.size + overhead;
    }
  }
}

/** Says which answer is wanted. */
export const question = (from: Hex, id: Hex, confirmation: boolean): string => `${from}/${id.toLowerCase()}/${confirmation}`;

/** All who wait for one answer. */
class Wait {
  count = 0;
  letter?: Mail;
  readonly come = new Deadline(Infinity);
  /** Ends, and is replaced, when a reading passes an answer that may not be the first. */
  passed = new Deadline(Infinity);
}

/** The latest answers that a client has read, or that its onlookers have. One may come before it is waited for. */
export class Answers {
  private readonly kept = new Latest(maxAnswers);
  private readonly shelf = new Latest(maxShelved);
  private readonly waits = new Map<string, Wait>();
  private readonly reader = new Lookout(maxYielded);
  private readonly follower: Role = { turns: new Queue() };
  private readonly searcher: Role = { turns: new Queue() };
  /** The follower's reading, while anyone waits. It ends with the reason why it has failed. */
  private following?: Deadline;
  /** How many searches have begun, and which was the last to be complete. */
  private readonly searches = { begun: 0, ended: 0 };

  /** A partner is one to whom the client has written. Strangers get no room on the shelf, or they could push out the rest. */
  constructor(private readonly newOnlooker: () => Onlooker, private readonly isPartner: (key: Hex) => boolean) {}

  /** Is for when the client is closed. */
  async close(): Promise<void> {
    await Promise.all([this.follower, this.searcher].map((role) => role.turns.run(async () => role.look?.onlooker.close())));
  }

  /** Takes a letter that the application's own reading yields. */
  add(letter: Mail): void {
    if (this.reader.full) this.reader.forget(); // this reading cannot be replaced, as an onlooker is
    this.take(this.reader, letter);
  }

  private take(by: Lookout, letter: Mail): void {
    if (!letter.envelope?.answers || letter.incomplete || letter.proof === "sender") return;
    const from = fromOf(letter.place.stream.sender);
    const asked = question(from, letter.envelope.answers, letter.confirmation !== undefined);
    const [first, wait] = [by.note(asked), this.waits.get(asked)];
    if (first) this.kept.add(asked, letter);
    if (first && by === this.reader && this.isPartner(from)) this.shelf.add(asked, letter);
    if (!wait || wait.letter) return;
    if (first) {
      wait.letter = letter;
      wait.come.end();
    } else {
      wait.passed.end();
      wait.passed = new Deadline(Infinity);
    }
  }

  async wait(asked: string, closed: AbortSignal, signal?: AbortSignal): Promise<Mail> {
    const letter = this.shelf.letters.get(asked) ?? this.kept.letters.get(asked);
    if (letter) return letter;
    const wait = this.join(asked);
    const waiting = new Deadline(Infinity, signal, closed, wait.come.signal);
    try {
      for (let missed = this.follower.look?.lookout.misses(asked); !wait.letter; ) {
        waiting.signal.throwIfAborted();
        const passed = wait.passed.signal;
        await (missed ? this.goBack(waiting) : this.follow(waiting.signal, passed)).catch((error) => waiting.end(error));
        missed = passed.aborted;
      }
      return wait.letter;
    } finally {
      waiting.end();
      this.leave(asked, wait);
    }
  }

  private get lookouts(): Lookout[] {
    return [this.reader, ...[this.follower, this.searcher].flatMap(({ look }) => look?.lookout ?? [])];
  }

  private join(asked: string): Wait {
    const wait = this.waits.get(asked) ?? new Wait();
    this.waits.set(asked, wait);
    for (const lookout of this.lookouts) lookout.want(asked);
    wait.count++;
    return wait;
  }

  private leave(asked: string, wait: Wait): void {
    if (--wait.count > 0) return;
    this.waits.delete(asked);
    for (const lookout of this.lookouts) lookout.unwant(asked);
    if (this.waits.size === 0) this.following?.end();
  }

  /** Resolves once one of some signals aborts, and rejects if the follower fails. */
  private async follow(...signals: AbortSignal[]): Promise<void> {
    if (this.following?.signal.aborted !== false) {
      const reading = (this.following = new Deadline(Infinity));
      this.follower.turns.run(() => this.read(this.follower, reading.signal)).then(() => reading.end(), (error) => reading.end(error));
    }
    const { signal } = this.following;
    await sleep(Infinity, signal, ...signals);
    signal.throwIfAborted();
  }

  /** Searches until a wait has ended, or a search is complete that has begun since the call. */
  private async goBack(waiting: Deadline): Promise<void> {
    const [{ searches }, { signal }, before] = [this, waiting, this.searches.begun];
    const search = async () => {
      if (searches.ended > before) return;
      searches.begun++;
      await this.read(this.searcher, signal);
      if (!signal.aborted) searches.ended = searches.begun;
    };
    while (searches.ended <= before && !signal.aborted) {
      await Promise.race([this.searcher.turns.run(search), waiting.ended()]).catch((error) => {
        if (!(error instanceof IncompleteError)) throw error;
        return sleep(searchPause, signal);
      });
    }
  }

  /** Goes on from the last reading. A search does so only if that has passed no answer that is wanted. */
  private async read(role: Role, signal: AbortSignal): Promise<void> {
    if (signal.aborted) return;
    const [old, searching] = [role.look, role === this.searcher];
    const misses = ({ lookout }: Look) => [...this.waits].some(([asked, { letter }]) => !letter && lookout.misses(asked));
    const anew = !old || old.worn || (searching && misses(old));
    const look = (role.look = anew ? new Look(this.newOnlooker()) : old);
    if (anew) for (const asked of this.waits.keys()) look.lookout.want(asked);
    try {
      if (anew) await old?.onlooker.close();
      for await (const letter of look.onlooker.read(signal, searching)) {
        look.letters++;
        this.take(look.lookout, letter);
      }
    } catch (error) {
      const ended = error instanceof IncompleteError || (signal.aborted && error === signal.reason);
      if (!ended) look.most = -1; // it may have lost a letter
      throw error;
    } finally {
      look.most ??= 2 * look.letters + leastLetters;
    }
  }
}
