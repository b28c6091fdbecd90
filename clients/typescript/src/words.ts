// What a client makes of its members' words.

import type { Word } from "./mail.js";
import type { Hex } from "./wire.js";

/** Takes the words that members have signed while serving under one key, and gives the result once they are enough. */
export type Tally<T> = (from: Hex, answer: Word) => T | undefined;

/** How far some streams are acknowledged, with the words by which that is known, and how many of them include an honest one. */
export interface Recalled {
  numbers: bigint[];
  /** A block takes a whole quorum. That shares an honest member with any that has undone it, so a drain misses no mail. */
  blocked: boolean[];
  words: Word[];
  witnesses: number;
  quorum: number;
}
