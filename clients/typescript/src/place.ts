// The names of streams, and the positions in them: docs/protocol.md, section 8.

import { hex } from "@scure/base";
import { Signer } from "./signer.js";
import { type Codec, type Decoded, encode, fixed, Hash, type Hex, must, struct, uint } from "./wire.js";

export const sequelMark = "ff73657175656cff";
const Short = fixed(8);
export const Sequel = struct({ nonce: Short, base: struct({ number: uint, hash: Hash }) });

export const Nonce: Codec<Hex> = {
  read(from) {
    const nonce = Short.read(from);
    if (nonce !== sequelMark) return nonce;
    const sequel = Sequel.read(from);
    must(sequel.base.number > 0n, "a sequel follows nothing");
    return sequelMark + hex.encode(encode(Sequel, sequel));
  },
  write: (to, nonce) => (nonce.startsWith(sequelMark) ? to.append(hex.decode(nonce)) : Short.write(to, nonce)),
};

/** Its `sender` is a signer. That is the key of the sending identity, unless a device has signed with a key of its own. */
export const Stream = struct({ sender: Signer, recipient: Hash, nonce: Nonce });
export type Stream = Decoded<typeof Stream>;

export const Position = struct({ number: uint, hash: Hash });
export type Position = Decoded<typeof Position>;

/** A position in a stream. */
export const Place = struct({ stream: Stream, position: Position });
export type Place = Decoded<typeof Place>;
