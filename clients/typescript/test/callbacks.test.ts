import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { Client, Identity, memoryStore, type Network, type Options, parseNetwork } from "../src/index.js";
import { startNetwork } from "./network.js";

async function texts(client: Client): Promise<string[]> {
  const all = [];
  for await (const { data } of client.receive({ untilEmpty: true })) all.push(new TextDecoder().decode(data));
  return all;
}

/** Collects what would be reported as uncaught. */
function uncaught(t: TestContext): unknown[] {
  const [errors, queue] = [[] as unknown[], queueMicrotask];
  t.mock.method(globalThis, "queueMicrotask", (task: () => void) => queue(() => {
    try {
      task();
    } catch (error) {
      errors.push(error);
    }
  }));
  return errors;
}

describe("an application's callbacks", { timeout: 300_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(4);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity: new Identity(), ...options });
    t.after(() => client.close());
    return client;
  }

  for (const name of ["onSaved", "onAccepted", "onProgress"]) {
    test(`nothing is sent if ${name} is no function`, async (t) => {
      const client = await open(t);
      const [to, options] = [client.identity.toString(), { [name]: Promise.resolve() }];
      const refusal = new RegExp(`TypeError: ${name} must be a function`);
      await assert.rejects(client.send(to, "plain", options), refusal);
      await assert.rejects(client.post(to, "enveloped", options), refusal);
      await assert.rejects(client.post(to, "file".repeat(20_000), options), refusal);
      await client.send(to, "last");
      assert.deepEqual(await texts(client), ["last"]);
    });
  }

  test("a method is called on its own object", async (t) => {
    class Counter {
      #saved = 0;
      onSaved(): void {
        this.#saved++;
      }
      get saved(): number {
        return this.#saved;
      }
    }
    const [errors, counter, client] = [uncaught(t), new Counter(), await open(t, { store: memoryStore() })];
    await client.send(client.identity.toString(), "plain", counter);
    await client.post(client.identity.toString(), "file".repeat(20_000), counter);
    assert.deepEqual([counter.saved, errors], [2, []]);
  });

  test("a client does not open if onTrouble is no function", async (t) => {
    await assert.rejects(open(t, { onTrouble: console as never }), /TypeError: onTrouble must be a function/);
  });

  test("a client that cannot open for its store blames no node", async (t) => {
    const inner = memoryStore();
    const put = (name: string, value: Uint8Array) =>
      name === "trust" ? Promise.reject(new Error("no room")) : inner.put(name, value);
    await assert.rejects(open(t, { store: { ...inner, put } }), /the store cannot save .*no room/);
  });

  test("their errors are uncaught, and change no letter's outcome", async (t) => {
    const [errors, inner] = [uncaught(t), memoryStore()];
    const store = { ...inner, delete: () => Promise.reject(new Error("the store deletes nothing")) };
    const names = ["onAccepted", "onProgress", "onSaved", "onTrouble"];
    const throwing = Object.fromEntries(names.map((name) => [name, () => assert.fail(name)]));
    const [sender, reader] = [await open(t, { store, ...throwing }), await open(t)];
    const contents = ["one", "file".repeat(20_000), "two"];
    for (const content of contents) await sender.post(reader.identity.toString(), content, throwing);
    await sender.flush();
    await sender.close();
    assert.deepEqual(await texts(reader), contents);
    assert.deepEqual([...new Set(errors.map((error) => (error as Error).message))].sort(), names);
  });

  test("discard asks about each sender once, and all members go by that answer", async (t) => {
    const [pest, friend, reader] = [await open(t), await open(t), await open(t)];
    for (const from of [pest, friend]) await from.send(reader.identity.toString(), from === pest ? "spam" : "hello");
    const [asked, unwanted] = [[] as string[], new Set([pest.identity.toString()])];
    await reader.discard(async (from) => (asked.push(from), unwanted.delete(from)));
    assert.deepEqual(asked, [...new Set(asked)]);
    assert.deepEqual(await texts(reader), ["hello"]);
  });
});
