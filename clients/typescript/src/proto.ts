// The two calls that carry mail, in protobuf, since JSON's base64 would add a third: proto/lanternet/v1/node.proto.

import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { must } from "./wire.js";

/** A message's fields, each with its number and its type. */
export interface Schema {
  readonly [name: string]: readonly [number, "bytes" | "string" | "bool" | "uint" | Schema, "repeated"?];
}

type Value<T> = T extends Schema ? Parsed<T> : { bytes: Uint8Array; string: string; bool: boolean; uint: number }[
  T & ("bytes" | "string" | "bool" | "uint")];

/** A message, without the fields that were left out. */
export type Parsed<S extends Schema> = {
  -readonly [N in keyof S]?: S[N][2] extends "repeated" ? Value<S[N][1]>[] : Value<S[N][1]>;
};

const Attested = {
  attestation: [1, "bytes"],
  proof: [2, "bytes"],
  path: [3, { prefix: [1, "string"], took: [3, { seconds: [1, "uint"], nanos: [2, "uint"] }] }, "repeated"],
  recounted: [7, "bytes", "repeated"],
  quiet: [8, "uint"],
} as const;

export const Send = {
  name: "Send",
  request: { messages: [1, "bytes", "repeated"], known: [2, "bytes"], recount: [3, "bool"], wantsBusy: [10, "bool"] },
  response: {
    accepted: [1, Attested],
    delivered: [2, Attested],
    waiting: [3, { full: [1, "bool"], busy: [2, "bytes"] }],
    certified: [4, Attested],
    refused: [15, { reason: [1, "uint"], signature: [2, "bytes"], notRead: [4, "bool"] }],
  },
} as const;

const Run = {
  messages: [1, "bytes", "repeated"], later: [2, "bytes", "repeated"], attestation: [3, "bytes"], ack: [4, "bytes"],
  blocked: [5, "bool"],
} as const;

export const Read = {
  name: "Read",
  request: { pass: [1, "bytes"], seen: [2, "bytes"], salvage: [3, "bool"], device: [4, "bytes"], statements: [5, "bool"] },
  response: {
    runs: [1, Run, "repeated"],
    caughtUp: [2, "bool"],
    holders: [3, "bytes", "repeated"],
    serving: [4, "bytes"],
    withheld: [5, "bytes", "repeated"],
    restored: [6, "bytes"],
    statement: [7, "bytes"],
    signature: [15, "bytes"],
  },
} as const;

/** An empty element takes a few bytes to send and a hundred to hold, so a response may have only so many. */
export const maxElements = 1 << 16;

const wireTypeOf = (type: Schema[string][1]) =>
  type === "bool" || type === "uint" ? WireType.Varint : WireType.LengthDelimited;

export function toProto<S extends Schema>(schema: S, message: Parsed<S>): Uint8Array {
  const to = new BinaryWriter();
  for (const [name, [number, type]] of Object.entries(schema)) {
    for (const value of [message[name] ?? []].flat() as any[]) {
      to.tag(number, wireTypeOf(type));
      if (type === "uint") to.uint32(value);
      else if (typeof type === "string") to[type](value as never);
      else to.bytes(toProto(type, value));
    }
  }
  return to.finish();
}

export function fromProto<S extends Schema>(schema: S, data: Uint8Array, count = { elements: 0 }): Parsed<S> {
  const [from, fields, message] = [new BinaryReader(data), Object.entries(schema), {} as Record<string, any>];
  while (from.pos < from.len) {
    must(++count.elements <= maxElements, "a response has too many elements");
    const [found, wireType] = from.tag();
    const field = fields.find(([, [number, type]]) => number === found && wireTypeOf(type) === wireType);
    if (!field) {
      from.skip(wireType, found);
      continue;
    }
    const [name, [, type, repeated]] = field;
    const value = typeof type === "string"
      ? from[type === "uint" ? "uint32" : type]()
      : fromProto(type, from.bytes(), count);
    if (repeated) (message[name] ??= []).push(value);
    else message[name] = value;
  }
  return message as Parsed<S>;
}
