import type { Onlooker } from "./answers.js";
import { Assembler } from "./assemble.js";
import type { Bulk } from "./bulk.js";
import { unlisted } from "./devices.js";
import type { Identity } from "./identity.js";
import { Inbox } from "./inbox.js";
import { Order } from "./order.js";
import type { Section } from "./section.js";
import { must } from "./wire.js";

/** Takes the place of a letter's own function, which would keep its onlooker in memory. */
const acknowledge = async () => must(false, "an onlooker acknowledges nothing");

export function onlookerOf(section: Section, identity: Identity, bulk: Bulk): Onlooker {
  const [inbox, order] = [new Inbox(section, identity, new Map(), false, unlisted(false), bulk), new Order([])];
  const assembler = new Assembler(section.around.network.id, bulk, inbox.bindings);
  return {
    async *read(signal, untilEmpty) {
      for await (const message of inbox.resume(order, signal, untilEmpty)) {
        const letter = await assembler.open(message);
        if (letter) yield { ...letter, acknowledge };
      }
    },
    close: () => assembler.close().catch(() => {}), // the next client deletes what is left
  };
}
