// The order in which mail is handed out: docs/api.md, section 5.

import type { Mail } from "./inbox.js";
import { type Place, type Position, streamID } from "./mail.js";
import type { Hex } from "./wire.js";

/** Knows how far one reading has come in each stream. */
export class Order {
  readonly handedOut = new Map<Hex, Position>();

  constructor(acknowledged: Iterable<Place>) {
    for (const { stream, position } of acknowledged) this.handedOut.set(streamID(stream), position);
  }

  /** Takes a verified message, and hands it out. */
  *take(mail: Mail): Generator<Mail> {
    const [id, { position }] = [streamID(mail.place.stream), mail.place];
    const missed = Number(position.number - (this.handedOut.get(id)?.number ?? 0n)) - 1;
    this.handedOut.set(id, position);
    yield { ...mail, missed };
  }
}
