// The order of a sender's streams, and acknowledgements that last: first the rules alone, and then on a live network.

import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type SignedRank, streamID, type Word } from "../src/mail.js";
import { Client, Identity, type Mail, memoryStore, type Network, type Options, parseNetwork, type Store, verifyReceiptFile } from "../src/index.js";
import { RefusedError } from "../src/api.js";
import { isLift } from "../src/guess.js";
import { History } from "../src/history.js";
import { tallyAcknowledged, tallyPast } from "../src/marks.js";
import { Order } from "../src/order.js";
import { tallyCleared } from "../src/rankcheck.js";
import { zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { readerFor, startNetwork } from "./network.js";

const roster = ["a", "b", "c", "d", "e", "f", "g"];
const streamOf = (nonce: number) => ({ sender: zeros, recipient: zeros, nonce: nonce.toString(16).padStart(16, "0") });
const saying = (word: Partial<Word>) => ({ past: { top: undefined, own: false }, pending: [], acknowledged: [], ...word }) as Word;

const history = { signed: (top?: SignedRank) => top?.signature !== "forged" };
const topOf = (rank: bigint, signature = "") => ({ top: { rank, hash: zeros, signature }, own: false });

test("a rank needs a quorum whose earlier mail has its receipts", () => {
  const tally = tallyPast(roster, streamOf(9), history);
  const past = topOf(2n);
  const holding = (released: bigint, head: bigint) => saying({ past, pending: [{ nonce: streamOf(1).nonce, released, head }] });
  assert.equal(tally("a", saying({})), undefined);
  assert.equal(tally("b", saying({ past: topOf(99n, "forged") })), undefined);
  for (const member of "cde") assert.equal(tally(member, saying({ past })), undefined);
  assert.equal(tally("g", holding(1n, 3n)), undefined);
  assert.equal(tally("g", holding(2n, 5n)), undefined);
  assert.deepEqual(tally("g", holding(3n, 8n)), { top: 2n, unanimous: false, own: false }); // what came later is another client's
});

test("a further question about a rank waits only for a member that holds the message itself", () => {
  const tally = tallyPast(roster, streamOf(9), history, true);
  const holding = (stream: number) => saying({ past: topOf(2n), pending: [{ nonce: streamOf(stream).nonce, released: 0n, head: 1n }] });
  for (const member of "abcd") assert.equal(tally(member, holding(1)), undefined);
  assert.equal(tally("e", holding(9)), undefined);
  assert.deepEqual(tally("f", holding(1)), { top: 2n, unanimous: true, own: false });
});

test("a third can neither clear a rank that is too low, nor fail one that is high enough", () => {
  const outcome = (ranks: number[]) => {
    const tally = tallyCleared(roster, 5n, ["aa", "bb"]);
    return ranks.map((rank, at) => tally(roster[at % 7]!, saying({ past: topOf(BigInt(rank)) }))).find((count) => count !== undefined);
  };
  assert.equal(outcome([0, 0, 0, 0, 9, 9, 9]), 0);
  assert.equal(outcome([9, 9, 0, 0, 0, 0, 5]), 2);
});

test("a third can neither hide mail as acknowledged, nor bring back what was confirmed", () => {
  const outcome = (numbers: number[]) => {
    const tally = tallyAcknowledged(roster, 1);
    return numbers.map((number, at) => tally(roster[at]!, saying({ acknowledged: [BigInt(number)] }))).find(Boolean);
  };
  assert.deepEqual(outcome([99, 99, 0, 0, 0, 0, 0]), [0n]);
  assert.deepEqual(outcome([0, 0, 0, 0, 4, 4, 4]), [4n]);
});

test("words that are passed on out of order give no low rank", () => {
  const tally = tallyPast(roster, streamOf(9), history);
  const later = saying({ past: topOf(1n) });
  for (const member of "cde") assert.equal(tally(member, later), undefined);
  for (const member of "cdefg") assert.equal(tally(member, saying({ pending: [{ nonce: streamOf(1).nonce, released: 0n, head: 1n }] })), undefined);
  for (const member of "ab") assert.equal(tally(member, saying({})), undefined);
  assert.equal([..."cdefg"].map((member) => tally(member, later)).at(-1)?.top, 1n);
});

test("the same word from a quorum is enough for a reader, whatever liars have said before", () => {
  const tally = tallyAcknowledged(roster, 1);
  for (const member of "ab") tally(member, saying({ acknowledged: [99n] }));
  assert.deepEqual([..."abcde"].map((member) => tally(member, saying({ acknowledged: [4n] }))).at(-1), [4n]);
});

test("a reader holds little of the mail that waits its turn", () => {
  const lengths = [1, 20, 300, 20, 20, 20, 20, 20, 20, 20, 20, 300, 1];
  const [order, data, read] = [new Order([]), new Uint8Array(65_000), [] as string[]];
  let taken = 0;
  for (let drains = 0; drains === 0 || order.stuck; drains++) {
    assert.ok(drains < 6);
    order.age();
    for (const rank of [...lengths.keys()].reverse()) {
      const stream = streamOf(rank);
      order.recalled.set(streamID(stream), 0n);
      for (let number = order.verified(streamID(stream)).number + 1n; number <= lengths[rank]!; number++, taken++) {
        for (const _ of order.take({ data, place: { stream, position: { number, hash: zeros } } } as Mail, number === 1n ? BigInt(rank) : 0n)) read.push(`${rank}.${number}`);
      }
    }
    for (const { place, missed } of order.drained()) read.push(`${parseInt(place.stream.nonce, 16)}.${place.position.number + BigInt(missed)}`);
  }
  assert.deepEqual(read, lengths.flatMap((length, rank) => Array.from({ length }, (_, at) => `${rank}.${at + 1}`)));
  assert.ok(taken - read.length >= read.length - (16 << 20) / data.length, "what it was not served again, it has held");
});

for (const firstIsRead of [false, true]) {
  test(`a file is read by the rank of its first part, which ${firstIsRead ? "has been read" : "waits too"}`, () => {
    const [order, read] = [new Order([]), [] as string[]];
    const note = (all: Iterable<Mail>) => [...all].forEach(({ place }) => read.push(`${parseInt(place.stream.nonce, 16)}.${place.position.number}`));
    const take = (nonce: number, number: bigint, rank: bigint) => {
      order.recalled.set(streamID(streamOf(nonce)), 0n);
      note(order.take({ data: new Uint8Array(32_000), place: { stream: streamOf(nonce), position: { number, hash: zeros } } } as Mail, rank, undefined, BigInt(nonce)));
    };
    const drain = () => (order.age(), note(order.drained()));
    take(1, 1n, 10n);
    if (firstIsRead) drain();
    take(2, 1n, 20n);
    take(1, 2n, 30n);
    drain();
    assert.deepEqual(read, ["1.1", "1.2", "2.1"]);
  });
}

test("a stream's flights wait for what a member has left out, also beyond what a reader holds", () => {
  for (const size of [1, 5 << 20]) {
    const [order, data, read] = [new Order([]), new Uint8Array(size), [] as string[]];
    // The stream, number and rank of each message, in the order of sending.
    const sent = [[0, 1, 0], [1, 1, 1], [0, 2, 2], [0, 3, 0], [2, 1, 2], [3, 1, 3], [0, 4, 4], [4, 1, 4], [0, 5, 5]] as const;
    const note = ({ place: { stream, position } }: Mail) => read.push(`${Number(stream.nonce)},${position.number}`);
    const serve = (nonce: number) => {
      for (const [, number, rank] of sent.filter(([of]) => of === nonce)) {
        const place = { stream: streamOf(nonce), position: { number: BigInt(number), hash: zeros } };
        if (number > order.verified(streamID(place.stream)).number) [...order.take({ place, data } as Mail, BigInt(rank))].forEach(note);
      }
    };
    serve(0);
    for (let drains = 0; order.stuck; drains++) {
      assert.ok(drains < 9);
      order.age();
      [0, 4, 3, 2, 1].forEach(serve);
      [...order.drained()].forEach(note);
    }
    order.age();
    serve(0);
    assert.deepEqual(read, sent.map(([nonce, number]) => `${nonce},${number}`));
  }
});

test("a drain that a stranger keeps going passes over its mail, and then hands out the other senders'", (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const order = new Order([]);
  const [waiting, busy, later] = [streamOf(1), ...[2, 3].map((nonce) => ({ ...streamOf(nonce), sender: "11".repeat(32) }))];
  const take = (stream = busy!, rank = 0n) => {
    const position = { number: order.verified(streamID(stream)).number + 1n, hash: zeros };
    return [...order.take({ data: new Uint8Array(), place: { stream, position } } as Mail, rank)].map(({ place }) => place.position.number);
  };
  assert.deepEqual([take(waiting, 1n), take(later, 1n)], [[], []]);
  order.age();
  assert.deepEqual(take(), [1n]);
  t.mock.timers.tick(10_000);
  assert.deepEqual([take(), take()], [[], []]);
  assert.deepEqual([...order.drained()].map(({ place }) => place.stream), [waiting]);
  order.age();
  assert.deepEqual(take(), [2n]);
  assert.deepEqual([...order.drained()].map(({ place }) => place.stream), [later]);
});

describe("across restarts", { timeout: 600_000 }, () => {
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

  async function drain(client: Client): Promise<Mail[]> {
    const all = [];
    for await (const mail of client.receive({ untilEmpty: true })) all.push(mail);
    return all;
  }

  const text = (mail: Mail) => new TextDecoder().decode(mail.data);

  /** Returns a store, and a copy that stops following it at the first message that it has saved so many times. */
  function copiedAt(saves: number): [Store, Store] {
    const [store, copy] = [memoryStore(), memoryStore()];
    const put = async (name: string, value: Uint8Array) => {
      for (const each of saves > 0 ? [store, copy] : [store]) await each.put(name, value);
      if (name.startsWith("message-")) saves--;
    };
    return [{ ...store, put }, copy];
  }

  test("mail is read in its sender's order, with kept, restored or no state", async (t) => {
    const [alice, bob, store, copy] = [new Identity(), new Identity(), memoryStore(), memoryStore()];
    const texts = ["1", "pay", "pay", "4", "5", "6", "7", "8"];
    const following = (await open(t, bob)).receive({ signal: t.signal });
    for (const [at, state] of [store, store, copy, undefined, store, undefined, undefined, copy].entries()) {
      const sender = await open(t, alice, state && { store: state });
      await sender.send(bob.toString(), texts[at]!);
      await sender.close();
      if (at === 0) for (const [name, value] of await store.load()) await copy.put(name, value);
    }
    const all = await drain(await open(t, bob));
    assert.deepEqual(all.map(text), texts);
    assert.ok(all.every(({ missed, unchecked }) => missed === 0 && !unchecked));
    for (const wanted of texts) assert.equal(text((await following.next()).value!), wanted);
  });

  test("a client that lasts and one-offs are read in the order of their turns", async (t) => {
    const [alice, bob, script] = [new Identity(), new Identity(), [..."GoGoooGGoG"]];
    const [lasting, reader] = [await open(t, alice), await open(t, bob)];
    const texts = script.map((_, at) => String(at));
    const following = (async () => {
      const read = [];
      for await (const mail of reader.receive({ signal: t.signal })) if (read.push(text(mail)) === texts.length) break;
      return read;
    })();
    for (const [at, who] of script.entries()) await (who === "G" ? lasting : await open(t, alice)).send(`${bob}`, texts[at]!);
    assert.deepEqual(await following, texts);
    const all = await drain(reader);
    assert.deepEqual(all.map(text), texts);
    await all[3]!.acknowledge();
    assert.deepEqual((await drain(reader)).map(text), texts.slice(4));
  });

  test("mail that was acknowledged and flushed does not come again, even to a reader with no store", async (t) => {
    const [alice, bob] = [new Identity(), new Identity()];
    for (const round of ["1", "2", "3"]) {
      for (const part of "ab") await (await open(t, alice)).send(bob.toString(), round + part);
      const reader = await open(t, bob);
      const all = await drain(reader);
      assert.deepEqual(all.map(text), [`${round}a`, `${round}b`]);
      assert.equal(all[0]!.missed, 2 * (Number(round) - 1));
      await all[1]!.acknowledge(); // which covers the sender's earlier stream
      await reader.flush();
    }
  });

  test("a reader is told of all that another has taken, even if no more comes", async (t) => {
    const [alice, bob] = [new Identity(), new Identity()];
    const [sender, phone, laptop] = [await open(t, alice), await open(t, bob), await open(t, bob)];
    for (const reader of [laptop, phone]) {
      await sender.send(bob.toString(), "early");
      await (await drain(reader)).at(-1)!.acknowledge();
      await reader.flush();
    }
    assert.deepEqual([await drain(laptop), await laptop.missed(), await phone.missed()], [[], 1, 1]);
    await (await open(t, alice)).send(bob.toString(), "late");
    const [late] = await drain(laptop);
    await late!.acknowledge();
    assert.deepEqual([late!.missed, await laptop.missed()], [1, 1]);
  });

  for (const taken of [0, 2]) {
    test(`what is acknowledged after the next reading has begun is not missed, beside ${taken} that are`, async (t) => {
      const [alice, bob] = [new Identity(), new Identity()];
      const [sender, phone, laptop] = [await open(t, alice), await open(t, bob), await open(t, bob)];
      for (let sent = 0; sent < taken; sent++) await sender.send(bob.toString(), "taken");
      await (await drain(phone)).at(-1)?.acknowledge();
      await phone.flush();
      for (const each of "12") await sender.send(bob.toString(), each);
      const had = await drain(laptop);
      assert.deepEqual(had.map(({ missed }) => missed), [taken, 0]);
      let release!: () => void;
      const [honest, released] = [globalThis.fetch, new Promise<void>((resolve) => (release = resolve))];
      mockFetch(t, async (url: string, request: RequestInit) => {
        if (url.endsWith("Read")) await released;
        return honest(url, request);
      });
      const reading = drain(laptop);
      await had[1]!.acknowledge();
      await laptop.flush();
      await sender.send(bob.toString(), "3");
      release();
      const later = await reading;
      assert.deepEqual(later.map((mail) => [text(mail), mail.missed]), [["3", 0]]);
      await later[0]!.acknowledge();
      await laptop.flush();
      assert.equal(await laptop.missed(), taken);
    });
  }

  test("a reading hands out nothing that has been acknowledged through an earlier one", async (t) => {
    const [alice, bob] = [new Identity(), new Identity()];
    for (const texts of ["12", "34"]) {
      const sender = await open(t, alice);
      for (const each of texts) await sender.send(bob.toString(), each);
    }
    const reader = await open(t, bob);
    const [had, reading, rest] = [await drain(reader), reader.receive({ untilEmpty: true }), [] as [string, number][]];
    assert.equal(text((await reading.next()).value!), "1");
    await had[2]!.acknowledge();
    await reader.flush();
    for await (const mail of reading) rest.push([text(mail), mail.missed]);
    assert.deepEqual(rest, [["4", 0]]);
  });

  for (const untilEmpty of [true, false]) {
    test(`mail that is discarded in the hands of a ${untilEmpty ? "drain" : "follower"} is had or missed, and not both`, async (t) => {
      const bob = new Identity();
      const [sender, reader, other] = [await open(t, new Identity()), await open(t, bob), await open(t, bob)];
      for (const each of "123") await sender.send(bob.toString(), each);
      const reading = reader.receive({ untilEmpty });
      assert.equal(text((await reading.next()).value!), "1");
      await other.discard(() => true);
      assert.equal(await reader.missed(), 2);
      await sender.send(bob.toString(), "4");
      const next = (await reading.next()).value!;
      await reading.return();
      assert.deepEqual([text(next), next.missed, await reader.missed()], ["4", 2, 2]);
    });
  }

  test("mail that waits for another device hides no missed mail", async (t) => {
    const [alice, bob] = [new Identity(), new Identity()];
    const [sender, phone, laptop] = [await open(t, alice), await open(t, bob), await open(t, bob, { device: { number: 1, of: 2 } })];
    for (const reader of [phone, laptop]) {
      await sender.send(bob.toString(), "one each");
      await (await drain(reader)).at(-1)!.acknowledge();
      await reader.flush();
      assert.equal(await laptop.missed(), 1);
    }
  });

  test("a flush covers what was acknowledged before a restart", async (t) => {
    const [bob, store, copy] = [new Identity(), memoryStore(), memoryStore()];
    await (await open(t, new Identity())).send(bob.toString(), "1");
    const put = async (name: string, value: Uint8Array) => {
      await copy.put(name, value);
      if (name.startsWith("cursor-")) throw new Error("it is killed before it tells anyone");
    };
    const [mail] = await drain(await open(t, bob, { store: { ...store, put } }));
    await assert.rejects(mail!.acknowledge(), /killed/);
    await (await open(t, bob, { store: copy })).flush();
    assert.deepEqual(await drain(await open(t, bob)), []);
  });

  test("two clients that both go on are read in order, also if one's clock is ahead", async (t) => {
    const [alice, bob, texts] = [new Identity(), await open(t, new Identity()), [..."123456"]];
    const clients = [await open(t, alice), await open(t, alice)];
    for (const [at, text] of texts.entries()) {
      const { now } = Date;
      const clock = t.mock.method(Date, "now", () => now() + (at === 2 ? 60_000 : 0));
      await clients[at % 2]!.send(`${bob.identity}`, text, { onSaved: () => clock.mock.restore() });
      await sleep(1_000); // by when every member has it
    }
    assert.deepEqual((await drain(bob)).map(({ data }) => new TextDecoder().decode(data)), texts);
  });

  /** Sends a message by a clock that is a minute ahead. */
  async function sendAhead(t: TestContext, sender: Client, to: string, content: string) {
    const { now } = Date;
    const clock = t.mock.method(Date, "now", () => now() + 60_000);
    return sender.send(to, content, { onSaved: () => clock.mock.restore() });
  }

  test("a first guess that is high enough asks no quorum", async (t) => {
    const [sender, bob] = [await open(t, new Identity()), new Identity()];
    const calls = t.mock.method(globalThis, "fetch");
    assert.equal((await sender.send(`${bob}`, "1")).receipt.attestation.claim.lift, undefined);
    assert.deepEqual(calls.mock.calls.map(({ arguments: [url] }) => `${url}`).filter((url) => url.endsWith("/Marks")), []);
  });

  for (const before of [[], ["0"]]) {
    test(`a guess after ${before.length} messages is lifted above a faster clock's, and its stream guesses no more`, async (t) => {
      const [alice, bob, store] = [new Identity(), await open(t, new Identity()), memoryStore()];
      const [slow, fast, to] = [await open(t, alice, { store }), await open(t, alice), `${bob.identity}`];
      for (const content of before) await slow.send(to, content);
      await sendAhead(t, fast, to, "1");
      const [{ receipt }] = await Promise.all([slow.send(to, "2"), slow.send(to, "3")]);
      const { lift } = receipt.attestation.claim;
      assert.ok(lift?.hash === receipt.message.hash && isLift(lift.rank));
      await fast.send(to, "4");
      assert.deepEqual((await slow.send(to, "5")).receipt.attestation.claim.lift, lift);
      await fast.send(to, "6");
      await slow.close();
      await (await open(t, alice, { store })).send(to, "7");
      assert.deepEqual((await drain(bob)).map(text), [...before, ..."1234567"]);
    });
  }

  test("messages that follow one without a receipt have guesses of their own, and ask no quorum", async (t) => {
    const [sender, bob] = [await open(t, new Identity()), await open(t, new Identity())];
    const calls = t.mock.method(globalThis, "fetch");
    const sendNext = (): void => void sent.push(sender.send(`${bob.identity}`, "3", { onSaved: () => void sent.push(sender.send(`${bob.identity}`, "4")) }));
    const sent: Promise<unknown>[] = [];
    await Promise.all([sender.send(`${bob.identity}`, "1"), sender.send(`${bob.identity}`, "2", { onSaved: sendNext })]);
    await sender.flush();
    await Promise.all(sent);
    assert.deepEqual(calls.mock.calls.map(({ arguments: [url] }) => `${url}`).filter((url) => url.endsWith("/Marks")), []);
    assert.deepEqual((await drain(bob)).map(text), [..."1234"]);
  });

  test("a guess that is refused for no reason is confirmed, and no claim carries that", async (t) => {
    const [sender, bob, { fetch }] = [await open(t, new Identity()), await open(t, new Identity()), globalThis];
    let refused = false;
    t.mock.method(globalThis, "fetch", (url: string, request: RequestInit) => {
      if (!url.endsWith("/Send") || refused) return fetch(url, request);
      refused = true;
      return Promise.reject(new RefusedError("outranked", "so it says"));
    });
    const deliveries = await Promise.all([..."12"].map((content) => sender.send(`${bob.identity}`, content)));
    assert.deepEqual(deliveries.map(({ receipt }) => receipt.attestation.claim.lift), [undefined, undefined]);
    assert.deepEqual((await drain(bob)).map(text), [..."12"]);
  });

  test("a copy that has only the guess gets the receipt of its lift, and moves nothing", async (t) => {
    const [alice, bob, [store, copy]] = [new Identity(), await open(t, new Identity()), copiedAt(1)];
    const [fast, to] = [await open(t, alice), `${bob.identity}`];
    await sendAhead(t, fast, to, "1");
    await (await open(t, alice, { store })).send(to, "2");
    await fast.send(to, "3");
    await (await open(t, alice, { store: copy })).send(to, "4");
    assert.deepEqual((await drain(bob)).map(text), [..."1234"]);
  });

  test("a busy client's message is read after what a client with a faster clock has had a receipt for", async (t) => {
    const [alice, bob, store] = [new Identity(), await open(t, new Identity()), memoryStore()];
    // The busy one's first receipt is held up until it has saved its next message.
    let [arrived, saved] = [() => {}, () => {}];
    const [arrival, saving] = [new Promise<void>((go) => (arrived = go)), new Promise<void>((go) => (saved = go))];
    const [busy, fast] = [await open(t, alice, { store }), await open(t, alice)];
    await busy.send(`${bob.identity}`, "0");
    const { fetch } = globalThis;
    const slow = t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
      const response = await fetch(url, request);
      if (!url.endsWith("/Send") || !Buffer.from(request.body as Uint8Array).includes("held up")) return response;
      const body = await response.arrayBuffer();
      arrived();
      return saving.then(() => new Response(body));
    });
    const first = busy.send(`${bob.identity}`, "held up", { raw: true });
    await arrival;
    const { now } = Date;
    const clock = t.mock.method(Date, "now", () => now() + 60_000);
    await fast.send(`${bob.identity}`, "2", { onSaved: () => clock.mock.restore() });
    await Promise.all([first, busy.send(`${bob.identity}`, "3", { onSaved: saved })]);
    slow.mock.restore();
    assert.deepEqual((await drain(bob)).map(text), ["0", "held up", "2", "3"]);
  });

  for (const between of [[], ["ahead"]]) {
    const name = `a message leaves while the one before lacks its receipt, beside ${between.length} of a faster clock`;
    test(name, { timeout: 60_000 }, async (t) => {
      const [alice, bob] = [new Identity(), await open(t, new Identity())];
      const [sender, fast, to] = [await open(t, alice), await open(t, alice), `${bob.identity}`];
      await fast.send(to, "0");
      let [arrived, offered] = [() => {}, () => {}];
      const [arrival, offer] = [new Promise<void>((go) => (arrived = go)), new Promise<void>((go) => (offered = go))];
      const { fetch } = globalThis;
      t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
        const response = await fetch(url, request);
        const sends = (word: string) => url.endsWith("/Send") && Buffer.from(request.body as Uint8Array).includes(word);
        if (sends("the next")) offered();
        if (!sends("held up")) return response;
        const body = await response.arrayBuffer();
        arrived();
        return offer.then(() => new Response(body));
      });
      const first = sender.send(to, "held up", { raw: true });
      await arrival;
      for (const content of between) {
        const { now } = Date;
        const clock = t.mock.method(Date, "now", () => now() + 60_000);
        await fast.send(to, content, { onSaved: () => clock.mock.restore() });
      }
      await Promise.all([first, sender.send(to, "the next", { raw: true })]);
      assert.deepEqual((await drain(bob)).map(text), ["0", "held up", ...between, "the next"]);
    });
  }

  test("a copy that lacks a delivered message goes on after another client's mail", { timeout: 60_000 }, async (t) => {
    const [alice, bob, store] = [new Identity(), await open(t, new Identity()), memoryStore()];
    const [sender, to] = [await open(t, alice, { store }), `${bob.identity}`];
    await sender.send(to, "1");
    const streams = [...(await store.load())].filter(([name]) => name.startsWith("stream-"));
    await sender.send(to, "2");
    await assert.rejects(sender.send(to, "3", { onSaved: () => void sender.close() }));
    await sender.close();
    for (const [name, value] of streams) await store.put(name, value);
    const other = await open(t, alice);
    for (const content of "ab") await other.send(to, content);
    await (await open(t, alice, { store })).send(to, "4");
    assert.deepEqual((await drain(bob)).map(text), [..."12ab34"]);
  });

  test("a rank from days ago is replaced, since the section may have forgotten a higher one", async (t) => {
    const [bob, sender] = [new Identity(), await open(t, new Identity())];
    await sender.send(`${new Identity()}`, "its history comes");
    const { history } = [...(sender as any).outboxes.values()][0].terms;
    const ago = (hours: number) => 1024n * BigInt(Date.now() - hours * 3_600_000);
    t.mock.method(history, "tick", () => ago(100));
    assert.ok((await sender.send(`${bob}`, "late")).receipt.attestation.claim.lift!.rank > ago(2));
    assert.deepEqual((await drain(await open(t, bob))).map(text), ["late"]);
  });

  test("a rank that a copy could not foresee is announced before any member sees its message", async (t) => {
    const [alice, to, [store, copy]] = [new Identity(), `${new Identity()}`, copiedAt(1)];
    await (await open(t, alice, { store })).send(to, "1");
    const [lost, ahead, { fetch }] = [await open(t, alice, { store: copy }), 1024n * BigInt(Date.now() + 60_000) + 5n, globalThis];
    await lost.flush();
    t.mock.method(History.prototype, "least", () => ahead);
    t.mock.method(globalThis, "fetch", (url: string, request: RequestInit) =>
      url.endsWith("/Send") ? (void lost.close(), Promise.reject(new Error("a liar keeps it"))) : fetch(url, request));
    await assert.rejects(lost.send(to, "2"));
    t.mock.restoreAll();
    assert.ok((await (await open(t, alice)).send(to, "3")).receipt.attestation.claim.lift!.rank > ahead);
  });

  test("a copy gets the receipt of a message that it never ranked", async (t) => {
    const [alice, bob, [store, copy]] = [new Identity(), new Identity(), copiedAt(1)];
    await (await open(t, alice, { store })).send(bob.toString(), "1");
    await (await open(t, alice)).send(bob.toString(), "2");
    const restored = await open(t, alice, { store: copy });
    await Promise.all([restored.flush(), restored.send(bob.toString(), "3")]);
    assert.deepEqual((await drain(await open(t, bob))).map(text), ["1", "2", "3"]);
  });

  test("a copy from when a message was on its way gets its receipt", async (t) => {
    const [alice, bob, [store, copy]] = [new Identity(), new Identity(), copiedAt(2)];
    const sender = await open(t, alice, { store });
    for (const content of ["1", "2", "3"]) await sender.send(bob.toString(), content);
    await sender.close();
    const restored = await open(t, alice, { store: copy });
    await restored.flush();
    await restored.send(bob.toString(), "4");
    assert.deepEqual((await drain(await open(t, bob))).map(text), ["1", "2", "3", "4"]);
  });

  test("a client that is rolled back to the middle of a burst sends none of it twice", async (t) => {
    const [bob, store] = [new Identity(), memoryStore()];
    let slow: Promise<void> | undefined;
    const put = async (name: string, value: Uint8Array) => {
      if (name.startsWith("message-") && Number(name.split("-")[2]) === 2) await slow;
      await store.put(name, value);
    };
    const sender = await open(t, new Identity(), { store: { ...store, put } });
    await sender.send(bob.toString(), "1");
    await sender.flush();
    const outbox = (sender as any).outboxes.get(bob.address);
    const { delivered } = outbox;
    // The snapshot is from when both calls had been made, so it has their salts.
    t.mock.method(crypto, "getRandomValues", (bytes: Uint8Array) => bytes.fill(7));
    t.mock.method(Date, "now", ((now) => () => now)(Date.now()));
    const burst = () => Promise.all(["2", "3"].map((content) => sender.send(bob.toString(), content, { raw: true })));
    await burst();
    await sender.flush();
    outbox.delivered = delivered;
    // Its disk is still busy with the second when the recount comes.
    const writes = t.mock.method(outbox.writing, "run");
    slow = (async () => {
      while (writes.mock.callCount() <= 2) await new Promise((resolve) => setTimeout(resolve, 10));
    })();
    await burst();
    t.mock.restoreAll();
    assert.deepEqual((await drain(await open(t, bob))).map(text), ["1", "2", "3"]);
  });

  for (const raw of [true, false]) {
    test(`a client whose memory is rolled back neither repeats nor forks, ${raw ? "raw" : "encrypted"}`, async (t) => {
      const bob = new Identity();
      const sender = await open(t, new Identity());
      const send = (content: string) => sender.send(bob.toString(), content, { raw });
      await send("hello");
      for (const after of [["pay 10"], ["pay 20", "bye"]]) {
        await sender.flush();
        const outbox = (sender as any).outboxes.get(bob.address);
        const { delivered } = outbox;
        await send("pay 10");
        await sender.flush();
        outbox.delivered = delivered;
        const [delivery] = await Promise.all(after.map(send));
        await verifyReceiptFile(network, await sender.receiptFile(delivery!), { to: bob.toString(), payload: after[0]! });
      }
      assert.deepEqual((await drain(await open(t, bob))).map(text), ["hello", "pay 10", "pay 10", "pay 10", "pay 20", "bye"]);
    });
  }
});
