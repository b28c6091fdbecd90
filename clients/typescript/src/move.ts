// Members that have moved: docs/protocol.md, section 4.

import { type Census, type Network, Node } from "./network.js";
import { signedBy } from "./quorum.js";
import { bytes, type Decoded, digest, encode, type Hex, list, Signature, struct, uint } from "./wire.js";

const signedPart = { listed: Node, endpoint: bytes(128), api: bytes(128), number: uint };

export const Move = struct({ ...signedPart, signature: Signature });
export type Move = Decoded<typeof Move>;

export const Moves = list(Move, 32);

export const moveDigest = (network: Network, move: Move): Hex => digest(network.id, "move", struct(signedPart), move);

const leaves = (move: Move, listed: Node) => move.listed.key === listed.key && String(encode(Node, move.listed)) === String(encode(Node, listed));

const replaces = (move: Move, other: Move) => (move.number === other.number ? move.signature > other.signature : move.number > other.number);

/** The winning move of each member of a census, among some that are held and some that are unchecked. */
export function mergeMoves(network: Network, census: Census, held: Move[], unchecked: Move[]): Move[] {
  return census.members.flatMap((member) => {
    let best = held.find((move) => leaves(move, member));
    for (const move of unchecked) {
      if (leaves(move, member) && (!best || replaces(move, best)) && signedBy(member.key, moveDigest(network, move), move.signature)) best = move;
    }
    return best ?? [];
  });
}
