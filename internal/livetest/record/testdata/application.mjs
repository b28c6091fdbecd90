// An application of the TypeScript client, which plays the roles of playRole and takes the same arguments.

import { existsSync, readFileSync, writeSync } from "node:fs";
import { basename, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const built = (name) => import(pathToFileURL(join(process.env.LANTERNET_RECORD_TYPESCRIPT, name)));
const { BadJobError, Client, Identity, parseNetwork } = await built("index.js");
const { directoryStore } = await built("directory.js");

const [dir, run, ...recipients] = process.argv.slice(2);
const grant = existsSync(join(dir, "grant.txt")) ? readFileSync(join(dir, "grant.txt"), "utf8") : undefined;
const client = await Client.open({
  network: parseNetwork(readFileSync(process.env.LANTERNET_NETWORK, "utf8")),
  identity: new Identity(Uint8Array.from(Buffer.from(readFileSync(join(dir, "identity.key"), "utf8").trim(), "hex")), grant),
  store: directoryStore(join(dir, "typescript")),
  via: process.env.LANTERNET_RECORD_VIA,
}).catch((error) => {
  if (!error.message.startsWith("no node could prove")) throw error;
  process.exit(6); // as the commands do when they cannot reach the network
});

// A line is out before anything that follows it is done, since the process may be killed at any moment.
function print(line) {
  for (let rest = Buffer.from(line + "\n"); rest.length > 0; ) {
    try {
      rest = rest.subarray(writeSync(1, rest));
    } catch (error) {
      if (error.code !== "EAGAIN") throw error;
    }
  }
}

const emit = (value) => print(JSON.stringify(value));

switch (process.env.LANTERNET_RECORD_ROLE) {
  case "reader":
    for await (const mail of client.receive()) {
      emit({ from: mail.from, proof: mail.proof, missed: mail.missed, encrypted: mail.encrypted, payload: Buffer.from(mail.data).toString("base64") });
      await mail.acknowledge();
    }
    break;
  case "worker":
    await client.work(({ from, data }) => {
      const content = Buffer.from(data).toString();
      if (content.endsWith(" bad") && !existsSync("mended")) throw new BadJobError("it is bad");
      print(`${from} ${content}`);
    }, { workers: 4 });
    break;
  case "finisher":
    await client.flush();
    await client.close();
    break;
  case "sender":
    for (let i = 0; ; i++) {
      const [To, identity] = recipients[i % recipients.length].split("=");
      const Message = { From: basename(dir), To, Number: 1000 * Number(run) + i + 1, Run: Number(run) };
      const padding = Message.Number % 50 === 0 ? 60000 : Message.Number % 3 === 0 ? 4000 : 200;
      emit({ What: "posted", Message });
      client.send(identity, `${Object.values(Message).join(" ")} ${String(Message.Number % 10).repeat(padding)}`).then(
        () => emit({ What: "receipted", Message }),
        (error) => emit({ What: "wrong", Message, Detail: `it was given up: ${error}` }),
      );
      await setTimeout(Math.random() * 600);
    }
}
