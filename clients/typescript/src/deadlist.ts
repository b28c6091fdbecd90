// The dead list: docs/api.md, section 7.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { RefusedError } from "./api.js";
import { type Envelope, maxAttempts, type Origin, shortReason } from "./envelope.js";
import { formatIdentity, Identity, parseIdentity } from "./identity.js";
import type { ReceiveOptions } from "./inbox.js";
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

export function deadListIdentity(owner: Identity): Identity {
  if (!hasDeadList(owner)) throw new NoDeadListError();
  return new Identity(hmac(sha256, owner.seed, utf8("lanternet/1/dead-list")));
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

/** One reading of the list. A crash can leave several copies of a job, and letters leave only as a prefix. */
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

  /** Returns the latest copy of each job, oldest first. */
  jobs(): DeadJob[] {
    const latest = new Map<Hex, DeadJob>();
    for (const copy of this.copies.values()) {
      if ((latest.get(copy.id)?.origin.deaths ?? 0) > copy.origin.deaths) continue;
      latest.delete(copy.id);
      latest.set(copy.id, copy);
    }
    return [...latest.values()];
  }

  chosen(ids: string[]): DeadJob[] {
    const [jobs, wanted] = [this.jobs(), new Set(ids)];
    const chosen = jobs.filter(({ id }) => wanted.delete(id));
    if (wanted.size > 0) throw new Error(`the dead list has no such job: ${[...wanted][0]}`);
    return chosen;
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

/** A client of the dead list's identity. */
interface ListReader {
  readonly identity: Identity;
  receive(options: ReceiveOptions): AsyncIterable<Mail>;
  discard(from: () => boolean): Promise<void>;
  flush(): Promise<void>;
  close(): Promise<void>;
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

  constructor(private readonly owner: Identity, private readonly posts: Posts, private readonly open: () => Promise<ListReader>) {}

  /** Returns the dead jobs, oldest first. */
  jobs(signal?: AbortSignal): Promise<DeadJob[]> {
    return this.read(async (reading) => reading.jobs(), signal);
  }

  /**
   * Puts some jobs at the ends of their groups, with new attempts, and takes them off the list.
   * After a failure a job may be both in the queue and on the list, and is never in neither.
   */
  async retry(...ids: string[]): Promise<void> {
    await this.turns.run(() => this.read((reading, reader) => this.move(reading, reader, reading.chosen(ids))));
  }

  /** Is `retry` for the whole list. It counts the jobs. */
  retryAll(): Promise<number> {
    return this.turns.run(() => this.read((reading, reader) => this.move(reading, reader, reading.jobs())));
  }

  /** Drops some jobs for good. Their room is freed once all older jobs have gone too. */
  remove(...ids: string[]): Promise<void> {
    return this.turns.run(() => this.read((reading, reader) => this.drop(reading, reader, reading.chosen(ids))));
  }

  /** Drops all dead jobs for good. */
  async empty(): Promise<void> {
    const reader = await this.open();
    await reader.discard(() => true).finally(() => reader.close());
  }

  /** Is for a work queue. It resolves once the list has a copy of a job. */
  async bury(job: Original, attempts: number, reason: string): Promise<void> {
    const origin = {
      from: parseIdentity(job.from), id: job.id, deaths: Math.min((job.origin?.deaths ?? 0) + 1, maxAttempts),
      died: new Date(), attempts, reason: shortReason(reason), bare: !job.envelope, clear: !job.encrypted,
    };
    this.burials.add(job);
    await this.post(deadListIdentity(this.owner), { ...(job.envelope ?? blank), origin }, job.data).finally(() => this.burials.delete(job));
  }

  /** Is for the client. Nobody reads a dead list as a rule, so a burial may be refused until somebody has. */
  async hear(trouble: unknown): Promise<void> {
    if (!(trouble instanceof RefusedError && trouble.notRead) || this.burials.size === 0) return;
    this.burials.clear();
    await this.jobs();
  }

  private post(to: Identity, envelope: Envelope, data: Uint8Array) {
    return this.posts.post(to.key, { ...envelope, size: data.length }, new Blob([data as Uint8Array<ArrayBuffer>]), {});
  }

  private async read<T>(use: (reading: Reading, reader: ListReader) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const [reader, reading, over] = [await this.open(), new Reading(), new Deadline(Infinity, signal)];
    try {
      for await (const mail of reader.receive({ untilEmpty: true, signal: over.signal })) {
        if (fromOf(mail.place.stream.sender) === this.owner.key) reading.add(mail);
        else await mail.acknowledge(); // anyone can write there
      }
      return await use(reading, reader);
    } finally {
      over.end();
      await reader.close();
    }
  }

  private async move(reading: Reading, reader: ListReader, jobs: DeadJob[]): Promise<number> {
    for (let first = 0; first < jobs.length; first += retriesAtOnce) {
      const some = jobs.slice(first, first + retriesAtOnce);
      await Promise.all(some.map(({ envelope = blank, origin, data }) => this.post(this.owner, { ...envelope, origin }, data)));
      await this.drop(reading, reader, some);
    }
    return jobs.length;
  }

  private async drop(reading: Reading, reader: ListReader, jobs: DeadJob[]): Promise<void> {
    const { named, last } = reading.remove(jobs);
    await last?.acknowledge();
    await reader.flush();
    if (named.length > 0) await this.post(reader.identity, { ...blank, type: removalType }, hex.decode(named.join("")));
  }
}
