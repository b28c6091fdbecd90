// An identity's rules about senders, as its reader heeds them: docs/api.md, "The mailbox".

import { type Place, type Position, type Stream, streamID, type Word } from "./mail.js";
import { quorum } from "./quorum.js";
import type { Hex } from "./wire.js";

/** For so long members may differ about a rule, before the client goes on without their agreement. */
const spreadTime = 3_000;

/** How many members give a sender some standing, and how many do not. */
export interface Votes {
  yes: number;
  no: number;
}

/** Counts the members that give each stream's sender a standing. It has enough once a quorum agrees on each, or after spreadTime. */
export function tallyStanding(roster: Hex[], standing: "allowed" | "blocked", streams: number) {
  const words = new Map<Hex, Word>();
  let began: number | undefined;
  return (from: Hex, word: Word): Votes[] | undefined => {
    if (words.set(from, word).size < quorum(roster)) return undefined;
    began ??= Date.now();
    const votes = Array.from({ length: streams }, (_, at) => {
      const yes = [...words.values()].filter(({ standings }) => standings?.[at] === standing).length;
      return { yes, no: words.size - yes };
    });
    const agreed = votes.every(({ yes, no }) => Math.max(yes, no) >= quorum(roster));
    return agreed || Math.abs(Date.now() - began) >= spreadTime ? votes : undefined;
  };
}

/** The mail of blocked senders that a reading has verified and passed over. Nothing acknowledges it, so it stays in the mailbox. */
export class Screen {
  /** The senders that a quorum has called blocked when it was last asked. */
  private readonly blocked = new Set<Hex>();
  private readonly passed = new Map<Hex, Place & { count: number }>();

  blocks({ sender }: Stream): boolean {
    return this.blocked.has(sender);
  }

  /** Takes a quorum's word on the senders of some streams, and returns those whose standing it changes. */
  note(streams: Stream[], blocked: boolean[]): Hex[] {
    const changed = streams.filter((stream, at) => (blocked[at] ?? false) !== this.blocks(stream)).map(({ sender }) => sender);
    for (const sender of new Set(changed)) if (!this.blocked.delete(sender)) this.blocked.add(sender);
    return changed;
  }

  passOver(place: Place): void {
    const { position, count = 0 } = this.passed.get(streamID(place.stream)) ?? {};
    if (place.position.number > (position?.number ?? 0n)) this.passed.set(streamID(place.stream), { ...place, count: count + 1 });
  }

  /** How far a stream has been passed over. */
  reached(id: Hex): Position | undefined {
    return this.passed.get(id)?.position;
  }

  get places(): Place[] {
    return [...this.passed.values()];
  }

  get count(): number {
    return [...this.passed.values()].reduce((sum, { count }) => sum + count, 0);
  }

  /** Forgets one stream's mail, or all. */
  forget(id?: Hex): void {
    if (id) this.passed.delete(id);
    else this.passed.clear();
  }
}
