// Other members' word that a mailbox is empty, which lets a follower stay with its member: docs/api.md, "Statements".

import { hex } from "@scure/base";
import { Ref } from "./chain.js";
import { visit } from "./downlink.js";
import { Device, type Pass } from "./mail.js";
import type { Network } from "./network.js";
import type { Deadline } from "./patience.js";
import { quorum, signedBy } from "./quorum.js";
import type { Member, Section } from "./section.js";
import { rootOf } from "./stamp.js";
import { bool, decode, type Decoded, digest, Hash, hash, type Hex, list, Signature, struct, time } from "./wire.js";

export const Statement = struct({ member: Hash, time, serving: Ref, signature: Signature, empty: bool, path: list(Hash, 64) });
export type Statement = Decoded<typeof Statement>;

const Leaf = struct({ recipient: Hash, device: Device, nonce: Hash, empty: bool });
const Signed = struct({ root: Hash, time, serving: Ref });

/** Names one Read. */
export interface Subscription {
  recipient: Hex;
  device: Device;
  pass: Pass;
}

/** Returns what the member must have signed. */
export function statementDigest(network: Network, { recipient, device, pass }: Subscription, said: Statement): Hex {
  const nonce = hash(hex.decode(pass.signature));
  const leaf = digest(network.id, "subscription", Leaf, { recipient, device, nonce, empty: said.empty });
  return digest(network.id, "statement", Signed, { ...said, root: rootOf(network, leaf, said.path) });
}

/** Is given the bytes of each Statement of a Read. */
export type Stating = (statement: Uint8Array, subscription: Subscription) => void;

/**
 * Chooses the member for each of a follower's visits, and prolongs a visit while statements show that no mail is withheld.
 * That is while k other members have had none in the last k visits' time, for each k under a quorum.
 * The next visits go to those checked longest ago, so each that lies or lacks mail hides it for one visit's time at most.
 */
export class Visits {
  /** When each member last had no mail, or was visited. That steers the visits until `steersUntil`. */
  private readonly checked = new Map<Hex, number>();
  private steersUntil = -Infinity;

  constructor(private readonly section: Section) {}

  async next(): Promise<Member> {
    if (performance.now() >= this.steersUntil) {
      this.checked.clear();
      return this.section.member();
    }
    const at = ({ key }: Member) => this.checked.get(key) ?? -Infinity;
    const member = (await this.section.inTurn()).reduce((oldest, other) => (at(other) < at(oldest) ? other : oldest));
    this.checked.set(member.key, performance.now());
    this.section.prefer(member);
    return member;
  }

  /** Is for a visit whose Read is about to be made, and which would end after so many milliseconds. */
  prolong(primary: Member, deadline: Deadline, after: number): Stating {
    const { around, verifier } = this.section;
    const [began, first, emptyAt] = [performance.now(), new Map<Hex, number>(), new Map<Hex, number>()];
    let ends = began + after;
    return (bytes, subscription) => {
      const [said, now, { roster }] = [decode(Statement, bytes), performance.now(), verifier.home];
      if (said.member === primary.key || !roster.includes(said.member)) return;
      if (!signedBy(said.member, statementDigest(around.network, subscription, said), said.signature)) return;
      // The member's clock may be minutes ahead, so it only tells how much later this statement is than its first.
      first.set(said.member, Math.min(first.get(said.member) ?? Infinity, said.time));
      if (!said.empty) return;
      const made = Math.min(began + said.time - first.get(said.member)!, now);
      emptyAt.set(said.member, Math.max(emptyAt.get(said.member) ?? made, made));
      const latest = roster.map((key) => emptyAt.get(key) ?? -Infinity).sort((a, b) => (a < b ? 1 : -1));
      const lapses = latest.slice(0, quorum(roster) - 1).map((at, k) => at + (k + 1) * visit);
      const until = Math.min(...lapses, began + around.network.skew * 0.8); // before the pass expires
      if (until <= ends) return;
      deadline.restart((ends = until) - now);
      for (const [key, at] of emptyAt) this.checked.set(key, at);
      this.checked.set(primary.key, until);
      this.steersUntil = until + quorum(roster) * visit;
    };
  }
}
