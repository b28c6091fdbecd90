// Asking a quorum how far some streams have come: docs/api.md, "Marks".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as api from "./api.js";
import type { Identity } from "./identity.js";
import { type Ack, type Device, type Marked, markedDigest, onlyDevice, type Question, questionDigest, type Stream } from "./mail.js";
import { Deadline, sleep } from "./patience.js";
import { quorum, signedBy, witnesses } from "./quorum.js";
import type { Member, Section } from "./section.js";
import type { Hex } from "./wire.js";

/** A canvass asks again after `soonest`, and then half as often each time. Once the pause is over `late`, some members may be behind, or have no API. */
const [soonest, late, latest] = [100, 300, 2_000];
/** A call that has had no answer for so long is made anew in the next round. */
const answerTime = 10_000;

/**
 * An answer that took over roundTime is late. While some are, and over a third of the members still owe theirs, the section is
 * more likely full than broken, and another round would only put all answers off. So there is none for briefHold, which is all that
 * liars can bring about, or for longHold if over a third were late. No call stays open for longer than that.
 */
const [briefHold, longHold] = [15_000, 120_000];

/** A round asks every member, so calls would multiply with a client's backlog. At most maxRounds wait for their answers at once, each for up to roundTime. */
const [maxRounds, roundTime] = [64, 1_000];
const rounds = new WeakMap<Section, { open: number; waiting: (() => void)[] }>();

/** Runs a round once it has a place. */
async function inTurn(section: Section, round: () => Promise<unknown>): Promise<void> {
  const places = rounds.get(section) ?? { open: 0, waiting: [] };
  rounds.set(section, places);
  if (places.open < maxRounds) places.open++;
  else await new Promise<void>((resolve) => places.waiting.push(resolve));
  try {
    await round();
  } finally {
    const next = places.waiting.shift();
    if (next) next();
    else places.open--;
  }
}

/** Takes the answers that members have signed while serving under one key, and gives the result once they are enough. */
export type Tally<T> = (from: Hex, answer: Marked) => T | undefined;

type Topic = Pick<Question, "box" | "streams" | "device" | "acks">;

/** Asks all the members again and again, with a new tally under each key. It resolves with nothing if it is aborted, or the client closed. */
async function canvass<T>(section: Section, identity: Identity, topic: Topic, newTally: (roster: Hex[]) => Tally<T>, signal?: AbortSignal): Promise<T | undefined> {
  const { network, closed, onTrouble } = section.around;
  const over = new Deadline(Infinity, closed, signal);
  const nonce = BigInt(`0x${hex.encode(randomBytes(8))}`);
  const open = new Map<string, { call: Deadline; fresh: Deadline }>();
  /** Those who have answered late since the last round, and for how long the next has been put off. */
  const tardy = new Set<Hex>();
  let held = 0;
  let result: T | undefined;
  let term: { id: Hex; tally: Tally<T>; reached: Map<Hex, Member>; tallied: Set<Hex> } | undefined;
  let pause = soonest;

  /** Resolves once a quorum of the calls have ended, or after roundTime. */
  async function askAll(): Promise<void> {
    if (over.signal.aborted || !section.current()) return;
    const { prefix, generation, id, roster } = section.verifier.home;
    if (term?.id !== id) [term, pause] = [{ id, tally: newTally(roster), reached: new Map(), tallied: new Set() }, soonest];
    const { tally, reached, tallied } = term;
    tardy.clear();
    held = 0;
    const round = new Deadline(roundTime, over.signal);
    let awaited = quorum(roster);
    const question = { ...topic, asker: identity.key, key: { prefix, generation, id }, nonce, again: pause > late };
    const asked = questionDigest(network.id, question);
    const signature = identity.sign(asked);
    async function ask(member: Hex, via: Member): Promise<void> {
      const way = member + via.key;
      if (open.get(way)?.fresh.signal.aborted === false) return;
      open.get(way)?.call.end();
      const call = new Deadline(longHold, over.signal);
      const [prompt, fresh] = [new Deadline(roundTime, call.signal), new Deadline(answerTime, call.signal)];
      const asking = { call, fresh };
      open.set(way, asking);
      try {
        const answer = await api.marks(via.api, { member, question, signature }, call.signal);
        if (over.signal.aborted || !signedBy(member, markedDigest(network.id, asked, answer), answer.signature)) return;
        if (member === via.key) reached.set(member, via);
        if (member === via.key && prompt.signal.aborted) tardy.add(via.key); // one that was passed on may be late by a liar's choice
        asking.fresh = call; // a long chain may take its time
        if (answer.serving.id !== id) return await section.follow(via, answer.serving); // others might keep the key back
        tallied.add(member);
        if (term?.id === id && (result = tally(member, answer)) !== undefined) over.end();
      } catch {
        // It is asked again, and no one member is needed.
      } finally {
        call.end();
        if (open.get(way) === asking) open.delete(way);
        if (--awaited === 0) round.end();
      }
    }
    // Until a quorum have answered, nothing that one of them might add is enough.
    for (const member of section.members()) if (!tallied.has(member.key) || tallied.size >= quorum(roster)) void ask(member.key, member);
    const forwarders = [...reached.values()];
    if (forwarders.length > 0 && (pause > late || reached.size < quorum(roster))) {
      for (const member of roster) if (!reached.has(member)) void ask(member, forwarders[Math.floor(Math.random() * forwarders.length)]!);
    }
    await round.ended();
  }

  /** Says whether to put the next round off, since the answers to the last are still coming. */
  function holds(): boolean {
    if (over.signal.aborted || tardy.size === 0 || term?.id !== section.verifier.home.id) return false;
    const { roster } = section.verifier.home;
    const owing = roster.filter((member) => open.has(member + member)).length;
    return owing > roster.length - quorum(roster) && held < (tardy.size >= witnesses(roster) ? longHold : briefHold);
  }

  for (; !over.signal.aborted; pause = Math.min(2 * pause, latest)) {
    await Promise.race([section.member().catch(onTrouble), over.ended()]);
    await inTurn(section, askAll);
    if (pause === latest && !over.signal.aborted) section.find().catch(() => {}); // the section may have moved on
    await sleep(pause, over.signal);
    for (; holds(); held += roundTime) await sleep(roundTime, over.signal);
  }
  return result;
}

/** Finds the account of a sender's earlier streams that a quorum gives, each member once all that it held when first asked has a receipt. */
export function tallyPast(roster: Hex[], stream: Stream): Tally<Marked["past"]> {
  const owed = new Map<Hex, Marked["pending"]>();
  const said = new Map<Hex, Marked["past"]>();
  return (from, { past, pending }) => {
    if (!owed.has(from)) owed.set(from, pending);
    // If a member holds this very stream, a copy of the store has given it a rank, and others may count on that.
    const owes = pending.some(({ nonce, released }) => nonce === stream.nonce || owed.get(from)!.some((then) => then.nonce === nonce && released < then.head));
    if (owes) said.delete(from);
    else said.set(from, past);
    const agreed = [...said.values()].filter(({ count, sum, own }) => count === past.count && sum === past.sum && own === past.own);
    return agreed.length >= quorum(roster) ? past : undefined;
  };
}

/**
 * Finds for each stream a number that more than a third have reached, so that the mail up to it really is
 * acknowledged, and that a quorum had not passed when first asked, so that no more was confirmed by then.
 */
export function tallyAcknowledged(roster: Hex[], streams: number): Tally<bigint[]> {
  const [first, last] = [new Map<Hex, bigint[]>(), new Map<Hex, bigint[]>()];
  const sorted = (said: Map<Hex, bigint[]>, at: number) => [...said.values()].map((numbers) => numbers[at]!).sort((a, b) => Number(a - b));
  return (from, { acknowledged }) => {
    if (acknowledged.length !== streams) return undefined;
    last.set(from, acknowledged);
    if (!first.has(from)) first.set(from, acknowledged);
    if (first.size < quorum(roster)) return undefined;
    const reached = acknowledged.map((_, at) => sorted(last, at).at(-witnesses(roster))!);
    return reached.every((number, at) => sorted(first, at)[quorum(roster) - 1]! <= number) ? reached : undefined;
  };
}

/** Learns what comes before a new stream. */
export const askPast = (section: Section, identity: Identity, stream: Stream) =>
  canvass(section, identity, { box: "outbox", streams: [stream], device: onlyDevice, acks: [] }, (roster) => tallyPast(roster, stream));

/** Learns how far some streams are acknowledged. */
export const recall = (section: Section, identity: Identity, device: Device, streams: Stream[], signal?: AbortSignal) =>
  canvass(section, identity, { box: "inbox", streams, device, acks: [] }, (roster) => tallyAcknowledged(roster, streams.length), signal);

/** Has a quorum put some acknowledgements on disk. */
export function confirm(section: Section, identity: Identity, device: Device, acks: Ack[], signal?: AbortSignal): Promise<true | undefined> {
  const newTally = (roster: Hex[]): Tally<true> => {
    const stored = new Set<Hex>();
    return (from, { acknowledged }) => {
      if (acks.every(({ position }, at) => (acknowledged[at] ?? 0n) >= position.number)) stored.add(from);
      return stored.size >= quorum(roster) || undefined;
    };
  };
  return canvass(section, identity, { box: "inbox", streams: acks.map(({ stream }) => stream), device, acks }, newTally, signal);
}
