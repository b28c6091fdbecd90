// Envelopes, the parts of files, and confirmations: docs/api.md, section 7.

import { concatBytes } from "@noble/hashes/utils.js";
import { fromOf, isPlain, signedFor, Signer, termsOf } from "./signer.js";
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
  /** Frees the letter from its sender's other groups in a work queue. Each group keeps its order. */
  group?: string | undefined;
  /** Is set by a work queue, in its copy of a dead job. A reader clears one that anybody else has set. */
  origin?: Origin | undefined;
}

/** Says of which job a letter is a copy. The rest of the envelope is the job's. */
export interface Origin {
  /** The key of the job's sender, and the job's `id`. */
  from: Hex;
  id: Hex;
  /** How often the job has died. The next three tell of the latest time. */
  deaths: number;
  died: Date;
  attempts: number;
  reason: string;
  /** The job had no envelope, or was not encrypted. */
  bare: boolean;
  clear: boolean;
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

export const maxAttempts = 2 ** 31 - 1;
const maxGroup = 128;

function checkedGroup(group: string): string {
  const sound = typeof group === "string" && group !== "" && !group.includes("\0") && utf8(group).length <= maxGroup;
  must(sound && strict.decode(utf8(group)) === group, `a group is 1 to ${maxGroup} bytes of text without NUL`);
  return group;
}

const Group = convert(text, checkedGroup, checkedGroup);
const counted = (deaths: number) => (must(deaths >= 1, "an origin has no death"), deaths);
const Origin: Codec<Origin> = struct({
  from: Hash, id: Hash, deaths: convert(atMost(maxAttempts), counted, counted),
  died: convert(time, (ms) => new Date(ms), (value) => value.getTime()), attempts: atMost(maxAttempts), reason: text,
  bare: bool, clear: bool,
});

const [asksConfirmation, hasGroup, hasOrigin] = [1, 2, 4];
const Flagged = struct({
  type: text, name: text, sent: date, answers: optional(convert(Hash, nonzero, nonzero)), deadline: date,
  flags: atMost(asksConfirmation + hasGroup + hasOrigin), size: atMost(maxFile),
});

export const Envelope: Codec<Envelope> = {
  read(from) {
    const { flags, ...fields } = Flagged.read(from);
    const envelope: Envelope = { ...fields, confirm: (flags & asksConfirmation) !== 0 };
    if (flags & hasGroup) envelope.group = Group.read(from);
    if (flags & hasOrigin) envelope.origin = Origin.read(from);
    return envelope;
  },
  write(to, envelope) {
    const { confirm, group, origin } = envelope;
    const flags = (confirm ? asksConfirmation : 0) + (group === undefined ? 0 : hasGroup) + (origin ? hasOrigin : 0);
    Flagged.write(to, { ...envelope, flags });
    if (group !== undefined) Group.write(to, group);
    if (origin) Origin.write(to, origin);
  },
};

/** Returns as much of a text as an Origin holds. */
export function shortReason(reason: string): string {
  const room = new Uint8Array(255);
  return strict.decode(room.subarray(0, new TextEncoder().encodeInto(reason, room).written));
}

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
export interface Confirmation {
  letter: Hex;
  recipient: Hex;
  /** Is left out unless one of the recipient's devices has signed with a key of its own. */
  signer?: Hex;
  time: number;
  signature: Hex;
}

export const Confirmation: Codec<Confirmation> = convert(
  struct({ letter: Hash, signer: Signer, time, signature: Signature }),
  ({ signer, ...rest }): Confirmation => {
    must(!termsOf(signer).special, "a signer has the wrong form");
    return { ...rest, recipient: fromOf(signer), ...(!isPlain(signer) && { signer }) };
  },
  (confirmation) => ({ ...confirmation, signer: confirmation.signer ?? confirmation.recipient }),
);

export function confirmationDigest(network: Hex, confirmed: { letter: Hex; time: number }): Hex {
  return digest(network, "confirmation", struct({ letter: Hash, time }), confirmed);
}

/** Whether a confirmation is for a letter, and is signed by the recipient that it names. */
export function confirms(network: Hex, confirmation: Confirmation, letter: Hex | undefined): boolean {
  const { recipient, signer = recipient, signature } = confirmation;
  const named = confirmation.letter === letter && fromOf(signer) === recipient;
  return named && signedFor(network, signer, confirmationDigest(network, confirmation), signature);
}
