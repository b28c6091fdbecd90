import assert from "node:assert/strict";
import { test } from "node:test";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { hpkeOver } from "../src/hpke.js";
import { ofWebCrypto, primitives } from "../src/primitives.js";

const other = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

const prime = 2n ** 255n - 19n;
const pointOf = (u: bigint) => hex.decode(u.toString(16).padStart(64, "0")).toReversed();

/** Every spelling of a point of small order, on the curve or its twist. X25519 ignores the top bit. */
const smallPoints = [
  0n, 1n, prime - 1n, prime, prime + 1n,
  0xb8495f16056286fdb1329ceb8d09da6ac49ff1fae35616aeb8413b7c7aebe0n,
  0x57119fd0dd4e22d8868e1c58c45c44045bef839c55b1d0b1248c50a3bc959c5fn,
].flatMap((u) => [pointOf(u), pointOf(u + 2n ** 255n)]);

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

  test(`nothing is encrypted to a point of small order, or opened from one: ${name}`, async () => {
    const [own, info, text] = [await platform.keyPair(randomBytes(32)), randomBytes(32), randomBytes(32)];
    for (const point of smallPoints) {
      await assert.rejects(encapsulate(point, randomBytes(32)));
      const agree = async () => new Uint8Array(32);
      const careless = hpkeOver({ ...platform, keyPair: async () => ({ point, agree }) });
      const sealed = await (await careless.encapsulate(own.point, randomBytes(32))).seal(info, text);
      assert.deepEqual(await open({ ...own, agree }, point, info, sealed), text);
      await assert.rejects(open(own, point, info, sealed));
    }
  });
}
