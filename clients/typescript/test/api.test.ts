import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";
import { acknowledge, framed, list, read } from "../src/api.js";
import { Identity } from "../src/identity.js";
import { onlyDevice } from "../src/mail.js";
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

test("a silent call ends when the machine loses its address, and only then", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  let addresses = ["192.0.2.1"];
  t.mock.method(os, "networkInterfaces", () => ({ eth0: addresses.map((address) => ({ address })) }));
  t.mock.method(globalThis, "fetch", async () => new Response(new ReadableStream()));
  let ended = "";
  const pass = { holder: zeros, time: 0, signature: zeros + zeros };
  read(zeros, { api: "http://node", key: zeros }, pass, t.signal, onlyDevice).next().catch((error) => (ended = error.message));
  const after = async (milliseconds: number) => (t.mock.timers.tick(milliseconds), await new Promise(setImmediate), ended);
  await after(0);
  addresses = ["192.0.2.1", "192.0.2.2"];
  assert.equal(await after(60_000), "");
  addresses = ["192.0.2.2"];
  assert.match(await after(2_000), /address has changed/);
});

test("one page of mail cannot take gigabytes", async (t) => {
  const emptyRuns = new Uint8Array(2 << 20).map((_, at) => (at % 2 ? 0 : 0x0a));
  t.mock.method(globalThis, "fetch", async () => new Response(framed(emptyRuns) as BodyInit));
  const pass = { holder: zeros, time: 0, signature: zeros + zeros };
  await assert.rejects(read(zeros, { api: "http://node", key: zeros }, pass, t.signal).next(), /too many elements/);
});
