// A client in section 1 that stays open. It sends each line of its input to the identity that is its argument.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { directoryStore } from "../../../../clients/typescript/dist/src/directory.js";
import { Client, Identity, parseNetwork } from "../../../../clients/typescript/dist/src/index.js";

const network = parseNetwork(readFileSync(process.env.LANTERNET_NETWORK, "utf8"));
let identity = new Identity();
while (identity.address < "8") identity = new Identity();
const client = await Client.open({ network, identity, store: directoryStore("sender") });
for await (const text of createInterface({ input: process.stdin })) {
  client.send(process.argv[2], text).then(() => console.log("receipt", text), console.error);
}
