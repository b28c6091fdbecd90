import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { directoryStore } from "../src/directory.js";
import { browserLock, memoryStore, type Store } from "../src/store.js";

async function excludes(first: Store["lock"], second: Store["lock"]): Promise<void> {
  const unlock = await first();
  await assert.rejects(second(), /another client/);
  await unlock();
  await (await second())();
}

test("a store in memory has one client at a time", () => {
  const { lock } = memoryStore();
  return excludes(lock, lock);
});

test("a directory has one client at a time", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "lanternet-"));
  t.after(() => rm(directory, { recursive: true }));
  await excludes(directoryStore(directory).lock, directoryStore(`${directory}/.`).lock);
});

const apart = ["--user", "--map-root-user", "--net"];
const inContainers = { skip: spawnSync("unshare", [...apart, "true"]).status !== 0 };

test("a directory has one client though they are in different containers", inContainers, async (t) => {
  const base = await mkdtemp(join(tmpdir(), "lanternet-"));
  t.after(() => rm(base, { recursive: true }));
  const directory = join(base, "long".repeat(40));
  const program = `const { directoryStore } = await import("${new URL("../src/directory.js", import.meta.url)}");
    await directoryStore(process.argv[1]).lock(); console.log("locked"); process.stdin.resume();`;
  const other = spawn("unshare", [...apart, process.execPath, "--input-type=module", "-e", program, directory], { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => other.kill("SIGKILL"));
  await once(other.stdout, "data");
  other.kill("SIGSTOP");
  await assert.rejects(directoryStore(directory).lock(), /another client/);
  other.kill("SIGKILL");
  await once(other, "exit");
  await (await directoryStore(directory).lock())();
  assert.deepEqual(await readdir(directory), []);
});

// Another machine's socket refuses, as a crash's does, so the later client takes the store.
test("a client on another machine changes nothing once its directory is taken", inContainers, async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "lanternet-"));
  t.after(() => rm(directory, { recursive: true }));
  const program = `const { directoryStore } = await import("${new URL("../src/directory.js", import.meta.url)}");
    const store = directoryStore(process.argv[1]), value = Uint8Array.of(1);
    await store.lock(); await store.put("kept", value); await store.bulk.names(); console.log("saved");
    await new Promise((resolve) => process.stdin.once("data", resolve));
    const changes = [store.put("stream", value), store.delete("kept"), store.bulk.put("piece", value, false), store.bulk.delete("piece")];
    console.log(JSON.stringify((await Promise.allSettled(changes)).map(({ reason }) => String(reason))));`;
  const earlier = spawn("unshare", [...apart, process.execPath, "--input-type=module", "-e", program, directory], { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => earlier.kill("SIGKILL"));
  await once(earlier.stdout, "data");
  for (const name of await readdir(directory)) if (name.startsWith(".lock-")) await rm(join(directory, name));

  const later = directoryStore(directory);
  t.after(await later.lock());
  await later.put("stream", Uint8Array.of(2));
  await later.bulk!.put("piece", Uint8Array.of(2), true);
  earlier.stdin.write("go on");
  const outcomes: string[] = JSON.parse(String((await once(earlier.stdout, "data"))[0]));
  const records = await later.load();
  assert.deepEqual([records.get("kept")?.[0], records.get("stream")?.[0], (await later.bulk!.get("piece"))[0]], [1, 2, 2]);
  for (const outcome of outcomes) assert.match(outcome, /another client has taken this store/);
});

test("a store in a browser has one client at a time", async () => {
  const held = new Set<string>();
  async function request(name: string, _: object, use: (lock: object | null) => unknown) {
    if (held.has(name)) return use(null);
    held.add(name);
    await use({});
    held.delete(name);
  }
  Object.defineProperty(globalThis, "navigator", { value: { locks: { request } }, configurable: true });
  await excludes(browserLock("mail"), browserLock("mail"));
});

test("a directory refuses a record that is not as it was written", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "lanternet-"));
  t.after(() => rm(directory, { recursive: true }));
  const store = directoryStore(directory);
  await store.put("cursor", Uint8Array.of(3, 7));
  assert.deepEqual([...(await store.load()).get("cursor")!], [3, 7]);
  const sound = await readFile(join(directory, "cursor"));
  for (const damaged of [sound.subarray(0, 0), sound.subarray(0, -1), sound.map((byte, i) => (i ? byte : byte ^ 64))]) {
    await writeFile(join(directory, "cursor"), damaged);
    await assert.rejects(store.load(), /damaged/);
  }
});

test("a directory may be the top of a volume", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "lanternet-"));
  t.after(() => rm(directory, { recursive: true }));
  for (const name of ["lost+found", "snapshots"]) await mkdir(join(directory, name));
  const store = directoryStore(directory);
  await store.put("cursor", Uint8Array.of(3));
  assert.deepEqual([...(await store.load()).keys()], ["cursor"]);
});
