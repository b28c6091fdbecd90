// The clients of d-typescript.py. Alice lives in section 0 and Bob in section 1. Each run sends one more letter.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { directoryStore } from "../../../clients/typescript/dist/src/directory.js";
import { Client, Identity, parseNetwork, RefoundedError, verifyReceiptFile } from "../../../clients/typescript/dist/src/index.js";

const step = process.argv[2];
const network = parseNetwork(await readFile("network.json", "utf8"));

function identityIn(side) {
  const all = Array.from({ length: 64 }, (_, seed) => new Identity(new Uint8Array(32).fill(seed)));
  return all.find(({ address }) => parseInt(address[0], 16) >> 3 === side);
}

const open = async (name, side) => Client.open({ network, identity: identityIn(side), store: await directoryStore(name) });
const alice = await open("alice", 0);
const delivery = await alice.send(identityIn(1).toString(), step);
await verifyReceiptFile(network, await alice.receiptFile(delivery));

const bob = await open("bob", 1);
const texts = [];
let told = false;
try {
  for await (const mail of bob.receive({ untilEmpty: true })) texts.push(new TextDecoder().decode(mail.data));
} catch (error) {
  if (!(error instanceof RefoundedError)) throw error;
  told = true;
}
console.log(texts, told ? "and the reader is told of the refounding" : "");
assert.deepEqual([texts, told], step === "before" ? [["before"], false] : [["before", "after"], true]);
await Promise.all([alice.close(), bob.close()]);
