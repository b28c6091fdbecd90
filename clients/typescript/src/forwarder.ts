// Choosing a forwarder: docs/api.md, "Through another node".

import * as api from "./api.js";
import { within } from "./patience.js";
import { reached } from "./reached.js";
import type { Hex } from "./wire.js";

/** For so long one node forwards a member's calls, since it may be hostile. The member is then dialled again too. */
const turn = 15_000;

/**
 * Most members that cannot be dialled are down, and forwarders would dial those in vain.
 * So a client turns to forwarders only if it reaches less than a quorum of its section.
 */
export class Forwarders {
  private readonly chosen = new Map<Hex, string>();
  private since = 0;

  constructor(private readonly address: Hex, private readonly closed: AbortSignal) {}

  /** Returns the members, each as it is to be called. */
  route(members: api.Target[], quorum: number): api.Target[] {
    const unreached = members.filter((member) => reached.get(member.api) === false);
    if (members.length - unreached.length >= quorum) return members;
    const forwarders = members.filter((member) => reached.get(member.api));
    if (forwarders.length === 0) return members;
    if (performance.now() - this.since > turn) {
      this.chosen.clear();
      this.since = performance.now();
    }
    return members.map((member) => (unreached.includes(member) ? this.forward(member, forwarders) : member));
  }

  private forward({ key, api: url }: api.Target, forwarders: api.Target[]): api.Target {
    if (!this.chosen.has(key)) {
      this.chosen.set(key, forwarders[Math.floor(Math.random() * forwarders.length)]!.api);
      within(turn, this.closed, (signal) => api.ping(url, signal)).catch(() => {}); // so that its return is noticed
    }
    return api.via(this.chosen.get(key)!, this.address, key);
  }
}
