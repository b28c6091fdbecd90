// The records of letters that have ended. A pending letter's record is the note beside its message: see saved.ts.
//
// An outcome is saved before its stream forgets the message. So after a crash a letter may have both, and is pending.
// New outcomes gather in one record of the store. Once that is full it becomes a piece, which only a listing reads.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";
import { Envelope } from "./envelope.js";
import { Opening } from "./letter.js";
import { Attestation, Position, type Receipt, windowMessages } from "./mail.js";
import { Serials } from "./serials.js";
import { Queue, recordsOf, sortable, type Store } from "./store.js";
import { atMost, bytes, convert, decode, type Decoded, encode, Hash, type Hex, list, optional, struct, time } from "./wire.js";

export const states = ["pending", "delivered", "unknown", "refused", "withdrawn"] as const;
export type State = (typeof states)[number];

/** For how many milliseconds after their letters have ended, and in how many bytes, records are kept. */
export interface Keep {
  for: number;
  bytes: number;
}

export const defaultKeep: Keep = { for: 30 * 24 * 3_600_000, bytes: 32 << 20 };

/** A letter's time in microseconds since 1970, or a little later. It names its record. */
export const Serial = atMost(Number.MAX_SAFE_INTEGER);

const Run = struct({ attestation: Attestation, hashes: list(Hash, 2 * windowMessages) });
const Details = struct({
  to: optional(Hash), reason: bytes(Infinity), envelope: optional(Envelope), opening: optional(Opening),
  /** `run` is the serial of the next row that has an attestation. */
  receipt: optional(struct({ message: Position, run: Serial })),
});
export type Details = Decoded<typeof Details>;

/** Is false for a work queue's copy of a dead job, which is not the application's mail. */
export const hasRecord = ({ envelope }: Pick<Details, "envelope">): boolean => !envelope?.origin;

/** How a letter has ended. */
export interface Ending extends Omit<Details, "receipt"> {
  serial: number;
  address: Hex;
  state: State;
  message?: Position;
}

/** The part of an outcome that a listing selects by, and the rest still encoded. A run has a row of its own. */
export interface Row {
  serial: number;
  ended: number;
  state: State | "run";
  /** The address's first four bytes. */
  tag: number;
  bytes: Uint8Array;
}

// A row is: length (4), serial (8), end (8), state (1), address (32), details.
const [addressAt, detailsAt, kinds] = [21, 53, [...states, "run"] as const];

export const tagOf = (address: Hex): number => Number.parseInt(address.slice(0, 8), 16);
export const addressIn = (row: Row): Hex => hex.encode(row.bytes.subarray(addressAt, detailsAt));
export const detailsOf = (row: Row): Details => decode(Details, row.bytes.subarray(detailsAt));

function rowOf(serial: number, state: Row["state"], address: Hex, details: Uint8Array): Row {
  const bytes = concatBytes(new Uint8Array(addressAt), hex.decode(address), details);
  const [view, ended] = [new DataView(bytes.buffer), Date.now()];
  view.setUint32(0, bytes.length);
  view.setFloat64(4, serial);
  view.setFloat64(12, ended);
  view.setUint8(20, kinds.indexOf(state));
  return { serial, ended, state, tag: tagOf(address), bytes };
}

function rowsIn(data: Uint8Array): Row[] {
  const [rows, view] = [[] as Row[], new DataView(data.buffer, data.byteOffset, data.length)];
  for (let at = 0; at < data.length; at += rows.at(-1)!.bytes.length) {
    const bytes = data.subarray(at, at + Math.max(view.getUint32(at), detailsAt));
    const [serial, ended] = [view.getFloat64(at + 4), view.getFloat64(at + 12)];
    rows.push({ serial, ended, state: kinds[view.getUint8(at + 20)]!, tag: view.getUint32(at + addressAt), bytes });
  }
  return rows;
}

const joined = (rows: Row[]) => concatBytes(...rows.map(({ bytes }) => bytes));
const sizeOf = (rows: Row[]) => rows.reduce((sum, { bytes }) => sum + bytes.length, 0);

/** Keeps the rows that pass a test, and the runs that those need. */
function sift(rows: Row[], keeps: (row: Row) => boolean): Row[] {
  const letters = rows.filter((row) => row.state !== "run" && keeps(row));
  if (letters.length === rows.filter(({ state }) => state !== "run").length) return rows;
  const needed = new Set(letters.map((row) => detailsOf(row).receipt?.run));
  return rows.filter((row) => (row.state === "run" ? needed.has(row.serial) : keeps(row)));
}

const pieceBytes = 48 << 10;
export const sentWord = "sent-";
const [openName, indexWord] = ["sent-open", "sent-index"];
/** So many pieces share a record of the index, which is written whole. */
const groupPieces = 64;

const Sorts = convert(bytes(Infinity), (data) => {
  const view = new DataView(data.buffer);
  return Int32Array.from({ length: data.length / 4 }, (_, at) => view.getInt32(4 * at));
}, (sorts: Int32Array) => {
  const view = new DataView(new ArrayBuffer(sorts.byteLength));
  sorts.forEach((sort, at) => view.setInt32(4 * at, sort));
  return new Uint8Array(view.buffer);
});

/** What a listing needs to pass a piece by. It has a bit for each state in it, and a sort for each pair of a tag and a state. */
const Piece = struct({ group: Serial, number: Serial, least: Serial, most: Serial, ended: time, size: Serial, states: Serial, sorts: Sorts });
type Piece = Decoded<typeof Piece>;
/** `next` is the number that the open rows will have as a piece. Open rows with a lower one are in a piece already. */
const Index = struct({ next: Serial, pieces: list(Piece, Infinity) });
const Open = struct({ number: Serial, rows: bytes(Infinity) });

const sortOf = (tag: number, state: Row["state"]) => (tag << 3) | kinds.indexOf(state);
const bitsOf = (some: readonly Row["state"][]) => some.reduce((bits, state) => bits | (1 << kinds.indexOf(state)), 0);
const pieceName = ({ number }: Piece) => sentWord + sortable(number);

function describe(number: number, rows: Row[], group = Math.floor(number / groupPieces)): Piece {
  const letters = rows.filter(({ state }) => state !== "run");
  const of = (pick: (a: number, b: number) => number, field: "serial" | "ended") => letters.map((row) => row[field]).reduce((a, b) => pick(a, b));
  const [sorts, states] = [Int32Array.from(new Set(letters.map(({ tag, state }) => sortOf(tag, state)))), bitsOf(letters.map(({ state }) => state))];
  return { group, number, states, least: of(Math.min, "serial"), most: of(Math.max, "serial"), ended: of(Math.max, "ended"), size: sizeOf(rows), sorts };
}

/** Selects the rows with serials from `least` up to but not including `beyond`. */
export interface Selection {
  least: number;
  beyond: number;
  address?: Hex;
  states: readonly State[];
}

/** A letter's row, and those that are stored with it. */
export interface Found {
  row: Row;
  beside: Row[];
}

/** Returns a delivered letter's receipt. */
export function receiptOf({ row, beside }: Found): Receipt | undefined {
  const { receipt } = detailsOf(row);
  const run = receipt && beside.slice(beside.indexOf(row)).find(({ serial, state }) => state === "run" && serial === receipt.run);
  if (!run) return undefined;
  const { attestation, hashes } = decode(Run, run.bytes.subarray(detailsAt));
  const later = Number(attestation.claim.position.number - receipt.message.number);
  return { message: receipt.message, later: hashes.slice(hashes.length - later), attestation };
}

/** Keeps outcomes in a store, within a retention. */
export class Ledger {
  private readonly work = new Queue();
  /** The rows that wait for the next write, and its outcome. */
  private gathering?: { rows: Row[]; saved: Promise<void> };
  /** The rows that the store has failed to take. They are listed from here, and go with the next write. */
  private unsaved: Row[] = [];
  private readonly serials = new Serials((least) => this.work.run(() => this.serialsFrom(least)));
  /** Both clocks, when a receipt's key was last found to be live. That bears the wall clock out. */
  private checked?: { wall: number; monotonic: number };

  private constructor(
    private readonly store: Store, private readonly bulk: Bulk, private readonly keep: Keep,
    private index: Decoded<typeof Index>, private open: Row[],
  ) {}

  /** A piece that is missing is no damage: a backup of a running client may lack it. */
  static async load(store: Store, bulk: Bulk, records: Map<string, Uint8Array>, keep: Keep): Promise<Ledger> {
    const groups = recordsOf(records, indexWord).map((record) => decode(Index, record));
    const index = { next: Math.max(0, ...groups.map(({ next }) => next)), pieces: groups.flatMap(({ pieces }) => pieces) };
    const open = records.has(openName) ? decode(Open, records.get(openName)!) : undefined;
    const names = new Set((await bulk.names()).filter((name) => name.startsWith(sentWord)));
    index.pieces = index.pieces.filter((piece) => names.delete(pieceName(piece)));
    for (const stray of names) await bulk.delete(stray);
    const current = open && open.number >= index.next;
    return new Ledger(store, bulk, keep, { ...index, next: current ? open.number : index.next }, current ? rowsIn(open.rows) : []);
  }

  /** Takes the serials of the letters that an earlier client has left pending. Call it before `nextSerial`. */
  resume(pending: number[]): Promise<void> {
    return this.serials.resume(pending, [...this.index.pieces.map(({ most }) => most), ...this.open.map(({ serial }) => serial)]);
  }

  /** Returns the serial of a letter that is sent now. */
  nextSerial(): number {
    return this.serials.next();
  }

  /** Returns at least the serials of all rows from one on. */
  private async serialsFrom(least: number): Promise<number[]> {
    const rows = [this.unsaved, this.open];
    for (const piece of this.index.pieces) if (piece.most >= least) rows.push(await this.read(piece));
    return rows.flat().map(({ serial }) => serial);
  }

  /**
   * Saves some outcomes, and all that earlier calls failed to save.
   * Those with a message have their receipts in one run, whose hashes lead to its attestation.
   */
  add(all: Ending[], run?: Decoded<typeof Run>): Promise<void> {
    const endings = all.filter(hasRecord);
    for (const { serial } of all) this.serials.ended(serial);
    if (run) this.checkClock();
    const [first] = endings;
    if (!first || this.keep.for === 0) return this.flush();
    const rows = endings.map(({ serial, address, state, message, ...details }) => {
      return rowOf(serial, state, address, encode(Details, { ...details, receipt: message && { message, run: first.serial } }));
    });
    if (run) rows.push(rowOf(first.serial, "run", first.address, encode(Run, run)));
    return this.gather(rows);
  }

  /** Saves the outcomes that `add` has failed to save. */
  flush(): Promise<void> {
    return this.unsaved.length > 0 ? this.gather([]) : Promise.resolve();
  }

  private gather(rows: Row[]): Promise<void> {
    this.gathering ??= { rows: [], saved: this.work.run(() => this.writeGathered()) };
    this.gathering.rows.push(...rows);
    return this.gathering.saved;
  }

  private async writeGathered(): Promise<void> {
    const rows = this.updated(this.unsaved, this.gathering!.rows);
    this.gathering = undefined;
    try {
      await this.write(this.updated(this.open, rows));
      this.unsaved = [];
    } catch (error) {
      this.unsaved = rows;
      throw error;
    }
  }

  /** Returns the old rows that last and that no new row replaces, and then the new rows. */
  private updated(old: Row[], rows: Row[]): Row[] {
    const again = new Set(rows.map(({ serial }) => serial));
    return [...sift(old, (row) => this.stays(row) && !again.has(row.serial)), ...rows];
  }

  /** Saves rows in the place of the open ones. */
  private async write(all: Row[]): Promise<void> {
    if (sizeOf(all) < Math.min(pieceBytes, this.keep.bytes / 4)) return this.saveOpen(all);
    const piece = describe(this.index.next, all);
    await this.bulk.put(pieceName(piece), joined(all), true);
    await this.replace(undefined, piece, piece.number + 1);
    // The outcomes are saved, whatever fails now. The number of the store's open rows says that they are stale.
    this.open = [];
    await this.saveOpen([]).then(() => this.dropPieces()).catch(() => {});
  }

  private async saveOpen(rows: Row[], number = this.index.next): Promise<void> {
    await this.store.put(openName, encode(Open, { number, rows: joined(rows) }));
    this.open = rows;
  }

  /** Puts a piece in the place of another, of which either may be missing. One write does that. */
  private async replace(old: Piece | undefined, piece: Piece | undefined, next = this.index.next): Promise<void> {
    const { pieces } = this.index;
    await this.saveGroup((old ?? piece)!.group, old ? pieces.flatMap((other) => (other === old ? piece ?? [] : other)) : [...pieces, piece!], next);
  }

  /** Takes a new list of pieces, which differs in one group, and then deletes those that it lacks. */
  private async saveGroup(group: number, pieces: Piece[], next = this.index.next): Promise<void> {
    const [name, inGroup] = [`${indexWord}-${sortable(group)}`, (piece: Piece) => piece.group === group];
    const [had, has] = [this.index.pieces.filter(inGroup), pieces.filter(inGroup)];
    await (has.length > 0 ? this.store.put(name, encode(Index, { next, pieces: has })) : this.store.delete(name));
    this.index = { next, pieces };
    for (const piece of had) if (!has.includes(piece)) await this.bulk.delete(pieceName(piece)).catch(() => {}); // the next client does
  }

  /** Drops the pieces whose retention is over, the oldest first. */
  private async dropPieces(): Promise<void> {
    let size = this.index.pieces.reduce((sum, piece) => sum + piece.size, 0);
    const over = new Set(this.index.pieces.filter((piece) => (!this.stays(piece) || size > this.keep.bytes) && ((size -= piece.size), true)));
    for (const group of new Set([...over].map((piece) => piece.group))) {
      await this.saveGroup(group, this.index.pieces.filter((piece) => piece.group !== group || !over.has(piece)));
    }
  }

  private lasts({ ended }: { ended: number }, now = Date.now()): boolean {
    return this.keep.for > 0 && now - ended <= this.keep.for;
  }

  /** Is `lasts` for erasing, which goes by the last check and the monotonic clock. So no step of the clock erases a row. */
  private stays(row: { ended: number }): boolean {
    const { checked } = this;
    return this.lasts(row, checked ? checked.wall + performance.now() - checked.monotonic : 0);
  }

  /** Notes that the network has just borne the clock out. */
  checkClock(): void {
    const first = !this.checked;
    this.checked = { wall: Date.now(), monotonic: performance.now() };
    if (first) this.trim().catch(() => {}); // the next piece or client does
  }

  /** Drops what the retention no longer allows. */
  trim(): Promise<void> {
    return this.work.run(async () => {
      await this.dropPieces();
      const rows = sift(this.open, (row) => this.stays(row));
      if (rows !== this.open) await this.saveOpen(rows);
    });
  }

  /** Returns the newest rows of a selection, up to a count. It reads only pieces that may have one of those. */
  find({ least, beyond, address, states }: Selection, count: number): Promise<Found[]> {
    const tag = address === undefined ? undefined : tagOf(address);
    const [bits, sorts] = [bitsOf(states), states.map((state) => sortOf(tag ?? 0, state))];
    const mayHave = (piece: Piece) => {
      if (piece.least >= beyond || piece.most < least || !(piece.states & bits)) return false;
      return tag === undefined || sorts.some((sort) => piece.states & (1 << (sort & 7)) && piece.sorts.includes(sort));
    };
    const selects = (row: Row) => {
      if (row.state === "run" || row.serial < least || row.serial >= beyond || !states.includes(row.state)) return false;
      return this.lasts(row) && (tag === undefined || (row.tag === tag && addressIn(row) === address));
    };
    return this.work.run(async () => {
      const pieces = this.index.pieces.filter(mayHave).sort((a, b) => b.most - a.most);
      let found: Found[] = [];
      const take = (beside: Row[]) => {
        const all = [...found, ...beside.filter(selects).map((row) => ({ row, beside }))];
        all.sort((a, b) => b.row.serial - a.row.serial || b.row.ended - a.row.ended);
        found = all.filter(({ row }, at) => row.serial !== all[at - 1]?.row.serial).slice(0, count); // a crash may repeat one
      };
      take(this.unsaved);
      take(this.open);
      for (let [at, step] = [0, 1]; at < pieces.length; [at, step] = [at + step, Math.min(2 * step, 16)]) {
        if (found.length === count && pieces[at]!.most < found.at(-1)!.row.serial) break;
        for (const rows of await Promise.all(pieces.slice(at, at + step).map((piece) => this.read(piece)))) take(rows);
      }
      return found;
    });
  }

  private async read(piece: Piece): Promise<Row[]> {
    return rowsIn(await this.bulk.get(pieceName(piece)));
  }

  /** Drops a letter's rows. A piece is written anew under the next number, so the open rows first take a later one. */
  erase(serial: number): Promise<void> {
    const others = (row: Row) => row.serial !== serial;
    return this.work.run(async () => {
      for (const piece of this.index.pieces.filter(({ least, most }) => least <= serial && serial <= most)) {
        const had = await this.read(piece);
        const [rows, number] = [sift(had, others), this.index.next];
        if (rows === had) continue;
        await this.saveOpen(this.open, number + 1);
        this.index.next++;
        const rest = rows.length > 0 ? describe(number, rows, piece.group) : undefined;
        if (rest) await this.bulk.put(pieceName(rest), joined(rows), true);
        await this.replace(piece, rest);
      }
      const rows = sift(this.open, others);
      if (rows !== this.open) await this.saveOpen(rows);
      this.unsaved = sift(this.unsaved, others);
    });
  }
}
