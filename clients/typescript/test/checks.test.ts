// Checks that the vectors do not reach.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Identity } from "../src/identity.js";
import { checkRun } from "../src/inbox.js";
import { type Ack, ackDigest, type Attestation, type Message, onlyDevice, type Position, positionOf, start } from "../src/mail.js";
import { checkCertificate } from "../src/quorum.js";
import { InvalidError, utf8, zeros } from "../src/wire.js";

const network = zeros;
const [alice, bob, mallory] = [new Identity(), new Identity(), new Identity()];

test("a member may skip only what the reader acknowledged", async () => {
  const stream = { sender: alice.key, recipient: bob.address, nonce: "00".repeat(8) };
  const positions = [start];
  const messages = ["one", "two", "three"].map((text): Message => {
    const message = { stream, after: positions.at(-1)!, payload: utf8(text), salt: 0n };
    positions.push(positionOf(network, message));
    return { ...message, signature: alice.sign(positions.at(-1)!.hash) };
  });
  const attestation = { claim: { stream, position: positions[3] } } as Attestation;
  const ack = (by: Identity, position: Position): Ack => ({ stream, position, recipient: by.key, signature: by.sign(ackDigest(network, { stream, position, device: onlyDevice })), device: onlyDevice, others: [] });
  const serve = (served: Message[], ack?: Ack) => () => checkRun(network, { messages: served, later: [], attestation, ack }, start);

  assert.deepEqual(await serve(messages)(), positions.slice(1));
  assert.deepEqual(await serve(messages.slice(2), ack(bob, positions[2]!))(), positions.slice(3));
  await assert.rejects(serve(messages.slice(2)), /skips mail/);
  await assert.rejects(serve(messages.slice(2), ack(bob, positions[1]!)), /skips mail/);
  await assert.rejects(serve(messages.slice(2), ack(bob, { number: 1000n, hash: zeros })), /skips mail/);
  await assert.rejects(serve(messages.slice(2), ack(bob, { number: 2n, hash: zeros })), /skips mail/);
  await assert.rejects(serve(messages.slice(2), ack(mallory, positions[2]!)), /not the recipient's/);
  await assert.rejects(serve(messages.slice(2), { ...ack(mallory, positions[2]!), recipient: bob.key }), /signature is wrong/);
  await assert.rejects(serve([messages[0]!, messages[2]!]), /not consecutive/);
  await assert.rejects(serve(messages.slice(0, 2)), /for other messages/);
  await assert.rejects(serve(messages.with(1, { ...messages[1]!, rank: 1n })), /not signed by its sender/);
});

test("a signer must have a seat", () => {
  const signature = alice.sign(zeros);
  checkCertificate({ signers: [0], joint: false, signatures: [signature] }, [alice.key], zeros);
  assert.throws(() => checkCertificate({ signers: [1], joint: false, signatures: [signature] }, [alice.key], zeros), InvalidError);
});
