// The application with which internal/livetest/stored writes and opens a store.
// It is device DEVICE of two of the identity "tess", and keeps its store in the directory tessDEVICE.
//
// Usage: stored.js DEVICE (take COUNT | drain | flush | send TO WORD | post TO FILE | stamp FILE | verify FILE PAYLOAD TO)

import { readFile, writeFile } from "node:fs/promises";
import { directoryStore } from "../src/directory.js";
import { Client, Identity, parseNetwork, verifyReceiptFile } from "../src/index.js";

const [device, verb, ...args] = process.argv.slice(2);
const network = parseNetwork(await readFile("network.json", "utf8"));

async function open(): Promise<Client> {
  const seed = Buffer.from((await readFile("lanternet/identities/tess/identity.key", "utf8")).trim(), "hex");
  const store = directoryStore(`tess${device}`);
  return Client.open({ network, identity: new Identity(seed), store, device: { number: Number(device), of: 2 } });
}

async function read(client: Client, count: number): Promise<void> {
  for await (const mail of client.receive({ untilEmpty: true })) {
    if (mail.missed) console.error(`warning: ${mail.missed} missed`);
    console.log(new TextDecoder().decode(mail.data));
    await mail.acknowledge();
    if (--count === 0) return;
  }
}

/** Sends "WORD 1", "WORD 2" and so on, one for each SIGINT, until the program is killed. */
function sendOnSignals(client: Client, to: string, word: string): void {
  let sent = 0;
  process.on("SIGINT", async () => {
    const number = ++sent;
    console.log("sending", number);
    await client.send(to, `${word} ${number}`, { onAccepted: () => console.log("accepted", number) });
    console.log("delivered", number);
  });
  setInterval(() => {}, 60_000);
  console.log("open");
}

if (verb === "verify") {
  await verifyReceiptFile(network, await readFile(args[0]!, "utf8"), { payload: await readFile(args[1]!), to: args[2]! });
} else if (verb === "stamp") {
  const client = await Client.open({ network, identity: new Identity(), reader: "onlooker" });
  await writeFile(args[0]!, await client.stamp(await readFile(args[0]!, "utf8")));
  await client.close();
} else if (verb === "send") {
  sendOnSignals(await open(), args[0]!, args[1]!);
} else if (verb === "post") {
  const client = await open();
  await client.post(args[0]!, await readFile(args[1]!), { name: args[1]! });
  await client.close();
} else {
  const client = await open();
  if (verb !== "flush") await read(client, verb === "take" ? Number(args[0]) : Infinity);
  await client.flush();
  await client.close();
}
