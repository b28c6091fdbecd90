// Getting a receipt file its stamp, and later its seal: docs/api.md, section 8.

import { base64 } from "@scure/base";
import * as api from "./api.js";
import { anchorsEnd, checkDated, fileOf, makeReceiptFile, parse, stampedDigest } from "./dossier.js";
import { possesses, Possessions } from "./founders.js";
import { within } from "./patience.js";
import { latest } from "./revision.js";
import { checkLogged, checkTimestamp, stampEnd, timeOf, type Timestamp } from "./stamp.js";
import type { Verifier } from "./verifier.js";
import { encode, lastTime, must } from "./wire.js";

/** How long a member has to bring a stamp. It covers a busy network with one anchor silent. */
export const stampTime = 10_000;

/** How many members must lack the seal of a stamp that needs one, since any of them may withhold it. */
const maxDenials = 4;

/** Checks a file, and returns a function that asks one member for what it lacks and resolves with the new file. */
export function stamper(verifier: Verifier, file: string): (source: string, signal: AbortSignal) => Promise<string> {
  let { dossier, timestamp: best, possessions } = parse(verifier.network, file);
  const { receipt, opening, key } = dossier;
  must(receipt && !dossier.fork, "the file is not a receipt");
  const rival = verifier.revise(dossier.revisions) === "fork";
  const digest = () => stampedDigest(verifier.network, dossier);
  const until = (each: Timestamp) => checkTimestamp(verifier.network, digest(), each).until;
  let [denials, unreached] = [0, 0];
  let tooLate = false; // for a stamp, so that only the founders' proofs can be added
  let unproven: ReturnType<typeof checkDated>["unproven"] = [];

  /** A stamp is void if its anchors, or the checkpoint's, had been retired. Nobody may have known of that revision yet. */
  function counts({ stamp }: Timestamp): boolean {
    const ends = [anchorsEnd(verifier.network, dossier), stampEnd(verifier.network, stamp)];
    return ends.every((end) => end === 0 || timeOf(stamp) < end);
  }

  const keyLives = () => key !== undefined && Date.now() < key.birth + verifier.network.lifetime;
  const needsCheckpoint = () => keyLives() && Date.now() >= anchorsEnd(verifier.network, dossier);

  function check(timestamp?: Timestamp): void {
    const finding = checkDated(verifier.network, receipt!, dossier, timestamp, possessions);
    unproven = finding.unproven;
    tooLate = !timestamp && new Date() >= finding.expiry;
    must(!tooLate || unproven.length > 0, "the receipt has expired, so it is too late to stamp it");
  }

  async function stamp(source: string, signal: AbortSignal): Promise<Timestamp> {
    if (needsCheckpoint()) {
      ({ dossier } = parse(verifier.network, await makeReceiptFile(verifier.network, source, receipt!, opening, key, signal)));
      verifier.revise(dossier.revisions);
      check();
    }
    const answer = await api.stamp(source, digest(), latest(verifier.network).id, signal);
    verifier.revise(answer.revisions);
    checkLogged(verifier.network, digest(), answer.stamp, Date.now());
    const made = { stamp: answer.stamp.stamp, restamp: undefined, seal: undefined };
    must(counts(made), "the anchors were retired before the stamp was made");
    return made;
  }

  async function seal(had: Timestamp, source: string, signal: AbortSignal): Promise<Timestamp> {
    const answer = await api.seal(source, digest(), had.stamp, latest(verifier.network).id, signal);
    verifier.revise(answer.revisions);
    const offered = { ...answer.timestamp, stamp: had.stamp };
    return until(offered) > until(had) ? offered : had;
  }

  /**
   * Asks wherever a founder may be: as the network file lists it, and in the section where it signed.
   * An absent one must not keep the file from its stamp: its proof can be added at any time.
   */
  async function proveFounders(source: string, over: AbortSignal): Promise<void> {
    const forwarder = source.replace(/\/via\/\w+\/\w+$/, "");
    await Promise.allSettled(unproven.map(async ({ key, address, api: listed }) => {
      const places = [address, receipt!.attestation.claim.stream.recipient];
      const routes = places.map((place) => api.via(forwarder, place, key).api);
      if (listed.length > 0 && forwarder === source) routes.push(new TextDecoder().decode(listed));
      const ask = (signal: AbortSignal) => Promise.any(routes.map(async (route) => {
        const proof = { key, signature: await api.possession(route, signal) };
        must(possesses(verifier.network, proof), "a founder's proof of possession is false");
        return proof;
      }));
      possessions.push(await within(stampTime / 2, over, ask));
      unproven = unproven.filter((founder) => founder.key !== key);
      const founders = base64.encode(encode(Possessions, possessions));
      file = JSON.stringify({ ...JSON.parse(file.trimStart()), founders });
    }));
  }

  if (best && counts(best)) check(best);
  else if (!needsCheckpoint()) check();
  const sealedByRival = rival && best?.seal !== undefined;
  if (sealedByRival) best = { ...best!, seal: undefined };

  return async (source, signal) => {
    await proveFounders(source, signal);
    must(unproven.length === 0 || ++unreached >= maxDenials, "the member reaches too few founders");
    if (tooLate) return file;
    best = await (best && counts(best) ? seal(best, source, signal) : stamp(source, signal));
    const { expires } = latest(verifier.network);
    must(until(best) >= expires || ++denials >= maxDenials, "the member has no seal for the stamp");
    if (sealedByRival && until(best) < lastTime) return file; // which is worth more to the rival's holders
    if (until(best) <= Date.now() && Date.now() < expires && keyLives()) {
      best = undefined; // It does not cover the new checkpoint, which the next member goes on from.
      best = await stamp(source, signal);
    }
    const { network } = verifier;
    return fileOf(network, { ...dossier, revisions: network.revisions.slice(1) }, best, file);
  };
}
