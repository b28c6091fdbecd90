import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Identity, type Network, parseNetwork } from "../src/index.js";
import { startNetwork } from "./network.js";

const packet = 4096;

/** One direction of a line of 1 Mbit/s, which all calls share. */
class Line {
  bytes = 0;
  private free = 0;

  async carry(bytes: number): Promise<void> {
    this.bytes += bytes;
    this.free = Math.max(this.free, performance.now()) + bytes / 125;
    await sleep(this.free - performance.now());
  }
}

describe("on a bad line", { timeout: 180_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;
  const direct = globalThis.fetch;

  before(async () => {
    local = await startNetwork(7);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext): Promise<Client> {
    const client = await Client.open({ network, identity: new Identity(), reader: "sole" });
    t.after(() => client.close());
    return client;
  }

  async function sendAndRead(client: Client, texts: string[]): Promise<void> {
    await Promise.all(texts.map((text) => client.send(client.identity.toString(), text)));
    const read = [];
    for await (const { data } of client.receive({ untilEmpty: true })) read.push(new TextDecoder().decode(data));
    assert.deepEqual(read, texts);
  }

  test("mail crosses a slow one about once in each direction", async (t) => {
    const [client, up, down] = [await open(t), new Line(), new Line()];
    async function transform(chunk: Uint8Array, to: TransformStreamDefaultController): Promise<void> {
      for (let rest = chunk; rest.length > 0; rest = rest.subarray(packet)) {
        await down.carry(Math.min(rest.length, packet));
        to.enqueue(rest.subarray(0, packet));
      }
    }
    t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
      for (let left = (request.body as Uint8Array).length; left > 0 && !request.signal?.aborted; left -= packet) {
        await up.carry(Math.min(left, packet));
      }
      const response = await direct(url, request);
      return new Response(response.body!.pipeThrough(new TransformStream({ transform })), response);
    });
    const texts = Array.from({ length: 12 }, (_, at) => String(at).padStart(60_000));
    await sendAndRead(client, texts);
    const needed = texts.length * 60_000;
    assert.ok(Math.max(up.bytes, down.bytes) < 1.5 * needed, `${up.bytes} bytes up and ${down.bytes} down`);
  });

  test("members forward to those whose ports are closed", async (t) => {
    const [client, ports] = [await open(t), new Set<string>()];
    t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
      if (ports.size < 4) ports.add(new URL(url).port); // of seven, where a quorum is five
      if (!ports.has(new URL(url).port)) throw new TypeError("fetch failed");
      return direct(url, request);
    });
    await sendAndRead(client, ["hello"]);
  });
});
