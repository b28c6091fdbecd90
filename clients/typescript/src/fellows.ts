// Each device with a key of its own is a sender for the order of mail. But an application sees identities, and its
// acknowledgement covers all that it was handed before from the same one.

import type { Mail } from "./received.js";
import type { Hex } from "./wire.js";

type Acknowledge = Mail["acknowledge"];

/** Has, for each identity that one reading has met, what acknowledges the latest message of each of its signers. */
export class Fellows {
  private readonly latest = new Map<string, Map<Hex, Acknowledge>>();

  /** Returns a message as it is to be handed out. */
  take(mail: Mail): Mail {
    const [{ sender }, signers] = [mail.place.stream, this.latest.get(mail.from) ?? new Map<Hex, Acknowledge>()];
    this.latest.set(mail.from, signers.set(sender, mail.acknowledge));
    if (signers.size === 1) return mail;
    const all = [...signers.values()];
    return { ...mail, acknowledge: async () => void (await Promise.all(all.map((acknowledge) => acknowledge()))) };
  }
}
