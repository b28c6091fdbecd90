// The ranks of an identity's messages: docs/api.md, "Order".

import { greater } from "./counts.js";
import { messageDigest, type SignedRank } from "./mail.js";
import { quorum, signedBy } from "./quorum.js";
import type { Hex } from "./wire.js";
import type { Tally } from "./words.js";

/** The ranks in a millisecond. */
const step = 1024n;

const rankAt = (time: number): bigint => BigInt(Math.max(time, 1)) * step;

/** Returns the rank of the millisecond after a rank's. */
export const stepAbove = (rank: bigint): bigint => (rank / step + 1n) * step;

/** What a client has learnt of its identity's earlier clients, and the clock of its ranks. It is never saved, since a store may be old. */
export class History {
  /** Once a quorum has answered, the recipients to whom mail may then have been on its way. */
  private awaited?: Set<Hex>;
  /** No further rank is lower. */
  private floor = 0n;
  private checked?: SignedRank;

  /** `leeway` is the network's rankLeeway. */
  constructor(private readonly network: Hex, private readonly sender: Hex, private readonly leeway: number) {}

  get known(): boolean {
    return this.awaited !== undefined;
  }

  /** Says whether all that earlier clients have had accepted for a recipient is delivered, and ranked below the floor. */
  clears(recipient: Hex): boolean {
    return this.awaited?.has(recipient) === false;
  }

  /** Says whether mail of an earlier client's is known to have been on its way to a recipient. */
  awaits(recipient: Hex): boolean {
    return this.awaited?.has(recipient) === true;
  }

  /**
   * Returns the lowest rank for a message that is ranked anew, above some other. It is no clock's, since readers would take that for the time of sending.
   * A recipient's first mail has no outbox in which to announce its rank. So it keeps below what any later mail takes.
   */
  least(above: bigint): bigint {
    return rankAt(Date.now() - Math.floor(above > 0n ? this.leeway / 2 : this.leeway)) + 5n;
  }

  /** Returns the rank for now. While the clock is behind, ranks stand still. */
  tick(): bigint {
    return (this.floor = greater(this.floor, rankAt(Date.now())));
  }

  /** Puts all further ranks above one. */
  follow(rank: bigint): void {
    this.floor = greater(this.floor, stepAbove(rank));
    this.tick();
  }

  /** Says whether a rank is the identity's own, or is none. */
  signed(top: SignedRank | undefined): boolean {
    const { checked } = this;
    if (!top || (top.rank === checked?.rank && top.hash === checked.hash)) return true;
    if (!signedBy(this.sender, messageDigest(this.network, { number: 0n, hash: top.hash }, top.rank), top.signature)) return false;
    this.checked = top;
    return true;
  }

  /** Takes the members' words, until a quorum has said what was sent. Each rank bears its sender's signature, so they need not agree. */
  tally(roster: Hex[], floor: bigint): Tally<true> {
    const [given, awaited] = [new Set<Hex>(), new Set<Hex>()];
    return (from, { sent }) => {
      if (this.known) return true;
      if (!sent || !this.signed(sent.top)) return undefined;
      floor = greater(floor, sent.top?.rank ?? 0n);
      for (const recipient of sent.awaited) awaited.add(recipient);
      if (given.add(from).size < quorum(roster)) return undefined;
      this.awaited = awaited;
      this.follow(floor);
      return true;
    };
  }
}
