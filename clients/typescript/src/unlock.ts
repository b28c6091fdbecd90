// Unlocking letters for a recipient's devices: docs/api.md, "Devices with their own keys".

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { RefusedError } from "./api.js";
import { encapsulatedIn, type Identity, locker } from "./identity.js";
import { newSalt, Outbox } from "./outbox.js";
import { backOff } from "./patience.js";
import type { Noted } from "./saved.js";
import type { Section } from "./section.js";
import { maxSecrets, Unlock } from "./secrets.js";
import { isLockOf, Lock, signerWith, termsOf } from "./signer.js";
import { memoryStore, recordsOf } from "./store.js";
import type { Window } from "./window.js";
import { decode, type Decoded, encode, hash, type Hex, struct } from "./wire.js";

const Owed = struct({ lock: Lock, unlock: Unlock });
type Owed = Decoded<typeof Owed>;

/** Sends the unlocks that an identity owes. Each is in the store until it has a receipt. A second copy does no harm. */
export class Unlocker {
  private readonly outboxes = new Map<Hex, Outbox>();
  private readonly running = new Set<Promise<unknown>>();

  constructor(private readonly section: Section, private readonly window: Window, private readonly identity: Identity) {}

  restore(records: Map<string, Uint8Array>): void {
    for (const record of recordsOf(records, "unlock")) this.owe(decode(Owed, record), true);
  }

  /** Is for consecutive messages that a verified receipt covers, which names a lock. It resolves as `owe` does. */
  async unlock(lock: Lock, messages: Noted[]): Promise<boolean> {
    const [{ stream }, all] = [messages[0]!, [] as Promise<boolean>[]];
    const genuine = isLockOf(this.section.around.network.id, lock, stream.recipient);
    for (let at = 0; genuine && at < messages.length; at += maxSecrets) {
      const some = messages.slice(at, at + maxSecrets);
      const secrets = some.flatMap(({ payload, secret }) => (secret ? [{ enc: encapsulatedIn(payload)!, value: secret }] : []));
      if (secrets.length > 0) all.push(this.owe({ lock, unlock: { stream, last: some.at(-1)!.after.number + 1n, shared: false, secrets } }));
    }
    return (await Promise.all(all)).every(Boolean);
  }

  /** Resolves with whether an unlock has its receipt. It has none if the device is removed, or the client closed. */
  owe(owed: Owed, stored = false): Promise<boolean> {
    const { store, closed, onTrouble } = this.section.around;
    const record = encode(Owed, owed);
    const [name, warn] = [`unlock-${hash(record)}`, (error: unknown) => void (closed.aborted || onTrouble(error))];
    const saved = stored ? undefined : store.put(name, record).catch(warn);
    const ended = Promise.allSettled([saved, this.deliver(owed)])
      .then(([, sent]) => sent.status === "fulfilled" && store.delete(name).catch(warn).then(() => sent.value))
      .finally(() => this.running.delete(ended));
    this.running.add(ended);
    return ended;
  }

  /** Fails only once the client is closed. */
  private async deliver({ lock, unlock }: Owed): Promise<boolean> {
    const { network, closed, onTrouble } = this.section.around;
    const seal = await locker(network.id, lock.key, encode(Unlock, unlock)).catch(() => undefined); // its order is small
    for (let failures = 0; seal; failures++) {
      closed.throwIfAborted();
      try {
        const sealer: typeof seal = async (place) => concatBytes(hex.decode(lock.key), await seal(place));
        const posted = { salt: newSalt(), seed: undefined, sealer };
        await this.outboxTo(unlock.stream.recipient).send(lock.identity, new Uint8Array(), {}, posted);
        break;
      } catch (error) {
        closed.throwIfAborted();
        onTrouble(error);
        if (error instanceof RefusedError && ["removed", "signature"].includes(error.reason)) return false;
        await backOff(failures, closed);
      }
    }
    return true;
  }

  private outboxTo(recipient: Hex): Outbox {
    if (!this.outboxes.get(recipient)?.open) {
      const sender = signerWith({ ...termsOf(this.identity.signer), special: true });
      const terms = { store: memoryStore(), nonce: "", sender };
      this.outboxes.set(recipient, new Outbox(this.section, this.window, this.identity, recipient, new Map(), terms));
    }
    return this.outboxes.get(recipient)!;
  }

  /** Resolves once all that is owed by now has ended, and rejects if the client was closed first. */
  async flush(): Promise<void> {
    if (this.running.size === 0) return;
    await Promise.all(this.running);
    this.section.around.closed.throwIfAborted();
  }
}
