// A section's signed word that it is busy: docs/protocol.md, section 8.

import { Ref } from "./chain.js";
import { Certificate } from "./quorum.js";
import { type Decoded, digest, type Hex, struct, time } from "./wire.js";

/** For how many milliseconds the word counts, from the start of its period. */
export const busyLife = 30_000;

export const Busy = struct({ key: Ref, period: time, certificate: Certificate });
export type Busy = Decoded<typeof Busy>;

export const busyDigest = (network: Hex, { key, period }: Omit<Busy, "certificate">): Hex =>
  digest(network, "busy", struct({ key: Ref, period: time }), { key, period });
