import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parse, verifyReceiptFile } from "../src/dossier.js";
import { UnprovenFoundersError } from "../src/founders.js";
import { parseNetwork } from "../src/network.js";
import { stamper } from "../src/stamper.js";
import { Verifier } from "../src/verifier.js";
import { InvalidError } from "../src/wire.js";

interface Founding {
  note: string;
  network: unknown;
  now: number;
  files: { note: string; file: unknown; verdict: string }[];
}

const path = new URL("../../../../testdata/vectors/founders.json", import.meta.url);
const foundings: Founding[] = JSON.parse(readFileSync(path, "utf8"));

for (const founding of foundings) {
  const network = parseNetwork(JSON.stringify(founding.network));
  for (const { note, file, verdict } of founding.files) {
    test(`${founding.note}: ${note}`, async () => {
      const found = await verifyReceiptFile(network, JSON.stringify(file), { existedBy: new Date(founding.now) }).then(
        () => "valid",
        (error) => {
          assert.ok(error instanceof InvalidError);
          return error instanceof UnprovenFoundersError ? "unproven" : "invalid";
        },
      );
      assert.equal(found, verdict);
    });
  }
}

test("a founder is sought where it signed, and as the network file lists it", async (t) => {
  const founding = foundings.at(-1)!;
  const network = parseNetwork(JSON.stringify(founding.network));
  const file = JSON.stringify(founding.files.find(({ verdict }) => verdict === "unproven")!.file);
  t.mock.timers.enable({ apis: ["Date"], now: founding.now });
  const calls = t.mock.method(globalThis, "fetch", async () => new Response(null, { status: 503 })).mock;
  const member = "http://member.invalid";
  await assert.rejects(stamper(new Verifier(network, undefined), file)(member, new AbortController().signal));
  const asked = (route: string) => calls.calls.some((call) => String(call.arguments[0]).startsWith(route));
  const { key, api } = network.founders.members.find(({ key, address }) => asked(`${member}/via/${address}/${key}`))!;
  const { recipient } = parse(network, file).dossier.receipt!.attestation.claim.stream;
  assert.ok(asked(`${member}/via/${recipient}/${key}`) && asked(new TextDecoder().decode(api)));
});
