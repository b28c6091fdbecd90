// The dead list: docs/api.md, section 7.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { RefusedError } from "./api.js";
import { type Envelope, maxAttempts, type Origin, partsOf, shortReason } from "./envelope.js";
import { formatIdentity, Identity, parseIdentity } from "./identity.js";
import type { ReceiveOptions } from "./inbox.js";
import type { Place, Stream } from "./mail.js";
import type { Delivery } from "./outbox.js";
import { Deadline } from "./patience.js";
import type { Posts } from "./posts.js";
import type { Mail } from "./received.js";
import { fromOf, termsOf } from "./signer.js";
import { Queue } from "./store.js";
import { type Hex, utf8 } from "./wire.js";

const removalType = "application/vnd.lanternet.removal";

/** So many jobs are sent before they are taken off the list. A crash repeats at most so many. */
const retriesAtOnce = 256;

const blank: Envelope = {
  type: "", name: "", sent: undefined, answers: undefined, deadline: undefined, confirm: false, size: 0,
};

/** A letter as its sender sent it. It has an `origin` if it is on the dead list, or has been. */
export type Original = Omit<Mail, "acknowledge"> & { origin?: Origin };

export type DeadJob = Original & { origin: Origin };

/** Refuses a `BadJobError`, a number of attempts and each call of a `DeadList`, for an identity with a grant. */
export class NoDeadListError extends Error {
  override name = "NoDeadListError";
  override message = "a device with its own key has no dead list, which would be lost with that key: " +
    "a failed job stays in the mailbox, so have the worker store a bad one and finish it, or use the identity's own key";
}

export const hasDeadList = (owner: Identity): boolean => !termsOf(owner.signer).grant;

const derived = ({ seed }: Identity) => new Identity(hmac(sha256, seed, utf8("lanternet/1/dead-list")));

/** The second mailbox has the lapsed jobs of senders that are not allowed, so that those take no room from the first. */
function boxesOf(owner: Identity): [Identity, Identity] {
  if (!hasDeadList(owner)) throw new NoDeadListError();
  const first = derived(owner);
  return [first, derived(first)];
}

/** Returns the job for which a copy stands, or any other letter as it is. */
export function originalOf({ acknowledge: _, ...mail }: Mail): Original {
  const { origin, ...envelope } = mail.envelope ?? blank;
  if (!origin) return mail;
  const place = { ...mail.place, stream: { ...mail.place.stream, sender: origin.from } }; // which `allows` asks about
  const job: Original = {
    ...mail, id: origin.id, from: formatIdentity(origin.from), encrypted: !origin.clear, place, envelope, origin,
  };
  if (origin.bare) delete job.envelope;
  return job;
}

/** Returns the latest copy of each job, oldest first. */
function latestOf(copies: Iterable<DeadJob>): DeadJob[] {
  const latest = new Map<Hex, DeadJob>();
  for (const copy of copies) {
    if ((latest.get(copy.id)?.origin.deaths ?? 0) > copy.origin.deaths) continue;
    latest.delete(copy.id);
    latest.set(copy.id, copy);
  }
  return [...latest.values()];
}

/** One reading of a mailbox. A crash can leave several copies of a job, and letters leave only as a prefix. */
class Reading {
  /** That are not acknowledged, in order. */
  private letters: Mail[] = [];
  /** The copies that are not removed, by their own IDs. */
  private readonly copies = new Map<Hex, DeadJob>();

  add(mail: Mail): void {
    this.letters.push(mail);
    if (mail.incomplete) return; // the list was emptied while the file came
    if (mail.envelope?.origin) this.copies.set(mail.id, originalOf(mail) as DeadJob);
    else if (mail.envelope?.type === removalType) {
      for (const id of hex.encode(mail.data).match(/.{64}/g) ?? []) this.copies.delete(id);
    }
  }

  jobs(): DeadJob[] {
    return latestOf(this.copies.values());
  }

  /** Takes jobs off the list. It returns the copies that a removal must name, and the letter to acknowledge. */
  remove(jobs: DeadJob[]): { named: Hex[]; last: Mail | undefined } {
    const ids = new Set(jobs.map(({ id }) => id));
    const removed = new Set([...this.copies].filter(([, job]) => ids.has(job.id)).map(([copy]) => copy));
    for (const copy of removed) this.copies.delete(copy);
    const latest = new Set<DeadJob | undefined>(this.jobs());
    const stays = this.letters.findIndex(({ id }) => latest.has(this.copies.get(id)));
    const prefix = this.letters.splice(0, stays < 0 ? this.letters.length : stays);
    return { named: this.letters.map(({ id }) => id).filter((id) => removed.has(id)), last: prefix.at(-1) };
  }
}

/** A client of one of the dead list's identities. */
interface ListReader {
  readonly identity: Identity;
  receive(options: ReceiveOptions): AsyncIterable<Mail>;
  gone(streams: Stream[]): Promise<bigint[]>;
  dropUpTo(place: Place): Promise<void>;
  discard(from: () => boolean): Promise<void>;
  flush(): Promise<void>;
  close(): Promise<void>;
}

/** One of the list's two mailboxes, as one call has found it. */
interface Box {
  reader: ListReader;
  reading: Reading;
}

/** A copy that has been sent. Its outcome is undefined if it was given up. */
interface Copy {
  box: Identity;
  outcome: Promise<Delivery | undefined>;
}

const deathOf = ({ id, deaths }: Origin) => `${id} ${deaths}`;

/** Returns one copy of each dead job, oldest first. Each mailbox keeps its order, as only its oldest jobs free room. */
function jobsIn(boxes: Box[]): DeadJob[] {
  const [failed = [], lapsed = []] = boxes.map(({ reading }) => reading.jobs());
  const merged: DeadJob[] = [];
  let taken = 0;
  for (const job of lapsed) {
    while (taken < failed.length && failed[taken]!.origin.died <= job.origin.died) merged.push(failed[taken++]!);
    merged.push(job);
  }
  return latestOf(merged.concat(failed.slice(taken)));
}

function chosen(boxes: Box[], ids: string[]): DeadJob[] {
  const wanted = new Set(ids);
  const jobs = jobsIn(boxes).filter(({ id }) => wanted.delete(id));
  if (wanted.size > 0) throw new Error(`the dead list has no such job: ${[...wanted][0]}`);
  return jobs;
}

/**
 * The jobs that an identity's work queues have given up. The list is kept in the network, so any client of the identity
 * can use it, beside a queue that runs. Each call but `empty` downloads it.
 */
export class DeadList {
  /** Two retries at once would repeat a job. */
  private readonly turns = new Queue();
  /** The jobs that are on their way here, and have not caused a reading. */
  private readonly burials = new Set<Original>();
  /** The copies that are on their way here. A second copy of one death could come after the first has been retried. */
  private readonly copies = new Map<string, Copy>();

  constructor(
    private readonly owner: Identity, private readonly posts: Posts, private readonly open: (box: Identity) => Promise<ListReader>,
  ) {}

  /** Returns the dead jobs, oldest first. */
  jobs(signal?: AbortSignal): Promise<DeadJob[]> {
    return this.read(async (boxes) => jobsIn(boxes), signal);
  }

  /**
   * Puts some jobs at the ends of their groups, with new attempts, and takes them off the list.
   * After a failure a job may be both in the queue and on the list, and is never in neither.
   */
  async retry(...ids: string[]): Promise<void> {
    await this.turns.run(() => this.read((boxes) => this.move(boxes, chosen(boxes, ids))));
  }

  /** Is `retry` for the whole list. It counts the jobs. */
  retryAll(): Promise<number> {
    return this.turns.run(() => this.read((boxes) => this.move(boxes, jobsIn(boxes))));
  }

  /** Drops some jobs for good. Their room is freed once all older jobs have gone too. */
  remove(...ids: string[]): Promise<void> {
    return this.turns.run(() => this.read((boxes) => this.drop(boxes, chosen(boxes, ids))));
  }

  /** Drops all dead jobs for good. A job that is on its way to the list, or waits for room there, still gets in. */
  async empty(): Promise<void> {
    for (const box of boxesOf(this.owner)) await this.with(box, (reader) => reader.discard(() => true));
  }

  /** Is for a work queue. It resolves once the list has a whole copy of a job. `apart` chooses the second mailbox. */
  async bury(job: Original, attempts: number, reason: string, apart: boolean): Promise<void> {
    const origin = {
      from: parseIdentity(job.from), id: job.id, deaths: Math.min((job.origin?.deaths ?? 0) + 1, maxAttempts),
      died: new Date(), attempts, reason: shortReason(reason), bare: !job.envelope, clear: !job.encrypted,
    };
    const [box, death] = [boxesOf(this.owner)[apart ? 1 : 0], deathOf(origin)];
    const envelope = { ...(job.envelope ?? blank), origin, size: job.data.length };
    for (let cut = true; cut; ) {
      const copy = this.copies.get(death) ?? { box, outcome: this.post(box, envelope, job.data) };
      this.copies.set(death, copy);
      this.burials.add(job);
      const delivery = await copy.outcome.finally(() => (this.burials.delete(job), this.copies.delete(death)));
      cut = !delivery || (await this.dropIfCut(copy.box, { ...delivery, envelope }));
    }
  }

  /** Is for the client, with each letter that an earlier one has left pending. A burial waits for such a copy. */
  adopt(to: Hex, { origin }: Envelope, outcome: () => Copy["outcome"]): void {
    const box = origin && hasDeadList(this.owner) && boxesOf(this.owner).find(({ key }) => key === to);
    if (box) this.copies.set(deathOf(origin), { box, outcome: outcome().catch(() => undefined) });
  }

  /** Is for the client. Nobody reads a dead list as a rule, so a burial may be refused until somebody has. */
  async hear(trouble: unknown): Promise<void> {
    if (!(trouble instanceof RefusedError && trouble.notRead) || this.burials.size === 0) return;
    this.burials.clear();
    await this.jobs();
  }

  /**
   * Frees the room of a delivered file whose first part has left the mailbox, and says whether it has. An emptying drops
   * the parts of a file that is still on its way, and the rest gets its receipt all the same.
   */
  private async dropIfCut(box: Identity, { envelope, receipt, opening }: Delivery): Promise<boolean> {
    if (partsOf(envelope!) === 1) return false;
    const { stream } = receipt.attestation.claim;
    return this.with(box, async (reader) => {
      const cut = (await reader.gone([stream]))[0]! > opening.after.number;
      if (cut) await reader.dropUpTo({ stream, position: receipt.message });
      return cut;
    });
  }

  private post(to: Identity, envelope: Envelope, data: Uint8Array) {
    return this.posts.post(to.key, { ...envelope, size: data.length }, new Blob([data as Uint8Array<ArrayBuffer>]), {});
  }

  private async with<T>(box: Identity, use: (reader: ListReader) => Promise<T>): Promise<T> {
    const reader = await this.open(box);
    return use(reader).finally(() => reader.close());
  }

  private async read<T>(use: (boxes: Box[]) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const [failed, lapsed] = boxesOf(this.owner);
    return this.with(failed, (first) => this.with(lapsed, async (second) => {
      const over = new Deadline(Infinity, signal);
      const boxes = Promise.all([first, second].map((reader) => this.readBox(reader, over.signal)));
      return boxes.then(use).finally(() => over.end());
    }));
  }

  private async readBox(reader: ListReader, signal: AbortSignal): Promise<Box> {
    const reading = new Reading();
    for await (const mail of reader.receive({ untilEmpty: true, signal })) {
      if (fromOf(mail.place.stream.sender) === this.owner.key) reading.add(mail);
      else await mail.acknowledge(); // anyone can write there
    }
    return { reader, reading };
  }

  /**
   * Takes the delivered jobs off the list before it waits for more. The room for those may come only once a job that
   * is dying has got into the list.
   */
  private async move(boxes: Box[], jobs: DeadJob[]): Promise<number> {
    const [sendings, delivered] = [[] as Promise<unknown>[], new Set<DeadJob | undefined>()];
    for (let moved = 0; moved < jobs.length; ) {
      for (const job of jobs.slice(sendings.length, moved + retriesAtOnce)) {
        const sending = this.post(this.owner, { ...(job.envelope ?? blank), origin: job.origin }, job.data);
        sending.then(() => delivered.add(job), () => {}); // a failure is thrown in its turn
        sendings.push(sending);
      }
      await sendings[moved];
      const first = moved++;
      while (delivered.has(jobs[moved])) moved++;
      await this.drop(boxes, jobs.slice(first, moved));
    }
    return jobs.length;
  }

  private async drop(boxes: Box[], jobs: DeadJob[]): Promise<void> {
    for (const { reader, reading } of boxes) {
      const { named, last } = reading.remove(jobs);
      await last?.acknowledge();
      await reader.flush();
      if (named.length > 0) await this.post(reader.identity, { ...blank, type: removalType }, hex.decode(named.join("")));
    }
  }
}
