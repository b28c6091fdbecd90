import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Identity, type Network, parseNetwork } from "../src/index.js";
import { startNetwork } from "./network.js";

const packet = 4096;

/** One direction of a line, which all calls share. */
class Line {
  bytes = 0;
  private free = 0;

  constructor(private readonly kbits: number) {}

  async carry(bytes: number): Promise<void> {
    this.bytes += bytes;
    this.free = Math.max(this.free, performance.now()) + (8 * bytes) / this.kbits;
    await sleep(this.free - performance.now());
  }
}

describe("on a bad line", { timeout: 480_000 }, () => {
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

  function slowDown(t: TestContext, upKbits: number, downKbits = upKbits): [Line, Line] {
    const [up, down] = [new Line(upKbits), new Line(downKbits)];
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
    return [up, down];
  }

  test("mail crosses a slow one about once in each direction", async (t) => {
    const client = await open(t);
    const [up, down] = slowDown(t, 1000);
    const texts = Array.from({ length: 12 }, (_, at) => String(at).padStart(60_000));
    await sendAndRead(client, texts);
    const needed = texts.length * 60_000;
    assert.ok(Math.max(up.bytes, down.bytes) < 1.5 * needed, `${up.bytes} bytes up and ${down.bytes} down`);
  });

  test("large requests about many streams take turns on it, and each is bounded", async (t) => {
    const [reader, streams] = [await open(t), 720];
    await Promise.all(Array.from({ length: 8 }, async () => {
      const identity = new Identity();
      for (let sent = 0; sent < streams / 8; sent++) {
        const sender = await Client.open({ network, identity });
        await sender.send(reader.identity.toString(), "x").finally(() => sender.close());
      }
    }));
    slowDown(t, 256, 100_000);
    const slow = globalThis.fetch;
    const [leaving, most] = [new Map<string, number>(), new Map<string, number>()];
    const counted = t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
      const [method, { length }] = [url.split("/").at(-1)!, request.body as Uint8Array];
      leaving.set(method, (leaving.get(method) ?? 0) + length);
      most.set(method, Math.max(most.get(method) ?? 0, leaving.get(method)!));
      return slow(url, request).finally(() => leaving.set(method, leaving.get(method)! - length));
    });
    const letters = [];
    for await (const mail of reader.receive({ untilEmpty: true })) if (!mail.unchecked) letters.push(mail);
    assert.equal(letters.length, streams);
    await Promise.all(letters.map((mail) => mail.acknowledge()));
    while ((await reader.mailbox()).unread.length > 0) await sleep(1_000, undefined, { signal: t.signal });
    counted.mock.restore();
    for (const [method, bytes] of most) assert.ok(bytes < 96_000, `${bytes} bytes of ${method} shared the line`);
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
