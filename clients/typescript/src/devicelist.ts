// The rules about an identity's devices, and the list that they make: docs/protocol.md, "Devices".

import { type Device, maxDevices } from "./mail.js";
import {
  atMost, bytes, convert, type Decoded, digest, fixed, type Hex, list, must, struct, utf8,
} from "./wire.js";

const Key = fixed(8);

/** Stands for whichever device has a number. */
export const placeKey = (number: number): Hex => number.toString(16).padStart(16, "0");

export const isPlace = (key: Hex): boolean => key.startsWith("00");

const maxName = 64;

export function checkedName(name: string): string {
  const fits = utf8(name).length <= maxName && !/[\p{Cc}\p{Cs}]/u.test(name);
  must(fits, `a device's name is one line of text, of up to ${maxName} bytes`);
  return name;
}

const decodeName = (data: Uint8Array) => new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(data);
export const Name = convert(bytes(maxName), (data) => checkedName(decodeName(data)), (name) => utf8(checkedName(name)));

/** The kinds of rule. Their numbers go on from those of a Rule's `block`. */
export const [listed, joining, welcomed, closed] = [2, 3, 4, 5];

const AnyRule = struct({
  kind: atMost(closed), key: Key, number: atMost(maxDevices), of: atMost(maxDevices), name: Name,
});

function checkedRule(rule: Decoded<typeof AnyRule>) {
  must(rule.kind >= listed && isPlace(rule.key) === (rule.kind === closed), "not a rule about a device");
  return rule;
}

export const DeviceRule = convert(AnyRule, checkedRule, checkedRule);
/** One with `ownKey` stands for a line in a list of keys, and is never encoded. */
export type DeviceRule = Decoded<typeof DeviceRule> & { ownKey?: boolean };

/** One reader for which an identity's mail is kept. */
export interface ListedDevice {
  /** 16 hexadecimal digits. They start with 00 while a number is reserved for a device that has yet to read. */
  key: Hex;
  name: string;
  /** 0 unless it was given one. */
  number: number;
  /** No other device has read since this one was added, so one that was running may not have heard of it. */
  joining: boolean;
  /** It has a key of its own, and so is shut out once it is removed. This is left out otherwise. */
  ownKey?: boolean;
}

export interface DeviceList {
  /** In the order of their places. */
  devices: ListedDevice[];
  /** Left out for a list of numbered devices that has never been edited. */
  version?: Hex;
  /** Some number is closed, as 0 is once the last device has been removed. No first reader lists itself then. */
  closed: boolean;
}

/** Returns the list that some rules make, in whatever order they come. */
export function listDevices(network: Hex, all: DeviceRule[]): DeviceList {
  const rules = [...all].sort((a, b) => a.kind - b.kind || b.number - a.number);
  const shut = new Set(rules.filter(({ kind }) => kind === closed).map(({ number }) => number));
  const byKey = new Map<Hex, ListedDevice>();
  let reserved = 0;
  for (const { kind, key, name, number, of, ownKey } of rules) {
    if (kind === welcomed && byKey.has(key)) byKey.get(key)!.joining = false;
    if (kind === welcomed) continue;
    reserved = Math.max(reserved, of);
    if (kind !== closed && !byKey.has(key)) byKey.set(key, { key, name, number, joining: kind === joining, ...(ownKey && { ownKey }) });
  }
  const devices = [...byKey.values()];
  const holders = (number: number) => devices.filter((device) => device.number === number).length;
  for (let number = 1; number <= reserved; number++) {
    if (holders(number) === 0 && !shut.has(number)) {
      devices.push({ key: placeKey(number), name: "", number, joining: false });
    }
  }
  const placeOf = ({ key, number }: ListedDevice) =>
    number > 0 && holders(number) === 1 && !shut.has(number) ? placeKey(number) : key;
  const sorted = [...devices].sort((a, b) => (placeOf(a) < placeOf(b) ? -1 : 1));
  const numbered = devices.every((device) => isPlace(placeOf(device)) && device.number <= reserved);
  if (numbered && shut.size === 0 && reserved >= 2) return { devices: sorted, closed: false };
  const version = digest(network, "devices", list(Key, Infinity), sorted.map(placeOf));
  return { devices: sorted, version, closed: shut.size > 0 };
}

export const find = ({ devices }: DeviceList, key: Hex) => devices.find((device) => device.key === key);

/** Returns what a listed key acknowledges as. */
export function placeIn({ devices, version }: DeviceList, key: Hex): Device {
  const of = devices.length;
  must(of <= maxDevices, `the identity has ${of} devices, and may have ${maxDevices}: remove some`);
  return { number: 1 + devices.findIndex((device) => device.key === key), of, ...(version && { list: version }) };
}
