// The order in which mail is handed out: docs/api.md, section 5.

import { beyond, greater } from "./counts.js";
import { partSize } from "./envelope.js";
import { Handed } from "./handed.js";
import { type Claim, type Place, type Position, start, type Stream, streamID, unsettled } from "./mail.js";
import type { Deadline } from "./patience.js";
import type { Mail } from "./received.js";
import { Screen } from "./rules.js";
import { isSequel } from "./sequel.js";
import { fromOf, unlocks } from "./signer.js";
import { differs, type Trailed, trailTo } from "./trail.js";
import { baseOf, Turns } from "./turns.js";
import type { Hex } from "./wire.js";
import type { Recalled } from "./words.js";

/** Anyone can send mail that waits. Beyond maxParked bytes that of the highest ranks is dropped, and a further drain fetches it again. */
const maxParked = 16 << 20;
const overhead = 512;

/** For so long at least, a drain hands out some senders' mail while another's is parked. */
const shortestWatch = 10_000;

/** How far a stream is acknowledged, with its highest rank and that of its sender's acknowledged mail. */
export interface Cursor extends Place, Trailed {
  rank?: bigint;
  top?: bigint;
}

/** A flight that waits for the mail before it: a message, and those that follow it in its stream with no higher rank. */
interface Parked {
  stream: Stream;
  /** Twice the rank, and one more for a stream's first flight. A stream that begins with the rank of another's later flight has come after that. */
  place: bigint;
  /** The highest place of the flights that it has taken in. */
  top: bigint;
  /** The sum of the sender's other streams that came with its first message. */
  others: bigint;
  mail: Mail[];
  bytes: number;
  /** How far the stream was verified before it, and is with it. */
  from: Position;
  to: Position;
  /** Its top when the present drain began, or 0 if it was parked since. */
  due: bigint;
  /** Its mail has been dropped, in the present drain. It is then its stream's last, and takes in any later flights. */
  dropped?: boolean;
}

/** Messages of one sender's that were acknowledged elsewhere: how many lie behind the cursors, and how many the application knows of. Both only grow. */
export interface Gaps {
  skipped: bigint;
  told: bigint;
}

export const noGaps: Gaps = { skipped: 0n, told: 0n };

/** Is higher for a stream of a later epoch, and 0 for one that has no date. */
const serialOf = ({ nonce }: Stream): bigint => (/^d0(?!000000)/.test(nonce) ? BigInt(`0x${nonce}`) : 0n);

const lesser = (count: bigint, other: bigint): bigint => (count < other ? count : other);

/** Messages in a row that were acknowledged elsewhere, and not handed out. */
interface Skip {
  after: bigint;
  to: bigint;
}

/** How far a reading has come with one sender. */
interface Correspondent {
  /** The sum of the cursors in its streams. */
  passed: bigint;
  gaps: Gaps;
  /** Its messages that were missed, as far as is known. */
  missed: bigint;
  /** Where each stretch of one stream's mail ends that has been handed out, and the gaps by then. */
  stretches: (Place & { gaps: Gaps })[];
}

/**
 * A message may follow mail in other streams of its sender's, which a member may be keeping back. A quorum says whether there are such. All that
 * had its receipts when the message was sent. So it is parked until a drain that started afterwards is complete, and then handed out by rank.
 */
export class Order {
  readonly handedOut = new Map<Hex, Position>();
  readonly turns = new Turns();
  readonly screen = new Screen();
  /** Those that it has handed out before, under other names of their streams. The application is not to get them. */
  readonly repeats = new WeakSet<Mail>();
  /** Up to handedOut. */
  private readonly trails = new Map<Hex, Hex>();
  private readonly ranks = new WeakMap<Mail, bigint>();
  /** The salts of those that a further part of the same file may follow. */
  private readonly salts = new WeakMap<Mail, bigint>();
  /** For each stream whose last message that was handed out is such, that salt. */
  private readonly midFile = new Map<Hex, bigint>();
  /** How far the section says that some streams were acknowledged when this reading last asked. */
  readonly recalled = new Map<Hex, bigint>();
  /** A device holds what is handed out until it is open, and only then notes it in `handed`. */
  holdsLetters = false;
  /** The reading has stopped waiting for a quorum. */
  unchecked = false;
  /** All mail from before the reading has been handed out. A source forgets old streams, so its certificates tell of the others only then. */
  upToDate = false;
  /** The last drain was complete but for these. */
  withheld: Stream[] | undefined;
  /** What the last drain's members have said of a restore. Only a reading that is to end asks. */
  restore?: number | "intact" | "unknown";
  /** Each stream's flights, in order. */
  private readonly parked = new Map<Hex, Parked[]>();
  private bytes = 0;
  /** The lowest place of each sender's flights. A quorum's sum leaves those out once they have left the mailbox. */
  private readonly foremost = new Map<Hex, bigint>();
  /** A stream's messages have had their wait, up to both a number and a place. */
  private readonly cleared = new Map<Hex, { number: bigint; place: bigint }>();
  /** For each stream, a sum of its sender's others all of whose mail has been handed out. */
  private readonly settled = new Map<Hex, bigint>();
  /** A quorum's sum of the streams beside each, and the number up to which that holds. */
  private readonly surveyed = new Map<Hex, { others: bigint; upTo: bigint }>();
  /** No stream with this serial or a higher one had been acknowledged when the reading began. */
  private untouched = 1n << 64n;
  private readonly senders = new Map<Hex, Correspondent>();
  /** By stream, until an acknowledgement passes them. */
  private readonly skips = new Map<Hex, Skip[]>();
  /** The start of the present watch or of the passing, while a drain is under way, and the senders that were served in that watch. */
  private watch?: { since: number; fed: Set<Hex> };
  /** How far the streams are verified that the drain passes over, once it does. */
  private passed?: Map<Hex, Place>;
  /** How long the last passing took. A watch is no shorter, so the application has at least half the time. */
  private took = 0;
  /** Nothing is handed out once this has ended. */
  private attempt?: Deadline;

  /** It starts from the streams that are acknowledged, and from each sender's gaps. */
  constructor(acknowledged: Iterable<Cursor>, allGaps: Iterable<[Hex, Gaps]> = [], readonly handed = new Handed()) {
    for (const [sender, gaps] of allGaps) Object.assign(this.sender(sender), { gaps, missed: gaps.told });
    for (const { stream, position, trail = "", rank, top = 0n } of acknowledged) {
      this.turns.note(stream, rank, top);
      this.trails.set(streamID(stream), trail);
      this.handedOut.set(streamID(stream), position);
      this.sender(stream.sender).passed += position.number;
    }
  }

  /** Drops all that is in hand, and all that the section has said. It keeps what has been handed out. */
  begin(attempt: Deadline): void {
    const { recalled, parked, foremost, cleared, settled, surveyed } = this;
    for (const each of [recalled, parked, foremost, cleared, settled, surveyed]) each.clear();
    this.endHaste();
    this.screen.forget();
    [this.bytes, this.untouched, this.withheld] = [0, 1n << 64n, undefined];
    [this.attempt, this.unchecked, this.upToDate] = [attempt, false, false];
  }

  /** Has the reading begin anew, since mail that it has in hand or on the line may have been counted as missed. */
  startOver(): void {
    this.attempt?.end();
  }

  /** Starts over if mail of some senders may be in hand, in any streams but those that have just been asked about. */
  startOverFor(senders: Hex[], asked: Hex[] = []): void {
    const isOther = (id: Hex) => senders.some((sender) => id.startsWith(fromOf(sender))) && !asked.includes(id);
    if (senders.length > 0 && [...this.recalled.keys()].some(isOther)) this.startOver();
  }

  private get halted(): boolean {
    return this.attempt?.signal.aborted ?? false;
  }

  /** Whether the present drain has dropped or passed over mail, in which flights may be hidden. */
  get incomplete(): boolean {
    return this.passed !== undefined || this.byRank().some(({ dropped }) => dropped);
  }

  get stuck(): boolean {
    return this.parked.size > 0;
  }

  /** Says whether mail is parked for whose sender the last drain was complete. */
  get mayPassWithheld(): boolean {
    return this.withheld !== undefined && this.byRank().some((parked) => !this.awaitsWithheld(parked));
  }

  /** Is like drained, for that mail alone. */
  *passWithheld(): Generator<Mail> {
    for (const parked of this.byRank()) if (this.awaitsWithheld(parked)) parked.due = 0n;
    this.unchecked = false;
    yield* this.drained();
  }

  private awaitsWithheld({ stream }: Parked): boolean {
    return this.withheld?.some(({ sender }) => sender === stream.sender) ?? false;
  }

  /** How far a stream is handed out, parked or passed over. */
  verified(id: Hex): Position {
    const held = this.parked.get(id)?.at(-1)!.to ?? this.passed?.get(id)?.position ?? this.screen.reached(id);
    const out = this.handedOut.get(id) ?? start;
    return held && held.number > out.number ? held : out;
  }

  /**
   * Takes what the section says of some streams. Members count the messages that have ever left the mailbox from each one's sender,
   * and any more than this reader has had were acknowledged elsewhere. An honest member's word gives no more than the truth.
   */
  recall(streams: Stream[], { numbers, blocked, words, witnesses }: Recalled): void {
    this.startOverFor(this.screen.note(streams, blocked));
    const ids = streams.map(streamID);
    // The count below goes up to these.
    numbers.forEach((number, at) => this.recalled.set(ids[at]!, greater(this.recalled.get(ids[at]!) ?? 0n, number)));
    const counts = new Map<Hex, bigint[]>(streams.map(({ sender }) => [sender, []]));
    for (const { dropped, acknowledged } of words.filter((word) => word.dropped.length === ids.length && word.acknowledged.length === ids.length)) {
      const known = new Map<Hex, bigint>(); // messages that have left, or that are there and have been had
      streams.forEach(({ sender }, at) => known.set(sender, (known.get(sender) ?? dropped[at]!) + beyond((this.handedOut.get(ids[at]!) ?? start).number, acknowledged[at]!)));
      for (const [sender, count] of known) counts.get(sender)!.push(count);
    }
    const grown: Hex[] = [];
    for (const [sender, all] of counts) {
      const from = this.sender(sender);
      const more = beyond(all.sort((a, b) => Number(a - b)).at(-witnesses) ?? 0n, from.passed - from.gaps.skipped + from.missed);
      from.missed += more;
      if (more > 0n) grown.push(sender);
    }
    this.startOverFor(grown, ids);
  }

  /** Takes what a quorum says of the other streams of some senders. Each stream had been served up to a number before it was asked. */
  survey(streams: Stream[], served: bigint[], { words, quorum }: Recalled): void {
    const untouched = words.map(({ untouched }) => untouched).sort((a, b) => Number(a - b))[quorum - 1]!;
    this.untouched = lesser(this.untouched, untouched);
    this.upToDate ||= words.filter(({ unread }) => !unread).length >= quorum;
    streams.forEach((stream, at) => {
      const given = words.filter(({ others, heads }) => at < others.length && at < heads.length);
      const saying = (sum?: bigint) => given.filter(({ others }) => others[at] === sum);
      const others = given.find(({ others }) => saying(others[at]).length >= quorum)?.others[at];
      const held = others === undefined ? 0n : saying(others).map(({ heads }) => heads[at]!).reduce(lesser);
      this.surveyed.set(streamID(stream), { others: others ?? unsettled, upTo: greater(served[at] ?? 0n, held) });
    });
  }

  /** Returns what a quorum has said of the streams beside a run that ends at a number. An inbox's witnesses are too few. */
  othersOf({ box, stream, others }: Claim, last: bigint): bigint | undefined {
    if (box === "outbox") return this.upToDate ? (others ?? 0n) : unsettled;
    const survey = this.surveyed.get(streamID(stream));
    return survey && last <= survey.upTo ? survey.others : undefined;
  }

  /** Spares a stream its question, if it cannot have been acknowledged and its sender has no other. */
  noteIfNew({ box, stream, others }: Claim): void {
    const fresh = box === "outbox" && !others && serialOf(stream) >= this.untouched;
    if (fresh && !this.recalled.has(streamID(stream))) this.recalled.set(streamID(stream), 0n);
  }

  /** Takes a verified message, its rank, the sum of the streams beside it and its salt, and hands it out unless it must wait. */
  *take(mail: Mail, rank = 0n, others = unsettled, salt = 0n): Generator<Mail> {
    const { stream, position } = mail.place;
    const id = streamID(stream);
    this.turns.note(stream);
    this.ranks.set(mail, rank);
    if (!this.isDue(mail.place)) return;
    if (salt > 0n && mail.data.length >= partSize) this.salts.set(mail, salt);
    // A file's first part has its place, since a copy of the sender cannot know the ranks of the others.
    const before = this.parked.get(id)?.at(-1)?.mail.at(-1);
    if (salt === (before ? this.salts.get(before) : this.midFile.get(id))) rank = 0n;
    // Without a quorum nobody could undo the block.
    if (this.recalled.has(id) && this.screen.blocks(stream)) return this.screen.passOver(mail.place);
    // One that follows mail which was passed over is passed over too, or that would not be served again.
    const [place, cleared] = [2n * rank + (position.number === 1n ? 1n : 0n), this.cleared.get(id)];
    const waited = this.isSettled({ stream, place, others }) ||
      (cleared && position.number <= cleared.number && place <= cleared.place);
    const ordered = rank > 0n || (isSequel(stream) && position.number === 1n);
    const starts = ordered && !waited && !this.passed?.has(id);
    if (!this.parked.has(id) && !starts) {
      if (this.hurried()) return void this.passed!.set(id, mail.place);
      this.watch?.fed.add(stream.sender);
      return yield this.handOut(mail);
    }
    const parked = this.flightOf(mail.place, place, others);
    [parked.to, parked.top] = [position, greater(parked.top, place)];
    if (parked.dropped) return;
    parked.mail.push(mail);
    parked.bytes += mail.data.length + overhead;
    this.bytes += mail.data.length + overhead;
    if (this.bytes > maxParked) this.shed();
  }

  /** Returns the flight of a message that must wait, which it starts if need be. A stream's flights keep their order, whatever their ranks. */
  private flightOf({ stream, position }: Place, place: bigint, others: bigint): Parked {
    const id = streamID(stream);
    const flights = this.parked.get(id) ?? [];
    const last = flights.at(-1);
    if (last && (last.dropped || place <= last.place)) return last;
    flights.push({ stream, place, top: place, due: 0n, others, mail: [], bytes: 0, from: this.verified(id), to: position });
    this.parked.set(id, flights);
    this.noteForemost(flights.at(-1)!);
    return flights.at(-1)!;
  }

  /**
   * A drain goes no faster than the application, so anyone who sends faster than that could keep it from ever being complete. Once
   * a sender has waited for long, it therefore passes over the mail that is due, at the network's pace, and the next drain fetches that again.
   */
  private hurried(): boolean {
    const { watch } = this;
    if (!this.passed && watch && !this.unchecked && Math.abs(Date.now() - watch.since) >= Math.max(shortestWatch, this.took)) {
      if (this.byRank().some(({ stream }) => !watch.fed.has(stream.sender))) this.passed = new Map();
      this.watch = { since: Date.now(), fed: new Set() };
    }
    return this.passed !== undefined;
  }

  /** Notes that a drain is over, and says whether it has passed over mail. */
  endHaste(): boolean {
    const passing = this.passed !== undefined;
    if (passing) this.took = Date.now() - this.watch!.since;
    this.watch = this.passed = undefined;
    return passing;
  }

  /** Where the stretches of mail end that have been handed out, but for some that are acknowledged. */
  get ends(): Place[] {
    return [...this.senders.values()].flatMap(({ stretches }) => stretches);
  }

  /** Notes that a drain begins, and returns how far the streams that it has met are verified. */
  age(): Place[] {
    this.watch = { since: Date.now(), fed: new Set() };
    for (const parked of this.byRank()) parked.due = parked.top;
    const parked = this.byRank().map(({ stream, to }) => ({ stream, position: to }));
    return [...this.ends, ...parked, ...this.screen.places];
  }

  /**
   * Hands out the flights that were parked before a drain, once that is complete, and any of lower rank. It says
   * whether one had been dropped or passed over. That sender's later ones then wait for the drain that brings it again.
   */
  *drained(): Generator<Mail, boolean> {
    this.holdSequels();
    const all = this.byRank();
    const due = new Map<Hex, bigint>();
    for (const { stream, due: place } of all) due.set(stream.sender, greater(due.get(stream.sender) ?? 0n, place));
    const stopped = new Set([...(this.passed?.values() ?? [])].map(({ stream }) => stream.sender));
    this.endHaste();
    const [waited, left]: [Parked[], Parked[]] = [[], []];
    /** Of the stream of each sender that goes on as the next drain brings it, but only until another's turn. */
    const resumes = new Map<Hex, { number: bigint; place: bigint }>();
    for (const parked of all) {
      const { stream, stream: { sender }, place } = parked;
      if (place > due.get(sender)! || stopped.has(sender)) {
        const clearance = resumes.get(sender);
        if (clearance) clearance.place = lesser(clearance.place, place);
        left.push(parked);
        continue;
      }
      if (parked.dropped) {
        resumes.set(sender, { number: parked.to.number, place: due.get(sender)! });
        this.cleared.set(streamID(stream), resumes.get(sender)!);
        stopped.add(sender);
      } else if (parked.due > 0n && parked.others > unsettled) waited.push(parked);
      yield* this.release(parked);
    }
    this.settle(waited.filter(({ stream }) => !stopped.has(stream.sender)), left);
    this.foremost.clear();
    for (const parked of left) {
      const first = this.parked.get(streamID(parked.stream))![0] === parked;
      if (parked.dropped) Object.assign(parked, { to: parked.from, dropped: false });
      // Or a busy stream would never be done with drains.
      if (parked.mail.length > 0 && first && this.isSettled(parked)) yield* this.release(parked);
      else this.noteForemost(parked);
    }
    return stopped.size > 0;
  }

  /** Puts the flights of each sequel behind those of the mail before it, whatever their ranks. */
  private holdSequels(): void {
    for (const parked of this.byRank().filter(({ stream }) => isSequel(stream))) {
      for (const other of this.turns.siblings(parked.stream).filter((each) => baseOf(each) < baseOf(parked.stream))) {
        parked.place = greater(parked.place, this.parked.get(streamID(other))?.at(-1)!.top ?? 0n);
      }
      parked.top = greater(parked.top, parked.place);
      if (parked.due > 0n) parked.due = greater(parked.due, parked.place);
    }
  }

  /** Returns how far a stream is handed out, and its trail. */
  trailed(id: Hex): Trailed {
    return { position: this.handedOut.get(id) ?? start, trail: this.trails.get(id) };
  }

  /** Says whether the reading has verified another message than a position's, at that number. */
  differs(id: Hex, position: Position): boolean {
    for (const { mail } of this.parked.get(id) ?? []) {
      const parked = mail[0] && mail[Number(position.number - mail[0].place.position.number)]?.place.position;
      if (parked?.number === position.number) return parked.hash !== position.hash;
    }
    return differs(this.trailed(id), position);
  }

  /** Forgets all of a stream after a position. */
  rewind({ stream, position }: Place): void {
    const [id, from] = [streamID(stream), this.sender(stream.sender)];
    for (const { bytes } of this.parked.get(id) ?? []) this.bytes -= bytes;
    this.parked.delete(id);
    this.passed?.delete(id);
    this.screen.forget(id);
    this.handed.rewind({ stream, position });
    if (!this.reached({ stream, position })) return;
    from.passed -= this.trailed(id).position.number - position.number;
    for (const end of from.stretches) {
      if (end.stream.nonce === stream.nonce && end.position.number >= position.number) end.position = position;
    }
    this.moveTo(id, position);
  }

  private moveTo(id: Hex, position: Position, trail = trailTo(this.trailed(id), position)): void {
    this.trails.set(id, trail);
    this.handedOut.set(id, position);
  }

  /** Hands out a stream's first flight. */
  private *release(parked: Parked): Generator<Mail> {
    const id = streamID(parked.stream);
    this.parked.get(id)!.shift();
    if (this.parked.get(id)!.length === 0) this.parked.delete(id);
    this.bytes -= parked.bytes;
    for (const mail of parked.mail) if (this.isDue(mail.place)) yield this.handOut(mail);
  }

  /** Notes the sums for which some flights have waited a whole drain, unless another stream of the sender is left parked. */
  private settle(waited: Parked[], left: Parked[]): void {
    const flights = new Map<Hex, number>();
    for (const { stream: { sender } } of left) flights.set(sender, (flights.get(sender) ?? 0) + 1);
    for (const { stream, others } of waited) {
      const id = streamID(stream);
      if (flights.get(stream.sender) === this.parked.get(id)?.length) this.settled.set(id, others);
    }
  }

  private noteForemost({ stream: { sender }, place }: Parked): void {
    this.foremost.set(sender, lesser(this.foremost.get(sender) ?? place, place));
  }

  /** Says whether all before a place has been handed out, given a sum of the streams beside one. */
  private isSettled({ stream, place, others }: Pick<Parked, "stream" | "place" | "others">): boolean {
    const follows = (this.foremost.get(stream.sender) ?? place) < place;
    return !follows && (others === 0n || others === this.settled.get(streamID(stream)));
  }

  /** Returns a place and the ends of all that was handed out before it from its sender, and the gaps by then. */
  upTo({ stream, position }: Place, acknowledged: (place: Place) => boolean): { places: Place[]; gaps: Gaps } {
    const { stretches } = this.sender(stream.sender);
    while (stretches[0] && acknowledged(stretches[0])) stretches.shift();
    const at = stretches.findIndex((end) => end.stream.nonce === stream.nonce && end.position.number >= position.number);
    return { places: [...stretches.slice(0, Math.max(at, 0)), { stream, position }], gaps: stretches[at]?.gaps ?? noGaps };
  }

  /** Counts some letters in a row as missed, which were handed out, and have left the mailbox while they were held. */
  takeBack(after: Position, { stream, position }: Place): void {
    const [id, from, count] = [streamID(stream), this.sender(stream.sender), position.number - after.number];
    const at = from.stretches.findIndex((end) => end.stream.nonce === stream.nonce && end.position.number >= position.number);
    if (at < 0) return;
    const before = { stream, position: after, gaps: from.stretches[at]!.gaps };
    for (const each of [from, ...from.stretches.slice(at)]) {
      each.gaps = { skipped: each.gaps.skipped + count, told: each.gaps.told + count };
    }
    from.stretches.splice(at, 0, before);
    from.missed += count;
    const skips = [...(this.skips.get(id) ?? []), { after: after.number, to: position.number }];
    this.skips.set(id, skips.sort((a, b) => Number(a.to - b.to)));
  }

  /** Returns and forgets the skips before a place that has been acknowledged. */
  takeSkips({ stream, position }: Place): Skip[] {
    const skips = this.skips.get(streamID(stream)) ?? [];
    const later = skips.findIndex(({ to }) => to >= position.number);
    return skips.splice(0, later < 0 ? skips.length : later);
  }

  /** Goes on from a place that has been acknowledged through any reading, which had those skips, and had told of so many missed messages. */
  inherit(place: Cursor, skips: Skip[], told: bigint): void {
    const [id, from] = [streamID(place.stream), this.sender(place.stream.sender)];
    let { skipped } = from.gaps;
    if (!this.reached(place)) {
      const { number } = this.handedOut.get(id) ?? start;
      for (const { after, to } of skips) skipped += beyond(to, greater(after, number));
      from.passed += place.position.number - number;
      this.turns.note(place.stream, place.rank, place.top ?? 0n);
      this.moveTo(id, place.position, place.trail);
    }
    if (skipped > from.gaps.skipped || told > from.gaps.told) from.gaps = { skipped, told: greater(told, from.gaps.told) };
    from.missed = greater(from.missed, told);
  }

  /** Says whether a message is yet to be handed out, and has not been counted as missed. */
  private isDue(place: Place): boolean {
    return !this.halted && !this.reached(place) && place.position.number > (this.recalled.get(streamID(place.stream)) ?? 0n);
  }

  private reached({ stream, position }: Place): boolean {
    return position.number <= (this.handedOut.get(streamID(stream)) ?? start).number;
  }

  private handOut(mail: Mail): Mail {
    const { stream, position } = mail.place;
    const [id, from] = [streamID(stream), this.sender(stream.sender)];
    const unchecked = this.unchecked || !this.recalled.has(id);
    const skipped = position.number - (this.handedOut.get(id) ?? start).number - 1n;
    // Those up to the number that was recalled were counted then.
    from.missed += beyond(skipped, beyond(this.recalled.get(id) ?? 0n, position.number - 1n - skipped));
    from.missed += beyond(from.gaps.skipped + skipped, from.missed);
    from.passed += skipped + 1n;
    if (skipped > 0n) {
      if (!this.skips.has(id)) this.skips.set(id, []);
      this.skips.get(id)!.push({ after: position.number - 1n - skipped, to: position.number - 1n });
    }
    const missed = Number(from.missed - from.gaps.told);
    if (missed > 0 || skipped > 0n) from.gaps = { skipped: from.gaps.skipped + skipped, told: from.missed };
    const last = from.stretches.at(-1);
    if (last?.stream.nonce === stream.nonce && last.gaps === from.gaps) last.position = position;
    else from.stretches.push({ stream, position, gaps: from.gaps });
    const had = (other: Stream) =>
      greater(this.trailed(streamID(other)).position.number, this.recalled.get(streamID(other)) ?? 0n);
    const { repeat, lost, late } = this.turns.take(mail.place, this.ranks.get(mail) ?? 0n, had);
    const handed = { ...mail, missed, lost, late, unchecked };
    if (repeat) this.repeats.add(handed);
    if (this.salts.has(mail)) this.midFile.set(id, this.salts.get(mail)!);
    else this.midFile.delete(id);
    this.moveTo(id, position);
    if (!unlocks(stream) && (repeat || !this.holdsLetters)) this.handed.note(mail.place);
    return handed;
  }

  /** Drops the mail whose turn is furthest off. */
  private shed(): void {
    for (const parked of this.byRank().reverse()) {
      if (this.bytes <= maxParked / 2) return;
      if (parked.bytes === 0) continue;
      this.bytes -= parked.bytes;
      const flights = this.parked.get(streamID(parked.stream))!;
      Object.assign(parked, { mail: [], bytes: 0, dropped: true, to: flights.at(-1)!.to });
      for (const { top, due } of flights.splice(flights.lastIndexOf(parked) + 1)) {
        [parked.top, parked.due] = [greater(parked.top, top), greater(parked.due, due)];
      }
    }
  }

  private byRank(): Parked[] {
    return [...this.parked.values()].flat()
      .sort((a, b) => Number(a.place - b.place) || Number(baseOf(a.stream) - baseOf(b.stream)));
  }

  private sender(key: Hex): Correspondent {
    if (!this.senders.has(key)) this.senders.set(key, { passed: 0n, gaps: noGaps, missed: 0n, stretches: [] });
    return this.senders.get(key)!;
  }
}
