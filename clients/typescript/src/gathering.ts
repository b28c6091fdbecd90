// Placing retried jobs in a work queue's backlog. It follows internal/protocol/clientcore/jobs_backlog.go.
//
// A retried job's copy comes from the identity itself, and a reader keeps no order between senders. So a queue that
// starts with such letters gathers its backlog, and places them by the clocks.

import type { Original } from "./deadlist.js";
import { partsOf } from "./envelope.js";
import { fromClock, step as rankStep } from "./guess.js";
import type { Contents } from "./mailbox.js";
import { Deadline } from "./patience.js";
import type { Mail } from "./received.js";

/** How long a queue waits for a listing of its backlog, and then for each letter that was listed. */
export const gatherTime = 5_000;

/** The wait for the mail that a listing has shown. */
export class Gathering {
  private readonly unread: Map<string, number>;
  readonly over: Deadline;

  constructor({ unread, blocked }: Contents, life: AbortSignal) {
    this.unread = new Map(unread.map(({ from, messages }) => [from, messages]));
    for (const sender of blocked) this.unread.delete(sender);
    this.over = new Deadline(gatherTime, life);
  }

  count({ from, envelope }: Mail): void {
    if (!this.unread.has(from)) return;
    const left = this.unread.get(from)! - (envelope ? partsOf(envelope) : 1);
    if (left > 0) this.unread.set(from, left);
    else this.unread.delete(from);
    if (this.unread.size > 0) this.over.restart(gatherTime);
    else this.over.end();
  }
}

interface Waiting {
  job: Original | undefined;
  attempts: number;
}

/** When a letter was sent, by its sender's clock. For a retried job that is the retry. */
function sentAt({ rank = 0n, origin, envelope }: Original): number | undefined {
  if (rank >= rankStep && fromClock(rank)) return Number(rank / rankStep);
  return origin ? undefined : envelope?.sent?.getTime();
}

/** Says whether a retried job precedes another. A job that an earlier queue has begun stays first. */
function goesFirst(retried: Waiting, other: Waiting): boolean {
  if (retried.attempts + other.attempts > 0) return other.attempts === 0;
  return (sentAt(retried.job!) ?? Infinity) < (sentAt(other.job!) ?? 0);
}

/** Merges a line's retried jobs with its others. Each kind keeps its order. */
export function placeRetried<T extends Waiting>(line: T[]): T[] {
  const [others, placed] = [line.filter(({ job }) => job && !job.origin), [] as T[]];
  let taken = 0;
  for (const retried of line.filter(({ job }) => job?.origin)) {
    while (taken < others.length && !goesFirst(retried, others[taken]!)) placed.push(others[taken++]!);
    placed.push(retried);
  }
  return placed.concat(others.slice(taken));
}
