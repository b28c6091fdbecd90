// A work queue. It follows the Go client's, in internal/protocol/clientcore/jobs.go.
//
// An acknowledgement covers all of a sender's earlier letters, but jobs end in any order. So the store says which jobs
// have ended, and only each sender's ended prefix is acknowledged. The loss of those records only repeats jobs.

import { type DeadList, hasDeadList, NoDeadListError, type Original, originalOf } from "./deadlist.js";
import { maxAttempts, shortReason } from "./envelope.js";
import { type Identity, parseIdentity } from "./identity.js";
import type { ReceiveOptions } from "./inbox.js";
import type { Contents } from "./mailbox.js";
import { Deadline, sleep } from "./patience.js";
import type { Mail } from "./received.js";
import type { Surroundings } from "./section.js";
import { fromOf } from "./signer.js";
import { Queue, type Store } from "./store.js";
import { atMost, bytes, convert, decode, type Decoded, encode, Hash, type Hex, must, oneOf, struct, time, utf8 } from "./wire.js";

const groupAttempts = 10;
const [firstBackoff, lastBackoff, maxDelay] = [100, 30_000, 24 * 3_600_000];
/** No more mail is read while the jobs that have not ended take so much memory. */
const [maxHeld, jobOverhead] = [256 << 20, 512];
/** How long the first job with a limit waits for the dead list to be read. */
const deadListTime = 5_000;
const buryPause = 10_000;

export interface WorkOptions extends ReceiveOptions {
  /** How many jobs may run at once. By default 1. */
  workers?: number;
  /**
   * How often any job is tried before it dies. By default that is 10 for a job with a group, and no limit for others.
   * A device with its own key cannot set it.
   */
  attempts?: number;
}

/** A letter that one worker has. One that is retried from the dead list has its first sender, `id` and envelope. */
export type Job = Original & {
  /** Is 1 at first, and again after a retry from the dead list. */
  attempt: number;
  /** Aborts if the job is discarded, or the queue is stopped. */
  signal: AbortSignal;
};

/** A worker throws this to have its job tried again after some milliseconds, up to a day. The rest of its group waits. */
export class RetryError extends Error {
  override name = "RetryError";

  constructor(readonly delay: number, message = "its worker has given it back") {
    super(message);
    must(delay >= 0 && delay <= maxDelay, `a job's delay is 0 to ${maxDelay} ms, and not ${delay}`);
  }
}

/** A worker throws this to send its job to the dead list at once. On a device with its own key the job is stuck instead. */
export class BadJobError extends Error {
  override name = "BadJobError";
}

/**
 * On a device with its own key no job dies. After 10 attempts or a `BadJobError` it is stuck: it stays in the mailbox,
 * holds up its group, and is tried every 30 s. `onTrouble` gets this each time, and `untilEmpty` ends with it once no
 * other job can run.
 */
export class StuckError extends Error {
  override name = "StuckError";

  constructor(readonly ids: string[], options?: ErrorOptions) {
    super(`${ids.length} stuck, first ${ids[0]}: a job keeps failing, and stays in the mailbox, since a device with its own key has no dead list`, options);
  }
}

const Progress = struct({
  sender: Hash, state: oneOf("waiting", "dying", "ended"), attempts: atMost(maxAttempts), due: time,
  reason: convert(bytes(255), (data) => new TextDecoder().decode(data), (text) => utf8(shortReason(text))),
});
type Progress = Decoded<typeof Progress>;

interface Entry extends Progress {
  /** Is dropped once the job has ended. */
  job: Original | undefined;
  acknowledge: () => Promise<void>;
  /** Of its record. A letter that may come again in a better form has none, and cannot die. */
  name: string | undefined;
  saved: boolean;
  writes: Queue;
  line: string;
  limit: number;
  /** The latest backoff, or 0 until it has failed in this run. */
  pause: number;
  /** Ends when the job does, or the queue. */
  over: Deadline;
}

/** Decides which of the lines' first jobs goes next. Senders take turns. Jobs that have failed get at most half of the workers. */
class Turns {
  private readonly fresh = new Map<string, Set<Entry>>();
  private readonly failed = new Set<Entry>();
  private busy = 0;
  private retrying = 0;
  private retriedLast = false;

  constructor(private readonly workers: number) {}

  get idle(): boolean {
    return this.busy === 0;
  }

  add(entry: Entry): void {
    const { from } = entry.job!;
    if (entry.pause > 0) this.failed.add(entry);
    else this.fresh.set(from, (this.fresh.get(from) ?? new Set()).add(entry));
  }

  /** Gives the next job a worker, and returns what frees that. */
  take(): [Entry, () => void] | undefined {
    const mayRetry = this.failed.size > 0 && this.retrying < Math.max(this.workers >> 1, 1);
    if (this.busy === this.workers || (!mayRetry && this.fresh.size === 0)) return undefined;
    const retries = (this.retriedLast = mayRetry && (this.fresh.size === 0 || !this.retriedLast));
    const count = (step: number) => void ((this.busy += step), (this.retrying += retries ? step : 0));
    count(1);
    return [retries ? shift(this.failed) : this.takeFresh(), () => count(-1)];
  }

  private takeFresh(): Entry {
    const [from, entries] = this.fresh.entries().next().value!;
    const entry = shift(entries);
    this.fresh.delete(from);
    if (entries.size > 0) this.fresh.set(from, entries);
    return entry;
  }
}

const first = <T>(set: Set<T> | undefined): T | undefined => set?.values().next().value;

function shift<T>(set: Set<T>): T {
  const value = first(set)!;
  set.delete(value);
  return value;
}

/** The store's records of jobs. A store is loaded only as its client opens, so they are kept here from queue to queue. */
export class JobRecords {
  readonly all: Map<string, Uint8Array>;

  constructor(private readonly store: Store, loaded: Map<string, Uint8Array>) {
    this.all = new Map([...loaded].filter(([name]) => name.startsWith("job-")));
  }

  put(name: string, value: Uint8Array): Promise<void> {
    this.all.set(name, value);
    return this.store.put(name, value);
  }

  delete(name: string): Promise<void> {
    this.all.delete(name);
    return this.store.delete(name);
  }
}

/** What a queue needs of its client. */
interface JobSource {
  readonly identity: Identity;
  readonly deadList: DeadList;
  receive(options: ReceiveOptions): AsyncIterable<Mail>;
  mailbox(): Promise<Contents>;
}

export class WorkQueue {
  private readonly lines = new Map<string, Set<Entry>>();
  /** By the stream's sender, in the order of arrival. */
  private readonly unacked = new Map<Hex, Set<Entry>>();
  /** The records whose letters have yet to come in this run. */
  private readonly records = new Map<string, Progress>();
  private readonly tasks = new Set<Promise<void>>();
  /** The first jobs of lines that would have died in this run, if there were a dead list. */
  private readonly stuck = new Set<Entry>();
  private readonly deathless: boolean;
  private readonly turns: Turns;
  private readonly life: Deadline;
  private deaths?: Promise<Map<Hex, number>>;
  private held = 0;
  private wake = () => {};
  private failure?: { error: unknown };

  constructor(
    private readonly client: JobSource, private readonly around: Surroundings, private readonly store: JobRecords,
    private readonly worker: (job: Job) => unknown, private readonly options: WorkOptions,
  ) {
    const { workers = 1, attempts = 1, signal } = options;
    must(typeof worker === "function", "a worker is a function");
    must([workers, attempts].every((n) => Number.isInteger(n) && n >= 1), "workers and attempts are whole numbers from 1 up");
    this.deathless = !hasDeadList(client.identity);
    if (this.deathless && options.attempts !== undefined) throw new NoDeadListError();
    this.turns = new Turns(workers);
    this.life = new Deadline(Infinity, around.closed, signal);
  }

  async run(): Promise<void> {
    const { signal } = this.life;
    void this.life.ended().then(() => this.wake());
    try {
      this.restore();
      for await (const mail of this.client.receive({ ...this.options, signal })) {
        await this.add(mail);
        await this.awaitHeld(maxHeld);
      }
      await this.awaitHeld(1);
      if (this.options.untilEmpty && this.held > 0) signal.throwIfAborted();
    } finally {
      this.life.end();
      while (this.tasks.size > 0) await Promise.all(this.tasks);
    }
    if (this.failure) throw this.failure.error;
  }

  /** Returns what ends the jobs that are here now, for a sender whose mail has been discarded since. */
  discarding(): (sender: Hex) => void {
    const held = new Map([...this.unacked].map(([sender, entries]) => [sender, [...entries]]));
    return (sender) => {
      const entries = (held.get(sender) ?? []).filter(({ job }) => job).reverse(); // so that none is lent meanwhile
      for (const entry of entries) this.start(this.end(entry));
    };
  }

  private restore(): void {
    for (const [name, value] of this.store.all) this.records.set(name, decode(Progress, value));
    if (this.records.size > 0) this.sweep().catch(() => {}); // the next queue tries again
  }

  /** Deletes the records of senders whose mail has all left the mailbox. */
  private async sweep(): Promise<void> {
    const senders = new Set((await this.client.mailbox()).unread.map(({ from }) => parseIdentity(from)));
    for (const [name, { sender }] of this.records) {
      if (!senders.has(sender) && !this.life.signal.aborted) await this.store.delete(name);
    }
  }

  private async awaitHeld(limit: number): Promise<void> {
    while (this.held >= limit && !this.life.signal.aborted) {
      if (this.windingUp && this.turns.idle) throw new StuckError([...this.stuck].map(({ job }) => job!.id));
      await new Promise<void>((wake) => (this.wake = wake));
    }
  }

  /** A drain lends nothing while all its lines are stuck. */
  private get windingUp(): boolean {
    return !!this.options.untilEmpty && this.stuck.size > 0 && this.stuck.size === this.lines.size;
  }

  private isOverdone({ name, attempts }: Entry): boolean {
    return this.deathless && name !== undefined && attempts >= groupAttempts;
  }

  /** A failure of the store stops the queue. */
  private start(work: Promise<void>): void {
    const task = work.catch((error) => {
      if (!this.around.closed.aborted) this.failure ??= { error };
      this.life.end(error);
    }).finally(() => this.tasks.delete(task));
    this.tasks.add(task);
  }

  private async add(mail: Mail): Promise<void> {
    const [job, sender] = [originalOf(mail), fromOf(mail.place.stream.sender)];
    const group = job.envelope?.group ?? "";
    const name = mail.proof === "section" && !mail.incomplete ? `job-${mail.id}` : undefined;
    const limit = name ? (this.options.attempts ?? (group ? groupAttempts : Infinity)) : Infinity;
    const deaths = limit < Infinity && !this.deathless ? (await (this.deaths ??= this.readDeaths())).get(job.id) : undefined;
    const saved = this.records.get(name ?? "");
    this.records.delete(name ?? "");
    const entry: Entry = {
      sender, state: "waiting", attempts: 0, due: 0, reason: "", ...saved, job, acknowledge: mail.acknowledge, name,
      saved: saved !== undefined, writes: new Queue(), line: `${job.from} ${group}`, limit, pause: 0,
      over: new Deadline(Infinity, this.life.signal),
    };
    this.held += job.data.length + jobOverhead;
    this.unacked.set(sender, (this.unacked.get(sender) ?? new Set()).add(entry));
    if (entry.state === "ended" || (deaths ?? 0) > (job.origin?.deaths ?? 0)) return this.start(this.end(entry));
    const line = (this.lines.get(entry.line) ?? new Set()).add(entry);
    this.lines.set(entry.line, line);
    if (line.size === 1) this.schedule(entry);
  }

  /** Keeps a dead job from running again, if the store was lost before the job was acknowledged. */
  private async readDeaths(): Promise<Map<Hex, number>> {
    const over = new Deadline(deadListTime, this.life.signal);
    const late = over.ended().then((reason) => Promise.reject(reason));
    const jobs = await Promise.race([this.client.deadList.jobs(over.signal), late]).catch((cause) => {
      this.around.onTrouble(new Error("the dead list was not read, so a job on it may run again", { cause }));
      return [];
    });
    over.end();
    return new Map(jobs.map(({ id, origin }) => [id, origin.deaths]));
  }

  /** Is for the first job of a line. */
  private schedule(entry: Entry): void {
    if (this.isOverdone(entry)) entry.due ||= Date.now() + lastBackoff; // its last attempt may have stopped the program
    const wait = Math.min(entry.due - Date.now(), maxDelay);
    if (this.life.signal.aborted) return;
    if (!this.deathless && (entry.state === "dying" || entry.attempts >= entry.limit)) return this.start(this.bury(entry));
    if (wait <= 0) return this.offer(entry);
    entry.pause ||= firstBackoff;
    void sleep(wait, entry.over.signal).then(() => entry.job && this.offer(entry));
  }

  private offer(entry: Entry): void {
    this.turns.add(entry);
    this.lend();
  }

  private lend(): void {
    for (let next; !this.life.signal.aborted && !this.windingUp && (next = this.turns.take()); ) {
      const [entry, free] = next;
      if (entry.job) this.start(this.attempt(entry, entry.job).finally(() => (free(), this.lend(), this.wake())));
      else free();
    }
  }

  private async attempt(entry: Entry, job: Original): Promise<void> {
    // The attempt is saved as a failure, since it may be this job that stops the program.
    const attempt = Math.min(entry.attempts + 1, maxAttempts);
    Object.assign(entry, { attempts: attempt, due: 0, reason: "the queue stopped during the last attempt" });
    if (entry.limit < Infinity) await this.save(entry);
    const { signal } = entry.over;
    const { deadline } = job.envelope ?? {};
    try {
      signal.throwIfAborted();
      await this.worker({ ...job, data: job.data.slice(), ...(deadline && { lapsed: deadline < new Date() }), attempt, signal });
    } catch (error) {
      return entry.job && this.giveBack(entry, error);
    }
    if (entry.job) await this.end(entry);
  }

  private async giveBack(entry: Entry, error: unknown): Promise<void> {
    if (this.life.signal.aborted) {
      entry.attempts--;
      return this.save(entry);
    }
    this.around.onTrouble(error);
    entry.pause = Math.min(Math.max(2 * entry.pause, firstBackoff), lastBackoff);
    entry.due = Date.now() + Math.ceil(error instanceof RetryError ? error.delay : entry.pause);
    entry.reason = error instanceof Error ? error.message : String(error);
    const isBad = error instanceof BadJobError && entry.name !== undefined;
    if (isBad && this.deathless) this.around.onTrouble(new NoDeadListError(undefined, { cause: error }));
    if (this.deathless && (isBad || this.isOverdone(entry) || this.stuck.has(entry))) this.stick(entry, error);
    else if (isBad) entry.state = "dying";
    await this.save(entry);
    if (entry.job) this.schedule(entry);
  }

  private stick(entry: Entry, cause: unknown): void {
    if (!entry.job) return;
    this.stuck.add(entry);
    entry.due = Math.max(entry.due, Date.now() + lastBackoff);
    this.around.onTrouble(new StuckError([entry.job.id], { cause }));
  }

  private async bury(entry: Entry): Promise<void> {
    entry.state = "dying";
    await this.save(entry);
    for (let job; (job = entry.job) && !this.life.signal.aborted; await sleep(buryPause, entry.over.signal)) {
      const copy = this.client.deadList.bury(job, entry.attempts, entry.reason);
      const buried = copy.then(() => true, (error) => (this.around.onTrouble(error), false));
      if (await Promise.race([buried, entry.over.ended().then(() => false)])) return entry.job && this.end(entry);
    }
  }

  private save(entry: Entry): Promise<void> {
    const { name } = entry;
    if (!name) return Promise.resolve();
    entry.saved = true;
    return entry.writes.run(() => this.store.put(name, encode(Progress, entry)));
  }

  /** The next job of the line goes only once this one's end is saved, or a crash could put this one after it. */
  private async end(entry: Entry): Promise<void> {
    const size = entry.job!.data.length + jobOverhead;
    Object.assign(entry, { job: undefined, state: "ended", reason: "" });
    this.stuck.delete(entry);
    entry.over.end(new Error("the job is no longer with this worker"));
    const [unacked, prefix] = [this.unacked.get(entry.sender)!, [] as Entry[]];
    while (unacked.size > 0 && !first(unacked)!.job) prefix.push(shift(unacked));
    if (unacked.size === 0) this.unacked.delete(entry.sender);
    await (prefix.length > 0 ? Promise.all(prefix.map(({ acknowledge }) => acknowledge())) : this.save(entry));
    for (const { name, saved, writes } of prefix) {
      if (saved) this.start(writes.run(() => this.store.delete(name!)));
    }
    this.advance(entry);
    this.held -= size;
    this.wake();
  }

  private advance(ended: Entry): void {
    const line = this.lines.get(ended.line);
    const wasFirst = first(line) === ended;
    if (!line?.delete(ended)) return;
    const next = first(line);
    if (!next) this.lines.delete(ended.line);
    else if (wasFirst && next.job) this.schedule(next);
  }
}
