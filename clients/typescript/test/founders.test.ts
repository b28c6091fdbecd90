import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyReceiptFile } from "../src/dossier.js";
import { UnprovenFoundersError } from "../src/founders.js";
import { parseNetwork } from "../src/network.js";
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
