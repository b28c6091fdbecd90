import assert from "node:assert/strict";
import { test } from "node:test";
import { acknowledge, list } from "../src/api.js";
import { Identity } from "../src/identity.js";
import { zeros } from "../src/wire.js";

// In Node 20, fetch can stop heeding its signal once the garbage collector has run.
test("an abort ends an answer that has begun, even if fetch ignores it", async (t) => {
  let cancelled = false;
  const call = new AbortController();
  const body = new ReadableStream({ pull: () => call.abort(new Error("too late")), cancel: () => void (cancelled = true) }, { highWaterMark: 0 });
  t.mock.method(globalThis, "fetch", async () => new Response(body));
  await assert.rejects(acknowledge(zeros, { api: "http://node", key: zeros }, [], call.signal), /too late/);
  assert.ok(cancelled);
});

test("one answer cannot take gigabytes", async (t) => {
  const parsed = t.mock.method(JSON, "parse");
  t.mock.method(globalThis, "fetch", async () => new Response(`{"boxes":[${"{},".repeat(1 << 20)}{}]}`));
  await assert.rejects(acknowledge(zeros, { api: "http://node", key: zeros }, [], t.signal), /too many elements/);
  assert.ok(parsed.mock.calls.every(({ arguments: [text] }) => text.length < 1 << 20));
});

test("nobody on the path can list a mailbox, or take acknowledgements", async (t) => {
  const member = { api: "http://node", key: new Identity().key };
  t.mock.method(globalThis, "fetch", async () => Response.json({}));
  await assert.rejects(acknowledge(zeros, member, [], t.signal), /has not signed/);
  await assert.rejects(list(zeros, member, { holder: zeros, time: 0, signature: zeros + zeros }, "", t.signal), /has not signed/);
});
