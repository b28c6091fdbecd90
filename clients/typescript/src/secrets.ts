import { Stream } from "./place.js";
import { bool, type Decoded, Hash, list, struct, uint } from "./wire.js";

export const maxSecrets = 512;

/** Opens some messages of one stream. Each value is the sender's randomness for HPKE, or if `shared` the result of X25519. */
export const Unlock = struct({
  stream: Stream, last: uint, shared: bool, secrets: list(struct({ enc: Hash, value: Hash }), maxSecrets),
});
export type Unlock = Decoded<typeof Unlock>;
