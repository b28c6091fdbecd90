// What HPKE needs of the platform.

import { ed25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { native } from "./native.js";

/** An X25519 key. */
export interface KeyPair {
  point: Uint8Array;
  /** It rejects a point of small order. */
  agree(point: Uint8Array): Promise<Uint8Array>;
}

export interface Primitives {
  keyPair(scalar: Uint8Array): Promise<KeyPair>;
  hmac(key: Uint8Array, data: Uint8Array): Uint8Array;
  gcm(way: "encrypt" | "decrypt", key: Uint8Array, iv: Uint8Array, text: Uint8Array): Promise<Uint8Array>;
}

type Curve = "X25519" | "Ed25519";

/** Spells a private key as RFC 8410 does. */
const pkcs8 = (curve: Curve, secret: Uint8Array) =>
  concatBytes(hex.decode(`302e020100300506032b65${curve === "X25519" ? "6e" : "70"}04220420`), secret);

export async function importSecret(curve: Curve, secret: Uint8Array): Promise<CryptoKey> {
  if (!crypto.subtle) throw new Error("encryption needs a secure context: serve this page over HTTPS, or from localhost");
  const use = curve === "X25519" ? "deriveBits" : "sign";
  return crypto.subtle.importKey("pkcs8", pkcs8(curve, secret), curve, false, [use]);
}

/** An Ed25519 key that signs at once. In JavaScript a signature takes milliseconds, and a reader signs a pass for each member. */
export function signerOf(seed: Uint8Array): { key: Uint8Array; sign(data: Uint8Array): Uint8Array } {
  const node = native;
  if (!node) return { key: ed25519.getPublicKey(seed), sign: (data) => ed25519.sign(data, seed) };
  const secret = node.createPrivateKey({ format: "der", type: "pkcs8", key: Buffer.from(pkcs8("Ed25519", seed)) });
  return { key: Buffer.from(secret.export({ format: "jwk" }).x!, "base64url"), sign: (data) => node.sign(null, data, secret) };
}

export const ofWebCrypto: Primitives = {
  async keyPair(scalar) {
    const secret = await importSecret("X25519", scalar);
    async function agree(point: Uint8Array) {
      const other = await crypto.subtle.importKey("raw", point as BufferSource, "X25519", false, []);
      return new Uint8Array(await crypto.subtle.deriveBits({ name: "X25519", public: other }, secret, 256));
    }
    const base = new Uint8Array(32).fill(9, 0, 1);
    return { point: await agree(base), agree };
  },
  hmac: (key, data) => hmac(sha256, key, data),
  async gcm(way, key, iv, text) {
    const imported = await crypto.subtle.importKey("raw", key as BufferSource, "AES-GCM", false, [way]);
    const mode = { name: "AES-GCM", iv: iv as BufferSource };
    return new Uint8Array(await crypto.subtle[way](mode, imported, text as BufferSource));
  },
};

const tagLength = 16;

/** Node 20 has WebCrypto too, but its overhead for each call is several times the work. See journal/interfaces.md. */
function ofNode(node: NonNullable<typeof native>): Primitives {
  const spelled = (data: Uint8Array) => Buffer.from(data).toString("base64url");
  const jwk = (parts: object) => ({ format: "jwk", key: { kty: "OKP", crv: "X25519", ...parts } }) as const;
  function privateKeyOf(scalar: Uint8Array) {
    try {
      return node.createPrivateKey(jwk({ d: spelled(scalar), x: "" }));
    } catch { // PKCS #8 takes ten times as long, but no Node promises to take a JWK without its public half
      return node.createPrivateKey({ format: "der", type: "pkcs8", key: Buffer.from(pkcs8("X25519", scalar)) });
    }
  }
  return {
    async keyPair(scalar) {
      const privateKey = privateKeyOf(scalar);
      const agree = async (point: Uint8Array) =>
        node.diffieHellman({ privateKey, publicKey: node.createPublicKey(jwk({ x: spelled(point) })) });
      return { point: Buffer.from(privateKey.export({ format: "jwk" }).x!, "base64url"), agree };
    },
    hmac: (key, data) => node.createHmac("sha256", key).update(data).digest(),
    async gcm(way, key, iv, text) {
      if (way === "encrypt") {
        const cipher = node.createCipheriv("aes-128-gcm", key, iv);
        return concatBytes(cipher.update(text), cipher.final(), cipher.getAuthTag());
      }
      const cipher = node.createDecipheriv("aes-128-gcm", key, iv, { authTagLength: tagLength });
      cipher.setAuthTag(text.subarray(-tagLength));
      const opened = cipher.update(text.subarray(0, -tagLength));
      cipher.final(); // which checks the tag, and has no more bytes
      return new Uint8Array(opened.buffer, opened.byteOffset, opened.length);
    },
  };
}

export const primitives = native ? ofNode(native) : ofWebCrypto;
