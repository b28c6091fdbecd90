// A drain that is complete but for some streams: docs/api.md, section 5.

import type { CaughtUp } from "./api.js";
import { type Stream, streamID } from "./mail.js";
import { quorum } from "./quorum.js";
import type { Hex } from "./wire.js";

/**
 * Returns the streams that keep a drain from being complete, once a quorum under a key has served all else.
 * A stream is complete if a quorum has not named it, so a hostile third alone has none named.
 */
export function withheldBy(key: { id: Hex; roster: Hex[] }, words: Map<Hex, CaughtUp>): Stream[] | undefined {
  const answers = key.roster.flatMap((member) => words.get(member) ?? []).filter(({ serving }) => serving?.id === key.id);
  const spare = answers.length - quorum(key.roster);
  if (spare < 0) return undefined;
  const naming = new Map<Hex, { stream: Stream; by: Set<CaughtUp> }>();
  for (const answer of answers) {
    for (const stream of answer.withheld) {
      const id = streamID(stream);
      naming.set(id, { stream, by: (naming.get(id)?.by ?? new Set<CaughtUp>()).add(answer) });
    }
  }
  return [...naming.values()].filter(({ by }) => by.size > spare).map(({ stream }) => stream);
}
