// Telling that a section has lost what it had: docs/api.md, "Rollbacks".

import { formatIdentity } from "./identity.js";
import { type Place, type Position, Stream, streamID, type Word } from "./mail.js";
import { quorum, witnesses } from "./quorum.js";
import { fromOf } from "./signer.js";
import { Queue, recordsOf, type Store } from "./store.js";
import type { Verifier } from "./verifier.js";
import { decode, encode, type Hex, struct, time } from "./wire.js";

/**
 * Says that a quorum of a section lacks messages that a quorum once had, as after its members were restored from backups.
 * Any other mail that the section recorded in that time may be lost too. `onTrouble` hears of it, and the client goes on.
 */
export class RollbackError extends Error {
  override name = "RollbackError";

  /**
   * `first` and `last` are the missing messages' numbers in the stream, as in their receipts. If they are `incoming`, this
   * client has read them. Otherwise it has sent them, and they may never be read in spite of their receipts.
   * The section is the client's own, unless `atRecipient` is set.
   */
  constructor(
    readonly stream: Stream, readonly first: bigint, readonly last: bigint,
    readonly incoming: boolean, readonly atRecipient = false,
  ) {
    const which = `messages ${first} to ${last} of stream ${stream.nonce}`;
    const loss = incoming
      ? `it lacks ${which} from ${formatIdentity(fromOf(stream.sender))}, so other mail from that time may be lost unread`
      : `${which} to address ${stream.recipient} may be lost, in spite of any receipt, and so may all other mail from that time`;
    super(`the ${atRecipient ? "recipient's " : ""}section has been rolled back: ${loss}`);
  }
}

/** Returns the first number that a recipient's section has lost, if a claim at this position gives its stream up. */
export function lostFrom({ number, hash }: Position): bigint | undefined {
  const [, first] = /^02([0-9a-f]{16})0{46}$/.exec(hash) ?? [];
  return number === 1n << 52n && first ? BigInt(`0x${first}`) : undefined;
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

/** For how many key lifetimes after a refounding lost members are expected back: a day, by default. */
const handInLifetimes = 4;

/** Returns until when they are, for the client's section. That is long past unless it was founded again. */
export const handInEnds = ({ home, network }: Verifier): number =>
  (home.refounded ?? -Infinity) + handInLifetimes * network.lifetime;

/** The 30 s of the fourth promise. */
const arrivalTime = 30_000;

const Lacking = struct({ stream: Stream, since: time });

/**
 * Judges whether a reader is ahead of a mailbox that was rolled back. A quorum that lacks what a quorum has confirmed proves that.
 * Any other message may have been served before its section had recorded it. Such a one arrives within arrivalTime,
 * so it counts as lost only once no member has had it for longer.
 */
export class Shortfalls {
  /** How far a quorum is known to have held each stream. */
  private readonly confirmed = new Map<Hex, bigint>();
  /** Since when no member has held a stream's acknowledged message. That is saved, since `close` waits only for seconds. */
  private readonly lacking = new Map<Hex, number>();
  private readonly writing = new Queue();

  constructor(private readonly around: { store: Store; onTrouble: (error: unknown) => void }, records: Map<string, Uint8Array>) {
    for (const { stream, since } of recordsOf(records, "lacking").map((record) => decode(Lacking, record))) this.lacking.set(streamID(stream), since);
  }

  /** Notes that a quorum has held a place, or that its loss has been reported. */
  confirm({ stream, position }: Place): void {
    if (position.number > (this.confirmed.get(streamID(stream)) ?? 0n)) this.confirmed.set(streamID(stream), position.number);
    this.setLacking(stream, undefined);
  }

  /** Notes that a message which has been read may reach most members only at some time, and counts as lacking from then. */
  expect(stream: Stream, until: number): void {
    if (until - (this.lacking.get(streamID(stream)) ?? 0) > arrivalTime) this.setLacking(stream, until);
  }

  /** Returns for how much longer a stream's message may be on its way to the members. */
  expected(stream: Stream): number {
    return Math.max((this.lacking.get(streamID(stream)) ?? 0) - Date.now(), 0);
  }

  /** Forgets what is known of a stream whose recorded chain is another than was read. */
  forget(stream: Stream): void {
    this.confirmed.delete(streamID(stream));
    this.setLacking(stream, undefined);
  }

  /** Returns how far a quorum is known to have held a stream. */
  held(stream: Stream): bigint {
    return this.confirmed.get(streamID(stream)) ?? 0n;
  }

  /**
   * Takes what the members have said of an acknowledged place, and returns its loss if that is certain by now.
   * `held` is from before they were asked, since their words may be older than a later figure.
   */
  judge(heads: Heads, box: number, place: Place, held = this.held(place.stream)): RollbackError | undefined {
    const { stream, position: { number } } = place;
    const [id, head] = [streamID(stream), heads.lost(box, number)];
    if (heads.holders(box, number) > 0) this.setLacking(stream, undefined);
    else if (head !== undefined && !this.lacking.has(id)) this.setLacking(stream, Date.now());
    if (head === undefined) return undefined;
    const proved = heads.lost(box, held) !== undefined;
    const overdue = Date.now() - (this.lacking.get(id) ?? Infinity) > arrivalTime;
    return proved || overdue ? new RollbackError(stream, head + 1n, number, true) : undefined;
  }

  private setLacking(stream: Stream, since: number | undefined): void {
    const [id, { store, onTrouble }] = [streamID(stream), this.around];
    if (since !== undefined) this.lacking.set(id, since);
    else if (!this.lacking.delete(id)) return;
    const write = () => (since === undefined ? store.delete(`lacking-${id}`) : store.put(`lacking-${id}`, encode(Lacking, { stream, since })));
    this.writing.run(write).catch(onTrouble);
  }
}
