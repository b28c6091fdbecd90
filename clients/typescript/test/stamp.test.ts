import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyReceiptFile } from "../src/dossier.js";
import { parseNetwork } from "../src/network.js";
import { stamper } from "../src/stamper.js";
import { Verifier } from "../src/verifier.js";
import { InvalidError } from "../src/wire.js";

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
