// Signatures and certificates: docs/protocol.md, section 3.

import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { base64urlnopad, hex } from "@scure/base";
import { native } from "./native.js";
import { remembering } from "./recent.js";
import { atMost, type Codec, convert, Hash, type Hex, InvalidError, list, must, Signature, utf8 } from "./wire.js";

export const maxSeats = 32;

export const Roster = list(Hash, maxSeats);

const seatsOf = (bits: number) => [...Array(maxSeats).keys()].filter((seat) => (bits >>> seat) & 1);
const bitsOf = (seats: number[]) => seats.reduce((bits, seat) => bits + 2 ** seat, 0);

/** The seats that are in just one of two sets. */
export const differing = (a: number[], b: number[]): number[] => seatsOf(bitsOf(a) ^ bitsOf(b));

/** Seats in rising order. */
export const Seats = convert(atMost(2 ** maxSeats - 1), seatsOf, bitsOf);

export interface Certificate {
  signers: number[];
  /** Whether all the signers made one signature between them. */
  joint: boolean;
  /** The signers' joint key, if the certificate states it. */
  key?: Hex;
  /** That one, or one for each signer. */
  signatures: Hex[];
}

const jointBit = 2 ** maxSeats;
const statedBit = 2 * jointBit;
const Head = atMost(2 * statedBit - 1);

export const Certificate: Codec<Certificate> = {
  read(from) {
    const head = Head.read(from);
    const [signers, joint, stated] = [seatsOf(head % jointBit), head % statedBit >= jointBit, head >= statedBit];
    must(joint || !stated, "a list has no joint key");
    return { signers, joint, key: stated ? Hash.read(from) : undefined, signatures: Array.from({ length: joint ? 1 : signers.length }, () => Signature.read(from)) };
  },
  write(to, { signers, joint, key, signatures }) {
    Head.write(to, bitsOf(signers) + (joint ? jointBit : 0) + (key ? statedBit : 0));
    if (key) Hash.write(to, key);
    for (const signature of signatures) Signature.write(to, signature);
  },
};

export const validRoster = (roster: Hex[]): boolean => roster.length > 0 && new Set(roster).size === roster.length;

/** How many of a roster can sign for it. */
export const quorum = (roster: unknown[]): number => Math.floor((2 * roster.length) / 3) + 1;

/** How many of a roster are sure to include an honest member. */
export const witnesses = (roster: unknown[]): number => Math.floor(roster.length / 3) + 1;

const nativeKey = remembering(1024, (key) =>
  native!.createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(hex.decode(key)) } }));

/** Checks a signature by the rules of ZIP-215. Those of RFC 8032, which Node and WebCrypto follow, accept only less. */
export function signedBy(key: Hex, digest: Hex, signature: Hex): boolean {
  const [signed, made] = [hex.decode(digest), hex.decode(signature)];
  if (native?.verify(null, signed, nativeKey(key), made)) return true;
  return ed25519.verify(made, signed, hex.decode(key), { zip215: true });
}

const verifierOf = remembering(1024, async (key) =>
  crypto.subtle.importKey("raw", hex.decode(key) as BufferSource, "Ed25519", false, ["verify"]));

/** Is signedBy for many at once. WebCrypto checks the honest ones, on other threads. */
export async function soonSignedBy(key: Hex, digest: Hex, signature: Hex): Promise<boolean> {
  const [signed, made] = [hex.decode(digest), hex.decode(signature)] as [BufferSource, BufferSource];
  const accepted = verifierOf(key).then((verifier) => crypto.subtle.verify("Ed25519", verifier, made, signed));
  return (await accepted.catch(() => false)) || signedBy(key, digest, signature);
}

/** The same members sign again and again, and to decode all their keys takes longer than to check a signature. */
const memberPoint = remembering(4096, (key) => {
  const spelled = hex.decode(key);
  return ed25519.utils.isValidPublicKey(spelled, true) ? ed25519.Point.fromBytes(spelled, true) : undefined;
});

/** Whether a key could be an honest node's: a point of the group's prime order, in its one spelling. */
export function soundKey(key: Hex): boolean {
  if (!ed25519.utils.isValidPublicKey(hex.decode(key), true)) return false;
  const point = ed25519.Point.fromBytes(hex.decode(key), true);
  return point.toHex() === key && !point.isSmallOrder() && point.isTorsionFree();
}

/** How signers' keys make a joint key: with MuSig2's coefficients, or without: see checkSummed. */
export type Sum = "weighted" | "plain";

/** The sum of keys, or nothing if one of them is not a point. */
function jointKey(keys: Hex[], sum: Sum): Hex | undefined {
  const { Point } = ed25519;
  const spelled = keys.map((key) => hex.decode(key));
  const points = keys.map(memberPoint).filter((point) => point !== undefined);
  if (points.length < keys.length) return undefined;
  if (sum === "plain") return points.reduce((total, point) => total.add(point), Point.ZERO).toHex();
  const all = sha512(concatBytes(utf8("lanternet/1/musig2/list"), ...spelled));
  const coefficients = spelled.map((key) => Point.Fn.create(bytesToNumberLE(sha512(concatBytes(utf8("lanternet/1/musig2/key"), all, key)))));
  return mulAddUnsafe(Point, points, coefficients).toHex(); // "unsafe" for secrets, and these are public
}

/** Checks a signature that all of keys made between them, under the key stated if there is one. */
export function signedJointly(keys: Hex[], digest: Hex, signature: Hex, stated?: Hex, sum: Sum = "weighted"): boolean {
  const key = jointKey(keys, sum);
  if (key === undefined) return false;
  // A plain sum does not fix whose it is, so the signers are named in what they sign.
  const signed = sum === "plain" ? hex.encode(sha256(concatBytes(utf8("lanternet/1/summed"), ...[...keys, digest].map((part) => hex.decode(part))))) : digest;
  if (stated === undefined) return signedBy(key, signed, signature);
  const pointOf = (spelled: Hex) => ed25519.Point.fromBytes(hex.decode(spelled), true);
  return signedBy(stated, signed, signature) && pointOf(stated).subtract(pointOf(key)).isSmallOrder();
}

/** Checks a vouch's or an attestation's certificate. A founder has proved no possession, so it enters no plain sum. */
export function checkSummed(
  { founders }: { founders: { members: { key: Hex }[] } },
  certificate: Certificate, roster: Hex[], digest: Hex, needed = quorum(roster),
): void {
  const founderSigns = founders.members.some(({ key }) => certificate.signers.includes(roster.indexOf(key)));
  checkCertificate(certificate, roster, digest, needed, founderSigns ? "weighted" : "plain");
}

/** Each run of a long stream comes with the same certificate. Returns what is wrong with it, if anything. */
const faultOf = remembering(16, (text) => {
  const [keys, { signers, joint, key, signatures }, digest, sum]: [Hex[], Certificate, Hex, Sum] = JSON.parse(text);
  if (joint) return signedJointly(keys, digest, signatures[0]!, key, sum) ? undefined : "the joint signature is wrong";
  const seat = signers.find((_, at) => !signedBy(keys[at]!, digest, signatures[at]!));
  return seat === undefined ? undefined : `the signature of seat ${seat} is wrong`;
});

export function checkCertificate(certificate: Certificate, roster: Hex[], digest: Hex, needed = quorum(roster), sum: Sum = "weighted"): void {
  const { signers } = certificate;
  must(signers.length >= needed, `${signers.length} signed, and ${needed} are needed`);
  must(signers.every((seat) => seat < roster.length), "a signer has no seat");
  const fault = faultOf(JSON.stringify([signers.map((seat) => roster[seat]), certificate, digest, sum]));
  if (fault) throw new InvalidError(fault);
}
