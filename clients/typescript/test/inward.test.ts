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

test("calls wait for a name's first lookup only, and stop once it is private", async (t) => {
  t.mock.method(globalThis, "fetch", async () => Response.json({}));
  let now = 0;
  t.mock.method(performance, "now", () => now);
  let answer = async () => [{ address: "192.0.2.1" }];
  const lookups = t.mock.method(dns.promises, "lookup", () => answer());
  guard([], () => ["http://192.0.2.1"], t.signal);
  const call = (after: number) => ((now += after), ping("http://moving", t.signal));
  await Promise.all([call(0), call(0)]);
  await call(20_000);
  assert.equal(lookups.mock.callCount(), 1);
  answer = () => new Promise(() => {});
  await call(20_000);
  await call(20_000);
  answer = async () => [{ address: "10.0.0.1" }];
  await call(20_000);
  await assert.rejects(call(0), /the network is public/);
});

test("a version of Node that cannot look a name up does not call it", async (t) => {
  t.mock.method(globalThis, "fetch", async () => Response.json({}));
  const { getBuiltinModule } = process;
  t.after(() => Object.assign(process, { getBuiltinModule }));
  Object.assign(process, { getBuiltinModule: undefined });
  guard([], () => ["http://192.0.2.1"], t.signal);
  await assert.rejects(ping("http://unchecked", t.signal), /this version of Node/);
});
