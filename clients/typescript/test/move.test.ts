import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Identity, parseNetwork } from "../src/index.js";
import { memoryStore } from "../src/store.js";
import { program } from "./network.js";

test("a client follows a member that has moved, and remembers where", { timeout: 180_000, skip: process.platform !== "linux" }, async (t) => {
  const dir = await mkdtemp(join(tmpdir(), "lanternet-"));
  const subnet = `127.${randomInt(1, 255)}.${randomInt(256)}`;
  const [before, after] = [`${subnet}.1`, `${subnet}.2`];
  let stop = async () => {};
  t.after(() => stop().then(() => rm(dir, { recursive: true })));
  const startAt = async (host: string) => {
    await stop();
    const where = ["--listen", `${host}:7420`, "--endpoint", `${host}:7420`, "--api", `${host}:7421`, "--api-url", `http://${host}:7421`];
    const node = spawn(program, ["node", "--dir", dir, "--admin", "off", ...where], { stdio: "ignore" });
    const exited = once(node, "exit");
    stop = async () => void (node.kill("SIGINT"), await exited);
    while ((await once(spawn(program, ["status", "--node", `${host}:7421`], { stdio: "ignore" }), "exit"))[0] !== 0) await sleep(100, undefined, { signal: t.signal });
  };
  execFileSync(program, ["network", "init", "moving", "--trial", "--dir", dir, "--slots", "0", "--endpoint", `${before}:7420`], { cwd: dir, stdio: "pipe" });
  const options = { network: parseNetwork(await readFile(join(dir, "network.json"), "utf8")), identity: new Identity(), store: memoryStore() };
  const send = async (text: string, nodes: string[]) => {
    const client = await Client.open({ ...options, nodes });
    t.after(() => client.close());
    await client.send(options.identity.toString(), text);
    await client.close();
  };

  await startAt(before);
  await send("before", []);
  await startAt(after);
  await send("after", [`http://${after}:7421`]); // the census still has the old address
  await send("from the store", []);

  const reader = await Client.open(options);
  t.after(() => reader.close());
  const read = [];
  for await (const mail of reader.receive({ untilEmpty: true })) read.push(new TextDecoder().decode(mail.data));
  assert.deepEqual(read, ["before", "after", "from the store"]);
});
