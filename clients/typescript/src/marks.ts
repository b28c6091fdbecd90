// Asking a quorum how far some streams have come: docs/api.md, "Marks".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as api from "./api.js";
import type { Identity } from "./identity.js";
import { type Ack, type Device, type Marked, markedDigest, onlyDevice, type Question, questionDigest, type Stream } from "./mail.js";
import { Deadline, sleep, within } from "./patience.js";
import { quorum, signedBy, witnesses } from "./quorum.js";
import type { Member, Section } from "./section.js";
import type { Hex } from "./wire.js";

/** A canvass asks again after `soonest`, and then half as often each time. Once the pause is over `late`, some members may be behind, or have no API. */
const [soonest, late, latest] = [100, 300, 2_000];
const answerTime = 10_000;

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
  const open = new Set<string>();
  let result: T | undefined;
  let term: { id: Hex; tally: Tally<T>; reached: Map<Hex, Member> } | undefined;
  let pause = soonest;

  /** Resolves once a quorum of the calls have ended, or after roundTime. */
  async function askAll(): Promise<void> {
    if (over.signal.aborted || !section.current()) return;
    const { prefix, generation, id, roster } = section.verifier.home;
    if (term?.id !== id) [term, pause] = [{ id, tally: newTally(roster), reached: new Map() }, soonest];
    const { tally, reached } = term;
    const round = new Deadline(roundTime, over.signal);
    let awaited = quorum(roster);
    const question = { ...topic, asker: identity.key, key: { prefix, generation, id }, nonce, again: pause > late };
    const asked = questionDigest(network.id, question);
    const signature = identity.sign(asked);
    async function ask(member: Hex, via: Member): Promise<void> {
      const way = member + via.key;
      if (open.has(way)) return;
      open.add(way);
      try {
        const answer = await within(answerTime, over.signal, (signal) => api.marks(via.api, { member, question, signature }, signal));
        if (over.signal.aborted || !signedBy(member, markedDigest(network.id, asked, answer), answer.signature)) return;
        if (member === via.key) reached.set(member, via);
        if (answer.serving.id !== id) return await section.follow(via, answer.serving); // others might keep the key back
        if (term?.id === id && (result = tally(member, answer)) !== undefined) over.end();
      } catch {
        // It is asked again, and no one member is needed.
      } finally {
        open.delete(way);
        if (--awaited === 0) round.end();
      }
    }
    for (const member of section.members()) void ask(member.key, member);
    const forwarders = [...reached.values()];
    if (forwarders.length > 0 && (pause > late || reached.size < quorum(roster))) {
      for (const member of roster) if (!reached.has(member)) void ask(member, forwarders[Math.floor(Math.random() * forwarders.length)]!);
    }
    await round.ended();
  }

  for (; !over.signal.aborted; pause = Math.min(2 * pause, latest)) {
    await Promise.race([section.member().catch(onTrouble), over.ended()]);
    await inTurn(section, askAll);
    if (pause === latest && !over.signal.aborted) section.find().catch(() => {}); // the section may have moved on
    await sleep(pause, over.signal);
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
