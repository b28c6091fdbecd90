// Finding the rank of a lift, for a guess that has been refused: docs/api.md, "Order".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as api from "./api.js";
import { absentHash, ceiling, liftAbove } from "./guess.js";
import type { Identity } from "./identity.js";
import { messageDigest, onlyDevice, passFor, type Place, Position, streamID, verifyReceipt } from "./mail.js";
import { canvass } from "./marks.js";
import { backOff, Deadline } from "./patience.js";
import type { Limits } from "./questions.js";
import { quorum } from "./quorum.js";
import type { Member, Section } from "./section.js";
import { digest, type Hex, must } from "./wire.js";

/** A further member is asked after answerTime, while the call before stays open for callTime. */
const [answerTime, callTime] = [2_000, 15_000];

/** A guess, and the ranks that bear on its lift. */
export interface Refused extends Place {
  rank: bigint;
  /** The rank to follow if no other is as high. It is above `rank` if that is days old. */
  least: bigint;
  /** The highest that a quorum has given for the sender's other mail. */
  above: bigint;
}

/**
 * Resolves with the rank of a guess's lift, or with nothing if the message has been delivered as it stood. It rejects
 * once the client is closed. Later mail may follow the guess already, so a higher rank takes two steps.
 */
export async function liftRank(section: Section, identity: Identity, guess: Refused, limits: Limits): Promise<bigint | undefined> {
  const raised = liftAbove(ceiling(guess.above));
  const raises = guess.above >= guess.least && await announce(section, identity, guess, raised, limits);
  if (!raises && guess.least === guess.rank) return liftAbove(guess.rank);
  if (!(await isAbsent(section, identity, guess))) return undefined;
  return raises ? raised : liftAbove(guess.least);
}

/** Has a quorum store a rank. It resolves with false if a quorum knows of no rank to follow, which was then a liar's. */
async function announce(section: Section, identity: Identity, guess: Refused, rank: bigint, limits: Limits): Promise<boolean> {
  const { network, closed } = section.around;
  const hash = digest(network.id, "lift", Position, guess.position);
  const announces = { rank, hash, signature: identity.sign(messageDigest(network.id, { number: 0n, hash }, rank)) };
  const topic = { box: "outbox" as const, streams: [guess.stream], floor: guess.least - 1n, device: onlyDevice, acks: [], announces };
  const stored = await canvass(section, identity, topic, (roster) => {
    const [storing, lower] = [new Set<Hex>(), new Set<Hex>()];
    return (from, { past: { top } }) => {
      if (!top) lower.add(from);
      else if (top.rank >= rank) storing.add(from);
      if (lower.size >= quorum(roster)) return false;
      return storing.size >= quorum(roster) || undefined;
    };
  }, undefined, limits);
  closed.throwIfAborted();
  return stored === true;
}

/** Has one member after another ask the recipient's section, until a quorum there has the message or lacks it. */
async function isAbsent(section: Section, identity: Identity, guess: Place): Promise<boolean> {
  const { closed, onTrouble } = section.around;
  const over = new Deadline(Infinity, closed);
  let absent: boolean | undefined;
  for (let turn = 0; !over.signal.aborted; turn++) {
    const members = await section.inTurn().catch((error) => (onTrouble(error), []));
    const member = members[turn % members.length];
    const [call, gap] = [new Deadline(callTime, over.signal), new Deadline(answerTime, over.signal)];
    const answer = member ? askDestination(section, identity, guess, member, call.signal) : Promise.resolve(undefined);
    void answer.then((said) => {
      absent ??= said;
      if (absent !== undefined) over.end();
    }, (error) => void (call.signal.aborted || onTrouble(error))).finally(() => (call.end(), gap.end()));
    await gap.ended();
    await backOff(turn, over.signal);
  }
  closed.throwIfAborted();
  return absent === true;
}

async function askDestination(section: Section, identity: Identity, { stream, position }: Place, member: Member, signal: AbortSignal): Promise<boolean> {
  const { verifier, around: { network } } = section;
  const nonce = BigInt(`0x${hex.encode(randomBytes(8))}`) | 1n;
  const known = verifier.known(verifier.head(stream.recipient).prefix.slice(0, -2));
  const pass = passFor(network.id, identity, member.key);
  const { attestation, proof } = await api.receipt(member.api, { stream, number: position.number, pass, known, absent: nonce }, signal);
  const claimed = attestation.claim.position;
  const absent = claimed.number === 0n && claimed.hash === absentHash(position.number, nonce);
  must(streamID(attestation.claim.stream) === streamID(stream) && (absent || claimed.number >= position.number), "an attestation is for other messages");
  await section.verify(member, attestation.key, proof, (by, now) => verifyReceipt(by, now, { message: claimed, later: [], attestation }));
  return absent;
}
