// What one member can do to a reader, on a fake clock. Messages and the members' words are signed, but attestations are not verified here.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { Ref } from "../src/chain.js";
import { Assembler, Bindings } from "../src/assemble.js";
import { bulkOver } from "../src/bulk.js";
import { partSize, plaintextOf } from "../src/envelope.js";
import { guessMark } from "../src/guess.js";
import { Identity } from "../src/identity.js";
import { Inbox, WithheldError } from "../src/inbox.js";
import { unlisted } from "../src/devices.js";
import { Attestation, type Claim, contentOf, Marked, markedDigest, Marks, Message, messageDigest, onlyDevice, Pass, positionOf, Seen, start, Stream, type Word } from "../src/mail.js";
import { Order } from "../src/order.js";
import { Deadline } from "../src/patience.js";
import type { Mail } from "../src/received.js";
import { tallyStanding } from "../src/rules.js";
import { Section } from "../src/section.js";
import { sequelOf } from "../src/sequel.js";
import { Statement, statementDigest } from "../src/statement.js";
import { memoryStore } from "../src/store.js";
import { decode, digest, encode, Hash, hash, time, utf8, zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { settle } from "./settle.js";

/** Two of these may be hostile, three include an honest one, and five are a quorum. */
const members = Array.from({ length: 7 }, () => new Identity());
const roster = members.map(({ key }) => key);
const home = { prefix: "", generation: 0n, id: zeros, roster };
const bob = new Identity();

/** Returns what makes a sender's next so many messages into a run. */
function writer(text: string, sender = new Identity(), rank = 0n) {
  const stream = { sender: sender.key, recipient: bob.address, nonce: "00".repeat(8) };
  let position = start;
  return (count = 1) => {
    const messages = Array.from({ length: count }, () => {
      const unsigned = { stream, after: position, payload: utf8(text), salt: 0n };
      position = positionOf(zeros, unsigned);
      return base64.encode(encode(Message, { ...unsigned, rank, signature: sender.sign(messageDigest(zeros, position, rank)) }));
    });
    const claim = { box: "inbox" as const, stream, position, full: false, crowded: false };
    return { messages, attestation: base64.encode(encode(Attestation, { claim, key: home, path: [], certificate: { signers: [0], joint: false, signatures: [zeros + zeros] } })) };
  };
}

/** Answers a Marks as a member would. */
function nothingAcknowledged(body: Uint8Array): Response {
  const marks = decode(Marks, base64.decode(JSON.parse(new TextDecoder().decode(body)).marks));
  const answer = { word: { serving: home, heads: [], past: { top: undefined, own: false }, pending: [], dropped: marks.question.streams.map(() => 0n), allDropped: 0n, sent: undefined, others: [], untouched: 0n, unread: true, acknowledged: marks.question.streams.map(() => 0n) }, path: [] };
  const signers = members.map((member) => ({ key: member.key, signature: member.sign(markedDigest(zeros, marks, answer)) }));
  return Response.json({ marked: base64.encode(encode(Marked, [{ ...answer, signers }])) });
}

/** One Read. `say` reports whether the reader still listens. */
interface Call {
  host: string;
  salvage: boolean;
  /** The number in the request's first cursor. */
  seen: number;
  say(response: { runs?: { messages: string[] }[]; holders?: string[] }): boolean;
  caughtUp(withheld?: Stream[], restored?: number): void;
  /** Passes on the word of the member in a seat, whose clock is four minutes ahead, as made so many milliseconds ago. */
  state(seat: number, age?: number, alter?: Partial<Statement>): void;
  end(): void;
}

/** Returns an inbox whose members' Reads go to `serve`. */
function inboxAt(
  t: TestContext, serve: (call: Call) => void,
  store = memoryStore(), records = new Map(), closer = new AbortController(), salvaging = true,
): Inbox {
  mockFetch(t, async (url: string, { body, signal }: { body: Uint8Array; signal: AbortSignal }) => {
    if (url.endsWith("/Marks")) return nothingAcknowledged(body);
    const { pass, seen, device = "", salvage = false } = JSON.parse(new TextDecoder().decode(body.subarray(5)));
    const { host } = new URL(url);
    const fields = [pass, seen, device];
    let controller!: ReadableStreamDefaultController<Uint8Array>;
    let open = true;
    const response = new Response(new ReadableStream<Uint8Array>({ start: (given) => void (controller = given), cancel: () => void (open = false) }));
    const say = (value: object, flags = 0) => {
      const json = utf8(JSON.stringify(value));
      if (open && !signal.aborted) controller.enqueue(concatBytes(Uint8Array.of(flags, 0, json.length >> 16, json.length >> 8, json.length), json));
      return open && !signal.aborted;
    };
    serve({
      host, salvage, seen: Number(decode(Seen, base64.decode(seen))[0]?.number ?? 0),
      say: (value) => (fields.push(...(value.runs ?? []).flatMap(({ messages }) => messages)), say(value)),
      caughtUp(streams = [], at) {
        const restored = at === undefined ? [] : [base64.encode(encode(time, at))];
        const withheld = streams.map((stream) => base64.encode(encode(Stream, stream)));
        const serving = base64.encode(encode(Ref, home));
        const sum = [...fields, serving, ...withheld, ...restored].reduce((sum, field) => hash(concatBytes(hex.decode(sum), base64.decode(field))), zeros);
        say({ caughtUp: !streams.length, withheld, serving, restored: restored[0], signature: base64.encode(hex.decode(members[Number(host.at(-1))]!.sign(digest(zeros, streams.length ? "withheld" : "caught-up", Hash, sum)))) });
      },
      state(seat, age = 0, alter = {}) {
        const subscription = { recipient: bob.address, device: onlyDevice, pass: decode(Pass, base64.decode(pass)) };
        const time = performance.now() - age + 240_000;
        const said = { member: roster[seat]!, time, serving: home, signature: "", empty: true, path: [zeros] };
        const signature = members[seat]!.sign(statementDigest(section.around.network, subscription, said));
        say({ statement: base64.encode(encode(Statement, { ...said, signature, ...alter })) });
      },
      end: () => void say({ error: { code: "unavailable" } }, 2),
    });
    return response;
  });
  t.after(() => closer.abort());
  const listed = () => roster.map((key, seat) => ({ key, api: `http://member${seat}` }));
  const section: Section = Object.assign(Object.create(Section.prototype), {
    around: { network: { id: zeros, renewal: 3_600_000, skew: 300_000 }, nodes: [], store, onTrouble() {}, closed: closer.signal },
    verifier: { home, network: { revisions: [{ anchors: [] }] } },
    turn: 0, current: () => true, members: listed, listed, find: async () => {}, verify: async () => {},
  });
  return new Inbox(section, bob, records, salvaging, unlisted(true));
}

const plainInboxAt = (t: TestContext, serve: (call: Call) => void) => inboxAt(t, serve, undefined, undefined, undefined, false);

/** Reads until the wanted letter comes or so many seconds have passed, and returns how many it took. */
async function secondsToRead(t: TestContext, untilEmpty: boolean, limit: number, serve: (call: Call) => void): Promise<number> {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  let [seconds, found] = [0, false];
  void (async () => {
    for await (const { data } of inboxAt(t, serve).receive({ untilEmpty })) found ||= new TextDecoder().decode(data) === "wanted";
  })().catch(() => {});
  for (; seconds < limit && !found; seconds += 0.5, t.mock.timers.tick(500)) {
    await settle(5);
  }
  return found ? seconds : Infinity;
}

/** Serves an accomplice's mail for as long as the reader listens. */
function feeder(count: number, every: number) {
  const junk = writer("junk");
  let current: Call | undefined;
  let timer: unknown;
  let unsent: ReturnType<typeof junk> | undefined;
  return (call: Call) => {
    current = call;
    timer ??= setInterval(() => current!.say({ runs: [(unsent ??= junk(count))] }) && (unsent = undefined), every);
  };
}

test("a member cannot keep a reader to itself", async (t) => {
  const [wanted, feed] = [writer("wanted")(), feeder(33, 500)];
  const seconds = await secondsToRead(t, true, 20, (call) => (call.host === "member0" ? feed(call) : (call.say({ runs: [wanted] }), call.caughtUp())));
  assert.ok(seconds < 20);
});

/** Puts something between a reader and the members that `inboxAt` has set up. */
function between(t: TestContext, through: (direct: typeof fetch, url: string, request: RequestInit) => Promise<Response>): void {
  const direct = globalThis.fetch;
  t.mock.method(globalThis, "fetch", (url: string, request: RequestInit) => through(direct, url, request));
}

/** Has all answers share 256 kbit/s, a packet of each in turn, except in the seconds in which the line is cut. */
function slowLine(t: TestContext, cut: (second: number) => boolean): void {
  const [packet, waiting] = [4000, [] as (() => boolean)[]];
  let ticks = 0;
  setInterval(() => {
    for (let used = cut(ticks++ / 8); !used && waiting.length > 0; ) used = waiting.shift()!();
  }, 125);
  between(t, async (direct, url, request) => {
    const response = await direct(url, request);
    async function transform(chunk: Uint8Array, to: TransformStreamDefaultController): Promise<void> {
      for (let rest = chunk; rest.length > 0 && !request.signal!.aborted; rest = rest.subarray(packet)) {
        await new Promise<void>((resolve) => waiting.push(() => (resolve(), !request.signal!.aborted)));
        to.enqueue(rest.subarray(0, packet));
      }
    }
    return url.endsWith("/Read") ? new Response(response.body!.pipeThrough(new TransformStream({ transform }))) : response;
  });
}

/** Counts what some readings yield within so many seconds, up to the number wanted. */
async function countRead(t: TestContext, readings: AsyncIterable<Mail>[], wanted: number, seconds: number): Promise<number> {
  let read = 0;
  void Promise.allSettled(readings.map(async (reading) => {
    for await (const _ of reading) read++;
  }));
  for (let ticks = 0; ticks < 8 * seconds; ticks++, t.mock.timers.tick(125)) {
    await settle(5);
    if (read >= wanted) break;
  }
  return read;
}

for (const { name, pages, readings, untilEmpty, cutFor } of [
  { name: "a drain recovers from a cut of its slow line", pages: [2, 2, 4, 8], readings: 1, untilEmpty: true, cutFor: 10 },
  { name: "drains share a slow line", pages: [2], readings: 10, untilEmpty: true, cutFor: 0 },
  { name: "followers share a slow line", pages: [2], readings: 10, untilEmpty: false, cutFor: 0 },
]) {
  test(name, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const runs = pages.map(writer("x".repeat(60_000)));
    const before = (page: number) => pages.slice(0, page).reduce((sum, count) => sum + count, 0);
    const inbox = plainInboxAt(t, (call) => {
      for (const run of runs.filter((_, page) => before(page) >= call.seen)) call.say({ runs: [run] });
      call.caughtUp();
    });
    slowLine(t, (second) => second >= 5 && second < 5 + cutFor);
    const wanted = readings * before(pages.length);
    const all = Array.from({ length: readings }, () => inbox.receive({ untilEmpty }));
    assert.equal(await countRead(t, all, wanted, cutFor + (2 * wanted * 60_000) / 32_000), wanted);
  });
}

test("a pause in a page does not have a drain ask every member for it", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const [run, asked] = [writer("x".repeat(60_000))(2), new Set<string>()];
  const inbox = plainInboxAt(t, (call) => (asked.add(call.host), call.say({ runs: [run] })));
  slowLine(t, (second) => second >= 1 && second < 2);
  assert.equal(await countRead(t, [inbox.receive({ untilEmpty: true })], 2, 6), 2);
  assert.deepEqual([...asked], ["member0"]);
});

for (const second of [1, 10, 17, 24, 29]) {
  test(`a follower leaves members that fall silent after ${second} s`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const [wanted, silent] = [writer("wanted")(), new Set<string>()];
    setTimeout(() => silent.add("member0").add("member1"), 1000 * second);
    const inbox = plainInboxAt(t, (call) => (silent.size > 0 && call.say({ runs: [wanted] }), call.caughtUp()));
    between(t, async (direct, url, request) => {
      const { signal } = request;
      if (silent.has(new URL(url).host)) await new Promise((_, reject) => signal!.addEventListener("abort", () => reject(signal!.reason)));
      return url.endsWith("/Ping") ? Response.json({}) : direct(url, request);
    });
    assert.equal(await countRead(t, [inbox.receive({})], 1, second + 20), 1);
  });
}

const streamOf = ({ key }: Identity, nonce = "01"): Stream => ({ sender: key, recipient: bob.address, nonce: nonce.repeat(8) });

test("a drain is complete but for the streams that over a third withhold", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const [doubted, invented] = [streamOf(new Identity()), streamOf(new Identity())];
  for (const naming of [2, 3]) {
    const inbox = inboxAt(t, (call) => {
      const seat = Number(call.host.at(-1));
      if (call.salvage) call.end();
      else call.caughtUp(seat === 0 ? [doubted, invented, invented, invented] : seat < naming ? [doubted] : []);
    });
    let outcome: unknown;
    void inbox.receive({ untilEmpty: true }).next().then(() => (outcome = "complete"), (error: unknown) => (outcome = error));
    for (let seconds = 0; seconds < 200 && !outcome; seconds++, t.mock.timers.tick(1000)) {
      await settle(5);
    }
    if (naming === 2) assert.equal(outcome, "complete");
    else assert.deepEqual(outcome instanceof WithheldError ? outcome.streams : outcome, [doubted]);
  }
});

for (const own of [false, true]) {
  test(`a withheld stream holds up ${own ? "its own sender's" : "no other sender's"} later streams`, async (t) => {
    const sender = new Identity();
    const [ranked, withheld] = [writer("wanted", sender, 1n)(), [streamOf(own ? sender : new Identity())]];
    const seconds = await secondsToRead(t, true, 20, (call) => (call.say({ runs: [ranked] }), call.caughtUp(withheld)));
    assert.equal(seconds < 10, !own);
  });
}

test("a member cannot put off a salvage", async (t) => {
  const [wanted, feed] = [writer("wanted")(), feeder(1, 7_000)];
  const seconds = await secondsToRead(t, true, 300, (call) => {
    if (call.host === "member0" && !call.salvage) return feed(call);
    if (call.host === "member1" && call.salvage) call.say({ runs: [wanted] });
    call.end();
  });
  assert.ok(seconds < 120);
});

test("a reader that follows salvages what few hold", async (t) => {
  const wanted = writer("wanted")();
  const seconds = await secondsToRead(t, false, 300, (call) => {
    if (call.host < "member3" && !call.salvage) return call.caughtUp(); // two that lack it, and a liar
    if (call.host === "member3" && call.salvage) call.say({ runs: [wanted] });
    call.end();
  });
  assert.ok(seconds < 60);
});

test("one node cannot crowd the survivors out of a salvage", async (t) => {
  const wanted = writer("wanted")();
  const names = (...urls: string[]) => ({ holders: urls.map((url) => base64.encode(utf8(url))) });
  const seconds = await secondsToRead(t, true, 300, (call) => {
    if (call.host.startsWith("junk")) return; // it hangs
    if (call.salvage && call.host === "member0") for (let page = 0; page < 8; page++) call.say(names(...Array.from({ length: 128 }, (_, at) => `http://junk-${page}-${at}`)));
    if (call.salvage && call.host === "member1") call.say(names("http://survivor"));
    if (call.host === "survivor") call.say({ runs: [wanted] });
    call.end();
  });
  assert.ok(seconds < 60);
});

// The honest node knows only one that is on the way to the survivor. The liar names that first, and then uses up its room.
test("one node cannot hide the way to a survivor", async (t) => {
  const wanted = writer("wanted")();
  const names = (...urls: string[]) => ({ holders: urls.map((url) => base64.encode(utf8(url))) });
  const seconds = await secondsToRead(t, true, 300, (call) => {
    if (call.salvage && call.host === "member0") call.say(names("http://between"));
    if (call.salvage && call.host === "member0") for (let page = 0; page < 8; page++) call.say(names(...Array.from({ length: 128 }, (_, at) => `http://junk-${page}-${at}`)));
    if (call.salvage && call.host === "member1") call.say(names("http://between"));
    if (call.host === "between") call.say(names("http://survivor"));
    if (call.host === "survivor") call.say({ runs: [wanted] });
    call.end();
  });
  assert.ok(seconds < 300);
});

test("a reader that is ahead of the members is not told that it has missed what it has had", async (t) => {
  const write = writer("hello");
  let run = write();
  const inbox = inboxAt(t, (call) => (call.say({ runs: [run] }), call.caughtUp()));
  for await (const mail of inbox.receive({ untilEmpty: true })) await mail.acknowledge();
  run = write();
  const missed = [];
  for await (const mail of inbox.receive({ untilEmpty: true })) missed.push(mail.missed);
  assert.deepEqual(missed, [0]);
});

test("a drain that has stalled still waits for a stream that it meets afterwards", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const take = (order: Order, sender: string, rank: bigint, number = 1n) => {
    const stream = { sender: sender.repeat(32), recipient: bob.address, nonce: "00".repeat(8) };
    return order.take({ data: utf8(sender), place: { stream, position: { number, hash: zeros } } } as Mail, rank);
  };
  let drains = 0;
  // The first is cut off while it passes over a long stream, and the others are complete.
  async function* drain(order: Order) {
    order.age();
    if (++drains === 1) {
      yield* take(order, "aa", 1n);
      t.mock.timers.tick(10_000);
      yield* take(order, "bb", 0n);
    } else if (drains === 2) {
      yield* take(order, "bb", 0n);
      yield* take(order, "cc", 1n);
    }
    return drains > 1;
  }
  const inbox = inboxAt(t, () => {});
  Object.assign(inbox, { drain });
  const read = [];
  for await (const { data } of inbox.receive({ untilEmpty: true })) read.push(new TextDecoder().decode(data));
  assert.deepEqual(read, ["bb", "aa", "cc"]);
});

test("a silent member holds up only one drain", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const inbox = inboxAt(t, (call) => void (call.host === "member0" || call.caughtUp()));
  async function tenthsToDrain(): Promise<number> {
    let [tenths, done] = [0, false];
    void inbox.receive({ untilEmpty: true }).next().then(() => (done = true));
    for (; !done && tenths < 100; tenths++, t.mock.timers.tick(100)) {
      await settle(5);
    }
    return tenths;
  }
  assert.ok((await tenthsToDrain()) >= 10);
  assert.ok((await tenthsToDrain()) < 5);
});

const alice = new Identity();
const rankAt = (time: number) => BigInt(time) * 1024n;

/** Signs payloads in a stream of Alice's, after some messages. Their ranks rise from one, unless that is 0. */
function chainOf(nonce: number, from: bigint, before: Message[], payloads: Iterable<string | Uint8Array>): Message[] {
  const stream = { sender: alice.key, recipient: bob.address, nonce: `0${nonce}`.repeat(8) };
  const chain = [...before];
  for (const text of payloads) {
    const after = chain.length ? positionOf(zeros, chain.at(-1)!) : start;
    const unsigned = { stream, after, payload: typeof text === "string" ? utf8(text) : text, salt: 0n };
    const rank = from && from + rankAt(chain.length);
    chain.push({ ...unsigned, rank, signature: alice.sign(messageDigest(zeros, positionOf(zeros, unsigned), rank)) });
  }
  return chain;
}

/** Returns a chain's messages after one number and up to another as a run, of a sequel unless the first is 0. */
function runsOf(chain: Message[], base = 0, upTo = chain.length, lift?: Claim["lift"]) {
  if (upTo === base) return [];
  const stream = base ? sequelOf(chain[0]!.stream, chain[base]!.after) : chain[0]!.stream;
  const own = chain.slice(base, upTo).map((message, at) =>
    ({ ...message, stream, after: at ? { ...message.after, number: BigInt(at) } : start }));
  const claim = { box: "inbox" as const, stream, position: positionOf(zeros, own.at(-1)!), full: false, crowded: false, lift };
  const certificate = { signers: [0], joint: false, signatures: [zeros + zeros] };
  const attestation = base64.encode(encode(Attestation, { claim, key: home, path: [], certificate }));
  return [{ messages: own.map((message) => base64.encode(encode(Message, message))), attestation }];
}

/** Returns what restarts a reader, has it drain and acknowledge some runs, and gives the texts with their marks. */
function restartingReader(t: TestContext, beside: { restored?: string } = {}) {
  const store = memoryStore();
  return async (...runs: ReturnType<typeof runsOf>): Promise<string[]> => {
    const inbox = inboxAt(t, (call) => (call.say({ runs, ...beside }), call.caughtUp()), store, await store.load());
    const bulk = bulkOver(store, await store.load());
    const [assembler, texts] = [new Assembler(zeros, bulk, inbox.bindings), [] as string[]];
    for await (const part of inbox.receive({ untilEmpty: true, signal: AbortSignal.timeout(25_000) })) {
      const mail = await assembler.open(part);
      if (!mail) continue;
      const marks = (mail.lost ? ` after ${mail.lost} lost` : "") + (mail.late ? " late" : "");
      texts.push(new TextDecoder().decode(mail.data) + marks);
      await mail.acknowledge();
    }
    for (const { attestation } of runs) {
      assert.ok(inbox["acknowledged"](decode(Attestation, base64.decode(attestation)).claim), "mail stays behind");
    }
    return texts;
  };
}

test("a reader is told of a gap and of late mail, and gets each message once", async (t) => {
  const [base, texts] = [4, [..."123456"]];
  const chain = chainOf(1, rankAt(Date.now()), [], texts);
  for (let had = 0; had < texts.length; had++) {
    for (let back = had; back <= texts.length; back++) {
      const [read, behind] = [restartingReader(t), texts.slice(Math.max(had, base))];
      if (had < base) behind[0] += ` after ${base - had} lost`;
      assert.deepEqual(await read(...runsOf(chain, 0, had)), texts.slice(0, had));
      assert.deepEqual(await read(...runsOf(chain, base)), behind);
      const late = texts.slice(had, Math.min(back, base)).map((text) => `${text} late`);
      assert.deepEqual(await read(...runsOf(chain, 0, back)), late);
    }
  }
});

test("mail that returns before its reader is in order, whatever its ranks", async (t) => {
  for (const [first, second] of [[1n << 20n, 1n << 21n], [0n, 0n], [1n << 21n, 1n << 20n]]) {
    const chain = chainOf(1, second!, chainOf(1, first!, [], "12345"), "678");
    const runs = [...runsOf(chain, 7), ...runsOf(chain, 5, 7), ...runsOf(chain, 0, 6)];
    assert.deepEqual(await restartingReader(t)(...runs), [..."12345678"]);
  }
});

test("a guess that a member serves is read with the lift that its claim carries", async (t) => {
  const now = rankAt(Date.now());
  const [other, guess, rank] = [chainOf(1, now + rankAt(5), [], "1"), chainOf(2, now + guessMark, [], "2"), now + rankAt(5) + 2n];
  const position = positionOf(zeros, guess[0]!);
  const lift = { ...position, rank, signature: alice.sign(messageDigest(zeros, position, rank)), previous: zeros, content: contentOf(guess[0]!) };
  assert.deepEqual(await restartingReader(t)(...runsOf(guess), ...runsOf(other)), ["2", "1"]);
  assert.deepEqual(await restartingReader(t)(...runsOf(guess, 0, 1, lift), ...runsOf(other)), ["1", "2"]);
});

test("a guess in a sequel is read with its lift, and so is one behind it", async (t) => {
  const now = rankAt(Date.now());
  const [other, guesses, rank] = [chainOf(1, now + rankAt(5), [], "1"), chainOf(2, now + guessMark, [], "023"), now + rankAt(5) + 2n];
  const position = positionOf(zeros, guesses[1]!);
  const signature = alice.sign(messageDigest(zeros, position, rank));
  const lift = { ...position, rank, signature, previous: guesses[1]!.after.hash, content: contentOf(guesses[1]!) };
  for (const base of [1, 2]) {
    const read = await restartingReader(t)(...runsOf(guesses, base, 3, lift), ...runsOf(other));
    assert.deepEqual(read.map((marked) => marked.match(/\d/)![0]), ["1", ...["2", "3"].slice(base - 1)]);
  }
});

test("a file that a gap has divided arrives whole", async (t) => {
  const envelope = { size: 4 * partSize, type: "", name: "", sent: undefined, answers: undefined, deadline: undefined, confirm: false };
  const parts = [0, 1, 2, 3].map((index) => plaintextOf({ envelope, index, data: utf8("x".repeat(partSize)) }));
  const chain = chainOf(1, rankAt(Date.now()), [], parts);
  const texts = await restartingReader(t)(...runsOf(chain, 2), ...runsOf(chain, 0, 3));
  assert.deepEqual(texts.map(({ length }) => length), [envelope.size]);
});

test("mail of an earlier stream that returns is late", async (t) => {
  const [read, now] = [restartingReader(t), Date.now()];
  assert.deepEqual(await read(...runsOf(chainOf(1, rankAt(now), [], "4"))), ["4"]);
  const [lost, passing] = [chainOf(2, rankAt(now - 3_600_000), [], "12"), chainOf(3, rankAt(now - 1000), [], "c")];
  assert.deepEqual(await read(...runsOf(lost), ...runsOf(passing)), ["1 late", "2 late", "c"]);
});

test("mail that returns after a restore is late, however near its rank", async (t) => {
  const rank = rankAt(Date.now() - 60_000);
  const read = restartingReader(t, { restored: base64.encode(encode(time, Date.now() - 1000)) });
  assert.deepEqual(await read(...runsOf(chainOf(1, rank + 5n, [], "2"))), ["2"]);
  assert.deepEqual(await read(...runsOf(chainOf(2, rank, [], "1"))), ["1 late"]);
});

test("a reader goes on in the recorded chain", async (t) => {
  const chain = chainOf(1, 0n, [], "12345");
  for (let shared = 0; shared < chain.length; shared++) {
    for (let length = shared + 1; length <= 7; length++) {
      const [read, rivals] = [restartingReader(t), [..."abcdefg"].slice(shared, length)];
      const recorded = runsOf(chainOf(1, 0n, chain.slice(0, shared), rivals));
      await read(...runsOf(chain));
      assert.deepEqual(await read(...recorded), rivals);
      assert.deepEqual(await read(...recorded), []);
    }
  }
});

test("new mail stays behind parked mail that has left the mailbox", () => {
  for (const drainsBetween of [0, 1]) {
    const order = new Order([]);
    const take = (rank: number, others: bigint) => {
      const place = { stream: streamOf(alice, `0${rank}`), position: { number: 1n, hash: zeros } };
      return [...order.take({ data: Uint8Array.of(rank), place } as Mail, BigInt(rank), others)];
    };
    order.age();
    const read = [...take(1, 7n), ...take(2, 8n)];
    if (drainsBetween) read.push(...order.drained());
    read.push(...take(3, 0n), ...order.drained());
    order.age();
    read.push(...order.drained(), ...take(4, 0n));
    assert.deepEqual(read.map(({ data }) => data[0]), [1, 2, 3, 4]);
  }
});

test("parked mail that a later question counts as missed is not handed out", () => {
  const [sender, order, attempt] = [new Identity().key, new Order([]), new Deadline(Infinity)];
  const streams = ["01", "02"].map((nonce) => ({ sender, recipient: bob.address, nonce: nonce.repeat(8) }));
  const ask = (at: number, dropped: bigint) => {
    const words = [{ dropped: [dropped], acknowledged: [0n] }] as Word[];
    order.recall([streams[at]!], { numbers: [0n], blocked: [], words, witnesses: 1, quorum: 1 });
    const place = { stream: streams[at]!, position: { number: 1n, hash: zeros } };
    return [...order.take({ place, data: new Uint8Array() } as Mail, BigInt(1 + at))];
  };
  order.begin(attempt);
  const handed = [...ask(0, 0n), ...ask(1, 1n)]; // the first has been discarded in between
  order.age();
  assert.deepEqual([handed, [...order.drained()], attempt.signal.aborted], [[], [], true]);
});

test("a third can neither hide mail as blocked, nor deny a block", () => {
  for (const blocked of [true, false]) {
    const tally = tallyStanding(roster, "blocked", 1);
    const say = (seat: number, yes: boolean) => tally(roster[seat]!, (yes ? { standings: ["blocked"] } : {}) as Word);
    const votes = roster.map((_, seat) => say(seat, seat < 2 ? !blocked : blocked));
    assert.deepEqual(votes.filter(Boolean), [[blocked ? { yes: 5, no: 2 } : { yes: 2, no: 5 }]]);
  }
});

for (const [restored, dead, ends] of [[2, 0, "whole"], [3, 1, "whole"], [5, 0, "RestoredError"], [3, 2, "IncompleteError"]] as const) {
  test(`a drain beside ${restored} restored members and ${dead} dead ends as ${ends}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const inbox = plainInboxAt(t, (call) => {
      const seat = Number(call.host.at(-1));
      if (seat >= roster.length - dead) call.end();
      else call.caughtUp([], seat < restored ? 1_000_000 : undefined);
    });
    let ended: string | undefined;
    void inbox.receive({ untilEmpty: true }).next().then(() => (ended = "whole"), ({ name }) => (ended = name));
    for (let ticks = 0; ticks < 200 && !ended; ticks++, t.mock.timers.tick(500)) await settle(5);
    assert.equal(ended, ends);
  });
}

test("a member's flag hides no mail", async (t) => {
  const run = { ...writer("wanted")(), blocked: true };
  assert.ok((await secondsToRead(t, true, 10, (call) => (call.say({ runs: [run] }), call.caughtUp()))) < 10);
});

test("a salvage finishes a file that the section has begun", async () => {
  const envelope = {
    size: 4 * partSize, type: "", name: "", sent: undefined, answers: undefined, deadline: undefined, confirm: false,
  };
  const parts = [0, 1, 2, 3].map((index) => ({ envelope, index, data: new Uint8Array(partSize).fill(index) }));
  const [chain, content] = [chainOf(1, 0n, [], parts.map(plaintextOf)), concatBytes(...parts.map(({ data }) => data))];
  for (let had = 0; had < chain.length; had++) {
    const assembler = new Assembler(zeros, bulkOver(memoryStore(), new Map()), new Bindings());
    const feed = async (proof: Mail["proof"], messages: Message[]) => {
      let letter: Mail | undefined;
      for (const message of messages) {
        const place = { stream: message.stream, position: positionOf(zeros, message) };
        letter = await assembler.open({ proof, data: message.payload, after: message.after, place } as Mail);
      }
      return letter && hash(letter.data);
    };
    await feed("section", chain.slice(0, had));
    assert.equal(await feed("sender", chain.slice(had)), hash(content));
    assert.equal(await feed("section", chain.slice(had)), hash(content));
  }
});

test("a reading yields nothing after an abort or a close", async (t) => {
  for (const [untilEmpty, closes, parked] of [0, 1, 2, 3, 4, 5, 6, 7].map((bits) => [bits & 1, bits & 2, bits & 4])) {
    const runs = runsOf(chainOf(1, parked ? rankAt(Date.now()) : 0n, [], "12345"));
    const [aborter, closer, reason] = [new AbortController(), new AbortController(), new Error("enough")];
    const inbox = inboxAt(t, (call) => (call.say({ runs }), call.caughtUp()), undefined, undefined, closer);
    let count = 0;
    const reading = async () => {
      for await (const _ of inbox.receive({ untilEmpty: Boolean(untilEmpty), signal: aborter.signal })) {
        if (++count === 2) (closes ? closer : aborter).abort(reason);
      }
    };
    assert.equal(await reading().catch((error: unknown) => error), untilEmpty ? reason : undefined);
    assert.equal(count, 2);
    closer.abort();
  }
});

test("a divided file comes whole once its gap is filled", async (t) => {
  const envelope = {
    size: 4 * partSize, type: "", name: "", sent: undefined, answers: undefined, deadline: undefined, confirm: false,
  };
  const texts = [..."abcd"].map((letter) => letter.repeat(partSize));
  const parts = texts.map((text, index) => plaintextOf({ envelope, index, data: utf8(text) }));
  const chain = chainOf(1, rankAt(Date.now()), [], [...parts, "next"]);
  for (let base = 1; base < parts.length; base++) {
    for (let kept = 0; kept < base; kept++) {
      const read = restartingReader(t);
      const first = read(...runsOf(chain, 0, kept), ...runsOf(chain, base));
      if (kept) await assert.rejects(first, /mail stays behind/);
      else assert.deepEqual(await first, [` after ${base} lost`, "next"]);
      const then = await read(...runsOf(chain, 0, base + (kept % 2)));
      assert.deepEqual(then.map((text) => text.replace(texts.join(""), "whole")), ["whole late"]);
    }
  }
});

/** Follows a mailbox at which no mail is served, and returns the seat and the second of each visit. */
async function visitsOf(t: TestContext, limit: number, eachSecond: (call: Call, age: number) => void) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  let [seconds, current] = [0, undefined as Call | undefined];
  t.mock.method(performance, "now", () => seconds * 1000);
  const visits: [seat: number, second: number][] = [];
  const inbox = plainInboxAt(t, (call) => (visits.push([Number(call.host.at(-1)), seconds]), (current = call).caughtUp()));
  void inbox.receive({}).next().catch(() => {});
  for (; seconds < limit; seconds++, t.mock.timers.tick(1000)) {
    await settle(5);
    if (current) eachSecond(current, seconds - visits.at(-1)![1]);
    await settle(5);
  }
  return visits;
}

test("statements keep a follower at its member, until its pass is about to expire", async (t) => {
  const visits = await visitsOf(t, 250, (call, age) => {
    if (age === 0) [1, 2, 3, 4, 5].forEach((seat) => call.state(seat));
    else if (age % 12 === 0) call.state(1 + ((age / 12) % 5));
  });
  assert.deepEqual(visits.map(([seat, second]) => [seat, Math.round(second / 10)]), [[0, 0], [6, 24]]);
});

const lies: Record<string, (call: Call, age: number) => void> = {
  "old statements": (call, age) => [1, 2, 3, 4].forEach((seat) => call.state(seat, age * 1000)),
  "statements of mail": (call) => [1, 2, 3, 4].forEach((seat) => call.state(seat, 0, { empty: false })),
  "redated statements": (call, age) => [1, 2, 3, 4].forEach((seat) => call.state(seat, age * 1000, { time: performance.now() + 240_000 })),
  "a member's own statements": (call) => call.state(0),
};
for (const [name, lie] of Object.entries(lies)) {
  test(`${name} prolong no visit`, async (t) => {
    const visits = await visitsOf(t, 33, (call, age) => (age === 0 ? [1, 2, 3, 4].forEach((seat) => call.state(seat)) : lie(call, age)));
    assert.equal(visits.length, 2);
  });
}

test("two liars hide mail for two visits' time, though one makes statements", async (t) => {
  const visits = await visitsOf(t, 63, (call, age) => {
    if (call.host === "member0") (age === 0 ? [1, 2, 3, 4] : [1]).forEach((seat) => call.state(seat));
  });
  assert.deepEqual(visits.map(([seat]) => seat), [0, 5]);
});

test("a liar, its accomplice and two members that lack the mail hide it for four visits' time", async (t) => {
  const visits = await visitsOf(t, 123, (call, age) => {
    if (call.host === "member0") (age === 0 ? [1, 2, 3, 4] : [1, 2, 3]).forEach((seat) => call.state(seat));
  });
  assert.deepEqual(visits.map(([seat]) => seat), [0, 5]);
});
