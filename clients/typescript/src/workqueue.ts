// A work queue. It follows the Go client's, in internal/protocol/clientcore/jobs.go.
//
// An acknowledgement covers all of a sender's earlier letters, but jobs end in any order. So the store says which jobs
// have ended, and only each sender's ended prefix is acknowledged. The loss of those records only repeats jobs.

import { type DeadList, hasDeadList, NoDeadListError, type Original, originalOf } from "./deadlist.js";
import { maxAttempts, maxSingle, shortReason } from "./envelope.js";
import { Gathering, gatherTime, placeRetried } from "./gathering.js";
import { type Identity, parseIdentity } from "./identity.js";
import { IncompleteError, type ReceiveOptions } from "./inbox.js";
import { first, JobTurns, shift } from "./jobturns.js";
import { type Place, type Stream, streamID } from "./mail.js";
import type { Contents } from "./mailbox.js";
import { Deadline, sleep, within } from "./patience.js";
import type { Mail } from "./received.js";
import type { Surroundings } from "./section.js";
import { fromOf } from "./signer.js";
import { Queue, type Store } from "./store.js";
import { atMost, bytes, convert, decode, type Decoded, encode, Hash, type Hex, must, oneOf, struct, time, utf8 } from "./wire.js";

const groupAttempts = 10;
const [firstBackoff, lastBackoff, maxDelay] = [100, 30_000, 24 * 3_600_000];
/** No more mail is read while the jobs that have not ended take so much memory. */
const [maxHeld, jobOverhead] = [256 << 20, 512];
/** How long the first job waits for the dead list to be read. */
const deadListTime = 5_000;
const buryPause = 10_000;
/** How often the section is asked whether jobs have been discarded elsewhere. */
const siftEvery = 10_000;
/** How long an incomplete drain waits for jobs that need only the network. */
const windUpTime = 10_000;
const interrupted = "the queue stopped during the last attempt";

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
  /** In the mailbox, which for a copy of a dead job is not the job's own. */
  place: Place;
  /** Counts the letters in the order of their arrival. */
  serial: number;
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

/** A worker may throw anything, and even turning that into text may throw. */
function reasonOf(error: unknown): string {
  try {
    return String(error instanceof Error ? (error.message ?? error.name) : error);
  } catch {
    return "its worker has thrown something that has no text";
  }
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
  allows(job: Original, signal: AbortSignal): Promise<boolean>;
  gone(streams: Stream[], signal: AbortSignal): Promise<bigint[]>;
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
  /** The salvaged jobs that have not ended, by the IDs of their letters. */
  private readonly salvaged = new Map<Hex, Entry>();
  /** For each line, the serial of the latest proved job that has been put at its end. */
  private readonly lastProved = new WeakMap<Set<Entry>, number>();
  private readonly deathless: boolean;
  private readonly turns: JobTurns<Entry>;
  private readonly life: Deadline;
  private deaths?: Promise<Map<Hex, number>>;
  /** While there is one, no line goes. */
  private gathering: Gathering | undefined;
  private held = 0;
  private serial = 0;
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
    this.turns = new JobTurns(workers);
    this.life = new Deadline(Infinity, around.closed, signal);
  }

  async run(): Promise<void> {
    const { signal } = this.life;
    void this.life.ended().then(() => this.wake());
    try {
      this.restore();
      this.start(this.keepSifting());
      for await (const mail of this.client.receive({ ...this.options, signal })) {
        const hasQuorum = mail.proof === "section" && !mail.unchecked;
        if (this.serial === 0 && hasQuorum && !this.deathless) await this.gather();
        await this.add(mail);
        this.gathering?.count(mail);
        await this.awaitHeld(maxHeld);
      }
      this.gathering?.over.end();
      await this.awaitHeld(1);
      if (this.options.untilEmpty && this.held > 0) signal.throwIfAborted();
    } catch (error) {
      if (error instanceof IncompleteError) await this.windUp();
      throw error;
    } finally {
      this.life.end();
      while (this.tasks.size > 0) await Promise.all(this.tasks);
    }
    if (this.failure) throw this.failure.error;
  }

  /** Returns what ends the jobs that are here now, for a sender whose mail has been discarded since. */
  discarding(): (sender: Hex) => void {
    const held = new Map([...this.unacked].map(([sender, entries]) => [sender, [...entries]]));
    return (sender) => this.forget(held.get(sender) ?? []);
  }

  private forget(entries: Entry[]): void {
    for (const entry of entries.filter(({ job }) => job).reverse()) this.start(this.end(entry)); // so that none is lent meanwhile
  }

  /** Finds the discards that are made elsewhere. The last part of a late file may have been acknowledged before the others came. */
  private async keepSifting(): Promise<void> {
    const { signal } = this.life;
    for (await sleep(siftEvery, signal); !signal.aborted; await sleep(siftEvery, signal)) {
      const entries = [...this.unacked.values()].flatMap((set) => [...set]).filter(({ job }) => job && !(job.late && job.data.length > maxSingle));
      const streams = new Map(entries.map(({ place }) => [streamID(place.stream), place.stream]));
      const ask = (signal: AbortSignal) => this.client.gone([...streams.values()], signal);
      const numbers = await within(siftEvery, signal, ask).catch(() => []); // the next round tries again
      const gone = new Map([...streams.keys()].map((id, at) => [id, numbers[at] ?? 0n]));
      this.forget(entries.filter(({ place }) => place.position.number <= gone.get(streamID(place.stream))!));
    }
  }

  /**
   * Works off the jobs of an incomplete drain. Burials may need the quorum that the drain has lacked, so it gives up once
   * only those are left, and none has ended for a while.
   */
  private async windUp(): Promise<void> {
    const done = this.awaitHeld(1).then(() => true, () => true); // stuck jobs end it too
    for (let before = -1; ; ) {
      const onlyDying = [...this.lines.values()].every((line) => first(line)!.state === "dying");
      if (onlyDying && this.held === before) return;
      before = onlyDying ? this.held : -1;
      if (await Promise.race([done, sleep(windUpTime, this.life.signal)])) return;
    }
  }

  /** Comes before the first job. A retried job is a letter of the identity's own. */
  private async gather(): Promise<void> {
    this.deaths = this.readDeaths(); // beside the listing
    const listing = this.client.mailbox().catch(() => undefined); // without it, jobs go in the order of their arrival
    const late = new Deadline(gatherTime, this.life.signal);
    const contents = await Promise.race([listing, late.ended().then(() => undefined)]).finally(() => late.end());
    await this.deaths;
    if (!contents?.unread.some(({ from }) => from === this.client.identity.toString())) return;
    this.gathering = new Gathering(contents, this.life.signal);
    this.start(this.gathering.over.ended().then(() => this.gathered()));
  }

  private gathered(): void {
    this.gathering = undefined;
    for (const line of this.lines.values()) {
      const ending = [...line].filter(({ job }) => !job); // these leave the line once their ends are saved
      const placed = [...ending, ...placeRetried([...line])];
      line.clear();
      for (const entry of placed) line.add(entry);
      if (ending.length === 0) this.schedule(placed[0]!);
    }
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
    const deaths = name && !this.deathless ? (await (this.deaths ??= this.readDeaths())).get(job.id) : undefined;
    const saved = this.records.get(name ?? "");
    this.records.delete(name ?? "");
    const entry: Entry = {
      sender, state: "waiting", attempts: 0, due: 0, reason: "", ...saved, job, acknowledge: mail.acknowledge, name,
      saved: saved !== undefined, writes: new Queue(), line: `${job.from} ${group}`, limit, pause: 0,
      place: mail.place, serial: ++this.serial, over: new Deadline(Infinity, this.life.signal),
    };
    const hasEnded = entry.state === "ended" || (deaths ?? 0) > (job.origin?.deaths ?? 0);
    const twin = name ? this.salvaged.get(mail.id) : undefined;
    if (twin && !hasEnded && !saved && this.prove(twin, entry)) return;
    this.held += job.data.length + jobOverhead;
    this.unacked.set(sender, (this.unacked.get(sender) ?? new Set()).add(entry));
    if (twin) this.start(this.end(twin));
    if (hasEnded) return this.start(this.end(entry));
    const line = (this.lines.get(entry.line) ?? new Set()).add(entry);
    this.lines.set(entry.line, line);
    if (mail.proof === "section") this.lastProved.set(line, entry.serial);
    else this.salvaged.set(mail.id, entry);
    if (line.size === 1) this.schedule(entry);
  }

  /**
   * Puts a proved letter in the place of its salvaged twin, which cannot die, and so would hold up their line for as long
   * as it fails. It refuses if the letter would then overtake another proved one.
   */
  private prove(twin: Entry, { job, acknowledge, name, limit, place, over }: Entry): boolean {
    const line = this.lines.get(twin.line);
    if (!line || (this.lastProved.get(line) ?? 0) > twin.serial) return false;
    over.end();
    this.salvaged.delete(place.position.hash);
    this.held += job!.data.length - twin.job!.data.length;
    Object.assign(twin, { job, acknowledge, name, limit, place, attempts: 0, reason: "" });
    const unacked = this.unacked.get(twin.sender)!;
    unacked.delete(twin);
    unacked.add(twin); // its acknowledgement covers all that has come before the proved letter
    return true;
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
    if (this.gathering) return;
    if (this.isOverdone(entry)) entry.due ||= Date.now() + lastBackoff; // its last attempt may have stopped the program
    const wait = Math.min(entry.due - Date.now(), maxDelay);
    if (this.life.signal.aborted) return;
    if (!this.deathless && (entry.state === "dying" || entry.attempts >= entry.limit)) return this.start(this.bury(entry));
    if (wait <= 0) return this.offer(entry);
    entry.pause ||= firstBackoff;
    void sleep(wait, entry.over.signal).then(() => entry.job && this.offer(entry));
  }

  private offer(entry: Entry): void {
    // A crash counts against every job that is out. One that has used half of its attempts must show whether it is the cause.
    const isSuspect = !this.deathless && entry.reason === interrupted && entry.attempts >= entry.limit / 2;
    if (isSuspect) this.turns.suspects.add(entry);
    else if (entry.pause > 0) this.turns.failed.add(entry);
    else this.turns.addFresh(entry.job!.from, entry);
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
    Object.assign(entry, { attempts: attempt, due: 0, reason: interrupted });
    if (entry.limit < Infinity) await this.save(entry);
    const { signal } = entry.over;
    const { deadline } = job.envelope ?? {};
    try {
      signal.throwIfAborted();
      await this.worker({ ...job, data: job.data.slice(), ...(deadline && { lapsed: deadline < new Date() }), attempt, signal });
    } catch (error) {
      if (entry.job === job) return this.giveBack(entry, error);
    }
    if (entry.job === job) await this.end(entry);
    else if (entry.job) this.schedule(entry); // its proved letter has come meanwhile
  }

  private async giveBack(entry: Entry, error: unknown): Promise<void> {
    if (this.life.signal.aborted) {
      entry.attempts--;
      return this.save(entry);
    }
    this.around.onTrouble(error);
    entry.pause = Math.min(Math.max(2 * entry.pause, firstBackoff), lastBackoff);
    entry.due = Date.now() + Math.ceil(error instanceof RetryError ? error.delay : entry.pause);
    entry.reason = reasonOf(error);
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
      const copy = this.sendCopy(entry, job);
      const buried = copy.then(() => true, (error) => (this.around.onTrouble(error), false));
      if (await Promise.race([buried, entry.over.ended().then(() => false)])) return entry.job && this.end(entry);
    }
  }

  private async sendCopy({ attempts, reason, over }: Entry, job: Original): Promise<void> {
    const hasLapsed = (job.envelope?.deadline?.getTime() ?? Infinity) < Date.now();
    const apart = hasLapsed && !(await this.client.allows(job, over.signal));
    await this.client.deadList.bury(job, attempts, reason, apart);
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
    if (!entry.name) this.salvaged.delete(entry.place.position.hash);
    entry.over.end(new Error("the job is no longer with this worker"));
    const [unacked, prefix] = [this.unacked.get(entry.sender)!, [] as Entry[]];
    while (unacked.size > 0 && !first(unacked)!.job) prefix.push(shift(unacked));
    if (unacked.size === 0) this.unacked.delete(entry.sender);
    await Promise.all([...prefix.map(({ acknowledge }) => acknowledge()), prefix.includes(entry) || this.save(entry)]);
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
