import assert from "node:assert/strict";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Answers, question } from "../src/answers.js";
import type { Mail } from "../src/received.js";

const answer = (id: string, size: number, sender = "bob"): Mail =>
  ({ place: { stream: { sender } }, envelope: { answers: id, size } }) as unknown as Mail;

/** A mailbox whose onlookers take a turn of the event loop for each letter. */
function waitsIn(t: TestContext, mailbox: Mail[]) {
  const [closed, changed] = [new AbortController(), new EventTarget()];
  const answers = new Answers(() => {
    const had = new Set<Mail>();
    async function* read(signal: AbortSignal, untilEmpty: boolean) {
      for (await setImmediate(); !signal.aborted; await setImmediate()) {
        const next = mailbox.find((letter) => !had.has(letter));
        if (next) yield (had.add(next), next);
        else if (untilEmpty) return;
        else await once(changed, "mail", { signal }).catch(() => {});
      }
    }
    return { read, close: async () => {} };
  }, (key) => key === "bob");
  t.after(() => closed.abort());
  const wait = (id: string) => answers.wait(question("bob", id, false), closed.signal);
  return { answers, wait, deliver: (letter: Mail) => (mailbox.push(letter), changed.dispatchEvent(new Event("mail"))) };
}

test("an answer that a large one has pushed out is found again, and not a later one", async (t) => {
  const mailbox = [answer("price", 2), answer("catalogue", 9 << 20), answer("price", 3), answer("last", 1)];
  const { wait } = waitsIn(t, mailbox);
  wait("slow").catch(() => {});
  await wait("last");
  assert.equal(await wait("price"), mailbox[0]);
});

test("a wait for a passed answer that has gone gets the next", async (t) => {
  const [mailbox, next] = [[answer("price", 2), answer("catalogue", 9 << 20)], answer("price", 3)];
  const { wait, deliver } = waitsIn(t, mailbox);
  await wait("catalogue");
  mailbox.length = 0;
  const waiting = wait("price");
  for (let turn = 0; turn < 10; turn++) await setImmediate();
  deliver(next);
  assert.equal(await waiting, next);
});

test("a wait gets an answer that its own client has acknowledged, whatever strangers send", async (t) => {
  const { answers, wait } = waitsIn(t, []);
  const read = [answer("price", 2), answer("catalogue", 9 << 20), answer("spam", 100 << 20, "eve"), answer("price", 3)];
  for (const letter of read) answers.add(letter);
  assert.equal(await wait("price"), read[0]);
});

test("waits for passed answers hold up no other", async (t) => {
  const mailbox = Array.from({ length: 50 }, (_, at) => answer(`${at}`, 9 << 20));
  const { wait } = waitsIn(t, mailbox);
  let last: Mail | undefined;
  void wait("49").then((letter) => (last = letter));
  for (let round = 0; round < 50 && !last; round++) for (const at of [0, 1]) assert.equal(await wait(`${at}`), mailbox[at]);
  assert.equal(last, mailbox[49]);
});
