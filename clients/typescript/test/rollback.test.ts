// A network of four real nodes whose disks are all put back to a backup.

import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Identity, memoryStore, type Options, parseNetwork, RollbackError } from "../src/index.js";
import { startNetwork } from "./network.js";

async function drain(client: Client): Promise<string[]> {
  const texts = [];
  for await (const mail of client.receive({ untilEmpty: true })) {
    texts.push(new TextDecoder().decode(mail.data));
    await mail.acknowledge();
  }
  return texts;
}

test("clients report that their network is rolled back, and go on", { timeout: 600_000 }, async (t) => {
  const local = await startNetwork(4);
  const clients: Client[] = [];
  t.after(() => Promise.all(clients.map((client) => client.close())).finally(local.stop));
  const [network, live, backup] = [parseNetwork(local.file), join(local.dir, "network"), join(local.dir, "backup")];
  const reports: string[] = [];
  async function open(name: string, options: Partial<Options> = {}): Promise<Client> {
    const onTrouble = (error: unknown) => void (error instanceof RollbackError && reports.push(`${name} ${error.first}-${error.last}`));
    clients.push(await Client.open({ network, identity: new Identity(), onTrouble, ...options }));
    return clients.at(-1)!;
  }
  const kept = () => ({ identity: new Identity(), store: memoryStore() });
  const [later, stopped] = [kept(), kept()];
  const senders = { idle: await open("idle"), later: await open("later", later), stopped: await open("stopped", stopped) };
  const bob = await open("bob");
  const to = `${bob.identity}`;
  const sendAll = (number: number) => Promise.all(Object.entries(senders).map(([name, client]) => client.send(to, `${name} ${number}`)));

  await sendAll(1);
  await local.whileDown(() => cp(live, backup, { recursive: true, filter: (path) => !path.endsWith(".sock") }));
  await sendAll(2);
  await sendAll(3);
  await senders.later.close();
  await local.whileDown(async () => {
    await new Promise<void>((onSaved) => senders.stopped.send(to, "stopped 4", { onSaved }).catch(() => {}));
    await senders.stopped.close();
    await rm(live, { recursive: true });
    await cp(backup, live, { recursive: true });
  });

  [senders.later, senders.stopped] = [await open("later", later), await open("stopped", stopped)];
  await assert.rejects(senders.stopped.flush(), /may have arrived.*rolled back/);
  await sendAll(5);
  assert.deepEqual(reports.sort(), ["idle 2-3", "later 2-3", "stopped 2-3"]);
  assert.deepEqual((await drain(bob)).sort(), ["idle 1", "idle 5", "later 1", "later 5", "stopped 1", "stopped 5"]);
});
