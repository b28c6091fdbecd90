import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, describe, test } from "node:test";
import { bulkOver } from "../src/bulk.js";
import { Client, Identity, memoryStore, type Network, type Options, parseNetwork, type Store, verifyReceiptFile, WithdrawnError } from "../src/index.js";
import { defaultKeep, type Ending, type Keep, Ledger, states } from "../src/sent.js";
import { startNetwork } from "./network.js";

describe("a ledger", () => {
  const addresses = ["aa", "bb", "cc"].map((byte) => byte.repeat(32));
  const ending = (serial: number): Ending => ({
    serial, address: addresses[serial % 3]!, state: serial % 7 ? "unknown" : "withdrawn",
    to: undefined, envelope: undefined, opening: undefined, reason: new Uint8Array(3000),
  });
  const load = async (store: Store, keep: Keep = defaultKeep) => {
    const records = await store.load();
    return Ledger.load(store, bulkOver(store, records), records, keep);
  };
  const serials = async (ledger: Ledger, more = {}, count = 1000) =>
    (await ledger.find({ least: 0, beyond: Infinity, states, ...more }, count)).map(({ row }) => row.serial);
  const upTo = (count: number) => Array.from({ length: count }, (_, at) => count - at);

  test("selects as a scan would, in whatever order letters end", async () => {
    const store = memoryStore();
    const ledger = await load(store);
    for (const at of upTo(200)) await ledger.add([ending(1 + ((at * 37) % 200))]);
    const again = await load(store);
    assert.deepEqual(await serials(again, { beyond: 150 }, 20), upTo(149).slice(0, 20));
    const selection = { least: 30, address: addresses[1], states: ["withdrawn"] };
    assert.deepEqual(await serials(again, selection), upTo(200).filter((n) => n >= 30 && n % 3 === 1 && n % 7 === 0));
  });

  test("loses no outcome and brings back none that is erased, whichever write a crash comes before", async () => {
    for (let writes = 0, crashed = true; crashed; writes++) {
      const store = memoryStore();
      let left = writes;
      const alive = async () => assert.ok(left-- > 0);
      const ledger = await load({ ...store, put: (name, value) => alive().then(() => store.put(name, value)), delete: (name) => alive().then(() => store.delete(name)) });
      const [kept, erased] = [new Set<number>(), new Set<number>()];
      crashed = await (async () => {
        for (let serial = 1; serial <= 50; serial++) {
          await ledger.add([ending(serial)]).then(() => kept.add(serial));
          if (serial % 20 === 0 && kept.delete(serial - 15)) await ledger.erase(serial - 15).then(() => erased.add(serial - 15));
        }
      })().then(() => false, () => true);
      const found = await serials(await load(store));
      assert.deepEqual([[...kept].filter((n) => !found.includes(n)), found.filter((n) => erased.has(n))], [[], []], `at write ${writes}`);
    }
  });

  test("keeps to its size and its time", async (t) => {
    const [store, keep] = [memoryStore(), { for: 60_000, bytes: 200_000 }];
    const size = async () => [...(await store.load()).values()].reduce((sum, value) => sum + value.length, 0);
    const ledger = await load(store, keep);
    for (const serial of upTo(300).reverse()) await ledger.add([ending(serial)]);
    assert.ok((await size()) < 1.25 * keep.bytes);
    assert.deepEqual(await serials(ledger, {}, 40), upTo(300).slice(0, 40));
    const later = Date.now() + 61_000;
    t.mock.method(Date, "now", () => later);
    assert.deepEqual(await serials(ledger), []);
    const before = await size();
    await ledger.trim();
    assert.equal(await size(), before, "the clock alone has erased records");
    ledger.checkClock();
    await ledger.trim();
    assert.ok((await size()) < 20);
  });

  test("gives each letter a record of its own, however the clock steps and clients restart", async (t) => {
    const store = memoryStore();
    let [now, seed, ledger] = [Date.now(), 1, await load(store)];
    const draw = (below: number) => (seed = (seed * 48271) % 2147483647) % below;
    t.mock.method(Date, "now", () => now);
    const [pending, all, start] = [[] as number[], [] as number[], now];
    let onTime = 0;
    for (let step = 0; step < 600; step++) {
      now = draw(20) === 0 ? start + 2000 * draw(10) : now + 500 * draw(2);
      if (draw(50) === 0) await (ledger = await load(store)).resume(pending);
      const serial = ledger.nextSerial();
      pending.push(serial);
      all.push(serial);
      if (Math.abs(serial - now * 1000) <= 1e6) onTime++;
      if (pending.length > 5) await ledger.add([ending(pending.splice(draw(pending.length), 1)[0]!)]);
    }
    await ledger.add(pending.map(ending));
    assert.deepEqual(await serials(ledger), all.sort((a, b) => b - a));
    assert.ok(onTime > 500, `only ${onTime} have their time`);
  });
});

describe("the records of sent letters", { timeout: 300_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;
  before(async () => void (network = parseNetwork((local = await startNetwork(4)).file)));
  after(() => local.stop());
  const open = (options: Partial<Options>) => Client.open({ network, identity: new Identity(), ...options });

  test("give pages and receipts to a later client, and hold no content", async (t) => {
    const [sender, [bob, carol]] = [{ identity: new Identity(), store: memoryStore() }, [1, 2].map(() => new Identity().toString())];
    const [first, file] = [await open(sender), randomBytes(100_000)];
    const texts = ["a secret", "two", "three"];
    await Promise.all([...texts.map((text) => first.send(bob!, text, { raw: true })), first.post(carol!, file, { name: "f" })]);
    await first.close();
    assert.ok(![...(await sender.store.load()).values()].some((value) => Buffer.from(value).includes("a secret")));
    const client = await open(sender);
    t.after(() => client.close());
    const page = await client.records.list({ limit: 2 });
    const rest = await client.records.list({ before: page.next });
    assert.deepEqual([page.records.map(({ to, envelope }) => [to, envelope?.name]), rest.next], [[[carol, "f"], [bob, undefined]], undefined]);
    for (const [at, { serial, to }] of [...page.records, ...rest.records].reverse().entries()) {
      const { recorded } = await verifyReceiptFile(network, await client.records.receiptFile(serial), { to: to!, payload: texts[at] ?? file });
      assert.ok(recorded);
    }
    await client.records.erase(rest.records[0]!.serial);
    const counts = [{ to: bob }, { states: ["pending" as const] }, { since: new Date() }, { until: new Date() }];
    assert.deepEqual(await Promise.all(counts.map(async (query) => (await client.records.list(query)).records.length)), [2, 0, 0, 3]);
    for (const bad of [{ limit: 0 }, { limit: 1001 }, { to: "bob" }, { states: ["sent"] }, { since: "today" }]) await assert.rejects(client.records.list(bad as never));
  });

  test("are only those of pending letters without a store", async (t) => {
    const client = await open({});
    t.after(() => client.close());
    let pending: Promise<{ records: unknown[] }> | undefined;
    await client.send(new Identity().toString(), "hello", { onSaved: () => void (pending = client.records.list()) });
    assert.deepEqual([(await pending!).records.length, (await client.records.list()).records.length], [1, 0]);
  });

  for (const next of ["another receipt", "the client's end"]) {
    test(`outlast a store that fails as a receipt comes, and works again by ${next}`, async (t) => {
      const [identity, store, to] = [new Identity(), memoryStore(), new Identity().toString()];
      let full = false;
      const put: Store["put"] = (name, value) => (full ? Promise.reject(new Error("the disk is full")) : store.put(name, value));
      const first = await open({ identity, store: { ...store, put }, onTrouble: () => {} });
      t.after(() => first.close());
      const check = async ({ records }: Client, count: number) => {
        const listed = (await records.list()).records;
        assert.deepEqual(listed.map(({ state }) => state), Array(count).fill("delivered"));
        const file = await records.receiptFile(listed.at(-1)!.serial);
        assert.ok((await verifyReceiptFile(network, file, { to, payload: "one" })).recorded);
      };
      await first.send(to, "one", { raw: true, onSaved: () => void (full = true) });
      await check(first, 1);
      full = false;
      if (next === "another receipt") await first.send(to, "two");
      await first.close();
      const client = await open({ identity, store });
      t.after(() => client.close());
      await client.flush();
      await check(client, next === "another receipt" ? 2 : 1);
      assert.deepEqual([...(await store.load()).keys()].filter((name) => name.startsWith("message-")), []);
    });
  }

  test("withdraw only what no node has seen", async (t) => {
    const [sender, reader] = [{ identity: new Identity(), store: memoryStore() }, await open({ reader: "sole" })];
    const [to, first] = [reader.identity.toString(), await open(sender)];
    t.after(() => reader.close());
    await first.send(to, "0");
    const realFetch = fetch;
    let cut = true;
    t.mock.method(globalThis, "fetch", (...call: Parameters<typeof fetch>) => (cut ? Promise.reject(new Error("offline")) : realFetch(...call)));
    const send = (text: string) => new Promise<{ outcome: Promise<unknown> }>((resolve) => {
      const outcome: Promise<unknown> = first.send(to, text, { onSaved: () => resolve({ outcome }) }).catch((error) => error);
    });
    await send("1");
    await new Promise((resolve) => setTimeout(resolve, 300));
    const [, ...taken] = await Promise.all(["2", "3", "4"].map(send));
    const [, third, second, oldest] = (await first.records.list()).records;
    await assert.rejects(first.records.withdraw(oldest!.serial), /may have left/);
    await assert.rejects(first.records.erase(second!.serial), /no outcome/);
    assert.equal(await first.records.withdraw(third!.serial), 2);
    for (const { outcome } of taken) assert.ok((await outcome) instanceof WithdrawnError);
    await send("5");
    await first.close();
    cut = false;
    const client = await open(sender);
    t.after(() => client.close());
    await assert.rejects(client.records.withdraw(second!.serial), /may have left/);
    await client.flush();
    const texts = [];
    for await (const mail of reader.receive({ untilEmpty: true })) texts.push(new TextDecoder().decode(mail.data));
    assert.deepEqual(texts, ["0", "1", "2", "5"]);
    const listed = (await client.records.list()).records.map(({ state }) => state);
    assert.deepEqual(listed, ["delivered", "withdrawn", "withdrawn", "delivered", "delivered", "delivered"]);
  });
});
