// When a client that waits leaves its section alone: docs/api.md, section 4.

import { ping, type Target } from "./api.js";
import { type Busy, busyDigest, busyLife } from "./busy.js";
import { sleep, within } from "./patience.js";
import { checkCertificate, witnesses } from "./quorum.js";
import type { Verifier } from "./verifier.js";
import type { Hex } from "./wire.js";

/** A member that takes longer to answer is silent. */
const pingTime = 3_000;
const roundTrip = 500;
/** All streams together make one ping in this time, and one probe: a call in case an answer was lost. */
const probeGap = 7_000;
/** No stream waits longer before its next call. A ping stays open for as long. */
export const longestWait = 60_000;

/** How long ago something was. If the clock has been set back since, that counts as long ago. */
export const ago = (time = -Infinity): number => (time <= Date.now() ? Date.now() - time : Infinity);

/** What all of a client's streams know of how their section is doing. */
export class Restraint {
  private word = { period: 0, taken: -Infinity, life: 0 };
  /** When each member was first called since it last answered. */
  private readonly unanswered = new Map<Hex, number>();
  /** The members whose last answer was late. */
  private readonly late = new Set<Hex>();
  private readonly pings = new Map<Hex, { began: number; open: boolean; doubted: boolean }>();
  /** When a ping to each member last failed. */
  private readonly lost = new Map<Hex, number>();
  private readonly last = new Map<string, number>();

  constructor(private readonly section: { around: { network: { id: Hex }; closed: AbortSignal }; verifier: Verifier }) {}

  /** For how much longer the client holds the word that its section is busy. */
  get busyFor(): number {
    return Math.max(this.word.life - ago(this.word.taken), 0);
  }

  /** Takes that word, and throws if it is forged. Only one that is newer than the last is checked. */
  takeBusy(word: Busy): void {
    const { home } = this.section.verifier;
    const life = Math.min(word.period + busyLife - Date.now(), busyLife);
    if (life <= 0 || word.key.id !== home.id || word.period <= this.word.period) return;
    const signed = busyDigest(this.section.around.network.id, word);
    checkCertificate(word.certificate, home.roster, signed, witnesses(home.roster));
    this.word = { period: word.period, taken: Date.now(), life };
  }

  /** Takes the turn to do something that all streams together do only once in a gap, if that has come. */
  takeTurn(what: "probe" | "ping" | "find", gap = probeGap): boolean {
    if (ago(this.last.get(what)) < gap) return false;
    this.last.set(what, Date.now());
    return true;
  }

  called({ key }: Target): void {
    if (!this.unanswered.has(key)) this.unanswered.set(key, Date.now());
  }

  /** Notes how long a call has gone without an answer. */
  answered({ key }: Target, took: number): void {
    this.unanswered.delete(key);
    if (took < pingTime) this.late.delete(key);
    else this.late.add(key);
  }

  /** Notes how long the last call took to have a quorum sign something new. */
  served(took: number): void {
    if (took >= pingTime) return;
    this.unanswered.clear();
    this.late.clear();
  }

  /** Whether over a third are silent. They may be too starved to say that they are busy, and there is no quorum. */
  get stalled(): boolean {
    const { roster } = this.section.verifier.home;
    const silent = (key: Hex) => this.late.has(key) || ago(this.unanswered.get(key) ?? Date.now()) >= pingTime;
    return roster.filter(silent).length >= witnesses(roster);
  }

  /** Says whether the section is stalled, and a member is no exception. */
  unheard({ key }: Target): boolean {
    return (this.late.has(key) || this.unanswered.has(key)) && this.stalled;
  }

  /** Says whether a call that was made at some time can be counted on. A loss of power breaks no connection. */
  counts({ key }: Target, called: number): boolean {
    if (!this.section.verifier.home.roster.includes(key)) return false;
    return !this.pings.get(key)?.doubted && (this.lost.get(key) ?? -Infinity) < called;
  }

  /** Pings the holder whose turn it is, if that is due. If its answer is late, each must answer to count again. */
  async watch(holders: Target[]): Promise<void> {
    if (!this.takeTurn("ping")) return;
    const began = ({ key }: Target) => this.pings.get(key)?.began ?? -Infinity;
    const next = this.knock(holders.reduce((oldest, holder) => (began(holder) < began(oldest) ? holder : oldest)));
    await sleep(pingTime - roundTrip, this.section.around.closed);
    if (!next.open || this.busyFor > 0) return;
    const pings = holders.map((holder) => this.knock(holder));
    await sleep(roundTrip, this.section.around.closed); // or the living would be replaced too
    for (const ping of pings) ping.doubted = ping.open;
  }

  /** Pings a member, unless a ping is under way, and returns that ping. */
  private knock({ key, api }: Target): { open: boolean; doubted: boolean } {
    const before = this.pings.get(key);
    if (before?.open) return before;
    const state = { began: Date.now(), open: true, doubted: false };
    this.pings.set(key, state);
    void within(longestWait, this.section.around.closed, (signal) => ping(api, signal))
      .catch(() => this.lost.set(key, Date.now()))
      .finally(() => (state.open = state.doubted = false));
    return state;
  }
}
