import type { TestContext } from "node:test";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { framed, reasons } from "../src/api.js";
import { fromProto, Read, type Schema, Send, toProto } from "../src/proto.js";
import { utf8 } from "../src/wire.js";

/** Stands in for `fetch`. The stand-in sees every call in Connect's JSON, and answers so. */
export function mockFetch(t: TestContext, serve: (url: string, request: any) => Promise<any>) {
  return t.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
    const method = [Send, Read].find(({ name }) => url.endsWith(`/${name}`));
    const isProto = new Headers(request.headers).get("Content-Type")?.endsWith("proto");
    if (!method || !isProto) return serve(url, request);
    const asked = fromProto(method.request, (request.body as Uint8Array).subarray(5));
    const text = JSON.stringify(asked, (_, value) => (value instanceof Uint8Array ? base64.encode(value) : value));
    const headers = { "Content-Type": "application/connect+json" };
    const response: Response = await serve(url, { ...request, headers, body: framed(utf8(text)) });
    return response.ok ? new Response(response.body?.pipeThrough(translator(method.response))) : response;
  });
}

function translator(schema: Schema): TransformStream<Uint8Array, Uint8Array> {
  let unread = Buffer.of();
  return new TransformStream({
    transform(chunk, to) {
      unread = Buffer.concat([unread, chunk]);
      while (unread.length >= 5 && unread.length >= 5 + unread.readUint32BE(1)) {
        const frame = unread.subarray(0, 5 + unread.readUint32BE(1));
        unread = unread.subarray(frame.length);
        const said = JSON.parse(frame.subarray(5).toString());
        to.enqueue(frame[0] === 0 ? framed(toProto(schema, fromJSON(schema, said))) : concatBytes(frame));
      }
    },
  });
}

function fromJSON(type: Schema[string][1], value: any): any {
  if (Array.isArray(value)) return value.map((each) => fromJSON(type, each));
  if (type === "bytes") return base64.decode(value);
  if (type === "uint") return 1 + reasons.findIndex((name) => value === `REASON_${name.toUpperCase().replace(" ", "_")}`);
  if (typeof type === "string") return value;
  const given = Object.entries(type).filter(([name]) => value[name] !== undefined);
  return Object.fromEntries(given.map(([name, [, inner]]) => [name, fromJSON(inner, value[name])]));
}
