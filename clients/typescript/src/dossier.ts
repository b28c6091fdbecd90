// Receipt files, the same that `lanternet send --receipt` writes and `lanternet verify` reads: docs/api.md, section 8.

import { base64 } from "@scure/base";
import * as api from "./api.js";
import { Fork, Proof } from "./chain.js";
import { formatIdentity, parseIdentity, seal } from "./identity.js";
import { checkLeadsTo, holdDigest, Position, positionOf, Receipt, samePosition } from "./mail.js";
import type { Network } from "./network.js";
import { patience, within } from "./patience.js";
import { addressOf, contains } from "./prefix.js";
import { checkCertificate, quorum } from "./quorum.js";
import { latest, Revision } from "./revision.js";
import { maxPages } from "./section.js";
import { Verifier } from "./verifier.js";
import { decode, type Decoded, encode, Hash, InvalidError, list, must, optional, struct, time, utf8 } from "./wire.js";

const version = 2;

/** Ties a receipt to what the sender wrote. Its seed gives away this one message to the nodes that stored it. */
export const Opening = struct({ after: Position, seed: optional(Hash) });
export type Opening = Decoded<typeof Opening>;

export const Dossier = struct({
  made: time, receipt: optional(Receipt), opening: optional(Opening), fork: optional(Fork), revisions: list(Revision, Infinity), pages: list(Proof, Infinity),
});
export type Dossier = Decoded<typeof Dossier>;

/** What a receipt file is said to show, besides being genuine. */
export interface Claimed {
  /** The identity that the message must have been sent to. */
  to?: string;
  /** The content that it must have held. This needs `to`. */
  payload?: string | Uint8Array;
  /** A time by which you know that the file existed. By default it is now. */
  existedBy?: Date;
}

export interface Finding {
  from: string;
  number: number;
  /** When the key that signed expires. From then on its former members could forge such a file. */
  expiry: Date;
}

/** Checks a receipt file offline, given only the network. It throws an InvalidError unless the file proves all that is claimed. */
export async function verifyReceiptFile(network: Network, file: string, { to, payload, existedBy = new Date() }: Claimed = {}): Promise<Finding> {
  if (payload !== undefined && to === undefined) throw new TypeError("a payload can be checked only together with its recipient");
  const dossier = parse(network, file);
  const { receipt, opening } = dossier;
  must(receipt && !dossier.fork, "the file is not a receipt");
  const expiry = checkSignature(network, receipt, dossier);
  must(existedBy < expiry, `the receipt's key expired at ${expiry.toISOString()}, and the file may have been forged since`);
  const { stream } = receipt.attestation.claim;
  must(to === undefined || addressOf(parseIdentity(to)) === stream.recipient, "the receipt is for another recipient");
  if (payload !== undefined) {
    must(opening, "the file does not say what the message held");
    const { after, seed } = opening;
    const content = typeof payload === "string" ? utf8(payload) : payload;
    const sent = seed ? await seal(network.id, { stream, position: after }, parseIdentity(to!), content, seed) : content;
    must(samePosition(positionOf(network.id, { stream, after, payload: sent }), receipt.message), "the receipt is for other content");
  }
  return { from: formatIdentity(stream.sender), number: Number(receipt.message.number), expiry };
}

function parse(network: Network, file: string): Dossier {
  let outer: { version: unknown; network: unknown; bytes: Uint8Array };
  try {
    const fields = JSON.parse(file);
    outer = { ...fields, bytes: base64.decode(fields.dossier) };
  } catch (cause) {
    throw new InvalidError("the file is not a receipt", { cause });
  }
  must(outer.version === version, `the file is not of version ${version}`);
  must(outer.network === network.id, "the file is from another network");
  return decode(Dossier, outer.bytes);
}

/** Returns when the key that signed expires. */
function checkSignature(network: Network, receipt: Receipt, { made, revisions, pages }: Dossier): Date {
  // This verifier follows no section, so only a checkpoint makes it accept a link, whatever `made` says.
  const verifier = new Verifier(network, undefined);
  verifier.revise(revisions); // a checkpoint that rests on one that is refused confirms nothing
  for (const page of pages) must(verifier.take(made, page) !== "fork", "the file shows a fork");
  const { attestation } = receipt;
  const key = verifier.accepted(attestation.key);
  must(key, "no checkpoint confirms the receipt's key");
  must(attestation.claim.box === "inbox" && contains(key.prefix, attestation.claim.stream.recipient), "the receipt is not from the recipient's inbox");
  checkLeadsTo(network.id, receipt);
  checkCertificate(attestation.certificate, key.roster, holdDigest(network.id, attestation), quorum(key.roster), "plain");
  return new Date(key.birth + network.lifetime);
}

/** Asks one node for what a verifier that knows nothing would need, and returns the file. */
export async function makeReceiptFile(network: Network, source: string, receipt: Receipt, opening: Opening | undefined, closed: AbortSignal): Promise<string> {
  const dossier: Dossier = { made: 0, receipt, opening, fork: undefined, revisions: [], pages: [] };
  const verifier = new Verifier(network, undefined);
  const { recipient } = receipt.attestation.claim.stream;
  while (dossier.pages.length < maxPages) {
    const revision = latest(verifier.network).id;
    const { proof, revisions } = await within(patience(1), closed, (signal) => api.prove(source, recipient, verifier.known(""), { checkpoint: true }, revision, signal));
    verifier.revise(revisions);
    dossier.revisions = verifier.memory.revisions;
    if (!proof) break;
    dossier.made = Date.now();
    dossier.pages.push(proof);
    if (verifier.take(dossier.made, proof) !== "missing" || proof.links.length === 0) break;
  }
  checkSignature(network, receipt, dossier);
  return JSON.stringify({ version, network: network.id, dossier: base64.encode(encode(Dossier, dossier)) }) + "\n";
}
