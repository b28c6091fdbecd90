// Finding the second ranks of guesses, the first of which has been refused: docs/api.md, "Order".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as api from "./api.js";
import { greater } from "./counts.js";
import { staleRank } from "./epoch.js";
import { absentHash, confirmed, isGuess, liftAbove, margin, opensGuesses, votersCheck } from "./guess.js";
import type { Identity } from "./identity.js";
import { type Claim, messageDigest, onlyDevice, passFor, type Place, Position, type Stream, streamID, verifyReceipt } from "./mail.js";
import { canvass } from "./marks.js";
import { backOff, Deadline } from "./patience.js";
import type { Limits } from "./questions.js";
import { quorum, witnesses } from "./quorum.js";
import type { Member, Section } from "./section.js";
import { digest, type Hex, must } from "./wire.js";

/** A further member is asked after firstTime, or answerTime once over a third have been. Each call stays open for callTime. */
const [firstTime, answerTime, callTime] = [1_000, 2_000, 15_000];

/** A guess, and the ranks that bear on its lift. */
export interface Refused extends Place {
  rank: bigint;
  /** Returns the rank to follow if another is not as high. It is above `rank` if that is days old. */
  least: (above: bigint) => bigint;
  /** The highest that a quorum has given for the sender's other mail. */
  above: bigint;
}

/**
 * Resolves with the ranks to sign for a refused guess and those behind it, given their present ones. They stay as they
 * are if the guess has been delivered. There are none if it follows a lift that has left it out. It rejects once the client is closed.
 * Later mail may follow the guess already, so a lift takes two steps.
 */
export async function secondRanks(section: Section, identity: Identity, guess: Refused, ranks: bigint[], limits: Limits): Promise<bigint[] | undefined> {
  const { number } = guess.position;
  let { above } = guess;
  const inOrder = (rank: bigint) => isGuess(rank) && above + margin <= rank && !staleRank(section.around.network, rank);
  const confirm = (rank: bigint) => (inOrder(rank) ? confirmed(rank) : rank);
  if (inOrder(guess.rank)) return ranks.map(confirm);
  if (number > 1n && !opensGuesses(guess.rank)) { // this client may not have seen the receipt before it
    const { position, lift } = await askDestination(section, identity, guess.stream, number - 1n);
    if (position.number >= number) return ranks;
    if (lift) return undefined;
  }
  let { lift, raised } = liftAbove(greater(above, guess.least(above)));
  if (!(await announce(section, identity, guess, lift, guess.least(0n) - 1n, limits))) {
    above = 0n;
    ({ lift, raised } = liftAbove(guess.least(0n)));
  }
  if (inOrder(guess.rank)) return ranks.map(confirm);
  if ((await askDestination(section, identity, guess.stream, number)).position.number > 0n) return ranks;
  return [lift, ...ranks.slice(1).map((rank) => (votersCheck(rank) && !inOrder(rank) ? greater(rank, raised) : confirm(rank)))];
}

/** Has a quorum store the rank that a message is about to get. It resolves with false if a quorum knows of no rank to follow, which was then a liar's. */
export async function announce(section: Section, identity: Identity, message: Place, rank: bigint, floor: bigint, limits: Limits, signal?: AbortSignal): Promise<boolean> {
  const { network, closed } = section.around;
  const hash = digest(network.id, "lift", Position, message.position);
  const announces = { rank, hash, signature: identity.sign(messageDigest(network.id, { number: 0n, hash }, rank)) };
  const topic = { box: "outbox" as const, streams: [message.stream], floor, device: onlyDevice, acks: [], announces };
  const stored = await canvass(section, identity, topic, (roster) => {
    const [storing, lower] = [new Set<Hex>(), new Set<Hex>()];
    return (from, { past: { top } }) => {
      if (!top) lower.add(from);
      else if (top.rank >= rank) storing.add(from);
      if (lower.size >= quorum(roster)) return false;
      return storing.size >= quorum(roster) || undefined;
    };
  }, signal, limits);
  closed.throwIfAborted();
  return stored === true;
}

/** Has one member after another ask the recipient's section, until a quorum there claims to have a message or to lack it. */
async function askDestination(section: Section, identity: Identity, stream: Stream, number: bigint): Promise<Claim> {
  const { closed, onTrouble } = section.around;
  const over = new Deadline(Infinity, closed);
  let claim: Claim | undefined;
  for (let turn = 0; !over.signal.aborted; turn++) {
    const members = await section.inTurn().catch((error) => (onTrouble(error), []));
    const member = members[turn % members.length];
    const early = turn + 1 < witnesses(members); // a lift can need two questions within 30 s, beside a silent third
    const [call, gap] = [new Deadline(callTime, over.signal), new Deadline(early ? firstTime : answerTime, over.signal)];
    const answer = member ? askThrough(section, identity, stream, number, member, call.signal) : Promise.resolve(undefined);
    void answer.then((said) => {
      claim ??= said;
      if (claim) over.end();
    }, (error) => {
      if (!call.signal.aborted) onTrouble(error);
      // Nothing but a failure may tell the client that its section has changed.
      if (!over.signal.aborted && section.restraint.takeTurn("find", answerTime)) section.find().catch(onTrouble);
    }).finally(() => (call.end(), gap.end()));
    await gap.ended();
    await backOff(turn, over.signal);
  }
  closed.throwIfAborted();
  return claim!;
}

async function askThrough(section: Section, identity: Identity, stream: Stream, number: bigint, member: Member, signal: AbortSignal): Promise<Claim> {
  const { verifier, around: { network } } = section;
  const nonce = BigInt(`0x${hex.encode(randomBytes(8))}`) | 1n;
  const known = verifier.known(verifier.head(stream.recipient).prefix.slice(0, -2));
  const pass = passFor(network.id, identity, member.key);
  const { attestation, proof } = await api.receipt(member.api, { stream, number, pass, known, absent: nonce }, signal);
  const claimed = attestation.claim.position;
  const absent = claimed.number === 0n && claimed.hash === absentHash(number, nonce);
  must(streamID(attestation.claim.stream) === streamID(stream) && (absent || claimed.number >= number), "an attestation is for other messages");
  await section.verify(member, attestation.key, proof, (by, now) => verifyReceipt(by, now, { message: claimed, later: [], attestation }));
  return attestation.claim;
}
