// Where the parts of incoming files wait. The network has the lasting copy, so nothing here is durable.

import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";

/** A store takes as long over one part as over a piece of so many. */
const pieceParts = 32;

/** How many pieces are read or deleted at once. */
const lanes = 4;

/** Keeps the latest parts of only one file in memory, so that strangers' unfinished files take none. */
export class Spool {
  private gathering?: Spooled;

  constructor(readonly bulk: Bulk) {}

  /** Lets a file gather parts, once the one before has stored its own. */
  async turnTo(content: Spooled): Promise<void> {
    const before = this.gathering;
    this.gathering = content;
    if (before !== content) await before?.flush();
  }
}

/** One file's content so far. */
export class Spooled {
  private readonly name = `part-${hex.encode(randomBytes(8))}`;
  /** Where each stored piece begins. */
  private readonly offsets: number[] = [];
  private stored = 0;
  private tail: Uint8Array[] = [];
  /** The write of the last piece, which goes on while the next is gathered. */
  private writing?: Promise<void>;

  constructor(private readonly spool: Spool) {}

  async add(part: Uint8Array): Promise<void> {
    await this.spool.turnTo(this);
    if (this.tail.push(part) === pieceParts) await this.flush();
  }

  /** Begins to store the parts that are in memory. If that fails, the next call throws. */
  async flush(): Promise<void> {
    await this.writing;
    if (this.tail.length === 0) return;
    const piece = concatBytes(...this.tail.splice(0));
    this.writing = this.spool.bulk.put(this.pieceName(this.offsets.length), piece, false);
    this.writing.catch(() => {});
    this.offsets.push(this.stored);
    this.stored += piece.length;
  }

  async copyInto(data: Uint8Array): Promise<void> {
    await this.writing;
    await this.eachPiece(async (name, at) => data.set(await this.spool.bulk.get(name), this.offsets[at]));
    data.set(concatBytes(...this.tail), this.stored);
  }

  /** Gives new content the same parts. */
  async copyTo(branch: Spooled): Promise<void> {
    const { bulk } = this.spool;
    await this.flush();
    await this.writing;
    branch.offsets.push(...this.offsets);
    branch.stored = this.stored;
    await this.eachPiece(async (name, at) => bulk.put(branch.pieceName(at), await bulk.get(name), false));
  }

  async delete(): Promise<void> {
    await Promise.allSettled([this.writing]);
    [this.tail, this.writing] = [[], undefined];
    await this.eachPiece((name) => this.spool.bulk.delete(name));
  }

  private pieceName(at: number): string {
    return `${this.name}-${at}`;
  }

  private async eachPiece(visit: (name: string, at: number) => Promise<void>): Promise<void> {
    await Promise.all(Array.from({ length: lanes }, async (_, first) => {
      for (let at = first; at < this.offsets.length; at += lanes) await visit(this.pieceName(at), at);
    }));
  }
}
