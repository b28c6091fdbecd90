// One message under RFC 9180, in its base mode with X25519, HKDF-SHA256 and AES-128-GCM.
//
// The libraries give WebCrypto each of the small hashes, and so take ten times as long. test/hpke.test.ts checks this
// file against one of them.

import { concatBytes } from "@noble/hashes/utils.js";
import type { KeyPair, Primitives } from "./primitives.js";
import { utf8 } from "./wire.js";

const none = new Uint8Array();

/** HKDF with the labels of a suite. No output is longer than one hash. */
function labelled(hmac: Primitives["hmac"], name: string, ...ids: number[]) {
  const start = concatBytes(utf8(`HPKE-v1${name}`), ...ids.map((id) => Uint8Array.of(0, id)));
  return {
    extract(label: string) {
      const prefix = concatBytes(start, utf8(label));
      return (salt: Uint8Array, secret: Uint8Array) => hmac(salt, concatBytes(prefix, secret));
    },
    expand(label: string, length: number) {
      const [prefix, firstBlock] = [concatBytes(Uint8Array.of(0, length), start, utf8(label)), Uint8Array.of(1)];
      return (key: Uint8Array, ...info: Uint8Array[]) =>
        hmac(key, concatBytes(prefix, ...info, firstBlock)).subarray(0, length);
    },
  };
}

export function hpkeOver({ keyPair, hmac, gcm }: Primitives) {
  const [kem, suite] = [labelled(hmac, "KEM", 0x20), labelled(hmac, "HPKE", 0x20, 1, 1)];
  const [dkpPrk, scalarOf] = [kem.extract("dkp_prk"), kem.expand("sk", 32)];
  const [eaePrk, sharedOf] = [kem.extract("eae_prk"), kem.expand("shared_secret", 32)];
  const [infoHash, secretOf] = [suite.extract("info_hash"), suite.extract("secret")];
  const [keyOf, nonceOf] = [suite.expand("key", 16), suite.expand("base_nonce", 12)];
  const baseMode = concatBytes(Uint8Array.of(0), suite.extract("psk_id_hash")(none, none));

  function crypt(way: "encrypt" | "decrypt", shared: Uint8Array, info: Uint8Array, text: Uint8Array) {
    const [secret, hash] = [secretOf(shared, none), infoHash(none, info)];
    return gcm(way, keyOf(secret, baseMode, hash), nonceOf(secret, baseMode, hash), text);
  }

  return {
    /** Does the costly half, which needs no `info`. Each `info` may then be used for only one plaintext. */
    async encapsulate(recipient: Uint8Array, random: Uint8Array) {
      const { point: enc, agree } = await keyPair(scalarOf(dkpPrk(none, random)));
      const shared = sharedOf(eaePrk(none, await agree(recipient)), enc, recipient);
      return { enc, seal: (info: Uint8Array, text: Uint8Array) => crypt("encrypt", shared, info, text) };
    },
    /** Returns the ephemeral key that some randomness gives. */
    ephemeral: (random: Uint8Array) => keyPair(scalarOf(dkpPrk(none, random))),
    async open(own: KeyPair, enc: Uint8Array, info: Uint8Array, text: Uint8Array): Promise<Uint8Array> {
      return crypt("decrypt", sharedOf(eaePrk(none, await own.agree(enc)), enc, own.point), info, text);
    },
  };
}
