// What members say of their disks at the end of a drain: docs/api.md, "Draining".

import type { CaughtUp } from "./api.js";
import { witnesses } from "./quorum.js";
import type { Hex } from "./wire.js";

/**
 * Returns when the section learnt of a restore of over half its members, "intact", or "unknown" if more must answer.
 * A restored member catches up with all its fellows, so mail is lost only with a whole quorum. Over a third that were
 * not restored rule that out.
 */
export function judgeRestore(roster: Hex[], answers: CaughtUp[]): number | "intact" | "unknown" {
  const times = answers.flatMap(({ restored }) => restored ?? []).sort((a, b) => a - b);
  if (times.length > roster.length / 2) return times.at(-witnesses(roster))!; // no later than an honest member's
  return answers.length - times.length >= witnesses(roster) ? "intact" : "unknown";
}
