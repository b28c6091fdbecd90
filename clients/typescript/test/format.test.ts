import assert from "node:assert/strict";
import { test } from "node:test";
import { loadMigrated, type Migration } from "../src/format.js";
import { memoryStore, parseNetwork, type Store, verifyReceiptFile, type Network } from "../src/index.js";
import { utf8 } from "../src/wire.js";

const text = (bytes?: Uint8Array) => new TextDecoder().decode(bytes);
const contents = async (store: Store) =>
  Object.fromEntries([...(await store.load())].map(([name, value]) => [name, text(value)]));

async function storeOf(records: Record<string, string>): Promise<Store> {
  const store = memoryStore();
  for (const [name, value] of Object.entries(records)) await store.put(name, utf8(value));
  return store;
}

test("a store is migrated once, whichever write a crash comes before", async () => {
  const append = (mark: string): Migration => (records) => {
    records.set("kept", utf8(text(records.get("kept")) + mark));
    records.set(`moved-${mark}`, records.get("old") ?? utf8("none"));
    records.delete("old");
  };
  const steps = [append("a"), append("b")];
  for (let writes = 0, crashed = true; crashed; writes++) {
    const store = await storeOf({ owner: "me", kept: "1", old: "2", untouched: "3" });
    let left = writes;
    const alive = () => assert.ok(left-- > 0);
    const failing: Store = {
      ...store,
      put: (name, value) => (alive(), store.put(name, value)),
      delete: (name) => (alive(), store.delete(name)),
    };
    crashed = await loadMigrated(failing, "me", steps).then(() => false, () => true);
    assert.equal(text((await loadMigrated(store, "me", steps)).get("kept")), "1ab");
    const migrated = { owner: "3/me", kept: "1ab", "moved-a": "2", "moved-b": "none", untouched: "3" };
    assert.deepEqual(await contents(store), migrated);
  }
});

test("a migration writes no record that is larger than the old ones, and a full store stays as it was", async () => {
  const old = { owner: "me", ...Object.fromEntries(Array.from({ length: 50 }, (_, i) => [`m-${i}`, "x".repeat(10_000)])) };
  const steps: Migration[] = [(records) => records.forEach((value, name) => name !== "owner" && records.set(name, value.slice(1)))];
  const store = await storeOf(old);
  const withRoomFor = (count: number): Store => ({
    ...store,
    async put(name, value) {
      assert.ok(value.length <= 10_000, `${name} has ${value.length} bytes`);
      if ((await store.load()).size >= count) throw new Error("the disk is full");
      await store.put(name, value);
    },
  });
  await assert.rejects(loadMigrated(withRoomFor(70), "me", steps), /the disk is full/);
  assert.deepEqual(await contents(store), old);
  assert.deepEqual(await loadMigrated(withRoomFor(200), "me", steps), await store.load());
  assert.deepEqual([(await store.load()).size, (await store.load()).get("m-49")!.length], [51, 9999]);
});

test("a migration that an earlier client has committed is finished", async () => {
  const store = await storeOf({ owner: `1/me\n[["a","31"],["b",null]]`, a: "0", b: "0" });
  await loadMigrated(store, "me", []);
  assert.deepEqual(await contents(store), { owner: "1/me", a: "1" });
});

test("a store of a later format or another owner is refused, and left as it is", async () => {
  const refusals = { "99/anything\nat all": /format 99, and this client reads formats 1 to \d/, you: /another identity/ };
  for (const [owner, message] of Object.entries(refusals)) {
    const store = await storeOf({ owner });
    await assert.rejects(loadMigrated(store, "me"), message);
    assert.deepEqual(await contents(store), { owner });
  }
});

test("a file of another version is refused with both versions named, whatever its fields", async () => {
  for (const version of [1, 99]) {
    const file = JSON.stringify({ other: true, version });
    const both = new RegExp(`has version ${version}, and this client reads versions? \\d`);
    assert.throws(() => parseNetwork(file), both);
    await assert.rejects(verifyReceiptFile({} as Network, file), both);
  }
});

test("a file is read past a byte order mark", async () => {
  const file = `\uFEFF${JSON.stringify({ version: 99 })}\r\n`;
  assert.throws(() => parseNetwork(file), /has version 99/);
  await assert.rejects(verifyReceiptFile({} as Network, file), /has version 99/);
});
