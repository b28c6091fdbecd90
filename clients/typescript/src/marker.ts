// Marks, which let the sender's section forget the streams whose outcomes it knows: docs/api.md, section 4.

import * as api from "./api.js";
import type { Identity } from "./identity.js";
import { ackDigest, life, onlyDevice, seconds } from "./mail.js";
import type { Outbox } from "./outbox.js";
import { patience, within } from "./patience.js";
import type { Section } from "./section.js";
import { decode, encode, type Hex, time, zeros } from "./wire.js";

/** Sends a mark now, if one is due, and then once in each life of a stream until the client is closed. If one is lost, the next makes up for it. */
export function keepMarking(section: Section, identity: Identity, outboxes: Map<Hex, Outbox>, records: Map<string, Uint8Array>): void {
  const { network, store, closed, onTrouble } = section.around;
  let told = records.has("mark") ? decode(time, records.get("mark")!) : 0;
  let used = [...outboxes.values()].some(({ closes }) => closes >= told && closes < seconds(Date.now()));

  async function mark(): Promise<void> {
    const all = [...outboxes.values()];
    const closes = all.reduce((least, outbox) => (outbox.busy ? Math.min(least, outbox.closes) : least), seconds(Date.now()));
    if (!used || closes <= told) return;
    const stream = { sender: identity.key, recipient: identity.address, nonce: "00".repeat(8), closes: 0, before: 0 };
    const signed = { stream, position: { number: BigInt(closes), hash: zeros }, device: onlyDevice };
    const ack = { ...signed, recipient: identity.key, signature: identity.sign(ackDigest(network.id, signed)), others: [] };
    await within(patience(0), closed, async (signal) => api.acknowledge(network.id, await section.member(), [ack], signal));
    closed.throwIfAborted();
    await store.put("mark", encode(time, (told = closes)));
  }

  const tick = () => void mark().catch((error) => closed.aborted || onTrouble(error));
  const timer = setInterval(() => {
    used = [...outboxes.values()].some(({ closes }) => closes >= told);
    tick();
  }, (life(network) * 9) / 8);
  (timer as { unref?(): void }).unref?.(); // it alone must not keep a Node program running
  closed.addEventListener("abort", () => clearInterval(timer));
  tick();
}
