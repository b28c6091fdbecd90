import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { openAsBlob } from "node:fs";
import { readdir, readFile, utimes, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { directoryStore } from "../src/directory.js";
import { parsePart, partsOf } from "../src/envelope.js";
import {
  Client, Identity, InvalidError, type Mail, maxFile, memoryStore, type Network, type Options, parseNetwork,
  verifyReceiptFile,
} from "../src/index.js";
import { readerFor, startNetwork } from "./network.js";

const text = (mail: Mail) => new TextDecoder().decode(mail.data);

async function drain(client: Client): Promise<Mail[]> {
  const all = [];
  for await (const mail of client.receive({ untilEmpty: true })) all.push(mail);
  return all;
}

test("the vectors of parts", async () => {
  const { parts } = JSON.parse(await readFile(new URL("../../../../testdata/vectors/client.json", import.meta.url),
    "utf8"));
  for (const { about, plaintext, name, size, index } of parts) {
    const part = parsePart(Buffer.from(plaintext, "hex"));
    assert.deepEqual([part?.envelope.name, part?.envelope.size, part?.index], [name, size, index], about);
  }
});

describe("files and answers", { timeout: 300_000 }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(7);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity: new Identity(), ...readerFor(options), ...options });
    t.after(() => client.close());
    return client;
  }

  for (const restart of [false, true]) {
    test(`a large file leaves the stream of earlier letters, ${restart ? "after a" : "with no"} restart`, async (t) => {
      const [options, bob] = [{ identity: new Identity(), store: memoryStore() }, new Identity()];
      const [sizes, nonces] = [[1, 70_000, 1_100_000, 2, 70_000], [] as string[]];
      let client = await open(t, options);
      for (const size of sizes) {
        nonces.push((await client.post(bob.toString(), randomBytes(size))).receipt.attestation.claim.stream.nonce);
        if (restart) client = await client.close().then(() => open(t, options));
      }
      assert.notEqual(nonces[2], nonces[1]);
      if (!restart) assert.deepEqual(nonces.map((nonce) => nonces.indexOf(nonce)), [0, 0, 2, 2, 4]);
      assert.deepEqual((await drain(await open(t, { identity: bob }))).map(({ data }) => data.length), sizes);
    });
  }

  test("a file counts the letters before it that are yet to be written, and keeps its turn", async (t) => {
    const [options, bob] = [{ identity: new Identity(), store: memoryStore() }, new Identity()];
    const sizes: number[] = [];
    // The second client's first letter waits for the first client's stream.
    for (const letters of [31, 1]) {
      const client = await open(t, options);
      const sent = Array.from({ length: letters }, () => client.send(bob.toString(), "x"));
      const file = client.post(bob.toString(), randomBytes(letters === 1 ? 950_000 : 70_000));
      const [{ receipt, envelope }] = await Promise.all([file, ...sent]);
      assert.equal(receipt.message.number, BigInt(partsOf(envelope!)));
      sizes.push(...sent.map(() => 1), envelope!.size);
      await client.close();
    }
    assert.deepEqual((await drain(await open(t, { identity: bob }))).map(({ data }) => data.length), sizes);
  });

  test("each client reads the other's files, confirms them, and verifies its receipts", async (t) => {
    const [client, bob] = [await open(t), (await local.identity("bob")).toString()];
    const [content, path, receipt] = [randomBytes(300_001), join(local.dir, "März.pdf"), join(local.dir, "r.json")];
    await writeFile(path, content);
    const delivery = await client.post(bob, await openAsBlob(path), { name: "März.pdf", confirm: true });
    await local.go("mailbox", "bob", "--allow", client.identity.toString());
    const letters = await local.go("recv", "bob", "--drain", "--into", join(local.dir, "inbox"));
    const letter = letters.find(({ from }) => from === `${client.identity}`); // a greeting from another sender has no order with it
    assert.deepEqual([letter.id, await readFile(join(local.dir, "inbox", "März.pdf"))], [delivery.id, content]);
    await writeFile(receipt, await client.receiptFile(delivery, await client.awaitConfirmation(bob, delivery.id)));
    const [finding] = await local.go("verify", receipt, "--to", bob, "--payload", path);
    assert.ok(finding.confirmed && finding.envelope.name === "März.pdf");

    const to = client.identity.toString();
    const sending = local.go("send", to, "--as", "bob", "--file", path,
      "--confirm", "--await-reply", "--receipt", receipt);
    for await (const mail of client.receive()) {
      if (mail.confirmation) continue;
      assert.ok(content.equals(mail.data) && mail.envelope?.confirm && !mail.lapsed);
      await Promise.all([client.confirm(mail), client.post(mail.from, "paid", { answers: mail.id })]);
      break;
    }
    assert.equal((await sending).at(-1).text, "paid");
    const file = await readFile(receipt, "utf8");
    const { envelope, confirmed } = await verifyReceiptFile(network, file, { to, payload: content });
    assert.ok(confirmed && envelope?.type === "application/pdf");
    content[0]! ^= 1;
    await assert.rejects(verifyReceiptFile(network, file, { to, payload: content }), InvalidError);
  });

  test("a file that changes while it is copied is not sent", async (t) => {
    const [path, kept, bob] = [join(local.dir, "report.bin"), memoryStore(), new Identity()];
    const put: typeof kept.put = async (name, ...rest) => {
      if (name.includes("file-")) await writeFile(path, "new", { flag: "r+" });
      return kept.put(name, ...rest);
    };
    await writeFile(path, randomBytes(5 << 20));
    await utimes(path, 1, 1);
    const client = await open(t, { store: { ...kept, put } });
    await assert.rejects(client.post(bob.toString(), await openAsBlob(path)), /file has changed/);
    await writeFile(path, "small");
    const small = await openAsBlob(path);
    await writeFile(path, "larger");
    await assert.rejects(client.post(bob.toString(), small), /file has changed/);
    assert.deepEqual(await drain(await open(t, { identity: bob })), []);
  });

  for (const kind of ["directory", "memory"]) {
    test(`a file goes on after a restart at either end, with a ${kind} store`, async (t) => {
      const storeOf = (name: string) => (kind === "memory" ? memoryStore() : directoryStore(join(local.dir, name)));
      const [alice, bob] = ["a", "b"].map((name) => ({ identity: new Identity(), store: storeOf(name) }));
      const [content, to] = [randomBytes(1_500_000), bob!.identity.toString()];
      const [sender, reader] = [await open(t, alice), await open(t, bob)];
      const onProgress = (bytes: number) => void (bytes > 200_000 && sender.close());
      await assert.rejects(sender.post(to, content, { onProgress }), /closed/);
      await (await open(t, { identity: alice!.identity })).send(to, "between");
      const early = await drain(reader);
      assert.deepEqual(early.map(text), ["between"]);
      await early[0]!.acknowledge(); // which must drop no part of the file
      await reader.close();

      const restarted = await open(t, alice);
      await Promise.all([restarted.post(to, "late", { deadline: new Date(1) }), restarted.send(to, "last")]);
      const [file, late, last, ...more] = await drain(await open(t, bob));
      assert.ok(content.equals(file!.data));
      assert.deepEqual([text(late!), late!.lapsed, text(last!), more], ["late", true, "last", []]);
      await verifyReceiptFile(network, await restarted.receiptFile((await restarted.resumed[0])!),
        { to, payload: content });
      const left = kind === "memory" ? [...(await alice!.store.load()).keys()]
        : await readdir(join(local.dir, "a", "bulk.d"));
      assert.deepEqual(left.filter((name) => name.includes("file-")), []);
    });
  }

  test("a caller may reuse its dates and options at once", async (t) => {
    const client = await open(t);
    const [to, content, deadline] = [client.identity.toString(), randomBytes(130_000), new Date(4e12)];
    const options = { raw: false };
    const onSaved = () => deadline.setTime(5e12);
    const sent = [client.post(to, content, { deadline, onSaved }), client.send(to, "secret", options)];
    options.raw = true;
    const [file, letter] = await Promise.all(sent);
    assert.deepEqual(file!.envelope?.deadline, new Date(4e12));
    assert.ok(letter!.opening.seed, "the letter is not encrypted");
    assert.ok(content.equals((await drain(client))[0]!.data));
  });

  test("content arrives unchanged or is refused whole", async (t) => {
    const client = await open(t);
    const [to, lookalike] = [client.identity.toString(), "\0lanternet/envelope\0\x01\0\0\0\0\0\0\x01\0\x01x"];
    await assert.rejects(client.post(to, new Uint8Array(maxFile + 1)), /over the limit/);
    await assert.rejects(client.post(to, "", { name: "x".repeat(256) }), /over the limit/);
    for (const time of [0, -1, NaN, 3e14]) {
      for (const field of ["deadline", "sent"]) {
        await assert.rejects(client.post(to, "", { [field]: new Date(time) }), /not between 1970 and 9999/);
      }
    }
    await client.send(to, lookalike);
    assert.deepEqual((await drain(client)).map(text), [lookalike]);
  });
});
