// The TypeScript end of BenchmarkInterfaces in internal/livetest. It says "ready", and then a line for each step done.
//
//   NETWORK STORE SEED send TO    for each line of input: sends so many small messages, or else that file
//   NETWORK STORE SEED read N     reads so many letters
//   NETWORK STORE SEED many A,B   sends a small message to each
//   NETWORK STORE SEED work N,MS  has N workers empty the mailbox, and take so long for each job
//
// A grant may follow.

import { openAsBlob } from "node:fs";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { directoryStore } from "../src/directory.js";
import { Client, Identity, parseNetwork } from "../src/index.js";

const [networkFile = "", store = "", seed = "", action, argument = "", grant] = process.argv.slice(2);
const network = parseNetwork(await readFile(networkFile, "utf8"));
const client = await Client.open({
  network, identity: new Identity(Buffer.from(seed, "hex"), grant || undefined), store: directoryStore(store),
});
console.log("ready");
if (action === "send") {
  for await (const line of createInterface(process.stdin)) {
    const length = Number(line);
    if (length) await Promise.all(Array.from({ length }, async () => void (await client.send(argument, "x".repeat(100)))));
    else await client.post(argument, await openAsBlob(line), { name: "file" });
    console.log("sent");
  }
} else if (action === "many") {
  await Promise.all(argument.split(",").map((to) => client.send(to, "x".repeat(100))));
  console.log("sent");
} else if (action === "work") {
  const [workers = 1, pause = 0] = argument.split(",").map(Number);
  await client.work(async () => (pause && (await sleep(pause)), console.log("done")), { workers, untilEmpty: true });
} else {
  let left = Number(argument);
  for await (const mail of client.receive()) {
    if (--left % 1000 === 0) await mail.acknowledge();
    console.log("read");
    if (left === 0) break;
  }
}
await client.close();
