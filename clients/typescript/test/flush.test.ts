// What a reader makes of its section's words on acknowledgements and devices, on a fake clock.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { base64 } from "@scure/base";
import { type DeviceRule, listDevices } from "../src/devicelist.js";
import { Devices, Listed, ownRule, UnlistedError } from "../src/devices.js";
import { forgettable, rankLeeway } from "../src/epoch.js";
import { History } from "../src/history.js";
import { Identity } from "../src/identity.js";
import { Inbox } from "../src/inbox.js";
import { Marked, markedDigest, Marks, maxMarks, onlyDevice, Place, type Question, type Word } from "../src/mail.js";
import type { Mailbox } from "../src/mailbox.js";
import { Shortfalls } from "../src/rollback.js";
import type { Section } from "../src/section.js";
import { bool, decode, encode, struct, zeros } from "../src/wire.js";
import { settle } from "./settle.js";

const bob = new Identity();
const [phone, laptop] = ["11", "22"].map((byte) => ownRule(byte.repeat(8), "", onlyDevice)) as [DeviceRule, DeviceRule];
const streamOf = (nonce: number) => ({ sender: zeros, recipient: bob.address, nonce: String(nonce).padStart(16, "0") });
const refusing = (own: boolean) => ({ past: { top: undefined, own } });

/** The records of a reader that has acknowledged one message in each of some streams, and by default has not flushed. */
function unflushed(streams: number, confirmed = false): Map<string, Uint8Array> {
  const places = Array.from({ length: streams }, (_, at) => ({ stream: streamOf(at), position: { number: 1n, hash: zeros } }));
  const Cursor = struct({ place: Place, confirmed: bool });
  return new Map(places.map((place, at) => [`cursor-${at}`, encode(Cursor, { place, confirmed })]));
}

/** Returns the phone, in a section that lists some rules and has no room for more. */
function phoneIn(
  t: TestContext, records: Map<string, Uint8Array>, rules: DeviceRule[], say: (question: Question, seat: number) => Partial<Word>, seats = 1,
) {
  const members = Array.from({ length: seats }, () => new Identity());
  t.mock.method(globalThis, "fetch", async (_: string, { body }: { body: Uint8Array }) => {
    const marks = decode(Marks, base64.decode(JSON.parse(new TextDecoder().decode(body)).marks));
    const { key, reached } = marks.question;
    const answers = members.map((member, seat) => {
      const word = {
        serving: key, heads: reached, acknowledged: reached, ...refusing(false), pending: [], dropped: [], allDropped: 0n,
        sent: undefined, others: [], untouched: 0n, unread: true, ...say(marks.question, seat),
      };
      return { word, path: [], signers: [{ key: member.key, signature: member.sign(markedDigest(zeros, marks, { word, path: [] })) }] };
    });
    return Response.json({ marked: base64.encode(encode(Marked, answers)) });
  });
  const [closer, contacts] = [new AbortController(), members.map(({ key }) => ({ key, api: "http://member" }))];
  t.after(() => closer.abort());
  const store = { put: async () => {}, delete: async () => {} };
  const section = {
    around: { network: { id: zeros }, store, onTrouble() {}, closed: closer.signal },
    verifier: { home: { prefix: "", generation: 0n, id: zeros, roster: members.map(({ key }) => key) } },
    current: () => true, members: () => contacts, member: async () => contacts[0], prefer() {}, find: async () => {},
  } as unknown as Section;
  const mailbox = { deviceRules: async () => [...rules] } as unknown as Mailbox;
  const standing = new Listed(section, bob, new Devices(section.around, mailbox, () => new Promise(() => {})), phone, records);
  return { standing, mailbox, inbox: new Inbox(section, bob, records, false, standing) };
}

/** Gives what a promise has come to within so many seconds. */
async function outcome(t: TestContext, seconds: number, promise: Promise<unknown>): Promise<unknown> {
  const result: unknown[] = [];
  promise.then((value) => result.push(value), (error) => result.push(error));
  for (let now = 0; now < 1_000 * seconds && result.length === 0; now += 100) {
    t.mock.timers.tick(100);
    await settle();
  }
  return result.length > 0 ? result[0] : "pending";
}

test("nothing is signed under a list that a quorum has left, though the member that is called takes it", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [rules, signedFor] = [[phone], [] as number[]];
  const { standing, inbox } = phoneIn(t, unflushed(1), rules, ({ acks, device }) => {
    signedFor.push(...acks.map((ack) => ack.device.of));
    return refusing(device.list !== listDevices(zeros, rules).version);
  });
  await standing.signing();
  rules.push(laptop);
  assert.equal(await outcome(t, 30, inbox.confirm()), undefined);
  assert.deepEqual([...new Set(signedFor)], [2]);
});

for (const granted of [true, false]) {
  test(`a first reader that finds no room ${granted ? "goes on with" : "stops without"} a grant`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const { standing } = phoneIn(t, unflushed(0), [], ({ claims }) => refusing(claims && !granted));
    assert.equal((await outcome(t, 30, standing.signing())) instanceof UnlistedError, !granted);
    assert.equal(standing.listed, granted);
  });
}

test("missed mail is counted beside any number of unflushed streams", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const say = ({ streams }: Question) => ({ allDropped: 2n, acknowledged: streams.map(() => 0n) });
  assert.equal(await outcome(t, 30, phoneIn(t, unflushed(2 * maxMarks + 1), [phone], say).inbox.missed()), 2);
});

test("a stream that was read, and that the section has forgotten, is not missed", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const say = () => ({ allDropped: 1n, acknowledged: [0n], heads: [0n] });
  assert.equal(await outcome(t, 30, phoneIn(t, unflushed(1), [phone], say).inbox.missed()), 0);
});

test("a removed device is told of missed mail beside mail that waits for another", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const say = ({ streams }: Question) => ({ allDropped: 2n, acknowledged: streams.map(() => 0n) });
  assert.equal(await outcome(t, 30, phoneIn(t, unflushed(1, true), [laptop], say).inbox.missed()), 2);
});

test("members that take a stream for forgotten confirm no flush while its message may be on its way", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const records = unflushed(1);
  const store = { put: async (name: string, value: Uint8Array) => void records.set(name, value) };
  new Shortfalls({ store, onTrouble: assert.ifError } as unknown as Section["around"], records).expect(streamOf(0), 100_000);
  await settle();
  const flushed = phoneIn(t, records, [phone], () => ({})).inbox.confirm();
  assert.equal(await outcome(t, 90, flushed), "pending");
  assert.equal(await outcome(t, 30, flushed), undefined);
});

test("a message is ranked above any stream that may be forgotten", () => {
  for (const lifetime of [24_000, 240_000, 21_600_000]) {
    const lastWritten = Date.now() - 8 * lifetime;
    const network = { founded: lastWritten - 2 * lifetime, lifetime };
    assert.ok(forgettable(network, "d000000100000000", Date.now()));
    assert.ok(!forgettable(network, "d000000200000000", lastWritten + 8 * lifetime));
    assert.ok(new History(zeros, zeros, rankLeeway(network)).least(0n) > 1024n * BigInt(lastWritten + lifetime));
  }
});

test("a first reader outlasts members that still have a rival's withdrawn rule", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let lagging = true;
  setTimeout(() => (lagging = false), 3_000);
  const { standing } = phoneIn(t, unflushed(0), [], () => refusing(lagging));
  await outcome(t, 30, standing.signing());
  assert.ok(standing.listed);
});

for (const wins of [true, false]) {
  test(`a first reader lets divided grants lapse, and then ${wins ? "wins" : "is refused before it has read"}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    let lapsed = false;
    let lapsing: ReturnType<typeof setTimeout> | undefined;
    const { standing, inbox } = phoneIn(t, unflushed(0), [], ({ claims }, seat) => {
      if (!claims) return {};
      clearTimeout(lapsing);
      lapsing = setTimeout(() => (lapsed = true), 60_000);
      return refusing(lapsed ? !wins : seat < 2);
    }, 4);
    const subscribe = t.mock.method(inbox as any, "subscribe");
    const result = await outcome(t, 120, wins ? standing.signing() : inbox.receive({ untilEmpty: true }).next());
    assert.deepEqual([standing.listed, result instanceof UnlistedError, subscribe.mock.callCount()], [wins, !wins, 0]);
  });
}

test("a reader that has lost a race, and has said so, does not list itself afterwards", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  // The laptop's rule comes with the phone's, and is withdrawn just after the phone has seen it again.
  const listings = [[], [phone, laptop], [laptop]];
  t.mock.method(Devices.prototype, "write", async () => {});
  const { standing, inbox, mailbox } = phoneIn(t, unflushed(0), [], () => ({}));
  Object.assign(mailbox, { deviceRules: async () => listings.shift() ?? [], dropDeviceRules: async () => {} });
  assert.ok((await outcome(t, 30, inbox.receive({ untilEmpty: true }).next())) instanceof UnlistedError);
  await outcome(t, 30, new Promise(() => {}));
  assert.equal(standing.listed, false);
});
