// False and lost branches of a client's own section.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { base64 } from "@scure/base";
import { Challenge, children, firstKey, Known, type Link, type NamedKey, Proof, Ref } from "../src/chain.js";
import { verifyForkFile } from "../src/dossier.js";
import { parseNetwork } from "../src/network.js";
import { Section } from "../src/section.js";
import { memoryStore } from "../src/store.js";
import { decode, encode, zeros } from "../src/wire.js";
import { mockFetch } from "./fetch.js";
import { checkpointOf, confirm, founded, network, proofOf, renewal } from "./lone.js";

const hour = 3_600_000;

/** A branch from the first key. */
class Branch {
  readonly keys: NamedKey[] = [firstKey(network)];
  readonly links: Link[] = [];

  grow(count: number, birth: number): this {
    for (let i = 0; i < count; i++) {
      const parent = this.keys.at(-1)!;
      this.links.push(renewal(parent, birth));
      this.keys.push(children(network, parent, this.links.at(-1)!)[0]!);
    }
    return this;
  }

  /** Answers as a node does: with links if the asker names a key near the newest, and otherwise with any base asked for. */
  prove(known: Known, start: boolean): Proof {
    const key = this.keys.at(-1)!;
    const named = new Set([...known.heads, ...known.tips].map(({ id }) => id));
    const from = this.keys.findLastIndex(({ id }) => named.has(id));
    const links = this.links.slice(Math.max(from, 0));
    if (start && (from < 0 || links.length > 126)) {
      return proofOf({ bases: [{ key, warrant: "anchors" }], checkpoint: checkpointOf(key) });
    }
    return proofOf({ links: links.slice(0, 128), checkpoint: checkpointOf(key) });
  }
}

/** Returns a client at the first key, whose node has the real branch, and the clock that both go by. */
async function start(t: TestContext) {
  const [real, clock] = [new Branch(), { now: founded + 1_000 }];
  t.mock.method(Date, "now", () => clock.now);
  mockFetch(t, async (_: string, request: RequestInit) => {
    const asked = JSON.parse(Buffer.from(request.body as Uint8Array).toString());
    if (asked.challenge) return confirm(decode(Challenge, base64.decode(asked.challenge)));
    const proof = encode(Proof, real.prove(decode(Known, base64.decode(asked.known)), asked.start));
    return Response.json({ key: base64.encode(encode(Ref, real.keys.at(-1)!)), proof: base64.encode(proof) });
  });
  const around = { network, address: zeros, store: memoryStore(), nodes: ["http://node"], closed: t.signal };
  const section = new Section({ ...around, onTrouble() {} }, new Map());
  await section.find();
  const show = (links: Link[]) => section.verifier.take(clock.now, proofOf({ links }));
  return { section, real, clock, show };
}

for (const length of [1, 20]) {
  test(`a running client leaves a rival branch of ${length} once that has expired`, async (t) => {
    const { section, real, clock, show } = await start(t);
    show(new Branch().grow(length, clock.now).links);
    clock.now += 5 * hour;
    show(real.grow(3, clock.now).links);
    clock.now += 2 * hour;
    real.grow(1, clock.now);
    await section.find();
    assert.equal(section.verifier.home.id, real.keys.at(-1)!.id);
  });
}

for (const [behind, length] of [[3, 300], [140, 1], [140, 300]] as const) {
  test(`a client that is ${behind} keys behind reports a false branch of ${length}`, async (t) => {
    const { section, real, clock, show } = await start(t);
    clock.now += 7 * hour;
    show(new Branch().grow(length, clock.now - 1).links);
    real.grow(behind, clock.now);
    await section.find();
    assert.equal(section.verifier.memory.forks.length, 1);
  });
}

test("a false branch that fills the memory for candidates is reported, and keeps out no real one", async (t) => {
  const { section, real, clock, show } = await start(t);
  clock.now += 7 * hour;
  show(real.grow(5, clock.now).links);
  show(new Branch().grow(16_383, clock.now - 1).links);
  await section.find();
  assert.equal(section.verifier.home.id, real.keys.at(-1)!.id);
  assert.equal(section.verifier.memory.forks.length, 1);
});

test("evidence of a refounding verifies under an earlier network file", () => {
  const path = new URL("../../../../testdata/vectors/evidence.json", import.meta.url);
  const vector = JSON.parse(readFileSync(path, "utf8"));
  assert.deepEqual(verifyForkFile(parseNetwork(JSON.stringify(vector.network)), JSON.stringify(vector.file)), []);
});
