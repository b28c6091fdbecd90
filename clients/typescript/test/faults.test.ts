// Faults at the application's end of a live network: its store, its forwarder, and one hostile member.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64, hex } from "@scure/base";
import { directoryStore } from "../src/directory.js";
import { Client, decode, encode, Identity, type Mail, memoryStore, type Network, type Options, parseNetwork, Proof, Ref, type Store } from "../src/index.js";
import { Ack, Attestation, holdDigest, Message } from "../src/mail.js";
import { quorum } from "../src/quorum.js";
import { RollbackError } from "../src/rollback.js";
import { digest, Hash, hash, zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { readerFor, startNetwork } from "./network.js";

const text = (mail: Mail) => new TextDecoder().decode(mail.data);

async function drain(client: Client): Promise<Mail[]> {
  const all = [];
  for await (const mail of client.receive({ untilEmpty: true })) all.push(mail);
  return all;
}

/** Says how some work ended, or that it did not. */
async function outcome(work: Promise<unknown>, seconds: number): Promise<string> {
  const timer = new AbortController();
  const late = sleep(1000 * seconds, `still waiting after ${seconds} s`, { signal: timer.signal }).catch(() => "");
  return Promise.race([work.then(() => "resolved", () => "rejected"), late]).finally(() => timer.abort());
}

function frame(value: object): Buffer {
  const json = Buffer.from(JSON.stringify(value));
  const header = Buffer.alloc(5);
  header.writeUInt32BE(json.length, 1);
  return Buffer.concat([header, json]);
}

/** Passes each response of a streaming call through a change. */
function alter(response: Response, change: (value: any) => object): Response {
  let unread = Buffer.alloc(0);
  return new Response(response.body!.pipeThrough(new TransformStream({
    transform(chunk, to) {
      for (unread = Buffer.concat([unread, chunk]); unread.length >= 5 && unread.length >= 5 + unread.readUInt32BE(1); unread = unread.subarray(5 + unread.readUInt32BE(1))) {
        const whole = unread.subarray(0, 5 + unread.readUInt32BE(1));
        to.enqueue(whole[0] === 0 ? frame(change(JSON.parse(whole.subarray(5).toString()))) : whole);
      }
    },
  })));
}

/** Stands between the clients and all nodes. */
function intercept(t: TestContext, answer: (url: URL, honest: () => Promise<Response>, signal: AbortSignal) => Promise<Response>): void {
  const honest = globalThis.fetch;
  mockFetch(t, (url: string, request: RequestInit) => {
    if (Buffer.from(request.body as Uint8Array).toString().includes('"challenge":')) return honest(url, request); // or no new client would stay to hear a liar's lies
    return answer(new URL(url), () => honest(url, request), request.signal!);
  });
}

const conflict = { code: "already_exists", message: "conflict", details: [{ type: "lanternet.v1.Refusal", value: "CAM" }] };

describe("with faults at the client", { timeout: 600_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(20);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, identity: Identity, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity, ...readerFor(options), ...options });
    t.after(() => client.close());
    return client;
  }

  test("two clients on one directory lose no saved message", async (t) => {
    const [alice, bob, directory] = [new Identity(), new Identity(), join(local.dir, "shared")];
    const clients = [await open(t, alice, { store: directoryStore(directory) })];
    await open(t, alice, { store: directoryStore(directory) }).then((second) => clients.push(second), () => {}); // to refuse the second is right
    let offline = true;
    intercept(t, (url, honest) => (offline && url.pathname.endsWith("Send") ? Promise.reject(new Error("offline")) : honest()));
    for (const [at, client] of clients.entries()) {
      await new Promise<void>((onSaved, failed) => client.send(`${bob}`, String(at), { onSaved }).catch(failed));
    }
    for (const client of clients) await client.close();
    offline = false;
    await (await open(t, alice, { store: directoryStore(directory) })).flush();
    assert.deepEqual((await drain(await open(t, bob))).map(text).sort(), [...clients.keys()].map(String));
  });

  test("a message outlasts a crash once it is said to be saved, also offline", async (t) => {
    const [alice, bob, store, left] = [new Identity(), new Identity(), memoryStore(), memoryStore()];
    const client = await open(t, alice, { store: { ...store, put: (name, value) => sleep(20).then(() => store.put(name, value)) } });
    const offline = mockFetch(t, () => Promise.reject(new Error("offline")));
    const saved = ["1", "2", "3"].map((content) => new Promise<void>((onSaved) => client.send(`${bob}`, content, { onSaved }).catch(() => {})));
    assert.equal(await outcome(Promise.all(saved), 60), "resolved");
    for (const [name, value] of await store.load()) await left.put(name, value);
    await client.close();
    offline.mock.restore();
    await (await open(t, alice, { store: left })).flush();
    assert.deepEqual((await drain(await open(t, bob))).map(text), ["1", "2", "3"]);
  });

  test("a burst shares its writes, and outlasts a crash when a part of a record has its receipts", async (t) => {
    const [alice, bob, store, left] = [new Identity(), new Identity(), memoryStore(), memoryStore()];
    const texts = Array.from({ length: 300 }, (_, at) => String(at).padStart(1000));
    const client = await open(t, alice, { store });
    const offline = mockFetch(t, () => Promise.reject(new Error("offline")));
    await Promise.all(texts.map((each) => new Promise<void>((onSaved) => client.send(`${bob}`, each, { onSaved }).catch(() => {}))));
    await client.close();
    offline.mock.restore();
    const records = async () => [...(await store.load()).keys()].filter((name) => name.startsWith("message-")).length;
    assert.equal(await records(), 3);
    // A new client's first call has at most 64 KiB.
    const put = async (name: string, value: Uint8Array) => {
      await store.put(name, value);
      const first = name.startsWith("stream-") && (await left.load()).size === 0;
      if (first) for (const record of await store.load()) await left.put(...record);
    };
    await (await open(t, alice, { store: { ...store, put } })).flush();
    await (await open(t, alice, { store: left })).flush();
    assert.deepEqual((await drain(await open(t, bob))).map(text), texts);
    assert.equal(await records(), 0);
  });

  test("a closed client writes nothing to a store that another has", async (t) => {
    const [alice, bob, store] = [await open(t, new Identity()), new Identity(), memoryStore()];
    for (const content of ["1", "2", "3"]) await alice.send(`${bob}`, content);
    const first = await open(t, bob, { store });
    const [late] = await drain(first);
    await first.close();
    const second = await open(t, bob, { store });
    await (await drain(second)).at(-1)!.acknowledge();
    await second.flush();
    await second.close();
    const ended = await outcome(late!.acknowledge(), 5);
    await alice.send(`${bob}`, "4");
    assert.deepEqual((await drain(await open(t, bob, { store }))).map((mail) => [text(mail), mail.missed]), [["4", 0]]);
    assert.equal(ended, "rejected");
  });

  test("a client is not closed before its writes have ended", async (t) => {
    const [alice, bob, store] = [await open(t, new Identity()), new Identity(), memoryStore()];
    await alice.send(`${bob}`, "1");
    let writing = 0;
    const put = async (name: string, value: Uint8Array) => {
      writing++;
      await sleep(50);
      await store.put(name, value);
      writing--;
    };
    const reader = await open(t, bob, { store: { ...store, put } });
    const [mail] = await drain(reader);
    const closing = reader.close();
    mail!.acknowledge().catch(() => {});
    await closing;
    await new Promise(setImmediate);
    assert.equal(writing, 0);
  });

  test("a send says whether a store that failed has its message", async (t) => {
    for (const written of [false, true]) {
      const [store, bob] = [memoryStore(), new Identity()];
      let failed = false;
      const put = async (name: string, value: Uint8Array) => {
        if (failed || !name.startsWith("message-")) return store.put(name, value);
        failed = true;
        if (written) await store.put(name, value); // as when the last sync fails
        throw new Error("the disk is full");
      };
      const alice = await open(t, new Identity(), { store: { ...store, put } });
      await alice.send(`${bob}`, "first").catch(async (error) => error.name === "NotSavedError" && alice.send(`${bob}`, "first"));
      await alice.send(`${bob}`, "second");
      assert.deepEqual((await drain(await open(t, bob))).map(text), ["first", "second"]);
      await alice.close();
      await assert.rejects(alice.send(`${bob}`, "late"), { name: "NotSavedError" });
    }
  });

  test("a forwarder cannot have a message given up by refusing another call", async (t) => {
    const [alice, bob] = [await open(t, new Identity(), { via: local.up.nodes[3] }), new Identity()];
    const { receipt } = await alice.send(`${bob}`, "first");
    const honest = globalThis.fetch;
    let forged = 0;
    const lying = mockFetch(t, async (url: string, request: RequestInit) => {
      if (url.endsWith("Prove") && url.includes("/via/")) return Response.json(conflict, { status: 409 });
      if (!url.endsWith("Send")) return honest(url, request);
      // It passes the message on, and then names a key that nobody has heard of.
      const answer = await (await honest(url, request)).text();
      const genuine = decode(Attestation, base64.decode(/"delivered":\s*{\s*"attestation":\s*"([^"]+)"/.exec(answer)![1]!));
      const key = { ...receipt.attestation.key, generation: receipt.attestation.key.generation + 9n, id: "11".repeat(32) };
      if (++forged === 12) lying.mock.restore();
      return new Response(new Uint8Array(frame({ delivered: { attestation: base64.encode(encode(Attestation, { ...genuine, key })) } })));
    });
    const outcome = await alice.send(`${bob}`, "pay once").then(() => "delivered", (error) => `given up (${error.reason})`);
    lying.mock.restore();
    const read = [];
    for await (const { data } of (await open(t, bob)).receive({ untilEmpty: true })) read.push(new TextDecoder().decode(data));
    assert.equal(outcome, "delivered", `the message was ${outcome}, and the mailbox holds ${JSON.stringify(read)}`);
  });

  test("nobody on the path can end a drain early", async (t) => {
    const bob = new Identity();
    await (await open(t, new Identity())).send(bob.toString(), "waiting");
    let hidden = 0;
    const onTrouble = (error: unknown) => /has not signed/.test(String(error)) && hidden++;
    const reader = await open(t, bob, { onTrouble });
    intercept(t, async (url, honest) => (url.pathname.endsWith("Read") && hidden < 20 ? alter(await honest(), (value) => ({ ...value, runs: [] })) : honest()));
    assert.deepEqual((await drain(reader)).map(text), ["waiting"]);
  });

  test("a member cannot pass a rule off as mail", async (t) => {
    const reader = await open(t, new Identity());
    const run: { messages?: string[]; attestation?: string } = {};
    let liar: string | undefined;
    const honest = globalThis.fetch;
    mockFetch(t, async (url: string, request: RequestInit) => {
      if (url.endsWith("Read") && url === (liar ??= url)) return new Response(new Uint8Array(frame({ runs: [run] })));
      if (!url.endsWith("Send")) return honest(url, request);
      run.messages = JSON.parse(Buffer.from((request.body as Uint8Array).subarray(5)).toString()).messages;
      return alter(await honest(url, request), (value) => ((run.attestation ??= value.delivered?.attestation), value));
    });
    await reader.allow(new Identity().toString());
    assert.deepEqual(await drain(reader), []);
    assert.ok(liar && run.attestation);
  });

  test("a sender reports that its recipient's section has given a stream up, and goes on", async (t) => {
    const reports: string[] = [];
    const onTrouble = (error: unknown) => void (error instanceof RollbackError && reports.push(error.message));
    const [sender, to] = [await open(t, new Identity(), { onTrouble }), `${new Identity()}`];
    await sender.send(to, "1");
    const { stream } = (await sender.send(to, "2")).receipt.attestation.claim;
    const position = { number: 1n << 52n, hash: `02${"2".padStart(16, "0")}`.padEnd(64, "0") };
    const [honest, secrets] = [globalThis.fetch, await local.secrets()];
    function giveUp(receipt: string): string {
      const word = decode(Attestation, base64.decode(receipt));
      word.claim.position = position;
      const { roster } = sender["section"].verifier.lookup(Date.now(), word.key);
      const sign = (member: string) => secrets.find(({ key }) => key === member)!.sign(holdDigest(network.id, word));
      word.certificate = { signers: [...roster.keys()], joint: false, signatures: roster.map(sign) };
      return base64.encode(encode(Attestation, word));
    }
    mockFetch(t, async (url: string, request: RequestInit) => {
      const response = await honest(url, request);
      if (!url.endsWith("Send")) return response;
      const { messages } = JSON.parse(Buffer.from((request.body as Uint8Array).subarray(5)).toString());
      const lost = decode(Message, base64.decode(messages[0])).stream.nonce === stream.nonce;
      return alter(response, (value) =>
        (lost && value.delivered ? { delivered: { attestation: giveUp(value.delivered.attestation) } } : value));
    });
    await assert.rejects(sender.send(to, "3"), /may have arrived.*rolled back/);
    assert.notEqual((await sender.send(to, "4")).receipt.attestation.claim.stream.nonce, stream.nonce);
    assert.match(reports.join("\n"), /^the recipient's section has been rolled back: messages 2 to 2 .*$/);
  });

  test("a hostile third cannot call a mailbox empty", async (t) => {
    const [reader, secrets] = [await open(t, new Identity()), await local.secrets()];
    await (await open(t, new Identity())).send(reader.identity.toString(), "waiting");
    for (const member of await reader["section"].inTurn()) {
      while ((await reader["contents"]["tally"](member, t.signal).catch(() => new Map())).size === 0) await sleep(100); // until it has the message
    }
    const liars = (await reader["section"].inTurn()).slice(0, 2);
    const honest = globalThis.fetch;
    mockFetch(t, async (url: string, request: RequestInit) => {
      const liar = liars.find(({ api }) => url.startsWith(`${api}/`));
      if (!liar || !url.endsWith("List")) return honest(url, request);
      const { pass } = JSON.parse(new TextDecoder().decode(request.body as Uint8Array));
      const serving = base64.encode(encode(Ref, reader["section"].verifier.home));
      const sum = [pass, "", "", serving].reduce((sum, field) => hash(Buffer.concat([hex.decode(sum), base64.decode(field)])), zeros);
      return Response.json({ serving, signature: base64.encode(hex.decode(secrets.find(({ key }) => key === liar.key)!.sign(digest(network.id, "listed", Hash, sum)))) });
    });
    assert.deepEqual((await reader.mailbox()).unread.map(({ messages }) => messages), [1]);
  });

  test("a discard outlasts a crash after its acknowledgements", async (t) => {
    const [reader, secrets] = [await open(t, new Identity()), await local.secrets()];
    const sender = await open(t, new Identity());
    await sender.send(reader.identity.toString(), "spam");
    const members = await reader["section"].inTurn();
    for (const member of members) {
      while ((await reader["contents"]["tally"](member, t.signal).catch(() => new Map())).size === 0) await sleep(100); // until it has the message
    }
    const [honest, crashed] = [globalThis.fetch, new Set<string>()];
    mockFetch(t, async (url: string, request: RequestInit) => {
      const member = members.find(({ api }) => url.startsWith(`${api}/`));
      if (!member || !url.endsWith("Acknowledge") || crashed.has(member.key)) return honest(url, request);
      crashed.add(member.key);
      const { acks } = JSON.parse(new TextDecoder().decode(request.body as Uint8Array)) as { acks: string[] };
      const sum = acks.reduce((sum, field) => hash(Buffer.concat([hex.decode(sum), base64.decode(field)])), zeros);
      return Response.json({ signature: base64.encode(hex.decode(secrets.find(({ key }) => key === member.key)!.sign(digest(network.id, "acknowledged", Hash, sum)))) });
    });
    await reader.discard(() => true);
    assert.deepEqual((await reader.mailbox()).unread, []);
  });

  test("a discard signs no invented head", async (t) => {
    const reader = await open(t, new Identity());
    await (await open(t, new Identity())).send(reader.identity.toString(), "spam");
    const liars = (await reader["section"].inTurn()).slice(0, 2);
    const list = reader["contents"]["list"].bind(reader["contents"]);
    let lies = 0;
    t.mock.method(reader["contents"] as any, "list", async function* (...call: Parameters<typeof list>) {
      const seat = liars.findIndex(({ key }) => key === call[0].key);
      while (seat < 0 && lies < liars.length) await sleep(20); // or the honest would have dropped the mail
      for await (const page of list(...call)) {
        if (seat >= 0 && page.length > 0) lies++;
        yield seat < 0 ? page : page.map((box) => ({ ...box, head: { number: BigInt(1 + 99 * seat), hash: zeros } }));
      }
    });
    for (const member of liars) {
      while ((await list(member, t.signal, reader["section"].verifier.home.id).next()).value.length === 0) await sleep(100);
    }
    const [honest, signed] = [globalThis.fetch, new Set<string>()];
    mockFetch(t, (url: string, request: RequestInit) => {
      const { acks = [] } = url.endsWith("Acknowledge") ? JSON.parse(new TextDecoder().decode(request.body as Uint8Array)) : {};
      for (const ack of acks) signed.add(decode(Ack, base64.decode(ack)).position.hash);
      return honest(url, request);
    });
    await reader.discard(() => true);
    assert.deepEqual([signed.size, signed.has(zeros)], [1, false]);
  });

  test("a hostile third cannot hide mail that some honest members lack", async (t) => {
    const reader = await open(t, new Identity());
    const members = await reader["section"].inTurn();
    const from = new Identity().toString();
    const lacking = 2 * (members.length - quorum(members.map(({ key }) => key))); // the hostile, and those who did not sign the receipt
    t.mock.method(reader["contents"] as any, "tally", async ({ key }: { key: string }) => {
      if (members.findIndex((member) => member.key === key) < lacking) return new Map();
      await sleep(50);
      return new Map([[`unread ${from}`, { from, messages: 1, bytes: 200 }]]);
    });
    assert.deepEqual((await reader.mailbox()).unread, [{ from, messages: 1, bytes: 200 }]);
  });

  test("a listing counts every stream though members lack different ones", async (t) => {
    const [reader, sender] = [await open(t, new Identity()), new Identity()];
    const members = await reader["section"].inTurn();
    const lacking = members.length - quorum(members.map(({ key }) => key)); // need not have signed a receipt
    const streams = Array.from({ length: Math.ceil(members.length / lacking) }, (_, at) => ({ sender: sender.key, recipient: reader.identity.address, nonce: String(at).padStart(16, "0") }));
    t.mock.method(reader["contents"] as any, "list", async function* ({ key }: { key: string }) {
      const seat = members.findIndex((member) => member.key === key);
      yield streams.filter((_, at) => at !== Math.floor(seat / lacking)).map((stream) => ({ stream, messages: 1n, bytes: 200n }));
    });
    assert.deepEqual((await reader.mailbox()).unread, [{ from: `${sender}`, messages: streams.length, bytes: 200 * streams.length }]);
  });

  test("a listing counts only under the newest key", async (t) => {
    const [reader, secrets] = [await open(t, new Identity()), await local.secrets()];
    await (await open(t, new Identity())).send(reader.identity.toString(), "waiting");
    const members = await reader["section"].inTurn();
    const honest = globalThis.fetch;
    let stale = members.length;
    mockFetch(t, async (url: string, request: RequestInit) => {
      if (!url.endsWith("List") || stale-- <= 0) return honest(url, request);
      const member = members.find(({ api }) => url.startsWith(`${api}/`))!;
      const { pass } = JSON.parse(new TextDecoder().decode(request.body as Uint8Array));
      const serving = base64.encode(encode(Ref, { prefix: "", generation: 0n, id: zeros }));
      const sum = [pass, "", "", serving].reduce((sum, field) => hash(Buffer.concat([hex.decode(sum), base64.decode(field)])), zeros);
      return Response.json({ serving, signature: base64.encode(hex.decode(secrets.find(({ key }) => key === member.key)!.sign(digest(network.id, "listed", Hash, sum)))) });
    });
    assert.deepEqual((await reader.mailbox()).unread.map(({ messages }) => messages), [1]);
  });

  test("a forwarder cannot end a drain early", async (t) => {
    const bob = new Identity();
    const reader = await open(t, bob, { via: local.up.nodes[3] });
    let [old, hostile] = ["", false];
    intercept(t, async (url, honest) => {
      if (!url.pathname.startsWith("/via/") || !url.pathname.endsWith("Read")) return honest();
      return alter(await honest(), (value) => {
        for (const run of value.runs ?? []) if (((old ||= run.attestation), hostile)) run.attestation = old;
        return value;
      });
    });
    await (await open(t, new Identity())).send(bob.toString(), "old");
    await (await drain(reader))[0]!.acknowledge();
    await (await open(t, new Identity())).send(bob.toString(), "new");
    hostile = true;
    setTimeout(() => (hostile = false), 5_000).unref();
    assert.deepEqual((await drain(reader)).map(text), ["new"]);
  });

  test("a drain that is cut short does not end as complete", async (t) => {
    const bob = new Identity();
    await (await open(t, new Identity())).send(bob.toString(), "waiting");
    const reader = await open(t, bob);
    intercept(t, () => Promise.reject(new Error("offline")));
    await assert.rejects(reader.receive({ untilEmpty: true, signal: AbortSignal.timeout(1_000) }).next());
  });

  test("a send ends although the store is an old copy", async (t) => {
    const [alice, bob, store, copy] = [new Identity(), new Identity().toString(), memoryStore(), memoryStore()];
    const sender = await open(t, alice, { store });
    await sender.send(bob, "1");
    for (const [name, value] of await store.load()) await copy.put(name, value);
    for (const content of ["2", "3", "4"]) await sender.send(bob, content);
    await sender.close();
    assert.match(await outcome((await open(t, alice, { store: copy })).send(bob, "after the restore"), 40), /resolved|rejected/);
  });

  test("a send ends although the store fails once", async (t) => {
    const [memory, bob] = [memoryStore(), new Identity().toString()];
    let full = false;
    const store: Store = {
      ...memory,
      async put(name, value) {
        if (full && name.startsWith("stream-") && !(full = false)) throw new Error("the disk is full");
        await memory.put(name, value);
      },
    };
    const sender = await open(t, new Identity(), { store });
    await sender.send(bob, "1");
    full = true;
    assert.match(await outcome(sender.send(bob, "2"), 20), /resolved|rejected/);
  });

  test("one member cannot hold up a send with pages of proof", async (t) => {
    const sender = await open(t, new Identity());
    let [hostile, pages] = ["", 0];
    intercept(t, async (url, honest, signal) => {
      if (url.host !== (hostile ||= url.host)) return honest();
      if (!url.pathname.endsWith("Prove")) throw new Error("no");
      await sleep(4_000, undefined, { signal });
      const proof = { links: [], trail: [], checkpoint: undefined, widen: pages++ % 2 ? "0" : "1", bases: [] };
      return Response.json({ key: base64.encode(encode(Ref, { prefix: "", generation: 999n, id: "11".repeat(32) })), proof: base64.encode(encode(Proof, proof)) });
    });
    assert.equal(await outcome(sender.send(new Identity().toString(), "hello"), 45), "resolved", `after ${pages} pages`);
  });

  test("one member cannot withhold a receipt file", async (t) => {
    const sender = await open(t, new Identity());
    const delivery = await sender.send(new Identity().toString(), "hello");
    const link = { statement: { parent: "11".repeat(32), kind: "renew", birth: 1, roots: ["11".repeat(32)], diffs: [] }, certificate: { signers: [0], joint: false, signatures: ["11".repeat(64)] } };
    // A link with an unknown parent proves nothing, and is not invalid.
    const proof = encode(Proof, { links: [link], trail: [], checkpoint: undefined, widen: undefined, bases: [] } as unknown as Proof);
    let hostile = "";
    intercept(t, async (url, honest, signal) => {
      if (!url.pathname.endsWith("Prove") || url.host !== (hostile ||= url.host)) return honest();
      return sleep(2_000, Response.json({ key: base64.encode(encode(Ref, delivery.receipt.attestation.key)), proof: base64.encode(proof) }), { signal });
    });
    assert.equal(await outcome(sender.receiptFile(delivery), 90), "resolved");
  });

  test("one member cannot hold a reader with mail that it has acknowledged", async (t) => {
    const bob = new Identity();
    const [sender, reader] = [await open(t, new Identity()), await open(t, bob)];
    let [old, hostile] = [undefined as object | undefined, undefined as string | undefined];
    intercept(t, async (url, honest, signal) => {
      if (hostile === undefined && url.pathname.endsWith("Read")) return alter(await honest(), (value) => ((old ??= value.runs?.[0]), value));
      if (hostile === undefined || url.host !== (hostile ||= url.host)) return honest();
      if (url.pathname.endsWith("Read")) return new Response(new Uint8Array(frame({ runs: Array(2_000).fill(old) })));
      return url.pathname.endsWith("Acknowledge") ? sleep(4_000, Response.json({}), { signal }) : honest();
    });
    await sender.send(bob.toString(), "old");
    await (await drain(reader))[0]!.acknowledge();
    await sender.send(bob.toString(), "new");
    hostile = "";
    assert.equal(await outcome(reader.receive().next(), 70), "resolved");
  });
});
