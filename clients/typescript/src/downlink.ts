// Telling a slow member from a full line: docs/api.md, "Slow lines".

import { ping } from "./api.js";
import { type Deadline, sleep, within } from "./patience.js";
import type { Member, Section } from "./section.js";
import type { Hex } from "./wire.js";

/** A member can withhold mail, so a reader moves on to another after this long, unless statements show that none is. */
export const visit = 30_000;

/** The line is busy if a second brings so many bytes of pages that are not whole yet: 128 kbit/s. */
const fullLine = 16_000;

/** A member's bytes count up to so many, unless they bring a new message. */
const largestPage = 640 << 10;

/** Senders are compared after each round in which they have sent so much together. */
const leastContest = 4 << 10;

/** A page may pause for fewer rounds than this, as when TCP has lost a packet. */
const longestPause = 3;

/** While a page arrives on a busy line, a further member is asked only after so many rounds. */
const hedgeEvery = 15;

/** All the bytes that have counted, in any reading of this process. */
let carried = 0;

/** The bytes of one subscription: all, and those of this round. And the rounds in which it has sent any. */
interface Sender {
  arrived: number;
  recent: number;
  rounds: number;
}

/**
 * Keeps the members that a drain has asked from sending copies of one page over a slow line. A round takes a second.
 * No page is given up for the time that it takes, which depends on how many others share the line.
 */
export class Downlink {
  private readonly senders = new Map<Hex, Sender>();
  /** The bytes that each member has sent since its last new message. */
  private readonly unproven = new Map<Hex, number>();
  private carriedBefore = carried;
  private sinceBytes = Infinity;
  private sinceBusy = Infinity;
  private putOff = 0;

  /** A page of this drain's is on the line. */
  get receiving(): boolean {
    return this.sinceBytes <= longestPause;
  }

  asked(member: Hex): void {
    this.senders.set(member, { arrived: 0, recent: 0, rounds: 0 });
  }

  /** Takes bytes of a page that is not whole yet, and says whether they count. */
  arriving(member: Hex, bytes: number): boolean {
    const sender = this.senders.get(member)!;
    sender.arrived += bytes;
    sender.recent += bytes;
    this.unproven.set(member, (this.unproven.get(member) ?? 0) + bytes);
    if (!this.credible(member)) return false;
    carried += bytes;
    this.sinceBytes = 0;
    return true;
  }

  roundsOf(member: Hex): number {
    return this.senders.get(member)!.rounds;
  }

  /** Notes that a member has served a new message. */
  served(member: Hex): void {
    this.unproven.delete(member);
  }

  /** Notes that a member has nothing more, so that others will have little to send. */
  caughtUp(): void {
    this.sinceBytes = Infinity;
  }

  /** Says whether this round is to be left to a page. The drain has kept its pace, or else its patience runs down. */
  waits(keptPace: boolean): boolean {
    const waits = this.receiving && this.sinceBusy < longestPause && this.putOff < hedgeEvery && !keptPace;
    this.putOff = waits ? this.putOff + 1 : 0;
    return waits;
  }

  /** Ends a round, and returns those of the members with open subscriptions whose pages would only be copies. */
  endRound(open: Hex[]): Hex[] {
    const losers = this.outrun(open);
    for (const sender of this.senders.values()) {
      if (sender.recent > 0) sender.rounds++;
      sender.recent = 0;
    }
    this.sinceBusy = carried - this.carriedBefore >= fullLine ? 0 : this.sinceBusy + 1;
    this.carriedBefore = carried;
    this.sinceBytes++;
    return losers;
  }

  /**
   * The leader has sent the most, of those that have just kept half the pace of the fastest. One that is ahead of the
   * leader stays, since it takes little of the line. So do those that have sent nothing yet, unless the leader has
   * been filling the line: a trickle must not keep other members from being heard.
   */
  private outrun(open: Hex[]): Hex[] {
    const all = open.map((key) => ({ key, credible: this.credible(key), ...this.senders.get(key)! }));
    const sending = all.filter(({ credible, recent }) => credible && recent > 0).sort((a, b) => b.arrived - a.arrived);
    const fastest = Math.max(...sending.map(({ recent }) => recent));
    const leader = sending.find(({ recent }) => 2 * recent >= fastest);
    if (!leader || all.reduce((sum, { recent }) => sum + recent, 0) < leastContest) return [];
    const fills = leader.recent >= fullLine && leader.rounds > 0;
    const losers = all.filter(({ arrived, credible }) => (arrived === 0 ? fills : arrived <= leader.arrived || !credible));
    return losers.filter((loser) => loser !== leader).map(({ key }) => key);
  }

  private credible(member: Hex): boolean {
    return (this.unproven.get(member) ?? 0) <= largestPage;
  }
}

/** A follower looks at its member after firstLook and then every lookEvery, and gives a ping pingTime. */
const [firstLook, lookEvery, pingTime] = [2_000, 7_000, 3_000];

/** Watches a follower's visit to a member. It ends that early if the member is dead, and prolongs it if the line is full. */
export class Watch {
  /** The next member that answers, if the visit has been ended. */
  successor?: Member;
  private arrived = 0;
  private heard = false;
  private withinPage = false;

  constructor(private readonly section: Section, private readonly deadline: Deadline) {}

  readonly arriving = (bytes: number): void => {
    this.arrived += bytes;
    this.withinPage = true;
    if (this.arrived <= largestPage) carried += bytes;
  };

  /** Notes a whole answer. */
  hear(): void {
    [this.heard, this.withinPage] = [true, false];
  }

  /** Resolves once the visit has ended. */
  async over(member: Member): Promise<void> {
    const { signal } = this.deadline;
    for (let wait = firstLook; !signal.aborted; wait = lookEvery) {
      const before = { own: this.arrived, all: carried };
      await sleep(wait, signal);
      if (signal.aborted || (wait === firstLook && this.heard)) continue;
      const own = this.arrived - before.own;
      const othersFill = carried - before.all - own >= (fullLine * wait) / 1000;
      if (own === 0 || !this.withinPage) await this.replaceIfDead(member);
      else if (othersFill && !this.heard && this.arrived <= largestPage) this.deadline.restart(visit);
    }
  }

  /** Keeps to the order of the census. Hostile members could pass a reader between them that took the first to answer. */
  private async replaceIfDead(member: Member): Promise<void> {
    const answers = ({ api }: Member) => within(pingTime, this.deadline.signal, (signal) => ping(api, signal)).then(() => true, () => false);
    if ((await answers(member)) || this.deadline.signal.aborted) return;
    const members = this.section.members();
    const seat = members.findIndex(({ key }) => key === member.key);
    const others = [...members.slice(seat + 1), ...members.slice(0, Math.max(seat, 0))];
    for (const { other, answer } of others.map((other) => ({ other, answer: answers(other) }))) {
      if (!(await answer)) continue;
      this.successor = other;
      return this.deadline.end();
    }
  }
}
