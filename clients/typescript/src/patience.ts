// Waiting, and giving up.

/** How long the first try at a node may take. Each failure in a row adds as much again, up to maxPatience. */
const firstPatience = 5_000;
const maxPatience = 30_000;

export const patience = (failures: number): number => Math.min(firstPatience * (failures + 1), maxPatience);

/** A deadline has passed. */
export class LateError extends Error {}

/** The deadlines that end with each signal. They share one listener, since Node warns of a leak at more than ten. */
const following = new WeakMap<AbortSignal, Set<Deadline>>();

/** A signal that aborts with any of its parents, or when its time is up. */
export class Deadline {
  private readonly controller = new AbortController();
  private timer?: ReturnType<typeof setTimeout>;
  private ending?: Promise<unknown>;
  readonly signal = this.controller.signal;

  // AbortSignal.any would do, but in Node 20 it leaks, and can lose a timeout to the garbage collector.
  constructor(milliseconds: number, ...parents: (AbortSignal | undefined)[]) {
    this.restart(milliseconds);
    for (const parent of parents) {
      if (parent?.aborted) this.end(parent.reason);
      else if (parent && !this.signal.aborted) this.follow(parent);
    }
  }

  /** Gives it so long from now. */
  restart(milliseconds: number): void {
    clearTimeout(this.timer);
    if (!this.signal.aborted && milliseconds < Infinity) this.timer = setTimeout(() => this.end(new LateError("the node took too long")), milliseconds);
  }

  private follow(parent: AbortSignal): void {
    const deadlines = following.get(parent) ?? new Set<Deadline>();
    if (!following.has(parent)) parent.addEventListener("abort", () => deadlines.forEach((deadline) => deadline.end(parent.reason)));
    following.set(parent, deadlines.add(this));
    this.signal.addEventListener("abort", () => deadlines.delete(this));
  }

  /** Resolves with the reason, once it has ended. */
  ended(): Promise<unknown> {
    const { signal } = this;
    if (signal.aborted) return Promise.resolve(signal.reason);
    return (this.ending ??= new Promise((resolve) => signal.addEventListener("abort", () => resolve(signal.reason))));
  }

  end(reason?: unknown): void {
    clearTimeout(this.timer);
    this.controller.abort(reason);
  }
}

export async function within<T>(milliseconds: number, parent: AbortSignal, task: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const deadline = new Deadline(milliseconds, parent);
  return task(deadline.signal).finally(() => deadline.end());
}

/** Pauses after a failure: hardly at all after the first, since another node will probably do, and at most 2 s. */
export const backOff = (failures: number, ...parents: (AbortSignal | undefined)[]): Promise<void> => sleep(Math.min(10 * 2 ** failures, 2_000), ...parents);

export async function sleep(milliseconds: number, ...parents: (AbortSignal | undefined)[]): Promise<void> {
  await new Deadline(milliseconds, ...parents).ended();
}
