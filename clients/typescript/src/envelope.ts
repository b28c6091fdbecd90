// Envelopes, the parts of files, and confirmations: docs/api.md, section 7.

import { concatBytes } from "@noble/hashes/utils.js";
import { signedBy } from "./quorum.js";
import {
  atMost, bool, bytes, type Codec, convert, decode, type Decoded, digest, encode, Hash, type Hex, lastTime, must,
  optional, Signature, struct, time, utf8, zeros,
} from "./wire.js";

/** The size of the largest content. */
export const maxFile = 64 << 20;

/** Content of up to maxSingle bytes shares one message with its envelope. Any larger goes in parts of partSize. */
export const maxSingle = 64_000;
export const partSize = 32_000;

const mark = utf8("\0lanternet/envelope\0");
const version = 1;

/** Says what a letter's content is. It travels inside the encryption, and all of it is the sender's word. */
export interface Envelope {
  /** A media type, or "". */
  type: string;
  /** What the sender calls the content, or "". It may be any text, so it is not safe as a path. */
  name: string;
  /** The time on the sender's clock. */
  sent: Date | undefined;
  /** The `id` of the letter to which this one replies. */
  answers: Hex | undefined;
  /** The time after which the recipient should not act on the letter. It is delivered all the same. */
  deadline: Date | undefined;
  /** Asks the recipient for a Confirmation. */
  confirm: boolean;
  /** Of the content, in bytes. */
  size: number;
}

/** Zero stands for no date, so no date may have that time. */
function millisecondsOf(value: Date | undefined): number {
  const ms = value?.getTime();
  must(ms === undefined || (ms > 0 && ms <= lastTime), `the time ${value} is not between 1970 and 9999`);
  return ms ?? 0;
}

const strict = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const text = convert(bytes(255), (data) => strict.decode(data), utf8);
const date = convert(time, (ms) => (ms === 0 ? undefined : new Date(ms)), millisecondsOf);
const nonzero = (id: Hex) => (must(id !== zeros, "the ID that is answered is zero"), id);

export const Envelope: Codec<Envelope> = struct({
  type: text, name: text, sent: date, answers: optional(convert(Hash, nonzero, nonzero)), deadline: date, confirm: bool,
  size: atMost(maxFile),
});

const Part = struct({ envelope: Envelope, index: atMost(maxFile), data: bytes(maxSingle) });
export type Part = Decoded<typeof Part>;

/** Counts the messages that hold the content. They follow each other in one stream. */
export const partsOf = ({ size }: Envelope): number => (size <= maxSingle ? 1 : Math.ceil(size / partSize));

/** Returns which bytes of the content a part holds. */
export function extentOf(envelope: Envelope, index: number): [start: number, end: number] {
  return [index * partSize, index < partsOf(envelope) - 1 ? (index + 1) * partSize : envelope.size];
}

export const plaintextOf = (part: Part): Uint8Array => concatBytes(mark, Uint8Array.of(version), encode(Part, part));

/** Whether content starts as an envelope does. It arrives unchanged only inside another. */
export const needsEnvelope = (content: Uint8Array): boolean => mark.every((byte, at) => content[at] === byte);

/** Reads a plaintext that has a sound envelope of this version. Any other plaintext is content as it is. */
export function parsePart(plaintext: Uint8Array): Part | undefined {
  if (!needsEnvelope(plaintext) || plaintext[mark.length] !== version) return undefined;
  try {
    const part = decode(Part, plaintext.subarray(mark.length + 1));
    const [start, end] = extentOf(part.envelope, part.index);
    return part.index < partsOf(part.envelope) && part.data.length === end - start ? part : undefined;
  } catch {
    return undefined;
  }
}

export const confirmationType = "application/vnd.lanternet.confirmation";

/** A recipient's own word that it has had a letter, whole. The time is on its clock, in milliseconds since 1970. */
export const Confirmation = struct({ letter: Hash, recipient: Hash, time, signature: Signature });
export type Confirmation = Decoded<typeof Confirmation>;

export function confirmationDigest(network: Hex, confirmed: { letter: Hex; time: number }): Hex {
  return digest(network, "confirmation", struct({ letter: Hash, time }), confirmed);
}

/** Whether a confirmation is for a letter, and is signed by the recipient that it names. */
export function confirms(network: Hex, confirmation: Confirmation, letter: Hex | undefined): boolean {
  const { recipient, signature } = confirmation;
  return confirmation.letter === letter && signedBy(recipient, confirmationDigest(network, confirmation), signature);
}
