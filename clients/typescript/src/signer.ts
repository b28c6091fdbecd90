// Who signs a stream: docs/protocol.md, "Devices with their own keys".
// A signer is here its whole encoding, so it tells senders apart as a key does. For an identity's own key it is that key.

import { hex } from "@scure/base";
import { addressOf } from "./prefix.js";
import { signedBy } from "./quorum.js";
import { remembering } from "./recent.js";
import {
  atMost, type Codec, decode, type Decoded, digest, encode, Hash, hash, type Hex, must, Signature, struct,
} from "./wire.js";

export const ListNumber = atMost(2 ** 32 - 1);

/** An identity's word that a device's key may act for it, until a list of keys lacks that. */
export const Grant = struct({ identity: Hash, device: Hash, since: ListNumber, signature: Signature });
export type Grant = Decoded<typeof Grant>;

export const grantDigest = (network: Hex, terms: Pick<Grant, "device" | "since">): Hex =>
  digest(network, "grant", struct({ device: Hash, since: ListNumber }), terms);

const mark = "ff".repeat(32);
const [granted, special] = [1, 2];
const Form = atMost(granted + special);

interface Terms {
  key: Hex;
  grant?: Grant;
  /** A stream carries unlocks, or an acknowledgement stands for the section's word. */
  special: boolean;
}

const Marked: Codec<Terms> = {
  read(from) {
    const form = Form.read(from);
    const grant = form & granted ? Grant.read(from) : undefined;
    must(form > 0 && grant?.since !== 0, "a signer has the wrong form");
    return { key: grant?.device ?? Hash.read(from), grant, special: form >= special };
  },
  write(to, terms) {
    Form.write(to, (terms.grant ? granted : 0) + (terms.special ? special : 0));
    if (terms.grant) Grant.write(to, terms.grant);
    else Hash.write(to, terms.key);
  },
};

export const signerWith = (terms: Terms): Hex =>
  terms.grant || terms.special ? mark + hex.encode(encode(Marked, terms)) : terms.key;

export const isPlain = (signer: Hex): boolean => signer.length <= mark.length;

export const Signer: Codec<Hex> = {
  read(from) {
    const key = Hash.read(from);
    return key === mark ? signerWith(Marked.read(from)) : key;
  },
  write: (to, signer) => (isPlain(signer) ? Hash.write(to, signer) : to.hex(signer)),
};

const markedTerms = remembering(1024, (signer) => decode(Marked, hex.decode(signer.slice(mark.length))));

export const termsOf = (signer: Hex): Terms => (isPlain(signer) ? { key: signer, special: false } : markedTerms(signer));

/** The key of the identity for which a signer acts. */
export const fromOf = (signer: Hex): Hex => termsOf(signer).grant?.identity ?? termsOf(signer).key;

/** Whether a stream carries no letters, but what opens them for its recipient's devices. */
export const unlocks = ({ sender }: { sender: Hex }): boolean => !isPlain(sender) && termsOf(sender).special;

/** Is as long as a key, for a store's names. */
export const shortName = (signer: Hex): Hex => (isPlain(signer) ? signer : hash(hex.decode(signer)));

const grants = remembering(1024, (both) => {
  const [network, { grant }] = [both.slice(0, 64), termsOf(both.slice(64))];
  return !grant || signedBy(grant.identity, grantDigest(network, grant), grant.signature);
});

/** Whether a signer has no grant, or its identity's. Only that one's section knows if the device has been removed since. */
export const isGranted = (network: Hex, signer: Hex): boolean => isPlain(signer) || grants(network + signer);

export const signedFor = (network: Hex, signer: Hex, signed: Hex, signature: Hex): boolean =>
  signedBy(termsOf(signer).key, signed, signature) && isGranted(network, signer);

/** An X25519 key of which an identity's present devices have the secret. A receipt that names one asks for an unlock. */
export const Lock = struct({ identity: Hash, key: Hash, signature: Signature });
export type Lock = Decoded<typeof Lock>;

export const lockDigest = (network: Hex, key: Hex): Hex => digest(network, "lock", Hash, key);

export const isLockOf = (network: Hex, { identity, key, signature }: Lock, recipient: Hex): boolean =>
  addressOf(identity) === recipient && signedBy(identity, lockDigest(network, key), signature);
