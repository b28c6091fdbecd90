// What a receipt file shows of its letter: docs/protocol.md, section 8.

import { base64 } from "@scure/base";
import { Confirmation, confirms, Envelope, extentOf, needsEnvelope, partsOf, plaintextOf } from "./envelope.js";
import { marked, parseIdentity, seal } from "./identity.js";
import { Position, positionOf, type Receipt, samePosition } from "./mail.js";
import { addressOf } from "./prefix.js";
import { decode, type Decoded, encode, Hash, type Hex, InvalidError, must, optional, struct, uint, utf8 } from "./wire.js";

/** Ties a receipt to what the sender wrote. It lets its holder confirm a guess of this one message. */
export const Opening = struct({ after: Position, seed: optional(Hash), salt: uint });
export type Opening = Decoded<typeof Opening>;

const Letter = struct({ envelope: optional(Envelope), confirmation: optional(Confirmation) });
type Letter = Decoded<typeof Letter>;

export interface LetterFinding {
  /** The letter's envelope, if it had one. Only a payload proves that, so it is left out otherwise. */
  envelope?: Envelope;
  /** When the recipient confirmed the letter, on its own clock, if the file has that. */
  confirmed?: Date;
}

/** Adds a letter's envelope and confirmation to its receipt file. */
export function withLetter(file: string, letter: Letter): string {
  if (!letter.envelope && !letter.confirmation) return file;
  return JSON.stringify({ ...JSON.parse(file), letter: base64.encode(encode(Letter, letter)) }) + "\n";
}

function letterIn(file: string): Partial<Letter> {
  try {
    const { letter } = JSON.parse(file.trimStart());
    return letter ? decode(Letter, base64.decode(letter)) : {};
  } catch (cause) {
    throw new InvalidError("the file is not a receipt", { cause });
  }
}

/** Checks the confirmation in a file whose receipt is verified, and the content if that and its recipient are given. */
export async function checkLetter(
  network: Hex, file: string, receipt: Receipt, opening?: Opening, to?: string, payload?: string | Uint8Array,
): Promise<LetterFinding> {
  const { envelope, confirmation } = letterIn(file);
  const finding: LetterFinding = {};
  if (confirmation) {
    const recipients = addressOf(confirmation.recipient) === receipt.attestation.claim.stream.recipient;
    must(recipients && confirms(network, confirmation, receipt.message.hash),
      "the confirmation is not for this letter");
    finding.confirmed = new Date(confirmation.time);
  }
  if (payload === undefined) return finding;
  must(opening, "the file does not say what the message held");
  const content = typeof payload === "string" ? utf8(payload) : payload;
  await checkContent(network, receipt, opening, parseIdentity(to!), plaintexts(content, opening, envelope));
  return envelope ? { ...finding, envelope } : finding;
}

function* plaintexts(content: Uint8Array, { seed }: Opening, envelope?: Envelope): Generator<Uint8Array> {
  if (!envelope) {
    // A sender can make a ciphertext or an envelope hold any text, and its recipient would be given something else.
    must(seed || !marked(content), "the content is marked as encrypted, so it may not be what the recipient reads");
    must(!needsEnvelope(content), "the content is marked as an envelope, so it may not be what the recipient reads");
    return yield content;
  }
  must(envelope.size === content.length, "the receipt is for other content");
  for (let index = 0; index < partsOf(envelope); index++) {
    yield plaintextOf({ envelope, index, data: content.subarray(...extentOf(envelope, index)) });
  }
}

/** Checks that messages with some plaintexts lead from the opening to the receipt. */
async function checkContent(network: Hex, receipt: Receipt, opening: Opening, to: Hex, texts: Iterable<Uint8Array>) {
  const [{ stream }, { seed, salt }] = [receipt.attestation.claim, opening];
  let { after } = opening;
  for (const text of texts) {
    const payload = seed ? await seal(network, { stream, position: after }, to, text, seed) : text;
    after = positionOf(network, { stream, after, payload, salt });
  }
  must(samePosition(after, receipt.message), "the receipt is for other content");
}
