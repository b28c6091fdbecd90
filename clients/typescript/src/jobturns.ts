// Which of a work queue's jobs goes next. It follows internal/protocol/clientcore/jobs_turns.go.

export const first = <T>(set: Set<T> | undefined): T | undefined => set?.values().next().value;

export function shift<T>(set: Set<T>): T {
  const value = first(set)!;
  set.delete(value);
  return value;
}

/**
 * Decides among the lines' first jobs. Senders take turns. Jobs that have failed get at most half of the workers.
 * A suspect of a crash goes before all others, and alone.
 */
export class JobTurns<Job> {
  private readonly fresh = new Map<string, Set<Job>>();
  readonly failed = new Set<Job>();
  readonly suspects = new Set<Job>();
  private busy = 0;
  private retrying = 0;
  private retriedLast = false;

  constructor(private readonly workers: number) {}

  get idle(): boolean {
    return this.busy === 0;
  }

  addFresh(from: string, job: Job): void {
    this.fresh.set(from, (this.fresh.get(from) ?? new Set()).add(job));
  }

  /** Gives the next job a worker, and returns what frees that. */
  take(): [Job, () => void] | undefined {
    if (this.suspects.size > 0) return this.idle ? this.occupy(shift(this.suspects), this.workers, 0) : undefined;
    const mayRetry = this.failed.size > 0 && this.retrying < Math.max(this.workers >> 1, 1);
    if (this.busy === this.workers || (!mayRetry && this.fresh.size === 0)) return undefined;
    this.retriedLast = mayRetry && (this.fresh.size === 0 || !this.retriedLast);
    return this.retriedLast ? this.occupy(shift(this.failed), 1, 1) : this.occupy(this.takeFresh(), 1, 0);
  }

  private occupy(job: Job, workers: number, retries: number): [Job, () => void] {
    const count = (step: number) => void ((this.busy += step * workers), (this.retrying += step * retries));
    count(1);
    return [job, () => count(-1)];
  }

  private takeFresh(): Job {
    const [from, jobs] = this.fresh.entries().next().value!;
    const job = shift(jobs);
    this.fresh.delete(from);
    if (jobs.size > 0) this.fresh.set(from, jobs);
    return job;
  }
}
