import assert from "node:assert/strict";
import { test } from "node:test";
import { framed, send } from "../src/api.js";
import { utf8, zeros } from "../src/wire.js";

const waiting = framed(Uint8Array.of(0x1a, 0));
const end = framed(utf8("{}"));
end[0] = 2;

for (const ends of [true, false]) {
  test(`a sender that leaves a call hangs up only if it does not end: ${ends}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const turn = () => new Promise(setImmediate);
    let body!: ReadableStreamDefaultController<Uint8Array>;
    let cut = false;
    t.mock.method(globalThis, "fetch", async () => new Response(new ReadableStream({
      start: (controller) => (body = controller).enqueue(waiting),
      cancel: () => void (cut = true),
    })));
    const sender = new AbortController();
    const known = { scope: "", heads: [], tips: [] };
    for await (const _ of send(zeros, { api: "http://node", key: zeros }, [], known, sender.signal)) break;
    sender.abort();
    await turn();
    if (ends) {
      body.enqueue(end);
      await turn();
      body.close();
      await turn();
    }
    t.mock.timers.tick(1000);
    await turn();
    assert.equal(cut, !ends);
  });
}
