import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Answers, question } from "../src/answers.js";
import type { Mail } from "../src/received.js";

const answer = (id: string, size: number): Mail =>
  ({ place: { stream: { sender: "bob" } }, envelope: { answers: id, size } }) as unknown as Mail;

test("an answer that a large one has pushed out is looked for again at once", async () => {
  const mailbox = [answer("price", 2), answer("catalogue", 9 << 20)];
  const answers = new Answers(() => {
    const unread = [...mailbox];
    async function* read(signal: AbortSignal) {
      yield* unread.splice(0);
      if (!signal.aborted) await once(signal, "abort");
    }
    return { read, close: async () => {} };
  });
  const closed = new AbortController();
  const slow = answers.wait(question("bob", "slow", false), closed.signal);
  await setImmediate();
  try {
    const price = await answers.wait(question("bob", "price", false), closed.signal, AbortSignal.timeout(20_000));
    assert.equal(price, mailbox[0]);
  } finally {
    closed.abort();
    await assert.rejects(slow);
  }
});
