// The lists of the devices that have keys of their own: docs/protocol.md, "Devices with their own keys".

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { closed, type DeviceRule, listed, Name, placeKey } from "./devicelist.js";
import { maxDevices } from "./mail.js";
import { ListNumber, Lock } from "./signer.js";
import { atMost, bytes, convert, type Decoded, encode, fixed, Hash, hash, type Hex, list, must, struct, utf8 } from "./wire.js";

export const keyListKind = closed + 1;

/** How many locks a list gives its devices the secrets of. */
export const maxLocks = 16;

const Keyed = struct({ key: Hash, since: ListNumber, name: Name, wrapped: fixed(80) });
export type Keyed = Decoded<typeof Keyed>;

const AnyList = struct({
  kind: atMost(keyListKind), number: ListNumber, lock: Lock, devices: list(Keyed, maxDevices),
  salts: list(Hash, maxLocks), earlier: bytes((maxLocks - 1) * 32 + 48),
});

function checked(keys: Decoded<typeof AnyList>) {
  const sound = keys.devices.every(({ since }) => since > 0 && since <= keys.number);
  must(keys.kind === keyListKind && sound, "not a list of keys");
  return keys;
}

export const KeyList = convert(AnyList, checked, checked);
export type KeyList = Decoded<typeof KeyList>;

/** What names such a device in the list of devices. */
export function placeOf(key: Hex): Hex {
  const place = hex.decode(hash(concatBytes(utf8("lanternet/1/place"), hex.decode(key)))).subarray(0, 8);
  place[0]! |= 1;
  return hex.encode(place);
}

/** Returns some lists with the latest first, as all members order them. */
export function latestFirst(lists: KeyList[]): KeyList[] {
  const spelling = (keys: KeyList) => hex.encode(encode(KeyList, keys));
  return [...lists].sort((a, b) => b.number - a.number || (spelling(a) < spelling(b) ? -1 : 1));
}

/** Whether any list lacks a device, though that list is not from before the device's grant. */
export const removes = (lists: KeyList[], { key, since }: Pick<Keyed, "key" | "since">): boolean =>
  lists.some(({ number, devices }) => number >= since && !devices.some((each) => each.key === key && each.since === since));

/** The devices that no list has removed. */
export const keyedIn = (lists: KeyList[]): Keyed[] =>
  latestFirst(lists)[0]?.devices.filter((device) => !removes(lists, device)) ?? [];

/** What some lists add to the rules about devices. An identity with a list awaits no first reader. */
export function rulesOf(lists: KeyList[]): DeviceRule[] {
  const shut = { kind: closed, key: placeKey(0), number: 0, of: 0, name: "" };
  const own = keyedIn(lists).map(({ key, name }) => ({ ...shut, kind: listed, key: placeOf(key), name, ownKey: true }));
  return lists.length > 0 ? [shut, ...own] : [];
}
