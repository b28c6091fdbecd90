import assert from "node:assert/strict";
import { test } from "node:test";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { randomBytes } from "@noble/hashes/utils.js";
import { hpkeOver } from "../src/hpke.js";
import { ofWebCrypto, primitives } from "../src/primitives.js";

const other = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

for (const [name, platform] of Object.entries({ WebCrypto: ofWebCrypto, Node: primitives })) {
  const { encapsulate, open } = hpkeOver(platform);

  test(`encryption gives the same bytes as another implementation of HPKE: ${name}`, async () => {
    for (const text of [0, 1, 100, 65_484].map((length) => randomBytes(length))) {
      const [own, ekm, info] = [await platform.keyPair(randomBytes(32)), randomBytes(32), randomBytes(32)];
      const recipientPublicKey = await other.kem.deserializePublicKey(new Uint8Array(own.point));
      const wanted = await other.seal({ recipientPublicKey, info, ekm }, text);
      const { enc, seal } = await encapsulate(own.point, ekm);
      const sealed = await seal(info, text);
      assert.deepEqual([new Uint8Array(enc), sealed], [new Uint8Array(wanted.enc), new Uint8Array(wanted.ct)]);
      assert.deepEqual(await open(own, enc, info, sealed), text);
      await assert.rejects(open(own, enc, ekm, sealed));
      await assert.rejects(open(own, enc, info, sealed.subarray(0, -4)));
    }
  });

  test(`nothing is encrypted to a point of small order: ${name}`, () =>
    assert.rejects(encapsulate(new Uint8Array(32), randomBytes(32))));
}
