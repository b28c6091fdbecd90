import assert from "node:assert/strict";
import { test } from "node:test";
import type { Bulk } from "../src/bulk.js";
import { Spool, Spooled } from "../src/spool.js";

test("files that come by turns stay apart, and only one has parts in memory", async () => {
  const pieces = new Map<string, Uint8Array>();
  const bulk: Bulk = {
    names: async () => [...pieces.keys()],
    put: async (name, value) => void pieces.set(name, value),
    get: async (name) => pieces.get(name)!,
    delete: async (name) => void pieces.delete(name),
  };
  const spool = new Spool(bulk);
  const [first, second, branch] = [new Spooled(spool), new Spooled(spool), new Spooled(spool)];
  const wanted = new Map<Spooled, number[]>([[first, []], [second, []]]);
  let next = 0;
  async function add(content: Spooled, parts: number) {
    for (let left = parts; left > 0; left--, next++) {
      wanted.get(content)!.push(next, next);
      await content.add(Uint8Array.of(next, next));
    }
  }
  await add(first, 70);
  assert.equal(pieces.size, 2);
  await add(second, 3);
  assert.equal([...pieces.values()].reduce((sum, { length }) => sum + length, 0), 140);
  await add(first, 5);
  await first.copyTo(branch);
  wanted.set(branch, [...wanted.get(first)!]);
  await add(branch, 40);
  await add(first, 1);
  for (const [content, bytes] of wanted) {
    const data = new Uint8Array(bytes.length);
    await content.copyInto(data);
    assert.deepEqual([...data], bytes);
    await content.delete();
  }
  assert.equal(pieces.size, 0);
});
