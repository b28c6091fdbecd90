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

test("a file's bursts fill the window only while no other mail comes", () => {
  const pace = new Pace();
  let now = 0;
  function sendFor(time: number, otherAt: number): number {
    for (const end = now + time; now < end; ) {
      const took = 20 + 10 * pace.parts;
      pace.step(now, took, now + took - otherAt);
      now += took;
    }
    return pace.parts;
  }
  assert.ok(sendFor(500, -20) <= 2);
  assert.equal(sendFor(3000, -20), 64);
  const other = now;
  assert.ok(sendFor(29_000, other) <= 2);
  assert.equal(sendFor(3000, other), 64);
});
