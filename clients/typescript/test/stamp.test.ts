import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileOf, parse, verifyReceiptFile } from "../src/dossier.js";
import { parseNetwork } from "../src/network.js";
import { stampEnd, Timestamp } from "../src/stamp.js";
import { stamper } from "../src/stamper.js";
import { Verifier } from "../src/verifier.js";
import { encode, InvalidError } from "../src/wire.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../testdata/vectors/stamps.json", import.meta.url), "utf8"));
const network = parseNetwork(JSON.stringify(vectors.network));
const files: { note: string; file: { stamp: unknown }; verdict: string; recorded?: number }[] = vectors.files;

for (const { note, file, verdict, recorded } of files) {
  test(`a receipt file two years later: ${note}`, async () => {
    const found = await verifyReceiptFile(network, JSON.stringify(file), { existedBy: new Date(vectors.now) }).then(
      (finding) => [finding.sealed ? "sealed" : "stamped", finding.recorded?.getTime()],
      (error) => {
        assert.ok(error instanceof InvalidError);
        return [/expired/.test(error.message) ? "expired" : "invalid", undefined];
      },
    );
    assert.deepEqual(found, [verdict, recorded]);
  });
}

test("a file whose key has expired is not stamped", () => {
  const { file } = files.find(({ file }) => file.stamp === null)!;
  const expired = JSON.stringify(file);
  test.mock.timers.enable({ apis: ["Date"], now: vectors.now });
  assert.throws(() => stamper(new Verifier(network, undefined), expired), /too late/);
  test.mock.timers.reset();
});

test("a stamp that was made after its anchors' retirement is not sealed, but made again", async (t) => {
  const { file, recorded } = files.find(({ note }) => note === "genuine, and sealed")!;
  const successor = { ...network.revisions.at(-1)!, number: 2n, retires: recorded! };
  const verifier = new Verifier({ ...network, revisions: [network.revisions[0]!, successor] }, undefined);
  t.mock.timers.enable({ apis: ["Date"], now: recorded! + 1000 });
  const calls = t.mock.method(globalThis, "fetch", async () => new Response(null, { status: 503 })).mock;
  await assert.rejects(stamper(verifier, JSON.stringify(file))("http://member.invalid", new AbortController().signal));
  assert.match(String(calls.calls[0]!.arguments[0]), /\/Prove$/);
});

test("a stamp lasts for the overlap that a revision gives, even beyond its own revision's expiry", () => {
  const { file } = files.find(({ note }) => note === "genuine, and sealed")!;
  const { stamp } = parse(network, JSON.stringify(file)).timestamp!;
  const first = network.revisions[0]!;
  const times = { retires: first.expires + 1000, expires: first.expires + 2000 };
  const successor = { ...network.revisions.at(-1)!, number: 2n, ...times };
  assert.equal(stampEnd({ ...network, revisions: [first, successor] }, stamp), successor.retires);
});

test("a stamp that has ended is made again once the members have no seal for it", async (t) => {
  const { file, recorded } = files.find(({ note }) => note === "genuine, and sealed")!;
  const { dossier, timestamp } = parse(network, JSON.stringify(file));
  const bare = { ...timestamp!, seal: undefined };
  const successor = { ...network.revisions.at(-1)!, number: 2n, retires: recorded! + 1 };
  const verifier = new Verifier({ ...network, revisions: [network.revisions[0]!, successor] }, undefined);
  t.mock.timers.enable({ apis: ["Date"], now: recorded! + 1000 });
  const sealing = { timestamp: Buffer.from(encode(Timestamp, bare)).toString("base64") };
  const calls = t.mock.method(globalThis, "fetch", async (url: URL) =>
    String(url).endsWith("/Seal") ? Response.json(sealing) : new Response(null, { status: 503 })).mock;
  const ask = stamper(verifier, fileOf(network, { ...dossier, revisions: [] }, bare));
  for (let i = 0; i < 4; i++) await assert.rejects(ask("http://member.invalid", new AbortController().signal));
  const methods = calls.calls.map((call) => String(call.arguments[0]).split("/").at(-1));
  assert.deepEqual(methods, ["Seal", "Seal", "Seal", "Seal", "Prove"]);
});
