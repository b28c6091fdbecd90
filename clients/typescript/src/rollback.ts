// Telling that a section has lost what it had: docs/api.md, "Rollbacks".

import { formatIdentity } from "./identity.js";
import type { Stream, Word } from "./mail.js";
import { quorum, witnesses } from "./quorum.js";
import type { Hex } from "./wire.js";

/**
 * Says that a quorum of the client's section lacks messages that a quorum once had, as after its members were restored from backups.
 * Any other mail that the section recorded in that time may be lost too. `onTrouble` hears of it, and the client goes on.
 */
export class RollbackError extends Error {
  override name = "RollbackError";

  /**
   * `first` and `last` are the missing messages' numbers in the stream, as in their receipts. If they are `incoming`, this
   * client has read them. Otherwise it has sent them, and they may never be read in spite of their receipts.
   */
  constructor(readonly stream: Stream, readonly first: bigint, readonly last: bigint, readonly incoming: boolean) {
    const which = `messages ${first} to ${last} of stream ${stream.nonce}`;
    const loss = incoming
      ? `it lacks ${which} from ${formatIdentity(stream.sender)}, so other mail from that time may be lost unread`
      : `${which} to address ${stream.recipient} may be lost, in spite of any receipt`;
    super(`the section has been rolled back: ${loss}`);
  }
}

/** Stands in for `onTrouble`, so that lost mail is never passed over in silence. */
export function logRollback(error: unknown): void {
  if (error instanceof RollbackError) console.error(`lanternet: ${error.message}`);
}

/** How far the members say that the boxes of one question reach. */
export class Heads {
  private readonly said = new Map<Hex, bigint[]>();

  constructor(private readonly roster: Hex[], private readonly boxes: number) {}

  add(from: Hex, { heads }: Word): void {
    if (heads.length === this.boxes) this.said.set(from, heads);
  }

  /** Returns a head if a quorum is short of a number. An honest member then lacks all that follows that head. */
  lost(box: number, number: bigint): bigint | undefined {
    const short = this.below(box, number);
    return short.length >= quorum(this.roster) ? short[witnesses(this.roster) - 1] : undefined;
  }

  /** Counts the members that have reached a number. */
  holders(box: number, number: bigint): number {
    return this.said.size - this.below(box, number).length;
  }

  /** Says whether further members could not change what `lost` says. */
  settled(box: number, number: bigint): boolean {
    return this.lost(box, number) !== undefined || this.holders(box, number) > this.roster.length - quorum(this.roster);
  }

  private below(box: number, number: bigint): bigint[] {
    return [...this.said.values()].map((heads) => heads[box]!).filter((head) => head < number).sort((a, b) => Number(a - b));
  }
}
