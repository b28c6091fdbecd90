// Where the recorded chain parts from the one that was read: docs/api.md, "Gaps, late mail and rivals".

import { type Position, samePosition, windowMessages } from "./mail.js";
import type { Hex } from "./wire.js";

/** The digits of a position's hash that a trail keeps. Only the sender could make two agree. */
const printSize = 8;
const unknown = "0".repeat(printSize);

/** The bytes of a trail. It covers a window, and the position before that. */
export const maxTrail = ((windowMessages + 1) * printSize) / 2;

/** A position, with the fingerprints of the latest positions up to it. */
export interface Trailed {
  position: Position;
  trail?: Hex;
}

/** Returns the trail to another position of the same chain, earlier or later. */
export function trailTo({ position, trail = "" }: Trailed, to: Position): Hex {
  if (to.number === 0n) return "";
  const between = Math.min(Number(to.number - position.number) - 1, windowMessages);
  const before = between < 0 ? trail.slice(0, between * printSize) : trail + unknown.repeat(between);
  const whole = before + to.hash.slice(0, printSize);
  return whole.length > 4 * maxTrail ? whole.slice(-2 * maxTrail) : whole; // seldom, since that copies it
}

/** Says whether a chain is known to have another message than a position's, at that number. */
export function differs({ position, trail = "" }: Trailed, other: Position): boolean {
  if (other.number >= position.number) return other.number === position.number && !samePosition(other, position);
  const known = trail.slice(0, Number(other.number - position.number) * printSize).slice(-printSize);
  return known !== unknown && !other.hash.startsWith(known);
}
