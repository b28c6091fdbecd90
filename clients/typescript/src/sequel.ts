// The rest of a stream, behind a gap: docs/protocol.md, "Sequels".
// A sequel's `nonce` is here all that follows the recipient in its name, so it tells streams apart as any nonce does.

import { hex } from "@scure/base";
import { type Place, type Position, Sequel, sequelMark, type Stream } from "./place.js";
import { decode, encode } from "./wire.js";

export const isSequel = ({ nonce }: Stream): boolean => nonce.startsWith(sequelMark);

/** Returns the name of what follows a position of a stream. */
export const sequelOf = (stream: Stream, base: Position): Stream =>
  ({ ...stream, nonce: sequelMark + hex.encode(encode(Sequel, { nonce: stream.nonce, base })) });

/** Returns a place as its sender names and numbers it. */
export function originalOf(place: Place): Place {
  const { stream, position: { number, hash } } = place;
  if (!isSequel(stream)) return place;
  const { nonce, base } = decode(Sequel, hex.decode(stream.nonce.slice(sequelMark.length)));
  return { stream: { ...stream, nonce }, position: number === 0n ? base : { number: base.number + number, hash } };
}
