// Getting a receipt file its stamp, and later its seal: docs/api.md, section 8.

import { base64 } from "@scure/base";
import * as api from "./api.js";
import { checkDated, fileOf, parse, stampedDigest } from "./dossier.js";
import { possesses, Possessions } from "./founders.js";
import { latest } from "./revision.js";
import { checkLogged, checkTimestamp, type Timestamp } from "./stamp.js";
import type { Verifier } from "./verifier.js";
import { encode, must } from "./wire.js";

/** How long a member has to bring a stamp. It covers a busy network with one anchor silent. */
export const stampTime = 10_000;

/** How many members must lack the seal of a stamp that needs one, since any of them may withhold it. */
const maxDenials = 4;

/** Checks a file, and returns a function that asks one member for what it lacks and resolves with the new file. */
export function stamper(verifier: Verifier, file: string): (source: string, signal: AbortSignal) => Promise<string> {
  const { dossier, timestamp, possessions } = parse(verifier.network, file);
  must(dossier.receipt && !dossier.fork, "the file is not a receipt");
  const { expiry, unproven } = checkDated(verifier.network, dossier.receipt, dossier, timestamp, possessions);
  must(timestamp || new Date() < expiry, "the receipt has expired, so it is too late to stamp it");
  verifier.revise(dossier.revisions);
  const digest = stampedDigest(verifier.network, dossier);
  let [best, denials] = [timestamp, 0];

  async function stamp(source: string, signal: AbortSignal): Promise<Timestamp> {
    const answer = await api.stamp(source, digest, latest(verifier.network).id, signal);
    verifier.revise(answer.revisions);
    checkLogged(verifier.network, digest, answer.stamp, Date.now());
    return { stamp: answer.stamp.stamp, restamp: undefined, seal: undefined };
  }

  const until = (each: Timestamp) => checkTimestamp(verifier.network, digest, each).until;

  async function seal(had: Timestamp, source: string, signal: AbortSignal): Promise<Timestamp> {
    const answer = await api.seal(source, digest, had.stamp, latest(verifier.network).id, signal);
    verifier.revise(answer.revisions);
    const offered = { ...answer.timestamp, stamp: had.stamp };
    return until(offered) > until(had) ? offered : had;
  }

  /** Calls the founders through a member, since they may have moved from where the network file lists them. */
  async function proveFounders(source: string, signal: AbortSignal): Promise<void> {
    const forwarder = source.replace(/\/via\/\w+\/\w+$/, "");
    for (; unproven.length > 0; unproven.shift()) {
      const { key, address } = unproven[0]!;
      const proof = { key, signature: await api.possession(api.via(forwarder, address, key).api, signal) };
      must(possesses(verifier.network, proof), "a founder's proof of possession is false");
      possessions.push(proof);
      const founders = base64.encode(encode(Possessions, possessions));
      file = JSON.stringify({ ...JSON.parse(file.trimStart()), founders });
    }
  }

  return async (source, signal) => {
    await proveFounders(source, signal);
    best = await (best ? seal(best, source, signal) : stamp(source, signal));
    const { network } = verifier;
    must(until(best) >= latest(network).expires || ++denials >= maxDenials, "the member has no seal for the stamp");
    return fileOf(network, { ...dossier, revisions: network.revisions.slice(1) }, best, file);
  };
}
