// Whom to call about a stream, and when: docs/api.md, section 4.

import { RefusedError } from "./api.js";
import { backOff, Deadline, LateError, sleep } from "./patience.js";
import { witnesses } from "./quorum.js";
import { type Member, pingTime, type Section } from "./section.js";
import type { Window } from "./window.js";
import type { Hex } from "./wire.js";

/** An honest member accepts, or says to wait, within about answerTime. The gap doubles with each silent pair. */
const [answerTime, laterAnswerTime] = [1_000, 5_000];
/** After a word to wait, these still reach more than a third within 30 s. Once that many have said it, it must be true. */
const [firstWait, laterWait, fullWait] = [4_000, 7_000, 20_000];
const [receiptTime, listenTime] = [5_000, 45_000];

/** The refusals that no retry will change. "malformed" is not one: a forwarder can make a request so, and leave its transcript the same. */
const final = ["conflict", "signature", "too large"];

/** Makes one call, and resolves with a verified receipt. */
type Hand<T> = (member: Member, signal: AbortSignal) => Promise<T>;

/**
 * Gets one receipt for a stream. It calls one member, and then others two at a time until more than a third
 * have been called. Their calls stay open, so an honest one is among them, and the first receipt wins.
 */
export class Courier<T> {
  /** Whether all has gone as it should so far. */
  smooth = true;
  private failures = 0;
  private told = false;
  private full = false;
  private waits = 0;
  private accepted = false;
  private readonly called = new Set<Hex>();
  /** The last of those. */
  private latest?: Hex;
  /** Those who have said to wait, and are still at work. What members said of other calls does not count: the overload may have ended since. */
  private readonly tellers = new Set<Hex>();
  /** The calls whose members have stopped answering. */
  private readonly lost = new Set<Deadline>();
  private readonly refusers = new Set<Hex>();
  private readonly calls: Deadline[] = [];
  /** Ends when it is time to call further members. */
  private gap?: Deadline;
  /** What more than a third have refused for good. */
  private refusal?: { refusal: unknown };
  private outcome?: { receipt: T } | { refusal: unknown };
  /** Ends all calls and waits, once there is an outcome or the client is closed. */
  private readonly over: Deadline;
  /** The rests that were asked for before it began. */
  private readonly oldWords: Set<object>;

  /** If it is `thorough`, a refusal ends it only once every member has had a turn. */
  constructor(private readonly section: Section, private readonly window: Window, private readonly stream: object, private readonly thorough = false) {
    this.over = new Deadline(Infinity, section.around.closed);
    this.oldWords = section.words();
  }

  /** Ends with a receipt, with a refusal that more than a third have given for good, or when the client is closed. */
  async run(since: number, upload: number, hand: Hand<T>): Promise<{ receipt: T } | { refusal: unknown }> {
    let error: unknown;
    for (; !this.over.signal.aborted; this.failures++) {
      if (this.section.verifier.stranded(Date.now())) this.startOver();
      let count = (error instanceof LateError || this.told) && !this.enoughAtWork() && !this.believed() ? 2 : 1;
      // A stream that is owed a receipt needs no place, since asking for that adds no mail.
      if (!this.accepted) {
        await this.window.enter(this.stream, since);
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

  /** Whether the section fails with what it has been shown. */
  get failing(): boolean {
    return !this.accepted && this.failures >= witnesses(this.section.verifier.home.roster);
  }

  /** Ends with a refusal that a quorum has given to a question. */
  refuse(refusal: unknown): void {
    this.outcome ??= { refusal };
    this.over.end();
  }

  /** Takes a member's word that the messages will take a while. */
  waiting(member: Member, full: boolean): void {
    this.smooth = false;
    if (this.accepted) return;
    const brief = this.believed() && this.patience() < fullWait;
    this.window.waiting((this.full = full));
    this.tellers.add(member.key);
    if (this.told && !(brief && this.patience() === fullWait)) return;
    this.told = true;
    this.gap?.restart(this.patience());
  }

  /** Takes an acceptance. */
  accept(): void {
    if (this.accepted) return;
    this.accepted = true;
    this.window.accepted(this.stream);
    this.gap?.restart(this.patience());
  }

  /** A member that has refused has no open call, and so does not count. */
  private enough = (): boolean => this.calls.length >= witnesses(this.section.verifier.home.roster);
  private enoughAtWork = (): boolean => this.calls.length - this.lost.size >= witnesses(this.section.verifier.home.roster);
  private believed = (): boolean => this.tellers.size >= witnesses(this.section.verifier.home.roster);

  /** Forgets whom it has called, and what they said. After an outage that outlasts the key they may all be dead. */
  private startOver(): void {
    this.called.clear();
    this.tellers.clear();
    [this.told, this.waits] = [false, 0];
  }

  private patience(): number {
    // A silent member may be dead, and so may those who said to wait.
    if (this.believed()) return this.accepted || this.full || this.tellers.has(this.latest!) ? fullWait : laterWait;
    if (this.accepted) return this.enoughAtWork() ? 2 * receiptTime : receiptTime;
    if (this.told) return this.waits === 0 ? firstWait : laterWait;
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
    for (const { key } of chosen) this.called.add((this.latest = key));
    const gap = (this.gap = new Deadline(this.patience() + upload, over));
    let open = chosen.length;
    for (const member of chosen) {
      const call = new Deadline(Infinity, over);
      if (this.calls.push(call) > witnesses(section.verifier.home.roster) + 1) this.hangUp();
      void this.watch(member, call);
      void this.follow(member, hand(member, call.signal), call).then((error) => {
        if (this.outcome) this.over.end();
        else if (--open === 0) gap.end(error);
      });
    }
    const why = await gap.ended();
    for (let held = this.patience(); why instanceof LateError && !over.aborted && this.holdsBack(held); held += pingTime) {
      if (this.accepted) section.confirm(this.oldWords); // or an honest member has a call
      void section.recheck();
      await sleep(pingTime, over);
    }
    return why;
  }

  /** Ends a call that no longer counts, or else the oldest. Otherwise each call that replaced one at a starved member would push out one that counts. */
  private hangUp(): void {
    const [call] = this.calls.splice(Math.max(this.calls.findIndex((call) => this.lost.has(call)), 0), 1);
    this.lost.delete(call!);
    call!.end();
  }

  /**
   * Says whether to call no further member yet, since the section has asked for rest. Messages that are not
   * certified must first be with over a third, or they could be left with liars long after the overload has ended.
   */
  private holdsBack(waited: number): boolean {
    const atWork = this.calls.length - this.lost.size;
    return atWork >= (this.accepted ? 1 : witnesses(this.section.verifier.home.roster)) && waited < this.section.rest();
  }

  /** Pings a member while its call waits. One that loses power breaks no connection, so the call would pass for open. */
  private async watch(member: Member, call: Deadline): Promise<void> {
    await sleep(pingTime, call.signal);
    // Once the messages are certified, it only matters whether the member wants rest, unless the client waits longer for the sake of its call.
    const counts = () => !this.accepted || this.enough();
    while (!call.signal.aborted && ((await this.section.answers(member)) || !counts())) {
      for (let quiet = 0; quiet < listenTime && !counts() && this.section.restOf(member.key) === 0; quiet += pingTime) await sleep(pingTime, call.signal);
    }
    if (call.signal.aborted) return;
    const trusts = () => this.believed() || (this.accepted && this.enoughAtWork());
    const trusted = trusts();
    this.lost.add(call);
    this.tellers.delete(member.key);
    if (trusted && !trusts()) this.gap?.end(new LateError("a member that has the messages has stopped answering"));
  }

  /** Sees a call through, and resolves with its error, if any. */
  private async follow(member: Member, answer: Promise<T>, call: Deadline): Promise<unknown> {
    const { section } = this;
    try {
      const receipt = await answer;
      if (!this.outcome) section.prefer(member);
      this.outcome ??= { receipt };
    } catch (error) {
      if (!call.signal.aborted) section.around.onTrouble(error);
      if (error instanceof RefusedError && final.includes(error.reason)) this.refusers.add(member.key);
      const { roster } = section.verifier.home;
      if (roster.filter((key) => this.refusers.has(key)).length >= witnesses(roster)) this.refusal ??= { refusal: error };
      if (!this.thorough) this.outcome ??= this.refusal;
      return error;
    } finally {
      call.end();
      this.lost.delete(call);
      this.tellers.delete(member.key);
      if (this.calls.includes(call)) this.calls.splice(this.calls.indexOf(call), 1);
    }
  }

  /** Draws the consequences of members that were late or have failed, and pauses if they have failed. */
  private async moveOn(error: unknown): Promise<void> {
    const { section, window } = this;
    const { onTrouble } = section.around;
    this.smooth = false;
    if (error instanceof LateError) {
      onTrouble(error);
      if (this.told) this.waits++;
      else if (this.enough() && !this.accepted) window.silent();
      // Those who say to wait may have sealed, and not know that the section has moved on.
      if (this.told ? !this.full : this.enough()) section.find().catch(onTrouble);
      return;
    }
    if (error instanceof RefusedError && error.reason === "overloaded") window.full();
    else {
      window.leave(this.stream);
      await Promise.race([section.find().catch(onTrouble), this.over.ended()]);
    }
    await backOff(this.failures, this.over.signal);
  }
}
