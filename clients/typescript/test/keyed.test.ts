import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import {
  BadJobError, Client, Identity, InvalidError, LockedError, type Mail, memoryStore, type Network, NoDeadListError, type Options,
  parseNetwork, RetryError, StuckError, verifyReceiptFile,
} from "../src/index.js";
import { startNetwork } from "./network.js";

const text = (mail: Mail) => new TextDecoder().decode(mail.data);

async function drain(client: Client): Promise<Mail[]> {
  const all = [];
  for await (const mail of client.receive({ untilEmpty: true })) all.push(mail);
  return all;
}

describe("beside devices that have keys of their own", { timeout: 600_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(7);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, identity: Identity, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity, ...options });
    t.after(() => client.close());
    return client;
  }

  /** Has the Go commands make an identity and its devices. */
  async function firmWith(name: string, ...devices: string[]): Promise<Identity> {
    await local.go("keygen", name);
    for (const device of devices) {
      await local.go("keygen", device);
      const [{ grant }] = await local.go("devices", name, "--grant", (await local.identity(device)).toString(), "--name", device);
      await local.go("devices", device, "--join", grant);
    }
    return local.identity(name);
  }

  const goReads = async (device: string) => (await local.go("recv", device, "--drain")).map(({ text }) => text);

  test("a device opens letters and files, also those that an earlier client has left", async (t) => {
    const [firm, partner, store] = [await firmWith("a", "a1"), new Identity(), memoryStore()];
    const first = await open(t, partner, { store });
    await new Promise<void>((onSaved) => void first.send(firm.toString(), "one", { onSaved }).catch(() => {}));
    await first.close();
    const second = await open(t, partner, { store });
    const delivery = await second.send(firm.toString(), "two");
    await second.flush();
    assert.deepEqual(await goReads("a1"), ["one", "two"]);
    assert.ok(![...(await store.load()).keys()].some((name) => name.startsWith("unlock")));
    const finding = await verifyReceiptFile(network, await second.receiptFile(delivery), { to: firm.toString(), payload: "two" });
    assert.equal(finding.from, partner.toString());

    const [content, dir] = [randomBytes(300_000), join(local.dir, "files")];
    const brief = await open(t, new Identity());
    await brief.post(firm.toString(), content, { name: "large" });
    await brief.close();
    await local.go("recv", "a1", "--drain", "--into", dir);
    const [name] = (await readdir(dir)).filter((each) => each.includes("large"));
    assert.deepEqual(await readFile(join(dir, name!)), content);
  });

  test("a device's letters, receipts and confirmations are its identity's", async (t) => {
    const [firm, partner, file] = [await firmWith("b", "b1", "b2"), await open(t, new Identity()), join(local.dir, "receipt")];
    const to = partner.identity.toString();
    await local.go("send", to, "one", "--as", "b1", "--receipt", file);
    await local.go("send", to, "two", "--as", "b2");
    assert.equal((await verifyReceiptFile(network, await readFile(file, "utf8"), { to })).from, firm.toString());
    assert.deepEqual((await partner.mailbox()).unread.map(({ from, messages }) => [from, messages]), [[firm.toString(), 2]]);
    const all = await drain(partner);
    assert.deepEqual(all.map((mail) => [mail.from, text(mail)]).sort(), ["one", "two"].map((each) => [firm.toString(), each]));
    await all.at(-1)!.acknowledge();
    await partner.flush();
    assert.deepEqual([await drain(partner), await partner.missed()], [[], 0]);

    const { id } = await partner.post(firm.toString(), "sign this", { confirm: true });
    await local.go("recv", "b1", "--drain", "--confirm-all");
    assert.equal((await partner.awaitConfirmation(firm.toString(), id)).recipient, firm.key);
    await partner.block(firm.toString());
    assert.deepEqual((await partner.mailbox()).unread, []);
  });

  /** Has the commands grant a new device of this client's. */
  async function deviceOf(firm: string): Promise<Identity> {
    const own = new Identity();
    return new Identity(own.seed, (await local.go("devices", firm, "--grant", own.toString()))[0].grant);
  }

  test("a device buries no job, and its drain ends without those that are stuck", async (t) => {
    const [firm, partner, troubles] = [await firmWith("w"), await open(t, new Identity()), [] as unknown[]];
    const device = await open(t, await deviceOf("w"), { onTrouble: (error) => void troubles.push(error) });
    const jobs = ["a-bad", "a-next", "b-failing", "c-good"];
    const sent = await Promise.all(jobs.map((job) => partner.post(firm.toString(), job, { group: job[0] })));
    await partner.flush();
    const { deadList } = device;
    for (const refused of [() => device.work(() => {}, { attempts: 3 }), () => deadList.jobs(), () => deadList.retryAll(), () => deadList.empty()]) {
      await assert.rejects(refused, NoDeadListError);
    }
    const attempts: Record<string, number> = {};
    const draining = device.work(({ data, attempt }) => {
      const job = new TextDecoder().decode(data);
      attempts[job] = attempt;
      if (job !== "c-good") throw job === "a-bad" ? new BadJobError("bad") : new RetryError(0);
    }, { untilEmpty: true });
    await assert.rejects(draining, { name: "StuckError", ids: [sent[0]!.id, sent[2]!.id] });
    assert.deepEqual(attempts, { "a-bad": 1, "b-failing": 10, "c-good": 1 });
    assert.deepEqual([NoDeadListError, StuckError].map((kind) => troubles.filter((error) => error instanceof kind).length), [1, 2]);
    await device.flush();
    await local.go("devices", "w", "--remove", device.deviceKey);
    assert.deepEqual((await drain(await open(t, await deviceOf("w")))).map(text), jobs);
  });

  test("a device of this client's sends, reads and makes rules until it is removed", async (t) => {
    const [firm, partner, content] = [await firmWith("d"), await open(t, new Identity()), randomBytes(200_000)];
    await partner.send(firm.toString(), "before any device");
    const [lost, kept] = [await open(t, await deviceOf("d")), await open(t, await deviceOf("d"))];
    const { id } = await partner.post(firm.toString(), content, { confirm: true });
    for (const device of [lost, kept]) {
      const all = await drain(device);
      assert.deepEqual([text(all[0]!), Buffer.from(all[1]!.data), all.length], ["before any device", content, 2]);
      await device.confirm(all[1]!);
      await all[1]!.acknowledge();
      await device.flush();
      assert.deepEqual([await drain(device), await device.missed()], [[], 0]);
    }
    while ((await local.go("mailbox", "d"))[0].unread?.length);
    assert.equal((await partner.awaitConfirmation(firm.toString(), id)).recipient, firm.key);
    await assert.rejects(lost.removeDevice(kept.deviceKey), InvalidError);

    const following = lost.receive().next().then(() => "read", ({ reason }) => reason);
    await local.go("devices", "d", "--remove", lost.deviceKey);
    await partner.send(firm.toString(), "later");
    const onlooker = await open(t, lost.identity, { reader: "onlooker" });
    const to = partner.identity.toString();
    const acts = [lost.send(to, "as the firm"), lost.discard(() => true), lost.block(to), drain(onlooker)];
    assert.deepEqual(await Promise.all(acts.map((act) => act.then(() => "done", ({ reason }) => reason))), acts.map(() => "removed"));
    assert.equal(await following, "removed");
    assert.equal(text((await kept.receive().next()).value!), "later");
    await kept.block(to);
    assert.deepEqual(await kept.mailbox(), { unread: [], blocked: [to], allowed: [] });
  });

  test("a letter that nobody unlocks makes a drain incomplete, and holds up no other sender", async (t) => {
    const [firm, stranger, partner] = [await firmWith("e"), await open(t, new Identity()), await open(t, new Identity())];
    const [device, got] = [await open(t, await deviceOf("e")), [] as string[]];
    await stranger.send(firm.toString(), `LNT\x01${"x".repeat(60)}`, { raw: true });
    await partner.send(firm.toString(), "open");
    await assert.rejects(async () => {
      for await (const mail of device.receive({ untilEmpty: true })) got.push(text(mail));
    }, LockedError);
    await device.discard((from) => from === stranger.identity.toString());
    assert.deepEqual([got, (await drain(device)).map(text), await device.missed()], [["open"], ["open"], 1]);
  });

  test("a letter that was saved without its secret is not called delivered", async (t) => {
    const [firm, partner, store] = [await firmWith("g", "g1"), new Identity(), memoryStore()];
    const first = await open(t, partner, { store });
    const payload = `LNT\x01${"x".repeat(60)}`;
    await new Promise<void>((onSaved) => void first.send(firm.toString(), payload, { onSaved, raw: true }).catch(() => {}));
    await first.close();
    const second = await open(t, partner, { store });
    await assert.rejects(second.flush(), { name: "NotUnlockedError" });
    assert.deepEqual((await second.records.list()).records.map(({ state }) => state), ["unknown"]);
  });

  test("a discard leaves the identity's unlocks, and a device reads behind its own cursor with a new store", async (t) => {
    const [firm, partner] = [await firmWith("f", "f1"), await open(t, new Identity())];
    await partner.send(firm.toString(), "kept");
    const identity = await deviceOf("f");
    const first = await open(t, identity);
    await first.discard((from) => from !== partner.identity.toString());
    const [kept] = await drain(first);
    await kept!.acknowledge();
    await first.flush();
    await partner.send(firm.toString(), "later");
    assert.deepEqual([kept!, ...(await drain(await open(t, identity)))].map(text), ["kept", "later"]);
  });

  test("a reader with the identity's own key shares the mail with a device, and sees no unlock", async (t) => {
    const [firm, partner] = [await firmWith("c", "c1"), await open(t, new Identity())];
    await partner.send(firm.toString(), "before");
    assert.deepEqual(await goReads("c1"), ["before"]);
    while ((await local.go("mailbox", "c1"))[0].unread?.length);
    const own = await open(t, firm, { store: memoryStore() });
    await own.addDevice(own.deviceKey);
    assert.deepEqual((await own.devices()).filter(({ ownKey }) => ownKey).map(({ name }) => name), ["c1"]);
    await partner.send(firm.toString(), "after");
    assert.deepEqual(await goReads("c1"), ["after"]);
    const all = await drain(own);
    assert.deepEqual(all.map((mail) => [text(mail), mail.missed]), [["after", 1]]);
    await all[0]!.acknowledge();
    await own.flush();
    assert.equal(await own.missed(), 1);
    while ((await local.go("mailbox", "c1"))[0].unread?.length);
  });
});
