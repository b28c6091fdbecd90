import assert from "node:assert/strict";
import { test } from "node:test";
import { Pace } from "../src/pace.js";

/** The sizes of a thousand bursts, where a small message takes 400 ms. */
function bursts(perPart: number): number[] {
  const pace = new Pace();
  return Array.from({ length: 1000 }, () => (pace.burstTook(400 + pace.window * perPart), pace.window));
}

test("a file's bursts grow on fast nodes, and rarely have a second part on slow ones", () => {
  assert.equal(bursts(1)[10], 32);
  assert.ok(bursts(400).filter((parts) => parts > 1).length <= 10);
});
