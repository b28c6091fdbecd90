// Asking a quorum how far some streams have come: docs/api.md, "Marks".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as api from "./api.js";
import { greater } from "./counts.js";
import type { History } from "./history.js";
import type { Identity } from "./identity.js";
import { ackBytes, Pacer, type Transfer } from "./line.js";
import { type Ack, type Device, markedDigest, type Marks, maxMarks, onlyDevice, type Place, type Question, questionDigest, type Stream, type Word } from "./mail.js";
import { Deadline, sleep } from "./patience.js";
import { type Limits, maxRounds } from "./questions.js";
import { quorum, signedBy, witnesses } from "./quorum.js";
import { Heads, RollbackError, type Shortfalls } from "./rollback.js";
import { tallyStanding } from "./rules.js";
import type { Member, Section } from "./section.js";
import type { Hex } from "./wire.js";
import type { Recalled, Tally } from "./words.js";

// A question goes to one member, which gathers the signed words of all. That one can only leave some out, or keep them back.
// So the first is the one in use, and any further ones are drawn at random, which liars cannot arrange to be.

/** If the words are not enough, a canvass asks again after `soonest`, and then half as often each time. Once the pause is over `late`, some members may be behind. */
const [soonest, late, latest] = [100, 300, 2_000];
/** Without an answer it calls further members after answerTime, and after as much more each time, up to longestWait. */
const [answerTime, longestWait] = [1_000, 7_000];
/**
 * A call is not given up for being slow, since its answer is the nearest to being done. It lasts
 * for callTime, or after renewTime until all the other members have been called too.
 */
const [renewTime, callTime] = [15_000, 120_000];

/** While a Busy counts, a question about a rank waits so long before it goes to further members. */
const busyWait = 15_000;

const rounds = new WeakMap<Section, { open: number; waiting: (() => void)[] }>();

/** About what a stream adds to a question and its answer. Large questions take turns on the line. */
const markBytes = 96;
const pacers = new WeakMap<Section, Pacer>();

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

type Topic = Pick<Question, "box" | "streams" | "device" | "acks"> & Partial<Question>;

const draw = <T>(some: T[]): T | undefined => some[Math.floor(Math.random() * some.length)];

/** Asks the members again and again, with a new tally under each key. It resolves with nothing if it is aborted, or the client closed. */
export async function canvass<T>(
  section: Section, identity: Identity, topic: Topic, newTally: (roster: Hex[]) => Tally<T>, signal?: AbortSignal,
  limits?: Limits,
): Promise<T | undefined> {
  const { network, closed, onTrouble } = section.around;
  const over = new Deadline(Infinity, closed, signal);
  const nonce = BigInt(`0x${hex.encode(randomBytes(8))}`);
  const open = new Map<Hex, { call: Deadline; fresh: Deadline }>();
  /** The members that have had a turn, the latest last. After the first lap they keep that order. */
  const called = new Set<Hex>();
  const pacer = pacers.get(section) ?? new Pacer();
  pacers.set(section, pacer);
  const bytes = topic.streams.length * markBytes + topic.acks.length * ackBytes;
  let result: T | undefined;
  let outdated: Error | undefined;
  let term: { id: Hex; tally: Tally<T>; first?: Member } | undefined;
  let [pause, overdue, waited, lastCall] = [soonest, 0, 0, 0];
  /** Ends with the next answer or failure. */
  let round: Deadline | undefined;
  /** Ends when the latest call is longestWait old. A useless answer puts the next off little further than silence would have. */
  let lately: Deadline | undefined;

  /** Even a member with an open call has its turn, once that is old: it may have lost power unnoticed, while liars keep answering. */
  function next(): Member | undefined {
    const due = section.members().filter(({ key }) => open.get(key)?.fresh.signal.aborted !== false);
    return draw(due.filter(({ key }) => !called.has(key))) ?? [...called].flatMap((key) => due.filter((member) => member.key === key))[0];
  }

  /** Has a member prove a newer key that it has named. Others might keep that back. */
  function follow(member: Member, serving: Word["serving"]): void {
    const call = new Deadline(Infinity, over.signal);
    open.set(member.key, { call, fresh: call }); // a long chain may take its time
    void section.follow(member, serving).catch(() => {}).finally(() => (call.end(), open.delete(member.key)));
  }

  async function ask(via: Member, marks: Marks, roster: Hex[], transfer: Transfer): Promise<void> {
    open.get(via.key)?.call.end();
    const call = new Deadline(callTime, over.signal);
    const asking = { call, fresh: new Deadline(renewTime, call.signal) };
    open.set(via.key, asking);
    called.delete(via.key);
    called.add(via.key);
    const number = (lastCall = limits?.questions.number() ?? 0);
    const answers = await api.marks(via.api, marks, call.signal).catch((error) => {
      if (error instanceof api.RefusedError && error.reason === "overloaded") waited = Math.max(waited, 5 * pause);
      if (error instanceof api.RefusedError && error.reason === "devices" && topic.acks[0]?.device.of) {
        outdated = error;
        over.end();
      }
      return []; // another is asked, and no one member is needed
    });
    call.end();
    transfer.end();
    if (answers.length > 0) limits?.questions.answered(number);
    if (open.get(via.key) !== asking || over.signal.aborted) return;
    open.delete(via.key);
    round?.end();
    const unheard = new Set(roster);
    const ahead: [Member, Word["serving"]][] = [];
    for (const answer of answers) {
      const { word, signers } = answer;
      const signed = markedDigest(network.id, marks, answer);
      for (const { key, signature } of signers) {
        if (term?.id !== marks.question.key.id || !unheard.delete(key) || !signedBy(key, signed, signature)) continue;
        // Words beyond those that are enough may give a better result, if liars were among the first.
        if (word.serving.id === term.id) result = term.tally(key, word) ?? result;
        const member = word.serving.generation > section.verifier.home.generation && !open.has(key) && section.members().find((member) => member.key === key);
        if (member) ahead.push([member, word.serving]);
      }
    }
    if (result !== undefined) {
      transfer.measure(bytes);
      if (term?.first && open.has(term.first.key)) section.prefer(via);
      return over.end();
    }
    if (ahead.length > 0) follow(...draw(ahead)!);
  }

  /** Puts the question to so many further members, and returns the time that the line is allowed for that. */
  async function call(count: number): Promise<number> {
    let first = await Promise.race([section.member().catch((error) => void onTrouble(error)), over.ended().then(() => undefined)]);
    if (over.signal.aborted || !section.current()) {
      round?.end();
      return 0;
    }
    const { prefix, generation, id, roster } = section.verifier.home;
    if (term?.id === id) first = undefined;
    else {
      [term, pause, overdue] = [{ id, tally: newTally(roster), ...(first && { first }) }, soonest, 0];
      called.clear();
    }
    lately?.end();
    lately = new Deadline(longestWait, over.signal);
    const question = {
      reached: [], floor: 0n, claims: false, ...topic,
      asker: identity.signer, key: { prefix, generation, id }, nonce, again: pause > late,
    };
    const marks = { question, signature: identity.sign(questionDigest(network.id, question)) };
    let allowed = 0;
    for (; count > 0; count--, first = undefined) {
      const transfer = await pacer.inTurn(bytes, round!.signal);
      const member = round!.signal.aborted ? undefined : (first ?? next());
      if (member) void ask(member, marks, roster, transfer);
      else transfer.end();
      allowed = transfer.allowed;
    }
    return allowed;
  }

  /** A member that is asked again rightly waits for the last words, so such a question holds up no other. */
  function allowCall(waitedFor: number): boolean {
    if (!limits) return true;
    const rests = section.restraint.busyFor > 0 && waitedFor < busyWait;
    return !rests && limits.questions.allowCall(over, lastCall, pause <= late);
  }

  /** Calls one member, and then two at a time until one answers. Once over a third have open calls one of those is honest, so it adds only one. */
  async function untilAnswered(): Promise<void> {
    const answered = (round = new Deadline(Infinity, over.signal));
    waited = 0;
    if (over.signal.aborted) return;
    for (let allowed = await call(1); !answered.signal.aborted; ) {
      const patience = Math.min(answerTime * (1 + overdue), longestWait);
      await sleep(patience + allowed, answered.signal);
      for (let past = patience; !answered.signal.aborted && !allowCall(past); past += answerTime / 4) {
        await sleep(answerTime / 4, answered.signal);
      }
      if (answered.signal.aborted) return;
      [overdue, waited] = [overdue + 1, patience];
      const enough = open.size >= witnesses(section.verifier.home.roster);
      if (enough) section.find().catch(() => {});
      allowed = await call(enough ? 1 : 2);
    }
  }

  void over.ended().then(() => limits?.questions.leave(over));
  for (; !over.signal.aborted; pause = Math.min(2 * pause, latest)) {
    if (limits) await limits.questions.enter(over, limits.destination);
    await inTurn(section, untilAnswered).finally(() => limits?.questions.leave(over));
    if (pause === latest && !over.signal.aborted) section.find().catch(() => {}); // the section may have moved on
    await Promise.all([sleep(pause, over.signal), lately && sleep(waited, lately.signal)]); // so a slow section is asked more rarely
  }
  if (outdated) throw outdated;
  return result;
}

/** Whom a question about inboxes is asked as. A reader that `goesByList` must hear if members have another list. */
export interface Asker {
  identity: Identity;
  device: Device;
  goesByList: boolean;
}

/**
 * Is a canvass whose answer depends on the device. If the asker goes by the list, it leaves out the members that do not
 * take that device, and throws a refusal once an honest one is among those.
 */
async function canvassAs<T>(
  section: Section, { identity, device, goesByList }: Asker, topic: Partial<Topic>,
  newTally: (roster: Hex[]) => Tally<T>, signal?: AbortSignal,
): Promise<T | undefined> {
  const outcome = await canvass(section, identity, { box: "inbox", streams: [], acks: [], device, ...topic }, (roster) => {
    const [tally, refusing] = [newTally(roster), new Set<Hex>()];
    return (from, word): T | api.RefusedError | undefined => {
      if (!goesByList || !word.past.own) return (refusing.delete(from), tally(from, word));
      if (refusing.add(from).size < witnesses(roster)) return undefined;
      return new api.RefusedError("devices", "the identity has another list of devices");
    };
  }, signal);
  if (outcome instanceof api.RefusedError) throw outcome;
  return outcome;
}

/**
 * Resolves once a quorum takes a device for one of an identity's, and throws a refusal if an honest member does not.
 * With `claims`, a mailbox that has no list is granted to that device alone. It then resolves with false in place of a
 * refusal if any member has granted it, since no rival need have a quorum either.
 */
export async function checkDevice(section: Section, identity: Identity, device: Device, claims: boolean): Promise<boolean> {
  const agreeing = new Set<Hex>();
  try {
    await canvassAs(section, { identity, device, goesByList: true }, { claims }, (roster) => {
      agreeing.clear();
      return (from) => agreeing.add(from).size >= quorum(roster) || undefined;
    });
  } catch (error) {
    if (error instanceof api.RefusedError && claims && agreeing.size > 0) return false;
    throw error;
  }
  section.around.closed.throwIfAborted();
  return true;
}

/** The highest rank that a quorum gives, whether all of those do, and whether they have delivered the message that was asked about. */
export interface Past {
  top: bigint;
  unanimous: boolean;
  own: boolean;
}

const rankOf = ({ top }: Word["past"]): bigint => top?.rank ?? 0n;

/** Finds what a quorum says of a sender's streams, each member once all that it held when first asked has a receipt. */
export function tallyPast(roster: Hex[], stream: Stream, history: Pick<History, "signed">, further = false, lifts = false): Tally<Past> {
  const first = new Map<Hex, Word>();
  const said = new Map<Hex, Word["past"]>();
  return (from, word) => {
    const { past, pending } = word;
    if (!history.signed(past.top)) return undefined;
    // Words may be passed on in any order. One with a lower rank is older, and what a later one has cleared is not in it.
    if (!first.has(from) || rankOf(past) < rankOf(first.get(from)!.past)) first.set(from, word);
    const earlier = further ? [] : first.get(from)!.pending; // the question before a further one has waited for those
    // If a member holds this very message, a copy of the store has given it a rank, and others may count on that.
    // But it may hold a guess without being able to deliver it.
    const owes = pending.some(({ nonce, released }) =>
      nonce === stream.nonce ? !lifts : earlier.some((then) => then.nonce === nonce && released < then.head));
    if (owes) said.delete(from);
    else said.set(from, past);
    const ranks = [...said.values()].filter(({ own }) => own === past.own).map(rankOf);
    return ranks.length >= quorum(roster) ? { top: ranks.reduce(greater), unanimous: new Set(ranks).size === 1, own: past.own } : undefined;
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
    // A liar is held to its lowest word too, since a poll ends once a quorum agrees, and that must then be enough.
    first.set(from, (first.get(from) ?? acknowledged).map((number, at) => (acknowledged[at]! < number ? acknowledged[at]! : number)));
    if (first.size < quorum(roster)) return undefined;
    const reached = acknowledged.map((_, at) => sorted(last, at).at(-witnesses(roster))!);
    return reached.every((number, at) => sorted(first, at)[quorum(roster) - 1]! <= number) ? reached : undefined;
  };
}

/** Asks about some of an identity's streams to one recipient, which have receipts up to some places, until a tally has a result too. */
function askOutboxes<T>(section: Section, identity: Identity, places: Place[], newTally: (roster: Hex[]) => Tally<T>, floor: bigint, signal?: AbortSignal, limits?: Limits) {
  const [streams, reached] = [places.map(({ stream }) => stream), places.map(({ position }) => position.number)];
  return canvass(section, identity, { box: "outbox", streams, reached, floor, device: onlyDevice, acks: [] }, (roster) => {
    const [heads, tally] = [new Heads(roster, places.length), newTally(roster)];
    let result: T | undefined;
    return (from, word) => {
      heads.add(from, word);
      const said = tally(from, word);
      result ??= said;
      if (result === undefined || !reached.every((number, at) => heads.settled(at, number))) return undefined;
      const losses = reached.map((number, at) => {
        const head = heads.lost(at, number);
        return head === undefined ? undefined : new RollbackError(streams[at]!, head + 1n, number, false);
      });
      return { result, losses };
    };
  }, signal, limits);
}

/** Learns what comes before the message after the first of some places, and for each place whether the section has lost it. */
export function askPast(section: Section, identity: Identity, places: Place[], history: History, signal?: AbortSignal, limits?: Limits, further = false, lifts = false) {
  const floor = history.known ? 0n : history.tick();
  return askOutboxes(section, identity, places, (roster) => {
    const [learn, tally] = [history.tally(roster, floor), tallyPast(roster, places[0]!.stream, history, further, lifts)];
    return (from, word) => (learn(from, word), tally(from, word));
  }, floor, signal, limits);
}

/** How long a question is pursued for which nothing waits. Its answer comes with the next one that is needed. */
const aheadTime = 30_000;

/** How long a quorum has to grant a stream. The application's message is not saved meanwhile. */
const claimTime = 2000;

/** Asks for the sole right to go on after a place, and learns the ranks that the next message must follow. */
export async function claim(section: Section, identity: Identity, place: Place, history: History): Promise<boolean> {
  const [floor, deadline, { number }] = [history.tick(), new Deadline(claimTime), place.position];
  const topic: Topic = {
    box: "outbox", streams: [place.stream], reached: [number], floor, claims: true, device: onlyDevice, acks: [],
  };
  const newTally = (roster: Hex[]): Tally<boolean> => {
    const [learn, granting, refusing] = [history.tally(roster, floor), new Set<Hex>(), new Set<Hex>()];
    return (from, word) => {
      const known = learn(from, word);
      (word.heads[0] === number && !word.past.own && word.pending.length === 0 ? granting : refusing).add(from);
      if (known && granting.size >= quorum(roster)) return true;
      return refusing.size > roster.length - quorum(roster) ? false : undefined;
    };
  };
  return (await canvass(section, identity, topic, newTally, deadline.signal).finally(() => deadline.end())) === true;
}

/** Asks about no stream, which shows those that have no acknowledgement. */
export function askUntouched(section: Section, identity: Identity, signal?: AbortSignal): Promise<Recalled | undefined> {
  const deadline = new Deadline(aheadTime, signal);
  return recall(section, { identity, device: onlyDevice, goesByList: false }, [], deadline.signal).finally(() => deadline.end());
}

/** Learns whether the section has lost a place that has a receipt. */
export const askLoss = async (section: Section, identity: Identity, place: Place, signal: AbortSignal) =>
  (await askOutboxes(section, identity, [place], () => () => true, 0n, signal))?.losses[0];

/** Learns how far some streams are acknowledged, and whether their senders are blocked. */
export function recall(section: Section, asker: Asker, streams: Stream[], signal?: AbortSignal, reached: bigint[] = []): Promise<Recalled | undefined> {
  const newTally = (roster: Hex[]): Tally<Recalled> => {
    const [tally, words] = [tallyAcknowledged(roster, streams.length), new Map<Hex, Word>()];
    const blocks = tallyStanding(roster, "blocked", streams.length);
    return (from, word) => {
      words.set(from, word);
      const [numbers, blocked] = [tally(from, word), blocks(from, word)?.map(({ yes }) => yes >= quorum(roster))];
      return numbers && blocked && { numbers, blocked, words: [...words.values()], witnesses: witnesses(roster), quorum: quorum(roster) };
    };
  };
  return canvassAs(section, asker, { streams, reached, rules: true }, newTally, signal);
}

/**
 * Learns whether a stream's sender is allowed. If the members differ for long, an honest one's word will do.
 * The answer is no if the message with the number `held` has left the mailbox.
 */
export function askAllowed(
  section: Section, identity: Identity, stream: Stream, held: bigint | undefined, signal?: AbortSignal,
): Promise<boolean | undefined> {
  return canvass(section, identity, { box: "inbox", streams: [stream], device: onlyDevice, acks: [], rules: true }, (roster) => {
    const [tally, gone] = [tallyStanding(roster, "allowed", 1), new Set<Hex>()];
    return (from, word) => {
      if (held !== undefined && (word.acknowledged[0] ?? 0n) >= held) gone.add(from);
      return tally(from, word)?.every(({ yes, no }) => yes >= witnesses(roster) && no < quorum(roster) && gone.size < witnesses(roster));
    };
  }, signal);
}

/** How often a member answers each question of a count, before it counts though its answers differ. */
const steadyTries = 3;

/**
 * Learns a count that follows from each member's word on some streams, in as many questions as those take. A third can
 * neither add to it, nor hide what was confirmed. If a member's words differ, `count` is given its lowest `allDropped`.
 * Its `heads` say only which streams the member holds.
 */
export async function agreedCount(
  section: Section, asker: Asker, streams: Stream[],
  count: (word: Pick<Word, "allDropped" | "acknowledged" | "heads">) => bigint, signal?: AbortSignal,
): Promise<bigint | undefined> {
  const length = Math.max(Math.ceil(streams.length / maxMarks), 1);
  const batches = Array.from({ length }, (_, at) => streams.slice(at * maxMarks, (at + 1) * maxMarks));
  type Said = { words: (Word | undefined)[]; heard: number };
  const terms = new Map<Hex, { agree: Tally<bigint[]>; said: Map<Hex, Said> }>();
  const tallyOf = (batch: number) => (roster: Hex[]): Tally<bigint[]> => {
    const { id } = section.verifier.home;
    const term = terms.get(id) ?? { agree: tallyAcknowledged(roster, 1), said: new Map<Hex, Said>() };
    terms.set(id, term);
    return (from, word) => {
      if ([word.acknowledged, word.heads].some((list) => list.length !== batches[batch]!.length)) return undefined;
      const said = term.said.get(from) ?? { words: [], heard: 0 };
      term.said.set(from, said);
      [said.words[batch], said.heard] = [word, said.heard + 1];
      const words = said.words.filter((each) => each !== undefined);
      const allDropped = words.map((each) => each.allDropped).reduce((a, b) => (a < b ? a : b));
      const steady = words.every((each) => each.allDropped === allDropped) || said.heard >= steadyTries * length;
      if (words.length < length || !steady) return undefined;
      const acknowledged = words.flatMap((each) => each.acknowledged);
      const heads = words.flatMap((each) => each.heads);
      return term.agree(from, { ...word, acknowledged: [count({ allDropped, acknowledged, heads })] });
    };
  };
  const over = new Deadline(Infinity, signal);
  const asking = batches.map((some, at) =>
    canvassAs(section, asker, { streams: some, reached: some.map(() => 1n) }, tallyOf(at), over.signal));
  return (await Promise.race(asking).finally(() => over.end()))?.[0];
}

/** Has a quorum put some acknowledgements on disk, and returns the losses of any whose mail was rolled back. It throws the refusal of a member that has another list of devices. */
export async function confirm(section: Section, identity: Identity, device: Device, acks: Ack[], shortfalls: Shortfalls, signal?: AbortSignal): Promise<RollbackError[] | undefined> {
  const [streams, numbers] = [acks.map(({ stream }) => stream), acks.map(({ position }) => position.number)];
  // Members confirm an old stream that they lack as far as it has `reached`, since they may have forgotten it.
  const waits = streams.map((stream) => shortfalls.expected(stream));
  const held = streams.map((stream) => shortfalls.held(stream));
  const reached = numbers.map((number, at) => (waits[at] ? 0n : number));
  const newTally = (roster: Hex[]): Tally<RollbackError[]> => {
    const [heads, stored] = [new Heads(roster, acks.length), new Map<Hex, bigint[]>()];
    const isStored = (at: number) => [...stored.values()].filter((said) => said[at]! >= numbers[at]!).length >= quorum(roster);
    return (from, word) => {
      if (word.acknowledged.length !== acks.length) return undefined;
      stored.set(from, word.acknowledged);
      heads.add(from, word);
      if (stored.size < quorum(roster)) return undefined;
      const losses = acks.map((ack, at) => (waits[at] ? undefined : shortfalls.judge(heads, at, ack, held[at])));
      return losses.every((loss, at) => loss || isStored(at)) ? losses.filter((loss) => loss !== undefined) : undefined;
    };
  };
  const expecting = new Deadline(Math.min(...waits.filter(Boolean)), signal);
  const topic: Topic = { box: "inbox", streams, reached, device, acks };
  const losses = await canvass(section, identity, topic, newTally, expecting.signal).finally(() => expecting.end());
  if (losses || signal?.aborted || section.around.closed.aborted) return losses;
  return confirm(section, identity, device, acks, shortfalls, signal);
}
