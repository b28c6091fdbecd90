// Whom a lift asks for the destination's word, in a section that is only a list of members.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { RefusedError } from "../src/api.js";
import { followerMark } from "../src/guess.js";
import { Identity } from "../src/identity.js";
import { secondRanks } from "../src/lift.js";
import type { Limits } from "../src/questions.js";
import { Restraint } from "../src/restraint.js";
import type { Section } from "../src/section.js";
import { zeros } from "../src/wire.js";

const membersAt = (name: string) => Array.from({ length: 25 }, (_, seat) => ({ key: zeros, api: `http://${name}${seat}.test` }));

/** Lifts a guess until it calls a certain host, and returns how long that took. A search of the section finds new members. */
async function untilItCalls(t: TestContext, host: string, othersAnswer: (signal: AbortSignal) => Promise<Response>): Promise<number> {
  const [closing, began] = [new AbortController(), performance.now()];
  t.after(() => closing.abort());
  let members = membersAt("old");
  const section = {
    around: { network: { id: zeros, lifetime: 6 * 3_600_000, skew: 300_000 }, closed: closing.signal, onTrouble: () => {} },
    verifier: { head: () => ({ prefix: "" }), known: () => ({ scope: "", heads: [], tips: [] }) },
    inTurn: async () => members,
    find: async () => void (members = membersAt("new")),
  } as unknown as Section;
  Object.assign(section, { restraint: new Restraint(section) });
  const reached = new Error("it has called that host");
  t.mock.method(globalThis, "fetch", (url: string, { signal }: RequestInit) => {
    if (new URL(url).hostname.startsWith(host)) closing.abort(reached);
    return closing.signal.aborted ? Promise.reject(reached) : othersAnswer(signal!);
  });
  const rank = 1024n * BigInt(Date.now()) + followerMark;
  const stream = { sender: zeros, recipient: zeros, nonce: "00".repeat(8) };
  const guess = { stream, position: { number: 2n, hash: zeros }, rank, above: 2n * rank, least: () => rank };
  await assert.rejects(secondRanks(section, new Identity(), guess, [rank], {} as Limits), reached);
  return performance.now() - began;
}

for (const [what, error] of [["refuse", new RefusedError("elsewhere", "another section serves it")], ["have gone", new TypeError("fetch failed")]]) {
  test(`a lift looks for its section when the former members ${what}`, { timeout: 10_000 }, async (t) => {
    await untilItCalls(t, "new", () => Promise.reject(error));
  });
}

test("a lift passes a silent third in under half of the 30 s", { timeout: 30_000 }, async (t) => {
  const silence = (signal: AbortSignal) => new Promise<Response>((_, fail) => signal.addEventListener("abort", () => fail(signal.reason)));
  const took = await untilItCalls(t, "old8.", silence);
  assert.ok(took < 15_000, `it took ${took} ms`);
});
