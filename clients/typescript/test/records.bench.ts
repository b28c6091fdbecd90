// Times pages of a million records in a directory: node dist/test/records.bench.js [COUNT]

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { directoryStore } from "../src/directory.js";
import { Identity, type SentQuery } from "../src/index.js";
import { Records } from "../src/records.js";
import { type Ending, Ledger } from "../src/sent.js";

const [count, directory] = [Number(process.argv[2] ?? 1e6), await mkdtemp(join(tmpdir(), "records-"))];
const [store, recipients] = [directoryStore(directory), Array.from({ length: 1000 }, () => new Identity())];
const load = async () => Ledger.load(store, store.bulk!, await store.load(), { for: Infinity, bytes: Infinity });

// Each record goes to the next recipient, which spreads a recipient's page over the most pieces.
let ledger = await load();
for (let from = 0; from < count; from += 250) {
  await ledger.add(Array.from({ length: 250 }, (_, at): Ending => {
    const [serial, { key, address }] = [from + at + 1, recipients[(from + at) % 1000]!];
    const state = serial % 10_000 ? "unknown" : "refused";
    return { serial, address, state, to: key, reason: new Uint8Array(120), envelope: undefined, opening: undefined };
  }));
}
async function time(name: string, work: () => Promise<unknown>): Promise<void> {
  const times = [];
  for (let run = 0; run < 5; run++) {
    const began = performance.now();
    await work();
    times.push(Math.round(performance.now() - began));
  }
  console.log(`${name}: ${times.join(", ")} ms`);
}
await time("open", async () => (ledger = await load()));
const records = new Records(ledger, { pending: () => [], withdraw: async () => 0, receiptFile: async () => "" });
const queries: Record<string, SentQuery> = {
  newest: {}, largest: { limit: 1000 }, oldest: { before: 101 }, recipient: { to: recipients[7]!.toString() }, "rare state": { states: ["refused"] },
};
for (const [name, query] of Object.entries(queries)) {
  await time(name, async () => {
    if ((await records.list(query)).records.length === 0) throw new Error(`${name} lists nothing`);
  });
}
await rm(directory, { recursive: true });
