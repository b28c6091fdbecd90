import assert from "node:assert/strict";
import { test } from "node:test";
import type { Mail } from "../src/inbox.js";
import { serialOf } from "../src/mail.js";
import { Order } from "../src/order.js";
import { zeros } from "../src/wire.js";

/** A message of one series, in the stream that has so many before it. */
const mail = (before: number, number: number) => ({
  place: { stream: { sender: zeros, recipient: zeros, nonce: "00".repeat(8), closes: before, before }, position: { number: BigInt(number), hash: zeros } },
}) as Mail;

const serials = (all: Iterable<Mail>) => [...all].map(({ place, missed }) => [serialOf(place), missed]);

test("a stream waits for the one before it", () => {
  const order = new Order([mail(0, 1).place]);
  assert.deepEqual(serials([...order.take(mail(3, 1)), ...order.take(mail(2, 1))]), []);
  assert.deepEqual(serials(order.take(mail(0, 2))), [[2, 0], [3, 0], [4, 0]]);
  assert.equal(order.stuck, false);
});

test("a drain lets go only what was waiting when it began, and what comes before that", () => {
  const order = new Order([]);
  assert.deepEqual(serials(order.take(mail(5, 1))), []);
  const aged = order.waiting();
  assert.deepEqual(serials([...order.take(mail(9, 1)), ...order.take(mail(2, 1))]), []);
  assert.deepEqual(serials(order.drained(aged)), [[3, 2], [6, 2]]);
  assert.equal(order.stuck, true);
});

test("what a drain has passed over is not handed out when a member that missed its acknowledgement serves it", () => {
  const order = new Order([]);
  assert.deepEqual(serials([...order.take(mail(3, 1)), ...order.drained(order.waiting())]), [[4, 3]]);
  assert.deepEqual(serials([...order.take(mail(2, 1)), ...order.take(mail(3, 2))]), [[5, 0]]);
});
