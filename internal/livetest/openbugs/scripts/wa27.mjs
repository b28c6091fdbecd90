// Prints how many of its waiting messages `receive` yields after its signal has aborted, at the fifth.
import { readFileSync } from "node:fs";
import { Client, Identity, parseNetwork } from "../../../../clients/typescript/dist/src/index.js";

const network = parseNetwork(readFileSync(process.env.LANTERNET_NETWORK, "utf8"));
const open = () => Client.open({ network, identity: new Identity() });
const [ann, bob, stop] = [await open(), await open(), new AbortController()];
await Promise.all(Array.from({ length: Number(process.argv[2]) }, () => ann.send(bob.identity.toString(), "order")));
let count = 0;
for await (const _ of bob.receive({ signal: stop.signal })) if (++count === 5) stop.abort();
console.log(count - 5);
process.exit(0);
