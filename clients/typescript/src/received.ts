// What a reader hands out.

import type { Confirmation, Envelope } from "./envelope.js";
import type { Place, Position } from "./mail.js";
import type { Hex } from "./wire.js";

/** A verified message. */
export interface Mail {
  /** Names the letter. It is also the `id` of its Delivery, and what its replies have as `answers`. */
  id: Hex;
  /** The sender's identity string. */
  from: string;
  /**
   * With "section", a section attests the message. With "sender", which needs the option `salvage`, only its sender's
   * signature does. It may then never have been accepted, acknowledging it does nothing, and it may come again.
   */
  proof: "section" | "sender";
  data: Uint8Array;
  /** False if the data came in the clear, or did not open. */
  encrypted: boolean;
  /** This and the next three are left out if the letter has no envelope. */
  envelope?: Envelope;
  /** Its deadline had passed when it was handed out. */
  lapsed?: boolean;
  /**
   * It is a file without its data, since the first parts were `missed` or never sent.
   * If parts are `lost` instead, and return, the file comes again: whole and `late`, with the same `id`.
   */
  incomplete?: boolean;
  /** It is its sender's verified confirmation of the letter that it answers. */
  confirmation?: Confirmation;
  /** The message's stream, its position there, and the position before. Of a file that is the last message. */
  place: Place;
  after: Position;
  /** Orders its sender's streams: docs/api.md, "Order". */
  rank?: bigint;
  /**
   * How many of its sender's messages before it, at least, are neither acknowledged here nor handed out by this reading, and never will be. They were discarded, or
   * read before this device was listed, or acknowledged by a copy of its store. It is 0 in a salvage.
   * Each part of a file counts as one.
   */
  missed: number;
  /**
   * How many messages directly before it had receipts, and were then lost by over half of the section.
   * They come if a disk that holds them returns. Each part of a file counts as one.
   */
  lost: number;
  /** It was missing for a while, so that a later message of its sender's has been handed out first. */
  late: boolean;
  /**
   * The section had no quorum to ask. The message may then be one that another client has acknowledged, or come before
   * an earlier one of its sender's. Only a reading `untilEmpty` that has stalled yields such, or a client with `salvage`.
   */
  unchecked: boolean;
  /** Lets the network drop this message, and those that were handed out before it from its sender. Until then it can be read again. It resolves once that is in the store, and the network is told in the background. It rejects once the client is closed. */
  acknowledge(): Promise<void>;
}
