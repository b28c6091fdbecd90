// The store's records of messages that have no receipt yet.

import { Message } from "./mail.js";
import { sortable } from "./store.js";
import { type Codec, encode } from "./wire.js";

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
