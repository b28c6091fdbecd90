// The store's records of messages that have no receipt yet.

import { Message } from "./mail.js";
import { backOff } from "./patience.js";
import type { Section } from "./section.js";
import { sortable, type Store } from "./store.js";
import { type Codec, encode, type Hex } from "./wire.js";

/** Says that a message was neither saved nor sent, and never will be. So its content may be sent again. */
export class NotSavedError extends Error {
  override name = "NotSavedError";

  constructor(cause: unknown) {
    super(`the message was neither saved nor sent: ${cause instanceof Error ? cause.message : cause}`, { cause });
  }
}

/** Consecutive messages of one stream, which were saved together. The record goes when the last of them does. */
export const Saved: Codec<Message[]> = {
  read(from) {
    const messages = [Message.read(from)];
    while (from.rest.length > 0) messages.push(Message.read(from));
    return messages;
  },
  write: (to, messages) => messages.forEach((message) => Message.write(to, message)),
};

export function nameOf([first]: Message[]): string {
  return `message-${first!.stream.recipient}${first!.stream.nonce}-${sortable(first!.after.number)}`;
}

/** The name and the value. */
export const recordOf = (messages: Message[]) => [nameOf(messages), encode(Saved, messages)] as const;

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
export async function insist(around: Section["around"], store: Store, name: string, value: Uint8Array): Promise<void> {
  const { closed, onTrouble } = around;
  for (let failures = 0; ; failures++) {
    closed.throwIfAborted();
    try {
      return await store.put(name, value);
    } catch (error) {
      onTrouble(error);
      await backOff(failures, closed);
    }
  }
}
