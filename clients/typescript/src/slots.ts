// The calls that a browser can keep open: docs/api.md, "Waiting".

import type { Deadline } from "./patience.js";

/** A call keeps its slot for at least so long, besides the time for its upload. */
export const leastTurn = 2_000;

/** Ends a call whose slot another needs. It says nothing about the member. */
export class EvictedError extends Error {}

/**
 * Returns how many Sends a client may keep open. A browser has 6 calls to a host without TLS, and at least 100 with it.
 * It queues any more behind those, so some must stay free for reading and for questions.
 */
export function callLimit(api: string): number {
  if (globalThis.process?.versions?.node) return Infinity;
  return api.startsWith("https:") ? 64 : 3;
}

/** A call that wants a slot, or has one. */
export interface Claim {
  /** The slot is free once this ends. */
  call: Deadline;
  /** The prefix of the recipient's section, as far as that is known. */
  destination: string;
  /** Its messages have had no turn yet. */
  fresh: boolean;
  /** How long its request may take to leave. */
  upload: number;
  /** For how long it then keeps its slot from calls that are not fresh. */
  turn: number;
}

/** Has calls take turns once there are too many, so that mail for a section that is down holds up no other. */
export class Slots {
  private limit = Infinity;
  /** With the time at which each began, oldest first. */
  private readonly held = new Map<Claim, number>();
  private readonly waiting = new Map<Claim, () => void>();
  private timer?: ReturnType<typeof setTimeout>;

  /** Whether some call waits for a slot. */
  get contended(): boolean {
    return this.waiting.size > 0;
  }

  /** Resolves once the call has a slot, or has ended. */
  take(claim: Claim, limit: number): Promise<void> {
    this.limit = limit;
    return new Promise((go) => {
      this.waiting.set(claim, go);
      void claim.call.ended().then(() => {
        go();
        if (this.held.delete(claim) || (this.waiting.delete(claim) && this.waiting.size === 0)) this.admit();
      });
      if (this.held.size < limit || this.waiting.size === 1) this.admit();
    });
  }

  private admit(): void {
    clearTimeout(this.timer);
    for (let next; (next = this.next()) && this.makeRoom(next); ) {
      this.held.set(next, performance.now());
      this.waiting.get(next)!();
      this.waiting.delete(next);
    }
    if (this.waiting.size > 0) this.timer = setTimeout(() => this.admit(), leastTurn / 10);
  }

  /** Returns the oldest call to the destination with the fewest slots. A fresh call has half the slots' start. */
  private next(): Claim | undefined {
    if (this.waiting.size < 2) return this.waiting.keys().next().value;
    const shares = new Map<string, number>();
    for (const { destination } of this.held.keys()) shares.set(destination, (shares.get(destination) ?? 0) + 1);
    const cost = ({ fresh, destination }: Claim) => (shares.get(destination) ?? 0) + (fresh ? 0 : this.held.size / 2);
    return [...this.waiting.keys()].reduce((best, claim) => (cost(claim) < cost(best) ? claim : best));
  }

  /** Says whether a slot is free, after ending the oldest call that has had its turn if need be. */
  private makeRoom({ fresh }: Claim): boolean {
    if (this.held.size < this.limit) return true;
    for (const [claim, since] of this.held) {
      if (performance.now() - since < claim.upload + (fresh ? leastTurn : claim.turn)) continue;
      this.held.delete(claim);
      claim.call.end(new EvictedError("another call needs the connection"));
      return true;
    }
    return false;
  }
}
