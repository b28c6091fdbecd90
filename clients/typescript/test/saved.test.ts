// Whatever has been called saved arrives once, whole and in order, whatever becomes of the client and its store.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, describe, test } from "node:test";
import {
  Client, Identity, memoryStore, type Network, NotSavedError, parseNetwork, type Store, verifyReceiptFile,
} from "../src/index.js";
import { Message, start } from "../src/mail.js";
import { Saved, several } from "../src/saved.js";
import { FileOfFormat7, SavedFile } from "../src/savedfile.js";
import { StoreTakenError } from "../src/store.js";
import { decode, encode, utf8, zeros } from "../src/wire.js";
import { startNetwork } from "./network.js";

type Records = Map<string, Uint8Array>;

const content = randomBytes(130_000);

function storeOf(records: Records): Store {
  return {
    lock: memoryStore().lock,
    load: async () => new Map(records),
    put: async (name, value) => void records.set(name, value),
    delete: async (name) => void records.delete(name),
  };
}

/** Takes from a store what format 8 has added. */
function toFormat7(records: Records): void {
  for (const [name, value] of records) {
    if (name.startsWith("message-")) records.set(name, encode(several(Message), decode(Saved, value)));
    if (name.startsWith("file-")) records.set(name, encode(FileOfFormat7, decode(SavedFile, value)));
    if (name.startsWith("sent-")) records.delete(name);
  }
}

/** A sender, and what a fault may do to it. */
interface Run {
  records: Records;
  /** What the next client finds, if that is not `records`. */
  backup?: Records;
  close(): void;
}

/** Stands in for each write of the sending side. `since` counts from the write that is swept, and is never negative. */
type Fault = (since: number, write: () => void, run: Run) => void;

function fail(): never {
  throw new Error("the disk is full");
}

/** Lists the records, and then copies some at each write, as a program does that backs a running client up. */
function slowBackup(order: (names: string[]) => string[], each: number): () => Fault {
  return () => {
    let names: string[] = [];
    return (since, write, run) => {
      if (since === 0) {
        names = order([...run.records.keys()].filter(isSending).sort());
        run.backup = new Map(run.records);
      }
      names.splice(0, Math.floor((since + 1) * each) - Math.floor(since * each));
      write();
      for (const name of names) {
        const value = run.records.get(name);
        if (value) run.backup!.set(name, value);
        else run.backup!.delete(name);
      }
    };
  };
}

const isSending = (name: string) => /^(bulk-file|file|stream|message|given)-/.test(name);

const faults: Record<string, () => Fault> = {
  "a close": () => (_, write, run) => (write(), run.close()),
  "a kill": () => (_since, _write, run) => (run.close(), fail()),
  "a write that fails": () => (since, write) => (since === 0 ? fail() : write()),
  "five writes that fail": () => (since, write) => (since < 5 ? fail() : write()),
  "a write that fails, but is made": () => (since, write) => (write(), since === 0 && fail()),
  "a snapshot": () => (_, write, run) => (write(), (run.backup ??= new Map(run.records))),
  "a backup in the order of the names": slowBackup((names) => names, 1 / 2),
  "a backup in the other order": slowBackup((names) => names.reverse(), 1 / 2),
};

describe("saved letters", { timeout: 600_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;
  let reader: Client;
  let to: string;

  before(async () => {
    local = await startNetwork(4);
    network = parseNetwork(local.file);
    reader = await Client.open({ network, identity: new Identity(), reader: "sole" });
    to = reader.identity.toString();
  });
  after(() => reader.close().then(local.stop));

  const open = (identity: Identity, store: Store) => Client.open({ network, identity, store });

  /** Takes the recipient's mail, and calls a letter "file" if it has some content. */
  async function arrived(file: Buffer = content): Promise<string[]> {
    const texts = [];
    for await (const mail of reader.receive({ untilEmpty: true })) {
      texts.push(file.equals(mail.data) ? "file" : new TextDecoder().decode(mail.data.subarray(0, 20)));
      await mail.acknowledge();
    }
    return texts;
  }

  /** Opens a store, lets all in it end, and sends "last". */
  async function finish(identity: Identity, records: Records): Promise<void> {
    const client = await open(identity, storeOf(records));
    await client.send(to, "last").finally(() => client.close());
    assert.deepEqual([...records.keys()].filter((name) => name.includes("file-")), []);
  }

  /** Sends three letters with a fault from one write on, and says whether there were that many writes. */
  async function sweep(fault: Fault, from: number): Promise<boolean> {
    const [identity, records] = [new Identity(), new Map() as Records];
    const run: Run = { records, close: () => void client.close() };
    const [saved, refused] = [new Set<string>(), new Set<string>()];
    let writes = 0;
    const through = async (name: string, write: () => void) =>
      void (isSending(name) && writes++ >= from ? fault(writes - 1 - from, write, run) : write());
    const client = await open(identity, {
      ...storeOf(records),
      put: (name, value) => through(name, () => records.set(name, value)),
      delete: (name) => through(name, () => records.delete(name)),
    });
    const letters = ["before", "file", "after"];
    await Promise.all(letters.map(async (letter) => {
      const options = { onSaved: () => saved.add(letter) };
      const outcome = letter === "file" ? client.post(to, content, options) : client.send(to, letter, options);
      await outcome.catch((error) => error instanceof NotSavedError && refused.add(letter));
    }));
    await client.close();
    await finish(identity, run.backup ?? records);
    const got = await arrived();
    const due = letters.filter((letter) => saved.has(letter) || (got.includes(letter) && !refused.has(letter)));
    assert.deepEqual(got, [...due, "last"], `at write ${from}, ${got} have arrived, and ${[...saved]} were saved`);
    return writes > from;
  }

  for (const [name, fault] of Object.entries(faults)) {
    test(`outlast ${name}, at every write`, async () => {
      let from = 0;
      while (await sweep(fault(), from)) from++;
      assert.ok(from > 20, `there were only ${from} writes`);
    });
  }

  test("a file takes no place that a letter in doubt may have", async () => {
    const [identity, records] = [new Identity(), new Map() as Records];
    const put: Store["put"] = async (name, value) => {
      records.set(name, value);
      if (!name.startsWith("message-")) return;
      void client.close();
      fail();
    };
    const client = await open(identity, { ...storeOf(records), put });
    await Promise.all([
      assert.rejects(client.send(to, "doubtful"), /may or may not/),
      assert.rejects(client.post(to, content), NotSavedError),
    ]);
    await client.close();
    await finish(identity, records);
    assert.deepEqual(await arrived(), ["doubtful", "last"]);
  });

  /** Returns a store as it was when a letter and a file had been saved. The original sends so many bytes. */
  async function backedUp(identity: Identity, file: Buffer, bytes: number): Promise<Records> {
    const records: Records = new Map();
    let backup: Records | undefined;
    const store = storeOf(records);
    const client = await open(identity, store);
    const onSaved = () => void ((backup = new Map(records)), bytes === 0 && client.close());
    const onProgress = (sent: number) => void (sent >= bytes && client.close());
    await Promise.allSettled([client.send(to, "before"), client.post(to, file, { onSaved, onProgress })]);
    await client.close();
    return backup!;
  }

  for (const [name, bytes] of [["far into", 9_000_000], ["to the end of", Infinity]] as const) {
    test(`a backup gets the receipt after the original has gone ${name} the file`, async (t) => {
      const [identity, file] = [new Identity(), randomBytes(11_000_000)];
      const client = await open(identity, storeOf(await backedUp(identity, file, bytes)));
      t.after(() => client.close());
      const receipt = await client.receiptFile((await client.resumed[0])!);
      await verifyReceiptFile(network, receipt, { to, payload: file });
      assert.deepEqual(await arrived(file), ["before", "file"]);
    });
  }

  test("a backup that lacks delivered messages sends the rest", async () => {
    for (const lacks of [[0], [1], [0, 1], [1, 2], [0, 2]]) {
      const [identity, records, backup] = [new Identity(), new Map() as Records, new Map() as Records];
      const store = storeOf(records);
      const put: Store["put"] = (name, value) => {
        if (!name.startsWith("given-") && !(name.startsWith("stream-") && backup.has(name))) backup.set(name, value);
        return store.put(name, value);
      };
      const client = await open(identity, { ...store, put });
      for (const text of ["1", "2", "3"]) await client.send(to, text);
      await Promise.allSettled([client.send(to, "4"), client.close()]);
      const messages = [...backup.keys()].filter((name) => name.startsWith("message-")).sort();
      for (const at of lacks) backup.delete(messages[at]!);
      await finish(identity, backup);
      assert.deepEqual(await arrived(), ["1", "2", "3", "4", "last"]);
    }
  });

  test("the letters of format 7 get records", async (t) => {
    const identity = new Identity();
    const records = await backedUp(identity, content, 0);
    toFormat7(records);
    const client = await open(identity, storeOf(records.set("owner", utf8(`7/${network.id}${identity.key}`))));
    t.after(() => client.close());
    await client.flush();
    const [letter, file] = (await client.records.list({ to, states: ["delivered"] })).records;
    await verifyReceiptFile(network, await client.records.receiptFile(letter!.serial));
    await verifyReceiptFile(network, await client.records.receiptFile(file!.serial), { to, payload: content });
    assert.deepEqual(await arrived(), ["before", "file"]);
  });

  // What the client of format 5 left if it ended just after `onSaved`, or was closed with a letter behind the file.
  for (const state of ["without a place", "with a letter in its place"]) {
    test(`a file of format 5 ${state} arrives whole`, async () => {
      const identity = new Identity();
      const records = await backedUp(identity, content, 0);
      const name = [...records.keys()].find((key) => key.startsWith("file-"))!;
      const file = decode(SavedFile, records.get(name)!);
      const first = state === "without a place" ? undefined : { ...file.first!, position: start };
      toFormat7(records);
      records.set(name, encode(FileOfFormat7, { ...file, first, sums: [] })); // an empty list is spelled as false was
      records.set("owner", utf8(`5/${network.id}${identity.key}`));
      await finish(identity, records);
      assert.deepEqual(await arrived(), ["before", "file", "last"]);
    });
  }

  for (const harm of ["short", "missing"]) {
    test(`a piece that is ${harm} at the migration from format 5 can be restored`, async () => {
      const identity = new Identity();
      const records = await backedUp(identity, content, 0);
      const [name, file] = [...records].find(([key]) => key.startsWith("file-"))!;
      const [pieceName, piece] = [...records].find(([key]) => key.startsWith("bulk-file-"))!;
      // A piece that was missing has left zeros for its hash.
      records.set(name, encode(SavedFile, { ...decode(SavedFile, file), sums: harm === "short" ? [] : [zeros] }));
      if (harm === "short") {
        toFormat7(records);
        records.set("owner", utf8(`5/${network.id}${identity.key}`)).set(pieceName, piece.slice(0, 100_000));
        await assert.rejects(open(identity, storeOf(records)).then((client) => client.close()), /damaged/);
      }
      await finish(identity, records.set(pieceName, piece));
      assert.deepEqual(await arrived(), ["before", "file", "last"]);
    });
  }

  const flipped = (piece: Uint8Array) => piece.map((byte, at) => (at === 100_000 ? byte ^ 1 : byte));

  test("a damaged file is refused at the start, and goes on once it is mended", async () => {
    const identity = new Identity();
    const records = await backedUp(identity, content, 0);
    const [name, piece] = [...records].find(([key]) => key.startsWith("bulk-file-"))!;
    const opening = open(identity, storeOf(new Map(records).set(name, flipped(piece))));
    await assert.rejects(opening.then((client) => client.close()), /damaged/);
    await finish(identity, records);
    assert.deepEqual(await arrived(), ["before", "file", "last"]);
  });

  test("a piece that is read wrongly is not signed, and fails a flush", async (t) => {
    const pieces: Records = new Map();
    let damaged = false;
    const bulk = {
      ...storeOf(pieces),
      names: async () => [...pieces.keys()],
      get: async (name: string) => (damaged ? flipped(pieces.get(name)!) : pieces.get(name)!),
    };
    const client = await open(new Identity(), { ...memoryStore(), bulk });
    t.after(() => client.close());
    const onSaved = () => void (damaged = true);
    const file = randomBytes(1_200_000);
    const delivery = client.post(to, file, { onSaved });
    await assert.rejects(client.flush(), /damaged/);
    damaged = false;
    await delivery;
    assert.deepEqual(await arrived(file), ["file"]);
  });

  test("a client ends once its store is taken, though a file is on its way", async (t) => {
    const inner = memoryStore();
    let taken = false;
    const put: Store["put"] = async (name, value) => {
      if (taken) throw new StoreTakenError("it is taken");
      await inner.put(name, value);
    };
    const client = await open(new Identity(), { ...inner, put });
    t.after(() => client.close());
    const recipient = new Identity().toString();
    const file = client.post(recipient, randomBytes(1_200_000), { onSaved: () => void (taken = true) });
    await Promise.all([assert.rejects(file, StoreTakenError), assert.rejects(client.send(recipient, "later"), NotSavedError)]);
  });

  test("content is sent by its bytes, or refused", async (t) => {
    const client = await open(new Identity(), memoryStore());
    t.after(() => client.close());
    const { buffer } = new TextEncoder().encode("..text..");
    const sound = [buffer.slice(2, 6), new DataView(buffer, 2, 4), new Uint16Array(buffer, 2, 2), Buffer.from("text")];
    const unsound = [{}, 7, null, undefined, [1, 300], Promise.resolve("text"), new Blob(["text"]).stream()];
    for (const way of ["send", "post"] as const) {
      for (const given of sound) await client[way](to, given);
      for (const given of unsound) await assert.rejects(client[way](to, given as never), TypeError);
    }
    await assert.rejects(client.send(to, new Blob(["text"]) as never), TypeError);
    assert.deepEqual(await arrived(), Array(2 * sound.length).fill("text"));
  });
});
