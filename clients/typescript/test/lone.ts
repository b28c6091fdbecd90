// A network of one member and one anchor, whose secrets the tests hold.

import { ed25519 } from "@noble/curves/ed25519.js";
import { base64, hex } from "@scure/base";
import {
  bundleDigest, type Challenge, Checkpoint, checkpointDigest, type Link, linkDigest, type NamedKey, type Proof,
} from "../src/chain.js";
import { parseNetwork } from "../src/network.js";
import { latest } from "../src/revision.js";
import { encode, type Hex, zeros } from "../src/wire.js";

export const secret = (name: number) => new Uint8Array(32).fill(name);
export const [member, anchor, offline] = [secret(1), secret(2), secret(3)];
export const keyOf = (secret: Uint8Array) => hex.encode(ed25519.getPublicKey(secret));
export const signed = (secret: Uint8Array, digest: Hex) => ({ signers: [0], joint: false, signatures: [hex.encode(ed25519.sign(hex.decode(digest), secret))] });
export const founded = Date.UTC(2020, 0, 1);

export const network = parseNetwork(JSON.stringify({
  version: 2, name: "trust", founded: new Date(founded).toISOString(),
  params: { lifetime: "6h", renewal: "1h", grace: "2m", skew: "5m", silence: "30s", batch: "10m", min_seats: 1, max_seats: 30, split_seats: 22 },
  founders: [{ key: keyOf(member), endpoint: "a.test:7400", address: zeros }],
  revisions: [{
    number: 1, expires: "2099-01-01T00:00:00Z", retires: new Date(founded).toISOString(), threshold: 1,
    anchors: [{ signer: keyOf(anchor), key: keyOf(member), endpoint: "a.test:7400" }], offline_threshold: 1, offline: [keyOf(offline)],
  }],
}));

export const proofOf = (parts: Partial<Proof>): Proof => ({ links: [], trail: [], checkpoint: undefined, widen: undefined, bases: [], ...parts });
export const refOf = ({ prefix, generation, id }: NamedKey) => ({ prefix, generation, id });

/** The anchors' answer to a challenge. */
export function confirm(challenge: Challenge, under = latest(network).id): Response {
  const ref = { prefix: "", generation: 0n, id: bundleDigest(network, challenge)! };
  const unsigned = { for: ref, under, certificate: signed(anchor, zeros) };
  const answer = { ...unsigned, certificate: signed(anchor, checkpointDigest(network, unsigned)) };
  return Response.json({ answer: base64.encode(encode(Checkpoint, answer)) });
}

export function renewal(parent: NamedKey, birth: number): Link {
  const link = { statement: { parent: parent.id, kind: "renew", birth, roots: [zeros], diffs: [] } } as unknown as Link;
  return { ...link, certificate: signed(member, linkDigest(network, link)) };
}

export function checkpointOf(key: NamedKey): Checkpoint {
  const unsigned = { for: refOf(key), under: latest(network).id, certificate: signed(anchor, zeros) };
  return { ...unsigned, certificate: signed(anchor, checkpointDigest(network, unsigned)) };
}
