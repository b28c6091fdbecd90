import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64, hex } from "@scure/base";
import * as api from "../src/api.js";
import { directoryStore } from "../src/directory.js";
import { Dossier } from "../src/dossier.js";
import { Client, decode, encode, Identity, IncompleteError, InvalidError, type Mail, maxPlaintext, type Network, type Options, parseIdentity, parseNetwork, Ref, verifyReceiptFile } from "../src/index.js";
import { seal } from "../src/identity.js";
import { onlyDevice, Place, positionOf, start } from "../src/mail.js";
import { addressOf, contains } from "../src/prefix.js";
import { signedBy } from "../src/quorum.js";
import { Section } from "../src/section.js";
import { Saved } from "../src/saved.js";
import { Statement, statementDigest } from "../src/statement.js";
import { memoryStore, sortable } from "../src/store.js";
import { digest, Hash, hash, zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { readerFor, startNetwork } from "./network.js";

const text = (mail: Mail) => new TextDecoder().decode(mail.data);

/** A new identity in one half of the address space. */
function identityIn(half: "0" | "1"): Identity {
  for (;;) {
    const identity = new Identity();
    if (contains(half, identity.address)) return identity;
  }
}

async function drain(client: Client): Promise<Mail[]> {
  const all = [];
  for await (const mail of client.receive({ untilEmpty: true })) all.push(mail);
  return all;
}

/** Has the next node that is asked to do something lie: one bit of a field in its answer is flipped. */
function lieOnce(t: TestContext, method: string, field: string): void {
  const honest = globalThis.fetch;
  const lying = mockFetch(t, async (url: string, request: RequestInit) => {
    const response = await honest(url, request);
    if (!url.endsWith(method)) return response;
    lying.mock.restore();
    const flip = (_: string, opening: string, value: string) => {
      const bytes = base64.decode(value);
      bytes[bytes.length - 40]! ^= 1;
      return opening + base64.encode(bytes);
    };
    const pattern = new RegExp(`("${field}":\\s*\\[?")([^"]+)(?=")`, "g");
    const transform = new TransformStream({
      transform: (chunk, to) => to.enqueue(Buffer.from(Buffer.from(chunk).toString("latin1").replace(pattern, flip), "latin1")),
    });
    return new Response(response.body!.pipeThrough(transform));
  });
}

describe("on a live network of two sections", { timeout: 600_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(50);
    assert.equal(local.up.sections, 2);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  /** A store as a client left it that had signed some messages, and sent none. */
  async function leftWith(from: Identity, to: Identity, ...texts: string[]) {
    const store = memoryStore();
    const stream = { sender: from.key, recipient: to.address, nonce: "01".repeat(8) };
    await store.put(`stream-${to.address}-${sortable(1)}`, encode(Place, { stream, position: start }));
    let after = start;
    for (const [at, text] of texts.entries()) {
      const [data, place] = [new TextEncoder().encode(text), { stream, position: after }];
      const unsigned = { stream, after, salt: 0n, payload: await seal(network.id, place, to.key, data, from.postSeed(network.id, to.address, 0n)) };
      after = positionOf(network.id, unsigned);
      await store.put(`message-${to.address}${stream.nonce}-${sortable(at)}`, encode(Saved, [{ ...unsigned, signature: from.sign(after.hash) }]));
    }
    return store;
  }

  for (const forwarded of [false, true]) {
    test(`messages that were left in the store are sent first${forwarded ? ", through a forwarder" : ""}`, async (t) => {
      const [alice, bob] = [identityIn("0"), identityIn("1")];
      const sender = await open(t, alice, { store: await leftWith(alice, bob, "one", "two"), via: forwarded ? local.up.nodes[3] : undefined });
      await sender.send(bob.toString(), "three");
      const all = await drain(await open(t, bob));
      assert.deepEqual(all.map(text), ["one", "two", "three"]);
      assert.ok(all.every(({ encrypted }) => encrypted));
    });
  }

  test("a client that was closed is followed in its stream, and by one copy at most", async (t) => {
    const [alice, bob, store] = [identityIn("0"), identityIn("1"), memoryStore()];
    const sendOnce = async (from: typeof store, data: string) => {
      const client = await open(t, alice, { store: from });
      const { receipt } = await client.send(bob.toString(), data);
      await client.close();
      return receipt.attestation.claim.stream.nonce;
    };
    const copy = async () => {
      const clone = memoryStore();
      for (const [name, value] of await store.load()) await clone.put(name, value);
      return clone;
    };
    const nonces = new Set([await sendOnce(store, "1")]);
    const backup = await copy();
    for (const data of "2345") nonces.add(await sendOnce(store, data));
    assert.ok(nonces.size < 5, "each clean restart has opened a stream"); // a claim may time out on a busy machine
    await sendOnce(backup, "6");
    const copies = await Promise.all([..."777"].map(async (data) => sendOnce(await copy(), data)));
    assert.equal(new Set(copies).size, 3);
    assert.equal((await drain(await open(t, bob))).map(text).join(""), "123456777");
  });

  test("through a forwarder, a member's own word counts only if it is signed", async (t) => {
    const [alice, bob] = [identityIn("0"), identityIn("1")];
    const via = local.up.nodes[3];
    const troubles: string[] = [];
    const onTrouble = (error: unknown) => troubles.push(String(error));
    const [sender, reader] = [await open(t, alice, { via }), await open(t, bob, { via, onTrouble })];
    await sender.send(bob.toString(), "forwarded");
    lieOnce(t, "Read", "signature");
    assert.deepEqual((await drain(reader)).map(text), ["forwarded"]);
    assert.match(troubles.join(), /has not signed/);

    // This message is signed by nobody, so every member refuses it.
    const { section } = (await (await fetch(`${via}/lanternet.v1.NodeService/Status?encoding=json&message={}`)).json()) as any;
    const owner = identityIn(section.prefix);
    const member = api.via(local.up.nodes[4], owner.address, section.members[0].key);
    const message = { stream: { sender: owner.key, recipient: bob.address, nonce: "00".repeat(8) }, after: { number: 0n, hash: "00".repeat(32) }, payload: new Uint8Array(1), salt: 0n, signature: "00".repeat(64) };
    const hand = () => api.send(network.id, member, [message], { scope: "", heads: [], tips: [] }, t.signal).next();
    await assert.rejects(hand(), { reason: "signature" });
    lieOnce(t, "Send", "signature");
    await assert.rejects(hand(), /has not signed/);
  });

  test("a client whose clock was far ahead recovers, on the anchors' word", async (t) => {
    const [alice, bob, store] = [identityIn("0"), identityIn("1"), memoryStore()];
    const right = Date.now;
    const wrong = t.mock.method(Date, "now", () => right() + 1000 * 3_600_000);
    await assert.rejects(open(t, alice, { store }));
    wrong.mock.restore();
    await (await open(t, alice, { store })).send(bob.toString(), "hello");
  });

  test("each of two devices gets all the mail, which is dropped once both have acknowledged it", async (t) => {
    const [alice, bob] = [identityIn("0"), identityIn("1")];
    const sender = await open(t, alice);
    const [phone, laptop] = [await open(t, bob, { device: { number: 1, of: 2 } }), await open(t, bob, { device: { number: 2, of: 2 }, via: local.up.nodes[3] })];
    for (const word of ["one", "two"]) await sender.send(bob.toString(), word);
    await (await drain(phone)).at(-1)!.acknowledge();
    await sender.send(bob.toString(), "three");
    assert.deepEqual((await drain(phone)).map(text), ["three"]);
    const all = await drain(laptop);
    assert.deepEqual(all.map((mail) => [text(mail), mail.missed]), [["one", 0], ["two", 0], ["three", 0]]);
    await all.at(-1)!.acknowledge();
    while ((await laptop.mailbox()).unread[0]!.messages !== 1) await sleep(200);
    // A reader that is not listed takes the two devices' word together for what it has missed.
    const late = await drain(await open(t, bob));
    assert.ok(late.map(text).join() === "three" ? late[0]!.missed === 2 : late.length === 3);
  });

  test("discard waits for its predicate, and reports the predicate's error", async (t) => {
    const [pest, friend, bob] = [identityIn("0"), identityIn("0"), identityIn("1")];
    for (const from of [pest, friend]) await (await open(t, from)).send(bob.toString(), from === friend ? "hello" : "spam");
    const reader = await open(t, bob);
    await assert.rejects(reader.discard(pest.toString() as never), TypeError);
    await assert.rejects(reader.discard(() => Promise.reject(new Error("no list"))), /no list/);
    await reader.discard(async (from) => from === pest.toString());
    assert.ok((await drain(reader)).map(text).includes("hello"));
  });

  test("a reply is found by either spelling of its letter's ID", async (t) => {
    const [alice, bob] = [identityIn("0"), identityIn("1")];
    const asker = await open(t, alice);
    const id = (await asker.post(bob.toString(), "question")).id.toUpperCase();
    await (await open(t, bob)).post(alice.toString(), "answer", { answers: id });
    assert.equal((await asker.awaitReply(bob.toString(), id)).envelope?.answers, id.toLowerCase());
  });

  test("a wait opens no earlier answer again", async (t) => {
    const [alice, bob] = [await open(t, identityIn("0")), await open(t, identityIn("1"))];
    const opened = t.mock.method(alice.identity, "open");
    for (let count = 1; count <= 12; count++) {
      const answers = String(count).padStart(64, "0");
      await bob.post(alice.identity.toString(), `${count}`, { answers });
      assert.equal(new TextDecoder().decode((await alice.awaitReply(bob.identity.toString(), answers)).data), `${count}`);
    }
    assert.ok(opened.mock.callCount() <= 24, `12 answers are opened ${opened.mock.callCount()} times`);
  });

  test("a recipient blocks a sender, and discards mail that it has not read", async (t) => {
    const [pest, stranger, friend, bob] = [identityIn("0"), identityIn("0"), identityIn("0"), identityIn("1")];
    for (const from of [pest, stranger, friend]) await (await open(t, from)).send(bob.toString(), from === friend ? "hello" : "spam");
    const reader = await open(t, bob);
    await reader.block(pest.toString());
    await reader.allow(friend.toString());
    await reader.discard((from) => from === stranger.toString());
    const settled = async (want: object) => {
      while (JSON.stringify(await reader.mailbox()) !== JSON.stringify(want)) await sleep(200);
    };
    const unread = [{ from: friend.toString(), messages: 1, bytes: 257 }];
    await settled({ unread, blocked: [pest.toString()], allowed: [friend.toString()] });
    await (await open(t, pest)).send(bob.toString(), "before its section has heard");
    const [hello, ...more] = await drain(reader);
    assert.deepEqual([text(hello!), more, reader.heldBack, await reader.allows(hello!)], ["hello", [], 1, true]);
    await reader.reset(pest.toString());
    const waited = (await drain(reader)).find((mail) => text(mail) === "before its section has heard");
    assert.equal(await reader.allows(waited!), false);
    await reader.discard((from) => from === pest.toString());
    await settled({ unread, blocked: [], allowed: [friend.toString()] });
  });

  test("a follower heeds a block that is made meanwhile", async (t) => {
    const [pest, bob] = [await open(t, identityIn("0")), identityIn("1")];
    const [reader, ruler] = [await open(t, bob), await open(t, bob)];
    const reading = reader.receive();
    await pest.send(bob.toString(), "1");
    assert.equal(text((await reading.next()).value!), "1");
    const next = reading.next();
    await ruler.block(pest.identity.toString());
    await pest.send(bob.toString(), "2");
    while (reader.heldBack === 0) assert.equal(await Promise.race([next, sleep(20)]), undefined);
    await ruler.reset(pest.identity.toString());
    assert.equal(text((await next).value!), "2");
    await reading.return();
  });

  test("rules that are made at once do not undo each other", async (t) => {
    const [pest, bob] = [identityIn("0").toString(), identityIn("1")];
    const readers = await Promise.all([open(t, bob), open(t, bob)]);
    for (let round = 0; round < 3; round++) {
      await Promise.all(readers.map((reader) => reader.block(pest)));
      assert.deepEqual(await readers[0].mailbox(), { unread: [], blocked: [pest], allowed: [] });
      await Promise.all(readers.map((reader) => reader.allow(pest)));
      assert.deepEqual(await readers[0].mailbox(), { unread: [], blocked: [], allowed: [pest] });
    }
  });

  test("a second device is told of the mail that the first has acknowledged", async (t) => {
    const bob = identityIn("1");
    const [sender, phone, laptop] = [await open(t, identityIn("0")), await open(t, bob), await open(t, bob)];
    await sender.send(bob.toString(), "1");
    await (await drain(laptop))[0]!.acknowledge();
    for (const content of ["2", "3", "4", "5"]) await sender.send(bob.toString(), content);
    await (await drain(phone)).find((mail) => text(mail) === "3")!.acknowledge();
    // The acknowledgement takes a moment to reach every member.
    let read;
    while ((read = await drain(laptop)).length > 2) await sleep(100);
    assert.deepEqual(read.map((mail) => [text(mail), mail.missed]), [["4", 2], ["5", 0]]);
  });

  async function open(t: TestContext, identity: Identity, options: Partial<Options> = {}): Promise<Client> {
    // A client never gives up, so if it and the honest nodes disagree on the protocol, the test has to.
    let refused = 0;
    const onTrouble = (error: unknown) => {
      t.diagnostic(String(error));
      options.onTrouble?.(error);
      if (error instanceof InvalidError && ++refused === 10) void client.close();
    };
    const client: Client = await Client.open({ network, identity, ...readerFor(options), ...options, onTrouble });
    t.after(() => client.close());
    return client;
  }

  /** An identity of the Go client, and a client of ours in the other section. */
  async function couple(t: TestContext, name: string): Promise<[string, Client]> {
    const [{ identity }] = await local.go("keygen", name);
    return [identity, await open(t, identityIn(contains("0", addressOf(parseIdentity(identity))) ? "1" : "0"))];
  }

  test("the Go client reads what this one sends", async (t) => {
    const [gopher, client] = await couple(t, "reader");
    const texts = ["", "x".repeat(maxPlaintext), ...Array.from({ length: 100 }, (_, n) => `message ${n}`)];
    const deliveries = await Promise.all(texts.map((text) => client.send(gopher, text)));
    await client.send(gopher, "in the clear", { raw: true });
    assert.deepEqual(deliveries.map(({ receipt }) => Number(receipt.message.number)), texts.map((_, n) => n + 1));
    assert.ok(deliveries[0]!.path.every(({ prefix }) => /^[01]$/.test(prefix)) && deliveries[0]!.path.length > 0);

    const read = await local.go("recv", "reader", "--drain");
    assert.deepEqual(
      read.map(({ from, text, encrypted }) => [from, text ?? "", encrypted]),
      [...texts.map((text) => [`${client.identity}`, text, true]), [`${client.identity}`, "in the clear", false]],
    );
    await assert.rejects(client.send(gopher, "x".repeat(maxPlaintext + 1)), InvalidError);
  });

  test("this one reads what the Go client sends, as it arrives", async (t) => {
    const [gopher, client] = await couple(t, "writer");
    const mailbox = client.receive();
    for (const [words, ...flags] of [["hello"], ["in the clear", "--raw"]]) {
      const [{ value: mail }] = await Promise.all([mailbox.next(), local.go("send", `${client.identity}`, words!, "--as", "writer", ...flags)]);
      assert.deepEqual([mail!.from, text(mail!), mail!.encrypted], [gopher, words, flags.length === 0]);
    }
    await mailbox.return();
  });

  test("each client reads the other's receipt files", async (t) => {
    const [gopher, client] = await couple(t, "witness");
    const [ours, theirs, invoice] = ["ours.json", "theirs.json", "invoice"].map((name) => join(local.dir, name)) as [string, string, string];
    const [to, payload] = [`${client.identity}`, "invoice 17"];
    await writeFile(invoice, payload);
    for (const raw of [false, true]) {
      await writeFile(ours, await client.receiptFile(await client.send(gopher, payload, { raw })));
      assert.equal((await local.go("verify", ours, "--to", gopher, "--payload", invoice))[0].sender, to);
      await assert.rejects(local.go("verify", ours, "--to", gopher, "--payload", ours), /other content/);

      await local.go("send", to, payload, "--as", "witness", "--receipt", theirs, `--raw=${raw}`);
      const file = await readFile(theirs, "utf8");
      const { from, expiry, recorded } = await verifyReceiptFile(network, file, { to, payload });
      assert.deepEqual(recorded, new Date((await local.go("verify", theirs))[0].recorded_by));
      assert.ok((await local.go("verify", ours))[0].recorded_by);
      assert.equal(from, gopher);
      await assert.rejects(verifyReceiptFile(network, file, { to, payload: "invoice 18" }), /other content/);
      await assert.rejects(verifyReceiptFile(network, file, { to: gopher }), /another recipient/);
      await assert.rejects(verifyReceiptFile(network, file, { existedBy: expiry }), /expired/);

      const forged = (change: (dossier: Dossier) => void) => {
        const outer = JSON.parse(file);
        const dossier = decode(Dossier, base64.decode(outer.dossier));
        change(dossier);
        return verifyReceiptFile(network, JSON.stringify({ ...outer, dossier: base64.encode(encode(Dossier, dossier)) }));
      };
      await assert.rejects(forged(({ pages }) => pages.forEach((page) => (page.checkpoint = undefined))), /no checkpoint/);
      await assert.rejects(forged(({ receipt }) => receipt!.message.number++), /other messages/);
      await assert.rejects(forged(({ receipt }) => (receipt!.attestation.claim.full = true)), /signature/);
    }
  });

  test("writing to many recipients at once gives no warning", async (t) => {
    const warned = t.mock.method(process, "emitWarning");
    const alice = await open(t, identityIn("0"));
    await Promise.all(Array.from({ length: 20 }, () => alice.send(`${new Identity()}`, "hello")));
    assert.deepEqual(warned.mock.calls.map(({ arguments: [warning] }) => String(warning)), []);
  });

  test("acknowledgements in quick succession share calls, and closing passes on the last", async (t) => {
    const [alice, bob] = [await open(t, identityIn("0")), await open(t, identityIn("1"))];
    await Promise.all([...Array(20).keys()].map((n) => alice.send(`${bob.identity}`, `${n}`)));
    const letters = await drain(bob);
    const calls = t.mock.method(globalThis, "fetch");
    for (const mail of letters) await mail.acknowledge();
    await bob.close();
    assert.ok(calls.mock.calls.filter(({ arguments: [url] }) => String(url).endsWith("/Acknowledge")).length <= 2);
    calls.mock.restore();
    const forgetful = await open(t, bob.identity);
    while ((await drain(forgetful)).length > 0) await sleep(100);
  });

  test("mail stays until it is acknowledged", async (t) => {
    const [alice, bob] = [await open(t, identityIn("0")), await open(t, identityIn("1"))];
    for (const words of ["one", "two", "three"]) await alice.send(`${bob.identity}`, words);
    const mail = await drain(bob);
    assert.deepEqual(mail.map(text), ["one", "two", "three"]);
    await mail[1]!.acknowledge();
    assert.deepEqual((await drain(bob)).map(text), ["three"]);
    // A reader with no memory may be served the rest again, until the acknowledgement has reached every member.
    const forgetful = await open(t, bob.identity);
    while ((await drain(forgetful)).map(text).join() !== "three");
  });

  test("a client that stopped with mail unsent goes on from its store", async (t) => {
    const [identity, bob] = [identityIn("0"), await open(t, identityIn("1"))];
    const store = directoryStore(join(local.dir, "store"));
    const first = await open(t, identity, { store });
    await first.send(`${bob.identity}`, "before");
    const outage = mockFetch(t, () => Promise.reject(new Error("offline")));
    await Promise.all([assert.rejects(first.send(`${bob.identity}`, "during"), /closed/), first.close()]);
    outage.mock.restore();

    const second = await open(t, identity, { store });
    const { receipt } = await second.send(`${bob.identity}`, "after");
    assert.equal(receipt.message.number, 1n); // of a new stream
    assert.deepEqual((await drain(bob)).map(text), ["before", "during", "after"]);
    await assert.rejects(Client.open({ network, identity: new Identity(), store }), /another identity/);
  });

  test("a forged receipt and altered mail are refused, and another member is asked", async (t) => {
    const troubles: unknown[] = [];
    const onTrouble = (error: unknown) => error instanceof InvalidError && troubles.push(error.message);
    const [alice, bob] = [await open(t, identityIn("0"), { onTrouble }), await open(t, identityIn("1"), { onTrouble })];
    lieOnce(t, "Send", "attestation");
    await alice.send(`${bob.identity}`, "genuine");
    assert.match(String(troubles.pop()), /the (joint signature|signature of seat \d+) is wrong/);
    // The first member asked may not have the message yet, and then has nothing to lie about.
    while (troubles.length === 0) {
      lieOnce(t, "Read", "messages");
      assert.deepEqual((await drain(bob)).map(text), ["genuine"]);
    }
    assert.deepEqual(troubles, ["a message is not signed by its sender"]);
  });

  test("the sibling is asked too, but only once the section has asked to merge", async (t) => {
    const [honest, sibling] = [globalThis.fetch, "http://sibling.invalid"];
    let asked = 0;
    mockFetch(t, async (url: string, request: RequestInit) => {
      if (url.startsWith(sibling)) throw new Error(`asked ${++asked} times`);
      return Response.json({ ...((await (await honest(url, request)).json()) as object), sibling: [sibling] });
    });
    const { address } = identityIn("0");
    const section = new Section({ network, address, store: memoryStore(), nodes: [], onTrouble() {}, closed: t.signal }, new Map());
    await section.find();
    assert.equal(asked, 0);
    const asking = { ...section.verifier.home, pledge: { digest: address, absorbs: false } };
    t.mock.getter(section.verifier, "home", () => asking);
    await section.find();
    assert.equal(asked, 1);
  });

  test("a follower can check the statements that its member passes on", async (t) => {
    const bob = await open(t, identityIn("1"));
    const [section, ended] = [bob["section"], new AbortController()];
    const member = await section.member();
    const subscription = { recipient: bob.identity.address, device: onlyDevice, pass: bob["inbox"]["pass"](member.key) };
    const said = await new Promise<Statement>((resolve, reject) => {
      const stated = (bytes: Uint8Array) => resolve(decode(Statement, bytes));
      const events = api.read(network.id, member, subscription.pass, ended.signal, onlyDevice, [], undefined, stated);
      events.next().then(() => events.next()).catch(reject);
    });
    ended.abort();
    assert.ok(said.empty && said.member !== member.key);
    assert.ok(signedBy(said.member, statementDigest(network, subscription, said), said.signature));
  });

  test("members that lack mail cannot end a drain while they are short of a quorum", async (t) => {
    const troubles: unknown[] = [];
    const [alice, bob] = [await open(t, identityIn("0")), await open(t, identityIn("1"), { onTrouble: (error) => troubles.push(error) })];
    await alice.send(`${bob.identity}`, "held by few");
    const secrets = await local.secrets();
    const seats = (await local.map("look")).sections[1].members.length;
    const lacking = new Set<string>();
    const honest = globalThis.fetch;
    mockFetch(t, async (url: string, request: RequestInit) => {
      if (!url.endsWith("Read")) return honest(url, request);
      if (lacking.size < Math.floor((2 * seats) / 3)) lacking.add(url);
      if (!lacking.has(url)) return sleep(2_000).then(() => honest(url, request));
      // The member signs that it has nothing, under the present key.
      const { pass, seen, device } = JSON.parse(Buffer.from((request.body as Uint8Array).subarray(5)).toString());
      const { key } = bob["section"].members().find(({ api }) => url.startsWith(`${api}/`))!;
      const serving = base64.encode(encode(Ref, bob["section"].verifier.home));
      const sum = [pass, seen, device, serving].reduce((sum, field) => hash(Buffer.concat([hex.decode(sum), base64.decode(field)])), zeros);
      const signature = secrets.find((secret) => secret.key === key)!.sign(digest(network.id, "caught-up", Hash, sum));
      const json = Buffer.from(JSON.stringify({ caughtUp: true, serving, signature: base64.encode(hex.decode(signature)) }));
      return new Response(Uint8Array.of(0, 0, 0, json.length >> 8, json.length & 255, ...json));
    });
    assert.deepEqual((await drain(bob)).map(text), ["held by few"]);
    assert.doesNotMatch(troubles.join(), /has not signed/);
  });

  test("mail is salvaged from three restarted survivors, and attested once the rest are back", async (t) => {
    const identity = identityIn("1");
    const alice = await open(t, identityIn("0"));
    for (const words of ["1", "2", "3"]) await alice.send(`${identity}`, words);
    const members = (await local.map("look")).sections[1].members.map(({ id }: any) => id).filter((id: number) => id !== 0);
    const bob = await open(t, identity, { salvage: true });
    assert.deepEqual((await drain(bob)).map(({ proof }) => proof), ["section", "section", "section"]);
    await local.map("kill", members);
    await local.map("restart", members.slice(0, 3));

    const salvaged: Mail[] = [];
    const newcomer = await open(t, identity, { salvage: true });
    await assert.rejects(async () => {
      for await (const mail of newcomer.receive({ untilEmpty: true })) salvaged.push(mail);
    }, IncompleteError);
    assert.deepEqual(salvaged.map((mail) => `${text(mail)} by ${mail.proof}`), ["1 by sender", "2 by sender", "3 by sender"]);
    await salvaged[2]!.acknowledge();

    await local.map("restart", members.slice(3));
    assert.deepEqual((await drain(newcomer)).map((mail) => `${text(mail)} by ${mail.proof}`), ["1 by section", "2 by section", "3 by section"]);
  });

  // This reshapes the network, so it comes last.
  test("mail arrives once and in order while members die, and the sections merge and split", async (t) => {
    const [alice, bob] = [await open(t, identityIn("0")), await open(t, identityIn("1"))];
    const sent: string[] = [];
    const read: string[] = [];
    const reading = (async () => {
      for await (const mail of bob.receive()) {
        await mail.acknowledge();
        if (text(mail) === "the end") return;
        read.push(text(mail));
      }
    })();
    async function sendUntil(reached: (sections: any[]) => boolean, meanwhile = async () => {}): Promise<void> {
      do {
        const texts = [0, 1, 2].map((n) => `message ${sent.length + n}`);
        sent.push(...texts);
        await Promise.all([meanwhile(), ...texts.map((words) => alice.send(`${bob.identity}`, words))]);
      } while (!reached((await local.map("look")).sections));
    }
    const { sections } = await local.map("look");
    const ids = (nodes: any[]) => nodes.map(({ id }) => id);

    // Each client's own member is among the dead, unless it is the anchor, which newcomers need.
    const calls = t.mock.method(globalThis, "fetch");
    await sendUntil(() => ["/Send", "/Acknowledge"].every((method) => calls.mock.calls.some(({ arguments: [url] }) => String(url).endsWith(method))));
    const used = calls.mock.calls.map(({ arguments: [url] }) => String(url)).filter((url) => /Send$|Acknowledge$/.test(url));
    calls.mock.restore();
    const dead = ids(sections.flatMap(({ members }: any) => members).filter(({ id, api }: any) => id !== 0 && used.some((url) => url.startsWith(`${api}/`))));
    await sendUntil(() => true, () => local.map("kill", dead));
    await sendUntil(() => true, () => local.map("restart", dead));

    sent.push("before the merge");
    const early = await alice.send(`${bob.identity}`, "before the merge");
    const leaving = local.map("leave", ids(sections[1].members).filter((id) => id !== 0 && !dead.includes(id)).slice(0, 6));
    await sendUntil((sections) => sections.length === 1);
    await leaving;
    await sendUntil((sections) => sections.length === 2, async () => {
      if ((await local.map("look")).outside.length < 3) await local.map("add");
    });
    await alice.send(`${bob.identity}`, "the end");
    await reading;
    assert.deepEqual(read, sent);
    t.diagnostic(`${sent.length} messages`);

    // A receipt's file takes the other half's key, and not its chain.
    const file = await alice.receiptFile(early);
    const { pages } = decode(Dossier, base64.decode(JSON.parse(file).dossier));
    assert.deepEqual([...new Set(pages.flatMap(({ bases }) => bases.map(({ key }) => key.prefix)))], ["0"]);
    await verifyReceiptFile(network, file, { existedBy: new Date(0) });

    // A newcomer verifies the chain through the merge, from the first key.
    await (await open(t, identityIn("0"))).send(`${bob.identity}`, "hello");
  });

  test("a client with the founding file follows a revision that retires it", async (t) => {
    const [draft, offline] = [join(local.dir, "revision.json"), join(local.dir, "network", "offline.key")];
    const member = (await local.map("look")).sections[0].members[0].api;
    const [carol, dave] = await couple(t, "early");
    const early = await dave.receiptFile(await dave.send(carol, "hello"));
    await local.operate("revise", "--network", join(local.dir, "network", "network.json"), "--file", draft, "--overlap", "0s");
    await local.operate("sign", draft, "--key", offline, "--yes");
    await local.operate("publish", draft, "--node", member);
    for (const { api } of (await local.map("look")).sections.flatMap(({ members }: any) => members)) {
      const held = async () => (await (await fetch(`${api}/lanternet.v1.NodeService/Network`, { method: "POST", headers: { "content-type": "application/json" }, body: "{}" })).json()) as any;
      while (parseNetwork((await held()).file).revisions.length < 2) await sleep(200);
    }
    const [bob, alice] = await couple(t, "revised");
    const file = await alice.receiptFile(await alice.send(bob, "hello"));
    assert.equal(decode(Dossier, base64.decode(JSON.parse(file).dossier)).revisions.length, 1);
    await verifyReceiptFile(network, file);
    await writeFile(join(local.dir, "revised.json"), file);
    await local.go("verify", join(local.dir, "revised.json"));

    // That revision has sealed the earlier file's stamp, and anyone can fetch the seal.
    const claimed = { to: carol, payload: "hello", existedBy: new Date("2100-01-01") };
    await assert.rejects(verifyReceiptFile(network, early, claimed), /expired/);
    const sealed = await alice.stamp(early);
    assert.ok((await verifyReceiptFile(network, sealed, claimed)).sealed);
    await writeFile(join(local.dir, "sealed.json"), sealed);
    assert.ok((await local.go("verify", join(local.dir, "sealed.json")))[0].sealed);
  });
});
