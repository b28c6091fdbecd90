// What an application may give as a letter's content.

import { utf8 } from "./wire.js";

export type Content = string | ArrayBuffer | ArrayBufferView | Blob;

/** Names a value's class, also if the value comes from another realm, where `instanceof` fails. */
const classOf = (value: unknown): string => Object.prototype.toString.call(value).slice("[object ".length, -1);

/** Returns a Blob as it is, and a copy of the bytes of any other content. It throws for what has no bytes. */
export function bytesOrBlob(content: Content): Uint8Array | Blob {
  if (typeof content === "string") return utf8(content);
  if (ArrayBuffer.isView(content)) {
    return new Uint8Array(content.buffer, content.byteOffset, content.byteLength).slice();
  }
  const kind = classOf(content);
  if (kind === "ArrayBuffer") return new Uint8Array(content as ArrayBuffer).slice();
  if (kind === "Blob" || kind === "File") return content as Blob;
  throw new TypeError(`content must be a string, an ArrayBuffer, a view of one or a Blob, and not ${kind}`);
}

/** Reads a Blob. The platform refuses one whose file has changed since it was opened, and does not say why. */
export async function bytesOf(blob: Blob): Promise<Uint8Array> {
  try {
    return new Uint8Array(await blob.arrayBuffer());
  } catch (cause) {
    if (!(cause instanceof DOMException) || cause.name !== "NotReadableError") throw cause;
    throw new Error("the file has changed since it was opened, or can no longer be read", { cause });
  }
}
