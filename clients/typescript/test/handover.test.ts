// What one member can do to a client by keeping quiet about a handover.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64 } from "@scure/base";
import { Client, Identity, type Network, type Options, parseNetwork } from "../src/index.js";
import { contains } from "../src/prefix.js";
import { mockFetch } from "./fetch.js";
import { readerFor, startNetwork } from "./network.js";

function identityIn(half: "0" | "1"): Identity {
  for (;;) {
    const identity = new Identity();
    if (contains(half, identity.address)) return identity;
  }
}

describe("with hostile answers", { timeout: 600_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;
  const honest = globalThis.fetch;

  before(async () => {
    local = await startNetwork(50);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, identity: Identity, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity, ...readerFor(options), ...options });
    t.after(() => client.close());
    return client;
  }

  test("the member in use cannot keep a handover from a client", async (t) => {
    // Of each pair the first is the control, whose member in use has merely stopped answering.
    const senders = [await open(t, identityIn("0")), await open(t, identityIn("0"))];
    const readers = [await open(t, identityIn("0")), await open(t, identityIn("0"))];
    for (const _ of ["one stream", "another"]) {
      const other = await open(t, identityIn("0"));
      for (const reader of readers) await other.send(`${reader.identity}`, "waiting");
    }
    const { home } = senders[0]!["section"].verifier;
    const [stopped, liar] = senders[0]!["section"].members();
    for (const clients of [senders, readers]) clients.forEach((client, at) => client["section"].prefer([stopped!, liar!][at]!));
    const prove = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ address: base64.encode(new Uint8Array(32)), start: true }) };
    const ask = async () => (await (await honest(`${liar!.api}/lanternet.v1.NodeService/Prove`, prove)).json()) as any;
    const { key } = await ask();
    for (let added = 0; (await ask()).key === key; added++) {
      if (added % 10 === 0) await local.map("add");
      await sleep(500);
    }
    await sleep(5_000);
    mockFetch(t, async (url: string, request: RequestInit) => {
      if (url.startsWith(liar!.api) && url.endsWith("Prove") && lying) return Response.json({ key }); // "nothing has changed"
      if (url.startsWith(liar!.api) || url.startsWith(stopped!.api)) throw new Error("connection refused");
      return honest(url, request);
    });
    let lying = false;
    const outcomes = [];
    for (const at of [0, 1]) {
      lying = at === 1;
      assert.equal(senders[at]!["section"].verifier.home.id, home.id);
      const sent = senders[at]!.send(`${identityIn("1")}`, "hello").then(() => "a receipt", String);
      const read = (async () => {
        let count = 0;
        for await (const _ of readers[at]!.receive({ untilEmpty: true })) count++;
        return `${count} letters`;
      })().catch((error) => error.name);
      outcomes.push(await Promise.all([sent, read].map((outcome) => Promise.race([outcome, sleep(90_000, "nothing in 90 s", { ref: false })]))));
    }
    assert.deepEqual(outcomes, [["a receipt", "2 letters"], ["a receipt", "2 letters"]]);
  });
});
