// The canonical encoding: docs/protocol.md, section 1.

import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { native } from "./native.js";
import { remembering } from "./recent.js";

/** Bytes of a fixed length, in lower-case hexadecimal, so that === and Map work on them. */
export type Hex = string;

/** Something that can never become valid, whatever is learned later. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

/** Throws an InvalidError unless the condition holds. */
export function must(condition: unknown, complaint: string): asserts condition {
  if (!condition) throw new InvalidError(complaint);
}

/** Makes a view only of what is taken, since each view costs the collector more than reading a field does. */
export class Reader {
  private at = 0;
  private readonly spell: (from: number, to: number) => Hex;

  constructor(private readonly data: Uint8Array) {
    const buffer = native && Buffer.from(data.buffer, data.byteOffset, data.length);
    this.spell = buffer ? (from, to) => buffer.toString("hex", from, to) : (from, to) => hex.encode(data.subarray(from, to));
  }

  /** How many bytes are yet to be read. */
  get left(): number {
    return this.data.length - this.at;
  }

  byte(): number {
    return this.data[this.pass(1)]!;
  }

  take(count: number): Uint8Array {
    return this.data.subarray(this.pass(count), this.at);
  }

  hex(count: number): Hex {
    return this.spell(this.pass(count), this.at);
  }

  /** Moves on, and returns where it was. */
  private pass(count: number): number {
    must(count <= this.left, "the bytes end too soon");
    return (this.at += count) - count;
  }
}

const digits = Int8Array.from({ length: 128 }, (_, code) => "0123456789abcdef".indexOf(String.fromCharCode(code).toLowerCase()));

export class Writer {
  private buffer = new Uint8Array(256);
  private length = 0;

  get written(): Uint8Array {
    return this.buffer.subarray(0, this.length);
  }

  push(byte: number): void {
    this.reserve(1);
    this.buffer[this.length++] = byte;
  }

  append(data: Uint8Array): void {
    this.reserve(data.length);
    this.buffer.set(data, this.length);
    this.length += data.length;
  }

  hex(text: Hex): void {
    this.reserve(text.length / 2);
    for (let at = 0; at < text.length; at += 2) {
      const byte = ((digits[text.charCodeAt(at)] ?? -1) << 4) | (digits[text.charCodeAt(at + 1)] ?? -1);
      must(byte >= 0, "want hexadecimal digits");
      this.buffer[this.length++] = byte;
    }
  }

  /** Forgets what was written, and keeps the room. */
  clear(): void {
    this.length = 0;
  }

  reserve(count: number): void {
    if (this.length + count <= this.buffer.length) return;
    const { written } = this;
    this.buffer = new Uint8Array(2 * this.buffer.length + count);
    this.buffer.set(written);
  }
}

/** How one type is spelled. Both directions come from one definition, so they cannot disagree. */
export interface Codec<T> {
  read(from: Reader): T;
  write(to: Writer, value: T): void;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  const to = new Writer();
  codec.write(to, value);
  return to.written.slice();
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const from = new Reader(bytes);
  const value = codec.read(from);
  must(from.left === 0, "there are bytes after the last field");
  return value;
}

export const uint: Codec<bigint> = {
  read(from) {
    let value = 0n;
    for (let shift = 0n; shift < 70n; shift += 7n) {
      const byte = from.byte();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte & 0x80) continue;
      must(byte !== 0 || shift === 0n, "a number is padded");
      must(value < 1n << 64n, "a number is too large");
      return value;
    }
    throw new InvalidError("a number is too long");
  },
  write(to, value) {
    must(value >= 0n && value < 1n << 64n, "a number is out of range");
    for (; value >= 0x80n; value >>= 7n) to.push(Number(value & 0x7fn) | 0x80);
    to.push(Number(value));
  },
};

/** Spells a B as the A that it converts to. */
export function convert<A, B>(codec: Codec<A>, fromWire: (a: A) => B, toWire: (b: B) => A): Codec<B> {
  return {
    read: (from) => fromWire(codec.read(from)),
    write: (to, value) => codec.write(to, toWire(value)),
  };
}

export function atMost(limit: number): Codec<number> {
  const checked = (value: number) => {
    if (value <= limit) return value;
    throw new InvalidError(`${value} is over the limit of ${limit}`);
  };
  return convert(uint, (value) => checked(Number(value)), (value) => BigInt(checked(value)));
}

export const bool = convert(atMost(1), Boolean, Number);

/** Milliseconds since 1970, up to the end of the year 9999. */
export const lastTime = 253402300799999;
export const time = atMost(lastTime);

export function oneOf<const T extends string>(...names: T[]): Codec<T> {
  return convert(atMost(names.length - 1), (index) => names[index]!, (name) => names.indexOf(name));
}

export function fixed(length: number): Codec<Hex> {
  const complaint = `want ${length} bytes in hexadecimal`;
  return {
    read: (from) => from.hex(length),
    write(to, value) {
      must(value.length === 2 * length, complaint);
      to.hex(value);
    },
  };
}

export function bytes(limit: number): Codec<Uint8Array> {
  const length = atMost(limit);
  return {
    read: (from) => new Uint8Array(from.take(length.read(from))),
    write(to, value) {
      length.write(to, value.length);
      to.append(value);
    },
  };
}

export function list<T>(item: Codec<T>, limit: number): Codec<T[]> {
  const count = atMost(limit);
  return {
    read: (from) => Array.from({ length: count.read(from) }, () => item.read(from)),
    write(to, values) {
      count.write(to, values.length);
      for (const value of values) item.write(to, value);
    },
  };
}

export function optional<T>(item: Codec<T>): Codec<T | undefined> {
  return convert(list(item, 1), (values) => values[0], (value) => (value === undefined ? [] : [value]));
}

/** Spells the fields one after another, in the order in which they are written here. */
export function struct<F extends Record<string, Codec<any>>>(fields: F): Codec<{ [N in keyof F]: Decoded<F[N]> }> {
  const entries = Object.entries(fields);
  return {
    read(from) {
      const value: any = {};
      for (const [name, field] of entries) value[name] = field.read(from);
      return value;
    },
    write: (to, value) => entries.forEach(([name, field]) => field.write(to, value[name])),
  };
}

export const Hash = fixed(32);
export const Signature = fixed(64);
export const zeros: Hex = "00".repeat(32);

const encoder = new TextEncoder();
export const utf8 = (text: string): Uint8Array => encoder.encode(text);

export const hash = (data: Uint8Array): Hex => native?.hash("sha256", data) ?? hex.encode(sha256(data));

const purposeOf = remembering(256, (purpose) => encode(bytes(127), utf8(`lanternet/1/${purpose}`)));

/** A writer that is not in use. A codec may take a digest while it writes, and that one makes another. */
let spare: Writer | undefined;

/** Hashes what a function writes. */
export function hashOf(write: (to: Writer) => void): Hex {
  const to = spare ?? new Writer();
  spare = undefined;
  write(to);
  const sum = hash(to.written);
  to.clear();
  spare = to;
  return sum;
}

/** Hashes a value for one purpose in one network: section 3. */
export function digest<T>(network: Hex, purpose: string, codec: Codec<T>, value: T): Hex {
  return hashOf((to) => {
    to.append(purposeOf(purpose));
    Hash.write(to, network);
    codec.write(to, value);
  });
}
