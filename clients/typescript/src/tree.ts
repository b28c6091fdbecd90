// Paths in the Merkle tree of a section's state: docs/protocol.md, section 6.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { atMost, bytes, fixed, Hash, hash, type Hex, list, must, Reader, struct, uint, utf8 } from "./wire.js";

export const Path = list(bytes(37376), 67);

const Records = list(struct({ place: fixed(33), value: bytes(4608) }), 8);
const Depth = atMost(65);

/** Returns the value that a path shows at a place under a root. It throws an InvalidError if it shows none. */
export function valueAt(root: Hex, place: Hex, path: Uint8Array[]): Hex {
  let next: Hex | undefined = root;
  let value: Uint8Array | undefined;
  for (const node of path) {
    must(hash(concatBytes(utf8("lanternet/1/tree"), node)) === next, "a path leaves its tree");
    const from = new Reader(node);
    const records = Records.read(from);
    value = records.find((record) => record.place === place)?.value;
    next = records.length === 0 ? childToward(from, place) : undefined;
  }
  must(value, "a path does not end at its record");
  return hex.encode(value);
}

function childToward(branch: Reader, place: Hex): Hex | undefined {
  const depth = Depth.read(branch);
  branch.take(Math.ceil(depth / 2));
  const children = Array.from({ length: 16 }, () => (uint.read(branch) > 0n ? Hash.read(branch) : undefined));
  return children[parseInt(place[depth]!, 16)];
}
