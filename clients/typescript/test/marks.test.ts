// Asking slow and hostile members for their marks, on a fake clock.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { base64 } from "@scure/base";
import { History } from "../src/history.js";
import { Identity } from "../src/identity.js";
import { Marked, markedDigest, Marks, messageDigest, start } from "../src/mail.js";
import { askPast, type Past } from "../src/marks.js";
import type { Section } from "../src/section.js";
import { Window } from "../src/window.js";
import { decode, encode, zeros } from "../src/wire.js";
import { settle } from "./settle.js";

/** What a member does with a question. `say` gives the signed word of some seats, which names a rank. */
type Conduct = (seat: number, say: (rank: bigint, seats: number[]) => Marked[0], now: number) => Promise<Marked>;

/** A rank that the sender has never signed. */
const forged = 99n;

const after = (milliseconds: number) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const seats = (from: number, to: number) => Array.from({ length: to - from }, (_, at) => from + at);

/** Asks for some ranks for up to so many seconds, and returns the last to come. */
async function ask(t: TestContext, size: number, seconds: number, conduct: Conduct, ranks = 1): Promise<{ past?: Past | undefined; asked: number }> {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const members = Array.from({ length: size }, () => new Identity());
  const roster = members.map(({ key }) => key);
  const outcome: { past?: Past | undefined; asked: number } = { asked: 0 };
  let now = 0;
  t.mock.method(globalThis, "fetch", async (url: string, { body, signal }: { body: Uint8Array; signal: AbortSignal }) => {
    const marks = decode(Marks, base64.decode(JSON.parse(new TextDecoder().decode(body)).marks));
    outcome.asked++;
    const marked = await conduct(Number(new URL(url).host.slice("member".length)), (rank, seats) => {
      const top = rank ? { rank, hash: zeros, signature: (rank === forged ? members[0]! : sender).sign(messageDigest(zeros, start, rank)) } : undefined;
      const answer = { word: { serving: marks.question.key, heads: [0n], past: { top, own: false }, pending: [], acknowledged: [], dropped: [], allDropped: 0n, sent: undefined, others: [], untouched: 0n, unread: true }, path: [] };
      return { ...answer, signers: seats.map((seat) => ({ key: roster[seat]!, signature: members[seat]!.sign(markedDigest(zeros, marks, answer)) })) };
    }, now);
    signal.throwIfAborted();
    return Response.json({ marked: base64.encode(encode(Marked, marked)) });
  });
  const closer = new AbortController();
  t.after(() => closer.abort());
  const listed = roster.map((key, seat) => ({ key, api: `http://member${seat}` }));
  const section = {
    around: { network: { id: zeros }, onTrouble() {}, closed: closer.signal },
    verifier: { home: { prefix: "", generation: 0n, id: zeros, roster } },
    current: () => true,
    members: () => listed,
    member: async () => listed[0],
    prefer() {},
    restraint: { busyFor: 0 },
    find: async () => {},
  } as unknown as Section;
  const sender = new Identity();
  const stream = { sender: sender.key, recipient: zeros, nonce: "00".repeat(8) };
  const [history, limits] = [new History(zeros, sender.key, 0), { questions: new Window().questions, destination: "" }];
  const askOne = () => askPast(section, sender, [{ stream, position: start }], history, undefined, limits);
  void Promise.all(Array.from({ length: ranks }, askOne)).then((answers) => (outcome.past = answers.at(-1)?.result));
  for (; now < 1_000 * seconds && !outcome.past; now += 100) {
    t.mock.timers.tick(100);
    await settle();
  }
  return outcome;
}

test("a question takes one call", async (t) => {
  const { past, asked } = await ask(t, 25, 30, async (_, say) => [say(3n, seats(0, 17))]);
  assert.deepEqual([past?.top, asked], [3n, 1]);
});

test("slow members are not asked for their marks over and over", async (t) => {
  const { past, asked } = await ask(t, 25, 30, async (seat, say) => (await after(26_000 - 100 * seat), [say(0n, seats(0, 25))]));
  assert.ok(past, "it has no answer after 30 s");
  assert.ok(asked <= 12, `the members were asked ${asked} questions`);
});

test("late questions about ranks do not multiply", async (t) => {
  const { asked } = await ask(t, 25, 30, () => new Promise(() => {}), 200);
  assert.ok(asked <= 64 + 12, `a silent section had ${asked} calls in 30 s`);
});

test("questions that a member ignores move on once another has answered", async (t) => {
  const { past } = await ask(t, 7, 3, async (seat, say) => (seat === 0 ? new Promise(() => {}) : [say(0n, seats(1, 7))]), 30);
  assert.ok(past, "some have no answer after 3 s");
});

test("a member cannot speak for the others", async (t) => {
  const { past } = await ask(t, 7, 30, async (seat, say) => [seat < 2 ? { ...say(3n, seats(0, 7)), word: say(0n, []).word } : say(3n, seats(2, 7)), say(0n, [0, 1, 0, 1, 0, 1])]);
  assert.equal(past?.top, 3n);
});

// Two of seven lie. The others lose the questions that they are asked during an outage, as those do that have lost power.
for (const late of [0, 900, 6_000, 60_000]) {
  test(`liars that take ${late} ms cannot put off the next question`, async (t) => {
    const outage = 50;
    const { past } = await ask(t, 7, outage + 30, async (seat, say, now) => {
      if (seat < 2) return after(late).then(() => [say(99n, [0, 1]), say(3n, [2, 3])]);
      return now < 1_000 * outage ? new Promise(() => {}) : [say(3n, seats(2, 7))];
    });
    assert.equal(past?.top, 3n);
  });
}

// The liars answer just before the client would call another, and the outage ends at any point of its laps.
test("liars get no two turns in a row at a question", async (t) => {
  for (let outage = 40; outage < 140; outage += 10) {
    await t.test(`${outage} s`, async (t) => {
      const turns: number[] = [];
      const { past } = await ask(t, 7, outage + 30, async (seat, say, now) => {
        turns.push(seat);
        if (seat < 2) return after(6_900).then(() => [say(99n, [0, 1])]);
        return now < 1_000 * outage ? new Promise(() => {}) : [say(3n, seats(2, 7))];
      });
      assert.equal(past?.top, 3n);
      assert.deepEqual(turns.slice(7), turns.slice(0, -7), "a later lap is in another order");
    });
  }
});
