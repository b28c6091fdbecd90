// Flow control: docs/api.md, section 4.

import { Backlog } from "./backlog.js";
import { Uplink } from "./line.js";
import { Questions } from "./questions.js";
import { ago, longestWait } from "./restraint.js";
import { Slots } from "./slots.js";

/** Bounds the window. Streams that are aside count against it, beyond the first asideKept. */
export const maxOpen = 512;
/** With so many streams aside, others may have to evict them. */
const asideKept = maxOpen / 2;
/** A stream stays aside for at least so long. */
const leastAside = 1_000;
/** Bounds the refused streams that are offered again at once. */
const maxRetrying = 32;

/**
 * Keeps a client's calls from multiplying with its backlog. Once it is told that the section is full,
 * it lets one stream go at a time, and one more for each acceptance. Silence halves it.
 *
 * No number of streams that are stuck for reasons of their own holds up the others. Refused ones take turns outside
 * the window. Those that are aside keep their calls open until there are too many, and then take turns too.
 */
export class Window {
  readonly uplink = new Uplink();
  readonly slots = new Slots();
  private size = maxOpen;
  private readonly open = new Set<object>();
  /** The streams that wait for reasons of their own, oldest first. */
  private readonly aside = new Map<object, { since: number; evict: () => void }>();
  private readonly retrying = new Set<object>();
  /** The streams that wait to be retried. */
  private readonly refused = new Map<object, () => void>();
  /** The streams that have been aside, and what lets each go on once it waits for another turn. */
  private readonly evicted = new Map<object, (() => void) | undefined>();
  private timer?: ReturnType<typeof setTimeout>;
  private readonly backlog = new Backlog();
  readonly questions = new Questions(this.backlog, () => this.size);

  /** Resolves once a stream has a place. One that has a place already keeps it, unless the window has shrunk. */
  async enter(stream: object, destination: string, since: number): Promise<void> {
    if (this.aside.has(stream) || (this.open.has(stream) && this.open.size <= this.size)) return;
    if (this.evicted.has(stream)) return this.waitIn(this.evicted, stream);
    await new Promise<void>((go) => {
      this.backlog.add({ stream, destination, since, go });
      this.leave(stream);
    });
  }

  /** Resolves once a stream that its section has refused may be offered again. */
  async retry(stream: object): Promise<void> {
    if (!this.aside.has(stream) && !this.retrying.has(stream)) await this.waitIn(this.refused, stream);
  }

  private waitIn(queue: Map<object, (() => void) | undefined>, stream: object): Promise<void> {
    this.vacate(stream);
    return new Promise((go) => {
      queue.set(stream, go);
      this.resize(this.size);
    });
  }

  leave(stream: object): void {
    this.vacate(stream);
    this.resize(this.size);
  }

  /** Ends a stream's wait for another turn, and says whether it had a place. */
  private vacate(stream: object): boolean {
    for (const queue of [this.refused, this.evicted]) {
      queue.get(stream)?.();
      queue.delete(stream);
    }
    return this.open.delete(stream) || this.aside.delete(stream) || this.retrying.delete(stream);
  }

  /** The section has dealt with a stream. That frees its place and adds one, or ends its wait for a place. */
  answered(stream: object): void {
    this.backlog.remove(stream)?.go();
    if (this.vacate(stream)) this.resize(this.size + 1);
  }

  /** The section takes mail no faster. */
  full(): void {
    this.resize(1);
  }

  /** A stream that waits for a reason of its own must not hold up those to other destinations. `evict` ends its calls. */
  setAside(stream: object, evict: () => void): void {
    if (this.open.delete(stream) || this.retrying.delete(stream)) this.aside.set(stream, { since: Date.now(), evict });
    this.resize(this.size);
  }

  silent(): void {
    this.resize(Math.floor(this.size / 2));
  }

  private resize(size: number): void {
    this.size = Math.min(Math.max(size, 1), maxOpen);
    clearTimeout(this.timer);
    while (this.backlog.size > 0 && this.makeRoom(Math.max(maxOpen - this.open.size, asideKept), leastAside)) {
      const { stream, go } = this.backlog.next()!;
      this.open.add(stream);
      this.questions.spare = true;
      go();
    }
    for (const stream of this.evicted.keys()) {
      if (!this.makeRoom(asideKept, longestWait)) break;
      this.vacate(stream);
      this.open.add(stream);
    }
    for (const stream of this.refused.keys()) {
      if (this.retrying.size >= Math.min(this.size, maxRetrying)) break;
      this.vacate(stream);
      this.retrying.add(stream);
    }
    this.questions.admit();
  }

  /**
   * Says whether a further stream may go. While a limit of streams are aside, that takes the eviction of the first of
   * them, once it has had a turn of some length.
   */
  private makeRoom(limit: number, turn: number): boolean {
    if (this.open.size >= this.size) return false;
    if (this.aside.size < limit) return true;
    const [stream, { since, evict }] = this.aside.entries().next().value!;
    if (ago(since) < turn) {
      clearTimeout(this.timer);
      this.timer = setTimeout(() => this.resize(this.size), leastAside / 4);
      return false;
    }
    this.aside.delete(stream);
    this.evicted.set(stream, undefined);
    evict();
    return true;
  }
}
