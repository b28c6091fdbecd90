import type { Envelope } from "./envelope.js";
import { formatIdentity, parseIdentity } from "./identity.js";
import type { Delivery } from "./outbox.js";
import { addressOf } from "./prefix.js";
import type { Note } from "./saved.js";
import { addressIn, detailsOf, type Found, hasRecord, type Ledger, receiptOf, type State, states } from "./sent.js";
import { type Hex, must } from "./wire.js";

/** What a client keeps of a letter that it has sent. It holds no content. */
export interface SentRecord {
  /** Names the record, and grows with its time. */
  serial: number;
  /** When the letter was given to the client. */
  time: Date;
  /** It is missing for a letter that a release without records had saved. The recipient's `address` is always known. */
  to?: string;
  address: Hex;
  /** One that is "unknown" was given up, though it may have arrived. One that is "refused" never will. */
  state: State;
  reason?: string;
  ended?: Date;
  /** As in its Delivery. */
  id?: Hex;
  envelope?: Envelope;
}

/** Selects records. What is left out selects all. */
export interface SentQuery {
  since?: Date;
  /** Is itself left out. */
  until?: Date;
  to?: string;
  states?: State[];
  /** A serial, such as the `next` of the page before. */
  before?: number;
  /** From 1 to 1,000. The default is 100. */
  limit?: number;
}

/** What the records need of their client. */
export interface Sender {
  pending(): (Pick<Note, "serial" | "to" | "envelope"> & { address: Hex })[];
  /** Resolves with how many letters it has taken back. */
  withdraw(address: Hex, serial: number): Promise<number>;
  receiptFile(delivery: Pick<Delivery, "receipt" | "envelope"> & Partial<Delivery>): Promise<string>;
}

const maxPage = 1000;

function recordOf(serial: number, address: Hex, state: State, { to, envelope }: Pick<Note, "to" | "envelope">): SentRecord {
  const time = new Date(Math.floor(serial / 1000));
  return { serial, time, address, state, ...(to && { to: formatIdentity(to) }), ...(envelope && { envelope }) };
}

function endedRecord({ row }: Found): SentRecord {
  const details = detailsOf(row);
  const record = { ...recordOf(row.serial, addressIn(row), row.state as State, details), ended: new Date(row.ended) };
  if (details.receipt) return { ...record, id: details.receipt.message.hash };
  return details.reason.length > 0 ? { ...record, reason: new TextDecoder().decode(details.reason) } : record;
}

function microseconds(date: Date | undefined, otherwise: number): number {
  must(date === undefined || (date instanceof Date && !Number.isNaN(date.getTime())), `${date} is not a Date`);
  return date ? date.getTime() * 1000 : otherwise;
}

/** A client's record of each letter that it has sent. A client without a store has only those of its pending letters. */
export class Records {
  constructor(private readonly ledger: Ledger, private readonly sender: Sender) {}

  /** Returns a page, the newest first. Its time does not depend on how many records there are. `next` is missing on the last. */
  async list({ since, until, to, states: asked, before = Infinity, limit = 100 }: SentQuery = {}): Promise<{ records: SentRecord[]; next?: number }> {
    must(Number.isInteger(limit) && limit >= 1 && limit <= maxPage, `a page has 1 to ${maxPage} records, and not ${limit}`);
    must(typeof before === "number" && before > 0, `${before} is not the serial of a record`);
    const wanted = asked?.length ? asked : states;
    must(Array.isArray(wanted) && wanted.every((state) => states.includes(state)), `a state is one of ${states.join(", ")}`);
    const [least, beyond] = [microseconds(since, 0), Math.min(microseconds(until, Infinity), before)];
    const address = to === undefined ? undefined : addressOf(parseIdentity(to));
    // Pending letters are taken first, since one that ends meanwhile has its outcome saved before it is forgotten.
    const pending = new Map(this.sender.pending().filter(hasRecord).filter((letter) => {
      return letter.serial >= least && letter.serial < beyond && (address ?? letter.address) === letter.address;
    }).map((letter) => [letter.serial, letter]));
    const found = await this.ledger.find({ least, beyond, address, states: wanted }, limit + 1);
    const letters = wanted.includes("pending") ? [...pending.values()] : [];
    const all = [
      ...letters.map((letter) => ({ serial: letter.serial, record: () => recordOf(letter.serial, letter.address, "pending", letter) })),
      ...found.map((each) => ({ serial: each.row.serial, record: () => (pending.has(each.row.serial) ? [] : endedRecord(each)) })),
    ].sort((a, b) => b.serial - a.serial);
    const records = all.slice(0, limit).flatMap(({ record }) => record());
    return all.length > limit ? { records, next: all[limit - 1]!.serial } : { records };
  }

  /** Rejects if there is no such record, as once its retention is over. */
  async get(serial: number): Promise<SentRecord> {
    const { records: [record] } = await this.list({ before: serial + 1, limit: 1 });
    if (record?.serial !== serial) throw new Error("there is no such record of a sent letter");
    return record;
  }

  /** Is `Client.receiptFile` for a record. Its `stamp` is null once the receipt's key has expired, within six hours. */
  async receiptFile(serial: number): Promise<string> {
    const { state } = await this.get(serial);
    const [found] = await this.ledger.find({ least: serial, beyond: serial + 1, states: ["delivered"] }, 1);
    const receipt = found && receiptOf(found);
    if (state !== "delivered" || !found || !receipt) throw new Error(`the letter has no receipt: it is ${state}`);
    const { opening, envelope } = detailsOf(found.row);
    return this.sender.receiptFile({ receipt, opening, envelope });
  }

  /**
   * Takes back a pending letter and all later saved ones to its recipient, which end with a WithdrawnError, and counts them.
   * It rejects unless this very client has saved the letter, and has shown it to no node. It also does for a file, for a
   * letter before one, and for a recipient's first pending letter. A backup that was made in between still sends them.
   */
  async withdraw(serial: number): Promise<number> {
    const count = await this.sender.withdraw((await this.get(serial)).address, serial);
    if (count === 0) throw new Error("the letter may have left already");
    return count;
  }

  /** Drops the record of a letter that has ended, with its receipt. */
  async erase(serial: number): Promise<void> {
    if ((await this.get(serial)).state === "pending") throw new Error("the letter has no outcome yet");
    await this.ledger.erase(serial);
  }
}
