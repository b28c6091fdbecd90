// The order in which streams get a place in the window: docs/api.md, "Waiting".

export interface Waiter {
  stream: object;
  /** The prefix of the recipient's section, as far as that is known. */
  destination: string;
  since: number;
  go: () => void;
}

/** Destinations take turns, so that one which is down holds up no other. For each, the oldest stream goes first. */
export class Backlog {
  /** By destination, in the order of their turns. No queue is empty. */
  private readonly queues = new Map<string, Waiter[]>();
  private readonly waiters = new Map<object, Waiter>();

  get size(): number {
    return this.waiters.size;
  }

  /** Adds a stream, which must not be waiting already. */
  add(waiter: Waiter): void {
    const queue = this.queues.get(waiter.destination) ?? [];
    let at = queue.length;
    while (at > 0 && queue[at - 1]!.since > waiter.since) at--;
    queue.splice(at, 0, waiter);
    this.queues.set(waiter.destination, queue);
    this.waiters.set(waiter.stream, waiter);
  }

  remove(stream: object): Waiter | undefined {
    const waiter = this.waiters.get(stream);
    if (!waiter) return undefined;
    this.waiters.delete(stream);
    const queue = this.queues.get(waiter.destination)!;
    queue.splice(queue.indexOf(waiter), 1);
    if (queue.length === 0) this.queues.delete(waiter.destination);
    return waiter;
  }

  has(destination: string): boolean {
    return this.queues.has(destination);
  }

  /** Removes the stream whose turn it is, among the destinations that are open. */
  next(open: (destination: string) => boolean = () => true): Waiter | undefined {
    for (const [destination, queue] of this.queues) {
      if (!open(destination)) continue;
      this.queues.delete(destination);
      this.queues.set(destination, queue);
      return this.remove(queue[0]!.stream);
    }
    return undefined;
  }
}
