import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { ping } from "../src/api.js";
import { Client } from "../src/client.js";
import { Identity } from "../src/identity.js";
import { guard } from "../src/inward.js";
import { latest } from "../src/revision.js";
import { utf8 } from "../src/wire.js";
import { network } from "./lone.js";

// Both `fetch` and the lookups are stand-ins, so nothing is dialled.
test("a client of a public network calls no private address unless it is given", async (t) => {
  const fetched = t.mock.method(globalThis, "fetch", async () => Response.json({}));
  t.mock.method(dns.promises, "lookup", async (host: string) => [{ address: host === "inside" ? "10.0.0.1" : "192.0.2.1" }]);
  const calls = async (url: string) => {
    fetched.mock.resetCalls();
    await ping(url, t.signal).catch(() => {});
    return fetched.mock.callCount() > 0;
  };
  const hosts = ["127.0.0.1", "0x7f.1", "[::ffff:10.0.0.1]", "[::1]", "0.0.0.0", "localhost.", "inside", "10.0.0.9:81"];
  for (const anchor of ["outside", "inside"]) {
    const closer = new AbortController();
    guard(["http://10.0.0.9:8"], () => [`http://${anchor}`], closer.signal);
    for (const host of hosts) assert.equal(await calls(`http://${host}`), anchor === "inside", host);
    for (const host of ["10.0.0.9:8", "outside", "192.0.2.7"]) assert.ok(await calls(`http://${host}`), host);
    closer.abort();
  }
});

test("a client is guarded for as long as it is open", async (t) => {
  const fetched = t.mock.method(globalThis, "fetch", async () => Response.json({}));
  latest(network).anchors[0]!.api = utf8("http://192.0.2.1");
  const client = await Client.open({ network, identity: new Identity(), salvage: true, onTrouble: () => {} });
  try {
    await assert.rejects(ping("http://10.0.0.1", t.signal), /the network is public/);
  } finally {
    await client.close();
  }
  await ping("http://10.0.0.1", t.signal);
  assert.ok(fetched.mock.callCount() > 0);
});
