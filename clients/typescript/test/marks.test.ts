// Asking slow members for their marks, on a fake clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { base64 } from "@scure/base";
import { Identity } from "../src/identity.js";
import { Marked, markedDigest, Marks, questionDigest } from "../src/mail.js";
import { askPast } from "../src/marks.js";
import type { Section } from "../src/section.js";
import { decode, encode, zeros } from "../src/wire.js";

test("slow members are not asked for their marks over and over", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const members = Array.from({ length: 25 }, () => new Identity());
  const roster = members.map(({ key }) => key);
  let asked = 0;
  t.mock.method(globalThis, "fetch", async (url: string, { body, signal }: { body: Uint8Array; signal: AbortSignal }) => {
    const seat = Number(new URL(url).host.slice("member".length));
    const { question } = decode(Marks, base64.decode(JSON.parse(new TextDecoder().decode(body)).marks));
    asked++;
    await new Promise((resolve) => setTimeout(resolve, 2_000 + 1_000 * seat));
    signal.throwIfAborted();
    const answer: Marked = { serving: question.key, past: { count: 0n, sum: zeros, own: false }, pending: [], acknowledged: [], signature: zeros + zeros };
    answer.signature = members[seat]!.sign(markedDigest(zeros, questionDigest(zeros, question), answer));
    return Response.json({ marked: base64.encode(encode(Marked, answer)) });
  });
  const closer = new AbortController();
  t.after(() => closer.abort());
  const section = {
    around: { network: { id: zeros }, onTrouble() {}, closed: closer.signal },
    verifier: { home: { prefix: "", generation: 0n, id: zeros, roster } },
    current: () => true,
    members: () => roster.map((key, seat) => ({ key, api: `http://member${seat}` })),
    member: async () => {},
    find: async () => {},
  } as unknown as Section;
  const sender = new Identity();
  let past: unknown;
  void askPast(section, sender, { sender: sender.key, recipient: zeros, nonce: "00".repeat(8) }).then((result) => (past = result));
  for (let tenths = 0; tenths < 300; tenths++) {
    t.mock.timers.tick(100);
    await new Promise((resolve) => setImmediate(resolve));
  }
  assert.ok(past, "it has no answer after 30 s");
  assert.ok(asked <= 2 * members.length, `the members were asked ${asked} questions`);
});
