// Whom to call about a stream, and when: docs/api.md, section 4.

import { RefusedError, type Waiting } from "./api.js";
import { backOff, Deadline, LateError, sleep } from "./patience.js";
import { witnesses } from "./quorum.js";
import { longestWait, ago } from "./restraint.js";
import type { Member, Section } from "./section.js";
import { callLimit, EvictedError, leastTurn } from "./slots.js";
import type { Window } from "./window.js";
import type { Hex } from "./wire.js";

/** An honest member accepts, or says to wait, within about answerTime. The gap doubles with each silent pair. */
const [answerTime, laterAnswerTime] = [1_000, 5_000];
/** After a word to wait, these still reach more than a third within 30 s. */
const [firstWait, laterWait] = [4_000, 7_000];
/** The shortest wait of a stream that must wait, by its section's word or by that of over a third. */
const leastWait = 15_000;
const receiptTime = 5_000;

/** The refusals that no retry will change. "malformed" is not one: a forwarder can make a request so, and leave its transcript the same. */
const final = ["conflict", "signature", "too large", "removed"];

/** Says whether a refusal is of one stream, and says nothing of the others. */
const isOwnRefusal = (error: unknown) => error instanceof RefusedError && ["mailbox full", "window full"].includes(error.reason);

/** Makes one call, and resolves with a verified receipt. */
type Hand<T> = (member: Member, signal: AbortSignal) => Promise<T>;

/** One of those calls. */
interface Call {
  member: Member;
  made: number;
  deadline: Deadline;
  answered?: boolean;
  /** Its member has said to wait. */
  told?: boolean;
  /** It has done so with the section's word that it is busy. */
  busy?: boolean;
}

/**
 * Gets one receipt for a stream. It calls one member, and then others two at a time until more than a third
 * have been called. Their calls stay open, so an honest one is among them, and the first receipt wins.
 */
export class Courier<T> {
  /** Whether all has gone as it should so far. */
  smooth = true;
  private failures = 0;
  /** When its present wait began. */
  private began = 0;
  private waits = 0;
  private accepted = false;
  /** How often it has had to give up a call for another's sake. */
  private evictions = 0;
  /** The members that have refused it for a reason of its own. */
  private readonly objectors = new Set<Hex>();
  private readonly called = new Set<Hex>();
  private latest?: Call;
  private readonly refusers = new Set<Hex>();
  private readonly calls: Call[] = [];
  /** Ends when it is time to call further members. */
  private gap?: Deadline;
  /** What more than a third have refused for good. */
  private refusal?: { refusal: unknown };
  private outcome?: { receipt: T } | { refusal: unknown };
  /** Ends all calls and waits, once there is an outcome or the client is closed. */
  private readonly over: Deadline;

  /** If it is `thorough`, a refusal ends it only once every member has had a turn. */
  constructor(private readonly section: Section, private readonly window: Window, private readonly stream: { readonly recipient: Hex }, private readonly thorough = false) {
    this.over = new Deadline(Infinity, section.around.closed);
  }

  /** Ends with a receipt, with a refusal that more than a third have given for good, or when the client is closed. */
  async run(since: number, upload: number, hand: Hand<T>): Promise<{ receipt: T } | { refusal: unknown }> {
    let error: unknown;
    for (; !this.over.signal.aborted; this.failures++) {
      if (this.section.verifier.stranded(Date.now())) this.startOver();
      let count = (error instanceof LateError || this.told()) && !this.restrained() ? Math.min(this.missing(), 2) : 1;
      // A stream that is owed a receipt needs no place, since asking for that adds no mail.
      if (!this.accepted) {
        if (this.objectors.size >= witnesses(this.section.verifier.home.roster)) await this.window.retry(this.stream);
        else await this.window.enter(this.stream, this.destination(), isOwnRefusal(error) ? performance.now() : since);
        if (this.accepted) count = 0; // an earlier call has done it meanwhile
      }
      error = await this.callNext(count, upload, hand).catch((error) => error);
      if (!this.over.signal.aborted) await this.moveOn(error);
    }
    if (!this.outcome) throw this.over.signal.reason;
    return this.outcome;
  }

  /** Ends once there is an outcome, or the client is closed. */
  get signal(): AbortSignal {
    return this.over.signal;
  }

  /** Whether a member has shown a certificate. */
  get certified(): boolean {
    return this.accepted;
  }

  /** Whether the section fails with what it has been shown. */
  get failing(): boolean {
    return !this.accepted && this.failures >= witnesses(this.section.verifier.home.roster);
  }

  /** Ends with a refusal that a quorum has given to a question. */
  refuse(refusal: unknown): void {
    this.outcome ??= { refusal };
    this.over.end();
    this.window.answered(this.stream);
  }

  /** Takes a member's word that the messages will take a while. */
  waiting(member: Member, { full, busy }: Waiting): void {
    const { restraint, verifier } = this.section;
    const call = this.callAt(member);
    if (!call) return;
    if (busy) {
      if (busy.key.generation > verifier.home.generation) this.findSoon();
      restraint.takeBusy(busy);
      call.busy = restraint.busyFor > 0;
    }
    this.smooth = false;
    if (this.accepted) return;
    if (full) this.window.full();
    // A word that comes later says nothing of why this call waits.
    else if (!call.told || !busy) this.window.setAside(this.stream, this.evict);
    const first = !this.told();
    call.told = true;
    if (!first) return;
    this.waits = 0;
    this.gap?.restart(this.patience());
  }

  /** Takes any answer of a member's. */
  heard(member: Member): void {
    const call = this.callAt(member);
    if (call) this.endSilence(call);
  }

  /** Takes an acceptance. */
  accept(): void {
    if (this.accepted) return;
    this.accepted = true;
    this.began = Date.now();
    this.section.restraint.served(ago(this.latest?.made));
    this.window.answered(this.stream);
    this.gap?.restart(this.patience());
  }

  /** A member that has refused has no open call, and so does not count. */
  private enough = (): boolean => this.calls.length >= witnesses(this.section.verifier.home.roster);
  private holders = (): Call[] => this.calls.filter(({ member, made }) => this.section.restraint.counts(member, made));
  /** How many more must have the messages, for an honest member to be among them. */
  private missing = (): number => witnesses(this.section.verifier.home.roster) - this.holders().length;
  private told = (): boolean => this.holders().some(({ told }) => told);
  private busy = (): boolean => this.latest?.busy || this.section.restraint.busyFor > 0;
  private unheard = (): boolean =>
    !this.accepted && !!this.latest && this.section.restraint.unheard(this.latest.member);
  /** Whether further calls would only add to the load. */
  private restrained = (): boolean => this.busy() || this.unheard() || this.missing() <= 0;
  private destination = (): string => this.section.verifier.head(this.stream.recipient).prefix;
  private callAt = ({ key }: Member): Call | undefined => this.calls.filter(({ member }) => member.key === key).at(-1);

  /** Hangs up on all members, to make room for another stream. */
  private evict = (): void => {
    for (const { deadline } of this.calls) deadline.end(new EvictedError("another stream needs its place"));
  };

  private endSilence(call: Call): void {
    if (!call.answered) this.section.restraint.answered(call.member, ago(call.made));
    call.answered = true;
  }

  /** The wait that follows a call at some time. Calls then grow with the logarithm of the whole wait. */
  private asLongAgain(called: number, least: number): number {
    return Math.min(Math.max(called - this.began, least), longestWait);
  }

  private findSoon(): void {
    const { section } = this;
    if (section.restraint.takeTurn("find", 2 * laterWait)) section.find().catch(section.around.onTrouble);
  }

  /** Forgets whom it has called, and what they said. After an outage that outlasts the key they may all be dead. */
  private startOver(): void {
    this.called.clear();
    for (const call of this.calls) call.told = false;
  }

  private patience(): number {
    if (this.accepted) return receiptTime;
    if (this.told()) return this.waits === 0 ? firstWait : laterWait;
    return Math.min(answerTime * 2 ** Math.max(Math.floor(this.called.size / 2) - 1, 0), laterAnswerTime);
  }

  /** Calls some members, and resolves with why it is time to go on: they have all failed, or they are late. */
  private async callNext(count: number, upload: number, hand: Hand<T>): Promise<unknown> {
    const { section } = this;
    const over = this.over.signal;
    over.throwIfAborted();
    const members = await section.inTurn();
    over.throwIfAborted();
    if (members.every(({ key }) => this.called.has(key))) {
      if ((this.outcome ??= this.refusal)) return this.over.end();
      this.called.clear();
    }
    const chosen = members.filter(({ key }) => !this.called.has(key)).slice(0, count);
    for (const { key } of chosen) this.called.add(key);
    const slots = chosen.map((member) => this.takeSlot(member, upload));
    await slots[0]?.taken;
    over.throwIfAborted();
    if (this.failures === 0) this.began = Date.now();
    const gap = (this.gap = new Deadline(this.patience() + upload, over));
    const failed = new Deadline(Infinity, over);
    let open = chosen.length;
    for (const [at, member] of chosen.entries()) {
      const call = (this.latest = { member, made: Date.now(), deadline: slots[at]!.call });
      if (this.calls.push(call) > witnesses(section.verifier.home.roster) + 1) this.hangUp();
      section.restraint.called(member);
      void this.follow(call, slots[at]!.taken.then(() => hand(member, call.deadline.signal))).then((error) => {
        if (this.outcome) this.over.end();
        else if (--open === 0) [gap, failed].forEach((wait) => wait.end(error));
      });
    }
    const why = await gap.ended();
    if (why instanceof LateError) await this.holdBack(failed.signal);
    failed.end(why);
    return failed.signal.reason;
  }

  /** Returns what ends a call, and the wait for its slot. Its turns grow, in case the section is only slow. */
  private takeSlot({ api }: Member, upload: number): { call: Deadline; taken: Promise<void> } {
    const call = new Deadline(Infinity, this.over.signal);
    const destination = this.destination();
    const fresh = this.evictions === 0 && !this.accepted && !this.told() && this.objectors.size === 0;
    const turn = Math.min(leastTurn * (1 + this.evictions), longestWait);
    const taken = this.window.slots.take({ call, destination, fresh, upload, turn }, callLimit(api));
    // A stream that waits behind all others for its next turn must not keep its place in the window meanwhile.
    if (!fresh && this.window.slots.contended) this.window.setAside(this.stream, this.evict);
    return { call, taken };
  }

  /** Ends a call that no longer counts, or else the oldest. */
  private hangUp(): void {
    const holders = this.holders();
    const [call] = this.calls.splice(Math.max(this.calls.findIndex((call) => !holders.includes(call)), 0), 1);
    call!.deadline.end();
  }

  /** Puts off a further call for as long as that would only add load, but for no longer than it has already waited. */
  private async holdBack(signal: AbortSignal): Promise<void> {
    const { restraint } = this.section;
    const made = this.latest?.made ?? -Infinity;
    // If nobody has answered, the silent may be dead.
    const left = () => this.asLongAgain(made, this.accepted || this.told() ? leastWait : firstWait) - ago(made);
    for (; !signal.aborted && this.restrained(); await sleep(answerTime, signal)) {
      if (!this.busy() && this.unheard()) {
        if (restraint.takeTurn("probe")) return;
        continue;
      }
      if (left() <= 0) return;
      if (this.busy()) continue;
      void restraint.watch(this.holders().map(({ member }) => member));
      // If nothing explains the wait, an answer may have been lost.
      if ((this.accepted || !this.told()) && restraint.takeTurn("probe")) return;
    }
  }

  /** Sees a call through, and resolves with its error, if any. */
  private async follow(call: Call, answer: Promise<T>): Promise<unknown> {
    const { section } = this;
    const { member, deadline } = call;
    try {
      const receipt = await answer;
      if (!this.outcome) section.prefer(member);
      this.outcome ??= { receipt };
    } catch (error) {
      if (deadline.signal.reason instanceof EvictedError) return (this.evictions++, deadline.signal.reason);
      if (!deadline.signal.aborted) section.around.onTrouble(error);
      if (error instanceof RefusedError && final.includes(error.reason)) this.refusers.add(member.key);
      if (isOwnRefusal(error)) this.objectors.add(member.key);
      const { roster } = section.verifier.home;
      if (roster.filter((key) => this.refusers.has(key)).length >= witnesses(roster)) this.refusal ??= { refusal: error };
      if (!this.thorough) this.outcome ??= this.refusal;
      return error;
    } finally {
      deadline.end();
      this.endSilence(call);
      if (this.calls.includes(call)) this.calls.splice(this.calls.indexOf(call), 1);
    }
  }

  /** Draws the consequences of members that were late or have failed, and pauses if they have failed. */
  private async moveOn(error: unknown): Promise<void> {
    const { section, window } = this;
    const { onTrouble } = section.around;
    this.smooth = false;
    if (error instanceof EvictedError) return;
    if (error instanceof LateError) {
      onTrouble(error);
      if (this.busy()) return;
      if (this.told()) {
        this.waits++;
        window.setAside(this.stream, this.evict); // nobody has proved that the section is full
      } else if (this.enough() && !this.accepted) window.silent();
      // Those who say to wait may have sealed, and not know that the section has moved on.
      if (this.told() || this.enough()) this.findSoon();
      return;
    }
    if (error instanceof RefusedError && error.reason === "overloaded") {
      window.full();
      const pause = Math.min(this.asLongAgain(Date.now(), firstWait), section.restraint.busyFor);
      if (this.latest?.busy) await sleep(pause, this.over.signal);
    } else if (isOwnRefusal(error)) {
      window.answered(this.stream);
      this.findSoon();
    } else {
      // After a rollback every stream meets a gap, and nothing else would widen the window again.
      if (error instanceof RefusedError && error.reason === "gap") window.answered(this.stream);
      else window.leave(this.stream);
      await Promise.race([section.find().catch(onTrouble), this.over.ended()]);
    }
    await backOff(this.failures, this.over.signal);
  }
}
