// Which answers a reading has passed, so that a later answer is never taken for the first.

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

/** A short name for a question, which two may share. */
function fingerprint(asked: string): number {
  return Number(new DataView(sha256(utf8ToBytes(asked)).buffer).getBigUint64(0) >> 11n);
}

export class Lookout {
  private readonly passed = new Set<number>();
  /** The questions that are waited for, and whose answers it certainly has not passed. */
  private readonly wanted = new Set<string>();

  /** Once it knows of so many answers, it may have passed any. */
  constructor(private readonly limit: number) {}

  get full(): boolean {
    return this.passed.size === this.limit;
  }

  /** Says whether the reading may have passed an answer. */
  misses(asked: string): boolean {
    return !this.wanted.has(asked) && (this.full || this.passed.has(fingerprint(asked)));
  }

  /** Keeps the reading from missing an answer, unless it does already. */
  want(asked: string): void {
    if (!this.misses(asked)) this.wanted.add(asked);
  }

  unwant(asked: string): void {
    this.wanted.delete(asked);
  }

  /** Takes an answer, and says whether it is certainly the first. */
  note(asked: string): boolean {
    const first = !this.misses(asked);
    this.wanted.delete(asked);
    if (!this.full) this.passed.add(fingerprint(asked));
    return first;
  }

  forget(): void {
    this.passed.clear();
  }
}
