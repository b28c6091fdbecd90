// Addresses and prefixes: docs/protocol.md, section 2.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { atMost, type Codec, hash, type Hex, must, utf8 } from "./wire.js";

/** The bits of a prefix, such as "0110". The empty prefix is "". */
export type Prefix = string;

const length = atMost(64);

const bitsOf = (data: Uint8Array) => Array.from(data, (byte) => byte.toString(2).padStart(8, "0")).join("");

export const Prefix: Codec<Prefix> = {
  read(from) {
    const count = length.read(from);
    const bits = bitsOf(from.take(Math.ceil(count / 8)));
    must(!bits.includes("1", count), "a prefix has a bit beyond its length");
    return bits.slice(0, count);
  },
  write(to, prefix) {
    length.write(to, prefix.length);
    for (let at = 0; at < prefix.length; at += 8) to.push(parseInt(prefix.slice(at, at + 8).padEnd(8, "0"), 2));
  },
};

export const addressOf = (key: Hex): Hex => hash(concatBytes(utf8("lanternet/1/address"), hex.decode(key)));

export const contains = (prefix: Prefix, address: Hex): boolean => bitsOf(hex.decode(address)).startsWith(prefix);

export const overlap = (a: Prefix, b: Prefix): boolean => a.startsWith(b) || b.startsWith(a);

export function distance(a: Prefix, b: Prefix): bigint {
  let sum = 0n;
  for (let bit = 0; bit < Math.min(a.length, b.length); bit++) {
    if (a[bit] !== b[bit]) sum |= 1n << BigInt(63 - bit);
  }
  return sum;
}

export function neighbours(a: Prefix, b: Prefix): boolean {
  const apart = distance(a, b);
  return apart !== 0n && (apart & (apart - 1n)) === 0n;
}

export const side = (prefix: Prefix): 0 | 1 => (prefix.endsWith("1") ? 1 : 0);

export const sibling = (prefix: Prefix): Prefix => prefix.slice(0, -1) + (1 - side(prefix));

/** The first address under a prefix. */
export function addressUnder(prefix: Prefix): Hex {
  return hex.encode(Uint8Array.from(prefix.padEnd(256, "0").match(/.{8}/g)!, (bits) => parseInt(bits, 2)));
}
