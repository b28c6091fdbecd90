// Receipts that founders signed before wire format 3: docs/protocol.md, "Founders' sums".

import { type Attestation, holdDigest } from "./mail.js";
import type { Network, Node } from "./network.js";
import { checkCertificate, checkSummed, maxSeats, quorum, signedBy } from "./quorum.js";
import { Endorsement } from "./revision.js";
import { type Decoded, digest, Hash, type Hex, InvalidError, list } from "./wire.js";

/** The first wire format that keeps founders out of plain sums. */
const weighsFounders = 3;

/** Founders' proofs of possession. */
export const Possessions = list(Endorsement, maxSeats);
export type Possessions = Decoded<typeof Possessions>;

/** One founder alone could have made the receipt. Client.stamp fetches the proofs that rule that out. */
export class UnprovenFoundersError extends InvalidError {
  constructor(readonly founders: Node[]) {
    super("founders signed the receipt who have not proved that they hold their keys: stamp it");
  }
}

export const possesses = (network: Network, { key, signature }: Possessions[0]): boolean =>
  signedBy(key, digest(network.id, "possession", Hash, key), signature);

/** Checks a receipt's certificate. For a founder's sum it returns the signers that have no proof in a list. */
export function checkReceipted(network: Network, attestation: Attestation, roster: Hex[], proofs: Possessions): Node[] {
  const [{ certificate }, signed] = [attestation, holdDigest(network.id, attestation)];
  try {
    checkSummed(network, certificate, roster, signed);
    return [];
  } catch (error) {
    if (network.revisions[0]!.leastWire >= weighsFounders) throw error;
  }
  checkCertificate(certificate, roster, signed, quorum(roster), "plain");
  const proven = proofs.filter((proof) => possesses(network, proof)).map(({ key }) => key);
  const signers = network.founders.members.filter(({ key }) => certificate.signers.includes(roster.indexOf(key)));
  return signers.filter(({ key }) => !proven.includes(key));
}
