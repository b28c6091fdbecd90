// An application of the TypeScript client, which takes the orders of the sweep as playPuppet does.

import { existsSync, readFileSync, writeSync } from "node:fs";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const ahead = 1000 * Number(readFileSync(process.env.LANTERNET_RECORD_CLOCK).readBigInt64LE());
const trueNow = Date.now;
Date.now = () => trueNow() + ahead;
globalThis.Date = new Proxy(Date, { construct: (date, given) => new date(...(given.length > 0 ? given : [date.now()])) });

const built = (name) => import(pathToFileURL(join(process.env.LANTERNET_RECORD_TYPESCRIPT, name)));
const { BadJobError, Client, Identity, NotSavedError, parseNetwork, UnlistedError } = await built("index.js");
const { directoryStore } = await built("directory.js");

// A line is out before anything that follows it is done, since the process may be killed at any moment.
function say(report) {
  for (let rest = Buffer.from(JSON.stringify(report) + "\n"); rest.length > 0; ) {
    try {
      rest = rest.subarray(writeSync(1, rest));
    } catch (error) {
      if (error.code !== "EAGAIN") throw error;
    }
  }
}

let closing = false;

// Ends the process if the client has failed, as an application under a supervisor would.
function exitOn(error) {
  if (closing) return;
  console.error(error);
  process.exit(1);
}

const dir = process.argv[2];
const grant = existsSync(join(dir, "grant.txt")) ? readFileSync(join(dir, "grant.txt"), "utf8") : undefined;
const client = await Client.open({
  network: parseNetwork(readFileSync(process.env.LANTERNET_NETWORK, "utf8")),
  identity: new Identity(Uint8Array.from(Buffer.from(readFileSync(join(dir, "identity.key"), "utf8").trim(), "hex")), grant),
  store: directoryStore(join(dir, "typescript")),
  onTrouble: (error) => console.error(new Date().toISOString(), String(error)),
}).catch(exitOn);

function fail(error, Message) {
  if (error instanceof NotSavedError) say({ What: "unsent", Message, Error: `${error}` });
  else if (!closing) say({ What: "given up", Message, Error: `${error}` });
}

const sending = [];

function send({ Message, To, Payload, File, Group }) {
  const data = Uint8Array.from(Buffer.from(Payload, "base64"));
  const options = { onSaved: () => say({ What: "promised", Message }), onAccepted: () => say({ What: "accepted", Message }) };
  const delivery = File || Group ? client.post(To, data, { ...options, name: "swept.bin", group: Group || undefined }) : client.send(To, data, options);
  sending.push(delivery.then(({ id }) => say({ What: "receipted", Message, ID: id }), (error) => fail(error, Message)));
}

// A saved file that the store has failed goes on once it can.
function flushAll() {
  return client.flush().catch((error) => (error instanceof NotSavedError ? setTimeout(100).then(flushAll) : fail(error)));
}

function sayRead({ id, from, proof, missed, encrypted, incomplete, lost, unchecked, data }) {
  const payload = Buffer.from(data).toString("base64");
  say({ What: "read", Letter: { id, from, proof, missed, encrypted, incomplete, lost, unchecked, payload } });
}

// Acknowledges each letter, and flushes after one in four.
async function takeLetters(untilEmpty) {
  for await (const mail of client.receive({ untilEmpty })) {
    sayRead(mail);
    await mail.acknowledge();
    if (mail.id < "4") await client.flush().then(() => say({ What: "flushed", All: true }), console.error);
  }
}

// Follows `attempt`, in sweep_jobs_linux_test.go.
async function work(job) {
  const [, to, number] = Buffer.from(job.data.subarray(0, 50)).toString().split(" ");
  await setTimeout(5 * (number % 4));
  if (number % 7 === 3 && job.attempt === 1) throw new Error("not yet");
  if (to === "dead") throw new BadJobError("it is bad");
  sayRead(job);
}

async function read(untilEmpty) {
  const Since = new Date();
  await (basename(dir) === "carol" ? client.work(work, { untilEmpty, workers: 4 }) : takeLetters(untilEmpty));
  if (!closing) say({ What: "drained", Since });
}

const orders = {
  send,
  rest() {},
  ping: () => say({ What: "done" }),
  follow: () => read(false),
  async drain() {
    for (;;) await read(true).then(() => setTimeout(300));
  },
  async enrol() {
    const Unlisted = await read(true).then(() => false, (error) => error instanceof UnlistedError || Promise.reject(error));
    if (Unlisted) await client.addDevice(client.deviceKey, { name: "further" });
    say({ What: "done", Unlisted, Key: client.deviceKey });
  },
  remove: ({ Key }) => client.removeDevice(Key).then(() => say({ What: "done" })),
  async "finish sending"() {
    await Promise.all([...sending, flushAll()]);
    say({ What: "done" });
  },
  async "list its records"() {
    const Records = [];
    for (let page = { next: Infinity }; page.next; ) {
      page = await client.records.list({ before: page.next, limit: 7 });
      Records.push(...page.records);
    }
    say({ What: "done", Records });
  },
  "finish reading": () => read(true).then(() => say({ What: "done" })),
};

for await (const line of createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  if (order.Do === "close") break;
  orders[order.Do](order)?.catch(exitOn);
}
closing = true;
await client.close();
await Promise.all(sending);
process.exit(0);
