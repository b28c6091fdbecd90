import assert from "node:assert/strict";
import { after, before, suite, test, type TestContext } from "node:test";
import { DeviceRule, listed } from "../src/devicelist.js";
import { Devices, Listed, ownRule } from "../src/devices.js";
import { Client, Identity, type Mail, memoryStore, type Network, type Options, parseNetwork, UnlistedError } from "../src/index.js";
import { onlyDevice } from "../src/mail.js";
import type { Mailbox } from "../src/mailbox.js";
import type { Section } from "../src/section.js";
import { decode, zeros } from "../src/wire.js";
import { startNetwork } from "./network.js";

test("a device that is added while it races a rival stays listed", async () => {
  const [own, rival] = ["aa", "bb"].map((byte) => ({ ...ownRule(byte.repeat(8), "", onlyDevice), number: 1, of: 0 }));
  let rules: DeviceRule[] = [{ kind: listed, key: "cc".repeat(8), number: 2, of: 2, name: "" }];
  const mailbox = {
    deviceRules: async () => rules,
    dropDeviceRules: async (which: (rule: DeviceRule) => boolean) => void (rules = rules.filter((rule) => !which(rule))),
  } as Mailbox;
  const around = { network: { id: zeros }, store: memoryStore(), closed: new AbortController().signal } as Section["around"];
  const devices: Devices = new Devices(around, mailbox, async (payload) => {
    const rule = decode(DeviceRule, payload);
    rules = [...rules, rule];
    if (rule.kind !== listed) return;
    rules.push(rival!); // which takes the same reserved number
    await devices.add(own!.key, "by hand", []);
  });
  await new Listed({ around } as Section, new Identity(), devices, own!, new Map()).signing();
  assert.ok((await devices.list()).devices.some(({ key }) => key === own!.key));
});

suite("several devices", { timeout: 120_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;
  before(async () => {
    local = await startNetwork(4);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, identity: Identity, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity, ...options });
    t.after(() => client.close());
    return client;
  }

  async function drain(client: Client): Promise<Mail[]> {
    const read = [];
    for await (const mail of client.receive({ untilEmpty: true })) read.push(mail);
    return read;
  }

  /** Reads and acknowledges all that waits. */
  async function take(client: Client): Promise<string> {
    const read = await drain(client);
    await read.at(-1)?.acknowledge();
    await client.flush();
    return read.map(({ data }) => new TextDecoder().decode(data)).join();
  }

  const waiting = async (client: Client) => (await client.mailbox()).unread[0]?.messages ?? 0;

  test("a second reader stops until it is added, and the first then keeps mail for it", async (t) => {
    const [sender, bob] = [await open(t, new Identity()), new Identity()];
    const [phone, laptop] = [await open(t, bob, { deviceName: "phone" }), await open(t, bob)];
    await sender.send(bob.toString(), "1");
    const [inHand] = await drain(phone);
    await assert.rejects(drain(laptop), (error) => error instanceof UnlistedError && error.devices[0]!.name === "phone");
    await assert.rejects(laptop.receive().next(), UnlistedError);
    await laptop.addDevice(laptop.deviceKey, { name: "laptop" });
    await inHand!.acknowledge();
    await phone.flush();
    assert.equal(await take(laptop), "1");
    assert.equal(await waiting(phone), 0);

    await phone.removeDevice(laptop.deviceKey);
    await assert.rejects(phone.removeDevice(laptop.deviceKey), /is not listed/);
    await assert.rejects(drain(laptop), UnlistedError);

    await laptop.removeDevice(phone.deviceKey);
    await assert.rejects(drain(phone), UnlistedError);
    assert.deepEqual(await laptop.devices(), []);
  });

  test("a device outlives its client, and one that has lost its store is replaced in one step", async (t) => {
    const [sender, bob, store] = [await open(t, new Identity()), new Identity(), memoryStore()];
    for (const word of ["1", "2"]) {
      await sender.send(bob.toString(), word);
      const reader = await open(t, bob, { store });
      assert.equal(await take(reader), word);
      await reader.close();
    }
    await sender.send(bob.toString(), "3");
    assert.equal((await drain(await open(t, bob, { reader: "onlooker" }))).length, 1);
    const fresh = await open(t, bob);
    const error: UnlistedError = await drain(fresh).then(() => assert.fail("it reads"), (error) => error);
    await fresh.addDevice(error.key, { replaces: [error.devices[0]!.key] });
    assert.equal(await take(fresh), "3");
    assert.equal(await waiting(fresh), 0);
  });

  test("of first readers that race, one reads and the others stop", async (t) => {
    const bob = new Identity();
    await (await open(t, new Identity())).send(bob.toString(), "1");
    const readers = await Promise.all([open(t, bob), open(t, bob), open(t, bob)]);
    const outcomes = await Promise.all(readers.map((reader) => take(reader).catch((error: Error) => error.name)));
    assert.deepEqual(outcomes.sort(), ["1", "UnlistedError", "UnlistedError"]);
    assert.equal((await readers[0].devices()).length, 1);
  });

  test("a number stays reserved when the device that reserved it is replaced", async (t) => {
    const bob = new Identity();
    const numbered = (number: number) => open(t, bob, { device: { number, of: 2 } });
    const [sender, lost, fresh] = [await open(t, new Identity()), await numbered(1), await numbered(1)];
    await sender.send(bob.toString(), "1");
    assert.equal(await take(lost), "1");
    await fresh.addDevice(fresh.deviceKey, { replaces: [lost.deviceKey] });
    assert.equal(await take(fresh), "1");
    assert.equal(await take(await numbered(2)), "1");
  });

  test("a listed reader that is told of a further device stops until that is added", async (t) => {
    const [bob, store] = [new Identity(), memoryStore()];
    const first = await open(t, bob, { store });
    await drain(first);
    await first.close();
    const [phone, laptop] = [await open(t, bob, { store, device: { number: 1, of: 2 } }), await open(t, bob)];
    await assert.rejects(drain(phone), /its count reserves nothing/);
    await laptop.addDevice(laptop.deviceKey);
    assert.equal((await drain(phone)).length, 0);
  });

  test("flushed mail does not return to an old store once the list has changed, and is still dropped", async (t) => {
    const [sender, bob, store, backup] = [await open(t, new Identity()), new Identity(), memoryStore(), memoryStore()];
    const [phone, laptop] = [await open(t, bob, { store }), await open(t, bob)];
    await drain(phone);
    for (const [name, value] of await store.load()) await backup.put(name, value);
    await laptop.addDevice(laptop.deviceKey);
    await sender.send(bob.toString(), "1");
    assert.equal(await take(phone), "1");
    await phone.close();
    await laptop.removeDevice(laptop.deviceKey);
    const restored = await open(t, bob, { store: backup });
    assert.deepEqual([await take(restored), await restored.missed(), await waiting(restored)], ["", 1, 0]);
  });

  test("additions at the same time leave no list that is too long", async (t) => {
    const client = await open(t, new Identity());
    const add = (at: number) => client.addDevice(String(10 + at).repeat(8));
    await Promise.all([0, 1, 2, 3, 4, 5, 6].map(add));
    const added = (await Promise.allSettled([7, 8, 9].map(add))).filter(({ status }) => status === "fulfilled");
    assert.deepEqual([added.length, (await client.devices()).length], [1, 8]);
  });

  test("the two clients share a list", async (t) => {
    await local.go("keygen", "shared");
    const bob = await local.identity("shared");
    const [sender, page] = [await open(t, new Identity()), await open(t, bob)];
    await local.go("recv", "shared", "--drain", "--device", "1/2");
    await local.go("devices", "shared", "--add", page.deviceKey, "--name", "pâge", "--remove", "0000000000000002");
    await sender.send(bob.toString(), "1");
    assert.equal((await local.go("recv", "shared", "--drain")).length, 1);
    assert.deepEqual((await page.devices()).map(({ name }) => name), ["recv", "pâge"]);
    assert.equal(await take(page), "1");
    assert.equal(await waiting(page), 0);
  });
});
