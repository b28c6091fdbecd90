// The store's records of messages that have no receipt yet.

import { RefusedError } from "./api.js";
import { Envelope } from "./envelope.js";
import { Message, Position } from "./mail.js";
import { backOff } from "./patience.js";
import type { Section } from "./section.js";
import { type Ending, Serial, type State } from "./sent.js";
import { sortable, type Store } from "./store.js";
import { atMost, type Codec, type Decoded, encode, Hash, type Hex, optional, struct, utf8 } from "./wire.js";

/** Says that a message was neither saved nor sent, and never will be. So its content may be sent again. */
export class NotSavedError extends Error {
  override name = "NotSavedError";

  constructor(cause: unknown) {
    super(`the message was neither saved nor sent: ${cause instanceof Error ? cause.message : cause}`, { cause });
  }
}

/** Ends a letter that has been withdrawn. No node has seen it. */
export class WithdrawnError extends Error {
  override name = "WithdrawnError";
}

/** A pending letter's record. It is saved with the letter's last message, so the two are there or missing together. */
export const Note = struct({
  serial: Serial, to: optional(Hash), envelope: optional(Envelope),
  /** It is missing if the letter was saved before there were notes. Only a file has an `after` of its own. */
  opening: optional(struct({ seed: optional(Hash), after: optional(Position) })),
});
export type Note = Decoded<typeof Note>;

/** Returns the outcome of a letter that has no receipt. */
export function failureOf({ serial, to, envelope }: Note, address: Hex, error: unknown, state?: State): Ending {
  const final = error instanceof RefusedError && ["signature", "too large"].includes(error.reason);
  const reason = utf8(state ? "" : error instanceof Error ? error.message : String(error));
  return { serial, to, envelope, address, reason, opening: undefined, state: state ?? (final ? "refused" : "unknown") };
}

/** Its `secret` is HPKE's randomness, with which it can be unlocked. */
export type Noted = Message & { note?: Note; secret?: Hex };

/** One or more, up to the end of the bytes. */
export function several<T>(item: Codec<T>): Codec<T[]> {
  return {
    read(from) {
      const items = [item.read(from)];
      while (from.left > 0) items.push(item.read(from));
      return items;
    },
    write: (to, items) => items.forEach((each) => item.write(to, each)),
  };
}

const [noteFollows, secretFollows] = [1, 2];
const Follows = atMost(noteFollows + secretFollows);

/** Consecutive messages of one stream, which were saved together. The record goes when the last of them does. */
export const Saved: Codec<Noted[]> = several({
  read(from) {
    const [message, flags] = [Message.read(from), Follows.read(from)];
    const note = flags & noteFollows ? Note.read(from) : undefined;
    return { ...message, note, ...(flags >= secretFollows && { secret: Hash.read(from) }) };
  },
  write(to, message: Noted) {
    Message.write(to, message);
    Follows.write(to, (message.note ? noteFollows : 0) + (message.secret ? secretFollows : 0));
    if (message.note) Note.write(to, message.note);
    if (message.secret) Hash.write(to, message.secret);
  },
});

export function nameOf([first]: Message[]): string {
  return `message-${first!.stream.recipient}${first!.stream.nonce}-${sortable(first!.after.number)}`;
}

/** The name and the value. */
export const recordOf = (messages: Noted[]) => [nameOf(messages), encode(Saved, messages)] as const;

/** Names a stream's record. Its turn is its place among the store's streams to the recipient. */
export const streamName = (recipient: Hex, turn: number): string => `stream-${recipient}-${sortable(turn)}`;

export const turnOf = (name: string): number => Number(name.split("-")[2]);

/**
 * Saves a new record, or throws a NotSavedError. A put that fails may have left its record, on which a later client
 * would act. It is then tried until it succeeds, or the client is closed.
 */
export async function putNew(around: Section["around"], store: Store, name: string, value: Uint8Array): Promise<void> {
  const { closed, onTrouble } = around;
  for (let failures = 0; ; failures++) {
    try {
      return await store.put(name, value);
    } catch (cause) {
      if (await store.load().then((records) => !records.has(name), () => false)) throw new NotSavedError(cause);
      if (closed.aborted) {
        throw new Error("the client is closed, and its store may or may not have the message", { cause });
      }
      onTrouble(cause);
      await backOff(failures, closed);
    }
  }
}

/** Saves a record. It fails only once the client is closed. */
export const insist = (around: Section["around"], store: Store, name: string, value: Uint8Array) => persist(around, () => store.put(name, value));

/** Repeats a write until it succeeds. It fails only once the client is closed. */
export async function persist(around: Section["around"], write: () => Promise<void>): Promise<void> {
  const { closed, onTrouble } = around;
  for (let failures = 0; ; failures++) {
    closed.throwIfAborted();
    try {
      return await write();
    } catch (error) {
      onTrouble(error);
      await backOff(failures, closed);
    }
  }
}

/** Ends a letter that its recipient's section has recorded, and whose key the sender cannot give. Do not send it again. */
export class NotUnlockedError extends Error {
  override name = "NotUnlockedError";

  constructor() {
    super("its recipient's section has it, but that identity's devices can open it only after `lanternet devices --unlock`");
  }
}
