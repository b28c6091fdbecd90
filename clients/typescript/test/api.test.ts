import assert from "node:assert/strict";
import { test } from "node:test";
import { acknowledge } from "../src/api.js";

// In Node 20, fetch can stop heeding its signal once the garbage collector has run.
test("an abort ends an answer that has begun, even if fetch ignores it", async (t) => {
  let cancelled = false;
  const call = new AbortController();
  const body = new ReadableStream({ pull: () => call.abort(new Error("too late")), cancel: () => void (cancelled = true) }, { highWaterMark: 0 });
  t.mock.method(globalThis, "fetch", async () => new Response(body));
  await assert.rejects(acknowledge("http://node", [], call.signal), /too late/);
  assert.ok(cancelled);
});
