// Flow control: docs/api.md, section 4.

import { Uplink } from "./line.js";

/** The most streams that may have messages on offer which are not yet accepted. */
export const maxOpen = 512;

interface Waiter {
  stream: object;
  since: number;
  go: () => void;
}

/**
 * Keeps a client's calls from multiplying with its backlog. Once it is told that the section is full,
 * it lets one stream go at a time, oldest first, and one more for each acceptance. Silence halves it.
 */
export class Window {
  readonly uplink = new Uplink();
  private size = maxOpen;
  private readonly open = new Set<object>();
  /** The streams that wait for reasons of their own, and so count only against maxOpen. */
  private readonly aside = new Set<object>();
  /** Oldest first. */
  private readonly queue: Waiter[] = [];

  /** Resolves once a stream has a place. One that has a place already keeps it, unless the window has shrunk. */
  async enter(stream: object, since: number): Promise<void> {
    if (this.aside.has(stream) || (this.open.has(stream) && this.open.size <= this.size)) return;
    let at = this.queue.length;
    while (at > 0 && this.queue[at - 1]!.since > since) at--;
    await new Promise<void>((go) => {
      this.queue.splice(at, 0, { stream, since, go });
      this.leave(stream);
    });
  }

  leave(stream: object): void {
    this.open.delete(stream);
    this.aside.delete(stream);
    this.resize(this.size);
  }

  /** Frees a stream's place and adds one, or ends its wait for a place. */
  accepted(stream: object): void {
    const at = this.open.has(stream) ? -1 : this.queue.findIndex((waiter) => waiter.stream === stream);
    if (at >= 0) this.queue.splice(at, 1)[0]!.go();
    if (this.open.delete(stream) || this.aside.delete(stream)) this.resize(this.size + 1);
  }

  /** The section takes mail no faster. */
  full(): void {
    this.resize(1);
  }

  /** A stream that waits for a reason of its own must not hold up those to other destinations. */
  setAside(stream: object): void {
    if (this.open.delete(stream)) this.aside.add(stream);
    this.resize(this.size);
  }

  silent(): void {
    this.resize(Math.floor(this.size / 2));
  }

  private resize(size: number): void {
    this.size = Math.min(Math.max(size, 1), maxOpen);
    const room = Math.min(this.size, maxOpen - this.aside.size) - this.open.size;
    for (const { stream, go } of this.queue.splice(0, Math.max(room, 0))) {
      this.open.add(stream);
      go();
    }
  }
}
