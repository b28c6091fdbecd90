// Flow control, against members that do as each test says, on a fake clock. No attestation is verified here.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, base64nopad, hex } from "@scure/base";
import { Busy, busyDigest, busyLife } from "../src/busy.js";
import { Identity } from "../src/identity.js";
import { Attestation, Message, positionOf } from "../src/mail.js";
import { Outbox } from "../src/outbox.js";
import { Restraint } from "../src/restraint.js";
import { Section } from "../src/section.js";
import { memoryStore } from "../src/store.js";
import { maxOpen, Window } from "../src/window.js";
import { decode, digest, encode, Hash, hash, struct, uint, utf8, zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { settle } from "./settle.js";

const signature = zeros + zeros;
/** Eight of these may be hostile. */
const members = Array.from({ length: 25 }, () => new Identity());
const roster = members.map(({ key }) => key);

/** One Send, which stays open until the test answers it. */
class Call {
  private controller!: ReadableStreamDefaultController<Uint8Array>;
  readonly body = new ReadableStream<Uint8Array>({ start: (controller) => void (this.controller = controller) });

  constructor(readonly member: string, readonly message: Message, readonly signal: AbortSignal, private readonly fields: string[]) {
    signal.addEventListener("abort", () => this.controller.error(signal.reason));
  }

  async say(response: object, flags = 0): Promise<void> {
    const json = utf8(JSON.stringify(response));
    this.controller.enqueue(Uint8Array.of(flags, 0, 0, json.length >> 8, json.length & 255, ...json));
    await settle();
  }

  attest(box: "outbox" | "inbox", kept = false, name = box === "inbox" ? "delivered" : kept ? "accepted" : "certified"): Promise<void> {
    const claim = { box, stream: this.message.stream, position: positionOf(zeros, this.message), full: kept, crowded: false };
    const attestation = encode(Attestation, { claim, key: { prefix: "", generation: 0n, id: zeros }, path: [], certificate: { signers: [0], joint: false, signatures: [signature] } });
    return this.say({ [name]: { attestation: base64.encode(attestation) } });
  }

  get recount(): boolean {
    return this.fields.at(-1) === base64.encode(utf8("recount"));
  }

  refuseAsOverloaded(): Promise<void> {
    return this.refuse("REASON_OVERLOADED", 7n);
  }

  refuse(name: string, reason: bigint, more = {}): Promise<void> {
    const sum = this.fields.reduce((sum, field) => hash(concatBytes(hex.decode(sum), base64.decode(field))), zeros);
    const signed = members[Number(this.member.slice("member".length))]!.sign(digest(zeros, "refused", struct({ sum: Hash, reason: uint }), { sum, reason }));
    return this.say({ refused: { reason: name, signature: base64.encode(hex.decode(signed)), ...more } });
  }

  /** Ends the call with a reason that nobody has signed. */
  failAsConflict(): Promise<void> {
    return this.say({ error: { code: "already_exists", details: [{ type: "lanternet.v1.Refusal", value: base64nopad.encode(Uint8Array.of(8, 3)) }] } }, 2);
  }
}

function rig(t: TestContext) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 1e12 });
  const calls: Call[] = [];
  const dead = new Set<string>();
  const pinged: string[] = [];
  const troubles: any[] = [];
  const key = { expired: false };
  mockFetch(t, async (url: string, { body, signal }: { body: Uint8Array; signal: AbortSignal }) => {
    signal.throwIfAborted();
    if (url.endsWith("Ping")) return (pinged.push(url), dead.has(new URL(url).host)) ? new Promise(() => {}) : Response.json({});
    const { known, messages, recount } = JSON.parse(new TextDecoder().decode(body.subarray(5)));
    calls.push(new Call(new URL(url).host, decode(Message, base64.decode(messages[0])), signal, [known, ...messages, ...(recount ? [base64.encode(utf8("recount"))] : [])]));
    return new Response(calls.at(-1)!.body);
  });
  const closer = new AbortController();
  t.after(() => closer.abort());
  const section: Section = Object.assign(Object.create(Section.prototype), {
    around: { network: { id: zeros, lifetime: 6 * 3_600_000 }, store: memoryStore(), onTrouble: (error: unknown) => troubles.push(error), closed: closer.signal },
    verifier: { home: { id: zeros, generation: 0n, roster, birth: 0 }, stranded: () => key.expired, head: (to: string) => ({ prefix: to[0] }), known: () => ({ scope: "", heads: [], tips: [] }) },
    turn: 0,
    current: () => !key.expired,
    members: () => roster.map((key, seat) => ({ key, api: `http://member${seat}` })),
    find: async () => assert.ok(!key.expired, "no node proves a live key"),
    verify: async () => {},
  });
  Object.assign(section, { restraint: new Restraint(section) });
  const identity = { key: zeros, signer: zeros, sign: () => signature, signSoon: async () => signature } as unknown as Identity;
  const window = new Window();
  let streams = 0;
  return {
    calls,
    /** The members that answer no pings. */
    dead,
    pinged,
    troubles,
    key,
    outbox: () => new Outbox(section, window, identity, zeros, new Map()),
    /** The streams of the calls so far, by their place in the backlog. */
    offered: () => calls.map(({ message }) => parseInt(message.stream.recipient.slice(1), 16)),
    /** Sends a message on each of some new streams. A digit names their section. */
    async backlog(count: number, destination = "0"): Promise<void> {
      for (; count > 0; count--) {
        const recipient = destination + (streams++).toString(16).padStart(63, "0");
        const outbox = new Outbox(section, window, identity, recipient, new Map());
        outbox.send(zeros, new Uint8Array(), { raw: true }).catch(() => {});
      }
      await settle();
    },
    async wait(milliseconds: number): Promise<void> {
      for (; milliseconds > 0; milliseconds -= 100) {
        t.mock.timers.tick(100);
        await settle();
      }
    },
  };
}

for (const [name, lie, times] of [
  ["say to wait", { waiting: {} }, [0, 4, 4, 11, 11, 18, 18, 25, 25]],
  ["are silent", undefined, [0, 1, 1, 2, 2, 4, 4, 8, 8]],
] as const) {
  test(`while members ${name}, it calls more than a third within 30 s, in pairs, and keeps the calls open`, async (t) => {
    const { calls, backlog, wait } = rig(t);
    const seconds: number[] = [];
    await backlog(1);
    for (let tenths = 0; tenths <= 10 * times.at(-1)!; tenths++, await wait(100)) {
      while (seconds.length < calls.length) {
        if (lie) await calls[seconds.length]!.say(lie);
        seconds.push(tenths / 10);
      }
    }
    assert.deepEqual(seconds, times);
    assert.equal(new Set(calls.filter(({ signal }) => !signal.aborted).map(({ member }) => member)).size, 9);
    await calls[1]!.attest("inbox");
    assert.ok(calls.every(({ signal }, i) => signal.aborted || i === 1));
    await wait(100); // in which the call with the receipt may end by itself
    assert.ok(calls[1]!.signal.aborted);
  });
}

test("once more than a third have said to wait, it adds a call after as long again as it has waited", async (t) => {
  const { calls, backlog, wait } = rig(t);
  await backlog(1);
  for (let told = 0, seconds = 0; seconds < 95; seconds++, await wait(1_000)) {
    while (told < calls.length) await calls[told++]!.say({ waiting: { full: true } });
  }
  assert.equal(calls.length, 9 + 1); // at 50 s
});

/** A word to wait, with the signatures of so many members that the section is busy now. */
function busy(signers = 9, change: Partial<Busy> = {}) {
  const word = { key: { prefix: "", generation: 0n, id: zeros }, period: Date.now() - (Date.now() % 10_000) };
  const signatures = members.slice(0, signers).map((member) => member.sign(busyDigest(zeros, word)));
  const certificate = { signers: [...signatures.keys()], joint: false, signatures };
  return { waiting: { full: true, busy: base64.encode(encode(Busy, { ...word, certificate, ...change })) } };
}

/** Answers the calls from the last one on for a while, and returns the seconds at which they came. */
async function serve({ calls, wait }: ReturnType<typeof rig>, span: number, answer: (call: Call) => Promise<void>) {
  const seconds: number[] = [];
  for (let [second, next] = [0, calls.length - 1]; second < span; second++, await wait(1_000)) {
    for (; next < calls.length; seconds.push(second)) await answer(calls[next++]!);
  }
  return seconds;
}

for (const certified of [false, true]) {
  test(`calls to a busy section grow with the logarithm of the wait${certified ? " for a receipt" : ""}`, async (t) => {
    const client = rig(t);
    await client.backlog(1);
    if (certified) await client.calls[0]!.attest("outbox");
    assert.deepEqual(await serve(client, 200, (call) => call.say(busy())), [0, 15, 30, 60, 120, 180]);
    assert.deepEqual(client.pinged, []);
  });
}

test("a backlog stays at home while the section is busy", async (t) => {
  const client = rig(t);
  await client.backlog(1);
  await client.calls[0]!.say(busy());
  await client.backlog(100);
  await serve(client, 70, (call) => call.say(busy()));
  assert.deepEqual(client.offered(), [0, 0, 0, 0]);
});

test("a full that nobody has signed holds back the next stream for 4 s", async (t) => {
  const client = rig(t);
  await client.backlog(1);
  await client.calls[0]!.say({ waiting: { full: true } });
  await client.backlog(1);
  await client.wait(4_000);
  assert.ok(client.offered().includes(1));
});

test("a busy section that refuses is asked seldom", async (t) => {
  const client = rig(t);
  await client.backlog(1);
  const seconds = await serve(client, 120, (call) => call.say(busy()).then(() => call.refuseAsOverloaded()));
  assert.ok(seconds.length > 3 && seconds.length < 10, `it called at ${seconds} s`);
});

for (const [name, lie, age] of [
  ["that only a third have signed", () => busy(8), 0],
  ["that is redated", () => busy(9, { period: Date.now() + 10_000 }), 0],
  ["of another key", () => busy(9, { key: { prefix: "", generation: 0n, id: roster[0]! } }), 0],
  ["that has run out", () => busy(), busyLife],
] as const) {
  test(`a word ${name} buys liars no time`, async (t) => {
    const client = rig(t);
    const word = lie();
    await client.wait(age);
    await client.backlog(1);
    assert.ok((await serve(client, 27, (call) => call.say(word))).length >= 9);
  });
}

test("once over a third are silent, all streams together call two members in 7 s", async (t) => {
  const { calls, dead, backlog, wait } = rig(t);
  roster.forEach((_, seat) => dead.add(`member${seat}`));
  await backlog(10);
  await wait(20_000);
  const before = calls.length;
  await wait(35_000);
  assert.ok(calls.length > before && calls.length <= before + 2 * 5, `${calls.length - before} calls in 35 s`);
});

test("a starved member costs one further call", async (t) => {
  const { calls, dead, backlog, wait } = rig(t);
  for (let seat = 1; seat < 25; seat += 4) dead.add(`member${seat}`);
  await backlog(1);
  for (let told = 0, seconds = 0; seconds < 120; seconds++, await wait(1_000)) while (told < calls.length) await calls[told++]!.say({ waiting: { full: true } });
  assert.ok(calls.length <= 16, `${calls.length} calls in two minutes`);
});

test("an earlier overload buys liars no time", async (t) => {
  const { calls, backlog, wait } = rig(t);
  let told = 0;
  const lie = async (seconds: number) => {
    for (; seconds > 0; seconds--, await wait(1_000)) while (told < calls.length) await calls[told++]!.say({ waiting: { full: true } });
  };
  await backlog(1);
  await lie(60);
  await calls.at(-1)!.attest("inbox");
  const before = calls.length;
  await backlog(1);
  await lie(27);
  assert.equal(calls.length - before, 9);
});

for (const told of [false, true]) {
  test(`it does not count on members that have lost power${told ? ", after they said to wait" : ""}`, async (t) => {
    const { calls, dead, backlog, wait } = rig(t);
    await backlog(1);
    let answered = 0;
    for (; answered < 9; await wait(100)) for (; answered < calls.length; answered++) if (told) await calls[answered]!.say({ waiting: {} });
    for (const { member } of calls) dead.add(member);
    // It takes 6 s to notice, and all whom it calls then are liars.
    for (let tenths = 0; tenths < 360; tenths++, await wait(100)) while (answered < calls.length) await calls[answered++]!.say({ waiting: {} });
    assert.ok(calls.length >= 2 * 9, `it has called only ${calls.length - 9} members since`);
  });
}

test("it does not count on members that have lost power while they owed a receipt", async (t) => {
  const { calls, dead, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.attest("outbox");
  while (calls.length < 9) await wait(100);
  for (const { member } of calls) dead.add(member);
  await wait(30_000);
  assert.ok(calls.length >= 2 * 9, `it has called only ${calls.length - 9} members since`);
});

test("it starts over once its section's key has expired", async (t) => {
  const { calls, dead, key, backlog, wait } = rig(t);
  await backlog(1);
  let told = 0;
  for (let seconds = 0; seconds < 60; seconds++, await wait(1_000)) while (told < calls.length) await calls[told++]!.say({ waiting: {} });
  for (const { member } of calls) dead.add(member);
  key.expired = true;
  await wait(60_000);
  key.expired = false;
  await wait(15_000);
  assert.ok(calls.length - told >= 9, `in the 15 s since the section came back, it has called ${calls.length - told} silent members`);
});

test("a late acceptance starts the wait for the receipt afresh", async (t) => {
  const { calls, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.say({ waiting: {} });
  await wait(3_900);
  await calls[0]!.attest("outbox");
  await wait(4_900);
  assert.equal(calls.length, 1);
});

test("a full section holds back the other streams, oldest first", async (t) => {
  const { calls, offered, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.say({ waiting: { full: true } });
  await backlog(9);
  await wait(3_900);
  assert.deepEqual(offered(), [0]);
  // Each acceptance frees a place, and adds one.
  await calls[0]!.attest("outbox");
  assert.deepEqual(offered(), [0, 1, 2]);
  await calls[1]!.attest("inbox");
  assert.deepEqual(offered(), [0, 1, 2, 3, 4]);
});

test("a stream that waits for its destination holds back no other", async (t) => {
  const { calls, offered, backlog } = rig(t);
  await backlog(1);
  await calls[0]!.say({ waiting: { full: true } });
  await backlog(3);
  await calls[0]!.say({ waiting: {} });
  assert.deepEqual(offered(), [0, 1]);
});

test("only the oldest stream asks an overloaded section again", async (t) => {
  const { calls, offered, backlog, wait } = rig(t);
  await backlog(1);
  for (let refused = 0, ticks = 0; ticks < 300; ticks++) {
    while (refused < calls.length) await calls[refused++]!.refuseAsOverloaded();
    await backlog(1);
    await wait(100);
  }
  assert.ok(calls.length > 10 && calls.length < 30, `${calls.length} calls in 30 s`);
  assert.deepEqual(new Set(offered()), new Set([0]));
});

test("with all replies frozen, a backlog of 10,000 streams sends the same as one of 1,000", async (t) => {
  const sent: number[][] = [];
  for (const streams of [1_000, 10_000]) {
    await t.test(`${streams} streams`, async (t) => {
      const { offered, backlog, wait } = rig(t);
      await backlog(streams);
      await wait(60_000);
      sent.push(offered());
    });
  }
  assert.ok(sent[0]!.length > maxOpen);
  assert.deepEqual(sent[1], sent[0]);
});

test("streams for a section that is down hold up no other, however many they are", async (t) => {
  const { calls, offered, backlog, wait } = rig(t);
  const dark = 2 * maxOpen;
  await backlog(dark + 1);
  for (let told = 0, seconds = 0; seconds < 3; seconds++, await wait(1_000)) {
    await Promise.all(calls.slice(told, (told = calls.length)).map((call) => call.say({ waiting: {} })));
  }
  assert.ok(offered().includes(dark));
  assert.ok(new Set(offered().filter((_, at) => !calls[at]!.signal.aborted)).size <= 1.5 * maxOpen);
});

test("streams that their recipients refuse hold up no other, and go on trying", async (t) => {
  const { calls, offered, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.say({ waiting: { full: true } }); // so that few streams fill the window
  await backlog(40);
  let answered = 0;
  const refuseAll = async (tenths: number) => {
    for (; tenths > 0; tenths--, await wait(100)) {
      const open = calls.slice(answered, (answered = calls.length));
      await Promise.all(open.map((call) => call.refuse("REASON_MAILBOX_FULL", 6n)));
    }
  };
  await refuseAll(10);
  assert.ok(offered().includes(40));
  await refuseAll(60);
  const before = calls.length;
  await refuseAll(40);
  assert.equal(new Set(offered().slice(before)).size, 41);
});

test("a sender is told that nobody has read the mailbox lately", async (t) => {
  const { calls, backlog, troubles, wait } = rig(t);
  await backlog(2);
  await calls[0]!.refuse("REASON_MAILBOX_FULL", 6n, { notRead: true });
  await calls[1]!.refuse("REASON_MAILBOX_FULL", 6n);
  await wait(100);
  assert.deepEqual(troubles.map(({ reason, notRead }) => [reason, notRead]), [["mailbox full", true], ["mailbox full", false]]);
  assert.match(troubles[0].message, /nobody has read it lately/);
});

function browserRig(t: TestContext): ReturnType<typeof rig> {
  const versions = Object.getOwnPropertyDescriptor(process, "versions")!;
  Object.defineProperty(process, "versions", { ...versions, value: {} });
  t.after(() => Object.defineProperty(process, "versions", versions));
  t.mock.method(performance, "now", () => Date.now());
  return rig(t);
}

for (const [where, makeRig] of [["in Node", rig], ["in a browser", browserRig]] as const) {
  test(`${where}, a backlog for a section that is down holds up no other, though the window has shrunk`, async (t) => {
    const { calls, offered, backlog, wait } = makeRig(t);
    let told = 0;
    const sayFull = async (seconds: number) => {
      for (let tenths = 0; tenths < 10 * seconds; tenths++, await wait(100)) {
        for (const call of calls.slice(told, (told = calls.length))) {
          if (!call.signal.aborted) await call.say({ waiting: { full: true } });
        }
      }
    };
    await backlog(1, "1");
    await sayFull(1);
    await backlog(99, "1");
    await sayFull(60);
    for (let near = 100; near < 105; near++) {
      await backlog(1);
      await sayFull(10);
      assert.ok(offered().includes(near), `stream ${near} has had no turn`);
    }
  });
}

test("in a browser, accepted mail takes turns in few calls, and new mail goes first", async (t) => {
  const { calls, offered, backlog, wait } = browserRig(t);
  let answered = 0;
  const acceptAll = async (seconds: number) => {
    const before = calls.length;
    for (let tenths = 0; tenths < 10 * seconds; tenths++, await wait(100)) {
      while (answered < calls.length) await calls[answered++]!.attest("outbox", true);
      assert.ok(calls.filter(({ signal }) => !signal.aborted).length <= 3);
    }
    return new Set(offered().slice(before));
  };
  await backlog(12);
  await acceptAll(20);
  await backlog(1);
  assert.ok((await acceptAll(3)).has(12));
  assert.equal((await acceptAll(120)).size, 13);
});

test("a member that lies with wait costs 4 s, once", async (t) => {
  const { calls, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.say({ waiting: {} });
  await wait(3_000);
  await calls[0]!.say({ waiting: { full: true } });
  await wait(1_000);
  await calls[1]!.attest("inbox");
  await backlog(1);
  assert.deepEqual(calls.map(({ member }) => member), ["member0", "member1", "member2", "member1"]);
});

test("many streams that a liar has held up do not lead the client back to it", async (t) => {
  const { calls, backlog, wait } = rig(t);
  await backlog(roster.length); // so that a step for each would go right round
  await Promise.all(calls.map((call) => call.say({ waiting: {} })));
  await wait(4_000);
  assert.equal(calls.length, 3 * roster.length);
  await Promise.all(calls.filter(({ member }) => member === "member1").map((call) => call.attest("inbox")));
  await backlog(1);
  assert.deepEqual(calls.slice(3 * roster.length).map(({ member }) => member), ["member1"]);
});

test("a member that repeats an acceptance gains no time", async (t) => {
  const { calls, backlog, wait } = rig(t);
  await backlog(1);
  await calls[0]!.attest("outbox");
  await wait(4_000);
  await calls[0]!.attest("outbox");
  await calls[0]!.say({ waiting: {} });
  await wait(1_000);
  assert.equal(calls.length, 3);
});

test("a message is given up only once every member has been asked for a recount", async (t) => {
  const { calls, outbox, wait } = rig(t);
  let outcome: unknown;
  outbox().send(zeros, new Uint8Array(), { raw: true }).catch((error) => (outcome = error));
  for (let at = 0; at < 2 * roster.length && !outcome; at++) {
    while (!calls[at] && !outcome) await wait(100);
    await calls[at]?.refuse("REASON_CONFLICT", 3n);
  }
  assert.match(String(outcome), /may have arrived/);
  assert.equal(new Set(calls.filter(({ recount }) => recount).map(({ member }) => member)).size, roster.length);
});

// The flag of a recount and a last message with the bytes "recount" give the same transcript, and the second does not decode.
test("a forwarder that spoils a request cannot have its message given up", async (t) => {
  const { calls, outbox, wait } = rig(t);
  let outcome: unknown;
  outbox().send(zeros, new Uint8Array(), { raw: true }).catch((error) => (outcome = error));
  for (let at = 0; at < 2 * roster.length && !outcome; at++) {
    while (!calls[at] && !outcome) await wait(100);
    await (calls[at]?.recount ? calls[at]?.refuse("REASON_MALFORMED", 10n) : calls[at]?.refuse("REASON_CONFLICT", 3n));
  }
  assert.equal(outcome, undefined);
});

test("nobody on the path can have a message given up", async (t) => {
  const { calls, outbox, wait } = rig(t);
  let outcome: unknown;
  outbox().send(zeros, new Uint8Array(), { raw: true }).catch((error) => (outcome = error));
  for (let at = 0; at < roster.length && !outcome; at++) {
    while (!calls[at] && !outcome) await wait(100);
    await calls[at]?.failAsConflict();
  }
  assert.equal(outcome, undefined);
});

for (const [name, box, kept] of [["a quorum keeps its certificate", "outbox", true], ["it has its receipt", "inbox", false]] as const) {
  test(`a message is accepted once ${name}, and not by a first certificate under any name`, async (t) => {
    const { calls, outbox } = rig(t);
    let told = 0;
    outbox().send(zeros, new Uint8Array(), { raw: true, onAccepted: () => told++ }).catch(() => {});
    await settle();
    await calls[0]!.attest("outbox");
    await calls[0]!.attest("outbox", false, "accepted");
    assert.equal(told, 0);
    await calls[0]!.attest(box, kept);
    assert.equal(told, 1);
  });
}

test("liars who repeat the last word cannot keep a new message once it has run out", async (t) => {
  const client = rig(t);
  await client.backlog(1);
  await serve(client, 31, (call) => call.say(busy()));
  const last = busy();
  await client.calls[0]!.attest("inbox");
  await client.wait(busyLife);
  await client.backlog(1);
  assert.ok((await serve(client, 27, (call) => call.say(last).then(() => call.attest("outbox")))).length >= 9);
});
