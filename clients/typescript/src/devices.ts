// Editing the list of devices, and finding this client's place in it: docs/api.md, "Several devices".

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { RefusedError } from "./api.js";
import {
  checkedName, closed, type DeviceList, DeviceRule, find, isPlace, joining, listDevices, listed, type ListedDevice,
  placeIn, placeKey, welcomed,
} from "./devicelist.js";
import type { Identity } from "./identity.js";
import { Device, maxDevices, onlyDevice, sameDevice } from "./mail.js";
import type { Mailbox } from "./mailbox.js";
import { checkDevice } from "./marks.js";
import { Deadline, sleep } from "./patience.js";
import type { Section } from "./section.js";
import { isPlain } from "./signer.js";
import type { Store } from "./store.js";
import { decode, encode, type Hex, must } from "./wire.js";

/**
 * Ends a reading or a flush of a client for which no mail is kept: a further reader of an identity, one that has lost
 * its store, or one that was removed. It has acknowledged nothing since. `addDevice` lets it go on.
 */
export class UnlistedError extends Error {
  override name = "UnlistedError";
  constructor(readonly key: Hex, readonly devices: ListedDevice[]) {
    const names = devices.map(({ key, name }) => (name ? `${key} (${name})` : key)).join(", ") || "none";
    super(`this reader is not among the identity's devices: it is ${key}, and they are ${names}; ` +
      `add it with addDevice or \`lanternet devices NAME --add ${key}\`, and remove any that it replaces`);
  }
}

/** Returns the key that a store has, or saves a new one. */
export async function deviceKeyIn(store: Store, records: Map<string, Uint8Array>): Promise<Hex> {
  let key = records.get("device");
  if (!key) {
    do key = randomBytes(8);
    while (key[0] === 0);
    await store.put("device", key);
  }
  return hex.encode(key);
}

/** An identity's list of devices. */
export class Devices {
  constructor(
    private readonly around: Section["around"],
    private readonly mailbox: Mailbox,
    private readonly sendRule: (payload: Uint8Array) => Promise<void>,
  ) {}

  listOf = (rules: DeviceRule[]) => listDevices(this.around.network.id, rules);

  rules = () => this.mailbox.deviceRules();

  list = async () => this.listOf(await this.rules());

  write(rule: Pick<DeviceRule, "kind"> & Partial<DeviceRule>): Promise<void> {
    return this.sendRule(encode(DeviceRule, { key: placeKey(0), number: 0, of: 0, name: "", ...rule }));
  }

  /** Drops the rules about a key: all, or those of one kind. */
  erase = (key: Hex, kind?: DeviceRule["kind"]) =>
    this.mailbox.dropDeviceRules((rule) => rule.key === key && rule.kind === (kind ?? rule.kind));

  async add(key: Hex, name: string, replaced: Hex[]): Promise<void> {
    checkedName(name);
    must(/^[0-9a-f]{16}$/.test(key), `${key} is not a device's key, which has 16 hexadecimal digits`);
    must(!isPlace(key) && !replaced.includes(key), `${key} cannot be added`);
    const rules = await this.rules();
    const list = this.listOf(rules);
    const old = findAll(list, replaced);
    await this.enlist(rules, key, name, replaced);
    await this.unlist(list, old);
  }

  /**
   * Adds a device to a list, if that has room once some others have gone. Several clients may do that at once. Each looks
   * again after its rule has a receipt, and withdraws it if the list is then too long. If too many do, some find room next time.
   */
  private async enlist(rules: DeviceRule[], key: Hex, name: string, going: Hex[]): Promise<void> {
    const hasRoom = ({ devices }: DeviceList) => devices.filter((each) => ![key, ...going].includes(each.key)).length < maxDevices;
    for (let wait = relistPause; ; wait *= 2) {
      must(hasRoom(this.listOf(rules)), `there may be up to ${maxDevices} devices, so remove one first`);
      // A rule by which the device has listed itself will not do, since the device may be about to withdraw that.
      if (rules.some((rule) => rule.kind === joining && rule.key === key)) return;
      await this.write({ kind: joining, key, name });
      if (hasRoom(await this.list())) return;
      await this.erase(key, joining);
      await sleep(relistPause + Math.random() * wait, this.around.closed); // so the others have withdrawn too
      rules = await this.rules();
    }
  }

  async remove(keys: Hex[]): Promise<void> {
    const list = await this.list();
    const old = findAll(list, keys);
    if (old.length === 0) return;
    await this.keepClosed(list, old.length);
    await this.unlist(list, old);
    await this.keepClosed(await this.list(), 0); // another client may have removed the rest meanwhile
  }

  /** Sees to it that a list awaits no first reader once so many devices have left. They could otherwise read on. */
  private async keepClosed(list: DeviceList, leaving: number): Promise<void> {
    if (!list.closed && list.devices.length <= leaving) await this.write({ kind: closed });
  }

  /**
   * Closes a device's number first, or another reader could take it, and with it that one's acknowledgements.
   * The other numbers stay reserved.
   */
  private async unlist(list: DeviceList, devices: ListedDevice[]): Promise<void> {
    const of = Math.max(0, ...list.devices.map(({ number }) => number));
    for (const { key, number } of devices) {
      if (number > 0) await this.write({ kind: closed, number, of });
      await this.erase(key);
    }
  }
}

/** Says whether a list awaits its first reader. */
const isOpen = (list: DeviceList) => list.devices.length === 0 && !list.closed;

/** Throws if any key is not listed, so that a mistyped one changes nothing. */
function findAll(list: DeviceList, keys: Hex[]): ListedDevice[] {
  return [...new Set(keys)].map((key) => {
    const device = find(list, key);
    must(device, `${key} is not listed`);
    must(!device.ownKey, `${key} has a key of its own: remove it with lanternet devices --remove`);
    return device;
  });
}

/**
 * Throws if a reader has listed itself, and is now told of more devices than are listed or were ever reserved.
 * The reader would drop mail that its user believes to be kept for those devices.
 */
function checkCount(list: DeviceList, rules: DeviceRule[], own: DeviceRule): void {
  const known = Math.max(list.devices.length, ...rules.map(({ of }) => of));
  const listedItself = rules.some(({ kind, key }) => kind === listed && key === own.key);
  const step = "add the new device with addDevice, or else open this reader as before";
  must(!listedItself || own.of <= known, `this reader is already listed, so its count reserves nothing: ${step}`);
}

/** Says whom a reader's acknowledgements speak for. */
export interface Standing {
  /** False for an onlooker. */
  readonly acknowledges: boolean;
  /** False for a reader that ignores the list. */
  readonly goesByList: boolean;
  /** True once a quorum has confirmed its place. */
  readonly listed: boolean;
  /** True once a quorum has given the list, and the reader has begun to add itself, until it is refused. */
  readonly enrolling?: boolean;
  /** Counts the pauses that it has made for divided grants to lapse. */
  readonly pauses?: number;
  /** The device for which members are to leave mail out. To read, the saved one will do. */
  readonly latest: Device;
  /** Aborts when the reader next turns out to have no place. */
  readonly refused: AbortSignal | undefined;
  /** Resolves with the device for which it may sign now. */
  signing(): Promise<Device>;
  /** Resolves once all that was acknowledged before the call may be signed. */
  check(): Promise<void>;
  /** Hears of a member's refusal of a device, and says whether that named another list. */
  doubt(device: Device, error: unknown): boolean;
}

/** The standing of a reader that ignores the list. */
export const unlisted = (acknowledges: boolean): Standing => ({
  acknowledges, goesByList: false, listed: true, latest: onlyDevice, refused: undefined,
  signing: async () => onlyDevice, check: async () => {}, doubt: () => false,
});

/** Spaces the fetchings of the list, which any member can prompt. */
const relistPause = 1_000;

/**
 * How often a reader fetches a list that is too long before it stops. A list is so for a moment while a device of a full
 * one is replaced, or while too many are added at once.
 */
const overfullTries = 20;

/**
 * How often members may refuse a first reader, while nobody is listed, before it stops. Each of them may still have the
 * rule of a rival that has withdrawn.
 */
const laggingTries = 5;

const namesAnotherList = (error: unknown) => error instanceof RefusedError && ["devices", "removed"].includes(error.reason);

/** How long a reading may wait for a quorum to give the list. */
export const listWait = 3_000;

/** How long a reader waits for the receipt of its own rule. A section whose disks are full gives none until it is read. */
const ownRuleWait = 10_000;

/**
 * A first reader whose claim was contested claims again after so many pauses, the last of a random length. The rivals'
 * grants last a minute, so they have lapsed by then, and one reader comes first.
 */
const [claimPauses, claimPause] = [13, 5_000];

/**
 * The standing of a device. An acknowledgement under an old list would drop mail that a newer device has not had. One
 * member that lags or lies is enough for that. So it signs for a message only once a quorum, asked after the application
 * was done with that message, has taken its list for the section's.
 */
export class Listed implements Standing {
  readonly acknowledges = true;
  readonly goesByList = true;
  listed = false;
  enrolling = false;
  pauses = 0;
  /** When it last asked for the list. */
  private asked = 0;
  latest: Device;
  private refusal = new AbortController();
  private placing: Promise<Device> | undefined;
  /** True while `placing` has resolved, and nobody has doubted it. */
  private placed = false;
  /** The sending of its own rule. */
  private offer: Promise<unknown> | undefined;
  private rested: Promise<void> | undefined;

  /** `own` is the rule with which it lists itself. */
  constructor(
    private readonly section: Section,
    private readonly identity: Identity,
    private readonly devices: Devices,
    private readonly own: DeviceRule,
    records: Map<string, Uint8Array>,
  ) {
    this.latest = records.has("place") ? decode(Device, records.get("place")!) : onlyDevice;
  }

  get refused(): AbortSignal {
    return this.refusal.signal;
  }

  signing(): Promise<Device> {
    return (this.placing ??= this.place());
  }

  async check(): Promise<void> {
    for (;;) {
      const device = await this.signing();
      try {
        if (await checkDevice(this.section, this.identity, device, true)) return;
        throw new RefusedError("devices", "too few members take the device");
      } catch (error) {
        if (!this.doubt(device, error)) throw error;
      }
    }
  }

  doubt(device: Device, error: unknown): boolean {
    if (!namesAnotherList(error)) return false;
    // The saved one is old, and no quorum gives the list.
    if (!this.listed && performance.now() - this.asked >= listWait) this.latest = onlyDevice;
    if (this.placed && sameDevice(device, this.latest)) {
      [this.placed, this.placing] = [false, undefined];
      this.signing().catch(() => {}); // `refused` tells the readings
    }
    return true;
  }

  private async place(): Promise<Device> {
    const { store, closed, onTrouble } = this.section.around;
    try {
      this.asked = performance.now();
      await this.rested;
      let list = await this.listSelf();
      for (let tries = 1; list.devices.length > maxDevices && tries < overfullTries; tries++) {
        await sleep(relistPause, closed);
        list = await this.listSelf();
      }
      const device = placeIn(list, this.own.key);
      if (!sameDevice(device, this.latest)) await store.put("place", encode(Device, device));
      else if (this.listed) this.rested = sleep(relistPause, closed);
      [this.latest, this.listed, this.placed] = [device, true, true];
      this.welcome(list).catch((error) => closed.aborted || onTrouble(error));
      return device;
    } catch (error) {
      const { refusal } = this;
      [this.latest, this.listed, this.placing, this.refusal] = [onlyDevice, false, undefined, new AbortController()];
      this.enrolling = false; // or the reading that ends here would have it list itself again
      refusal.abort(error);
      throw error;
    }
  }

  /**
   * Returns a list that has this client, which it adds if the list admits it. Two readers may do that at once. Each
   * looks again after its rule has a receipt, so at least one sees the other, and withdraws before it has read.
   * One whose rule gets no receipt goes on as if it had, once a quorum has granted the mailbox to it alone.
   */
  private async listSelf(): Promise<DeviceList> {
    const { devices, own } = this;
    const { closed, onTrouble } = this.section.around;
    const admits = (list: DeviceList) => isOpen(list) || find(list, placeKey(own.number));
    for (let refusals = 0; ; ) {
      const rules = await devices.rules();
      const before = devices.listOf(rules);
      if (find(before, own.key)) {
        checkCount(before, rules, own);
        return before;
      }
      if (!admits(before) || !isPlain(this.identity.signer)) throw new UnlistedError(own.key, before.devices);
      this.enrolling = true;
      try {
        await this.checkFirst(before, false);
      } catch (error) {
        refusals++;
        if (!(error instanceof UnlistedError) || refusals === laggingTries) throw error;
        await sleep(relistPause * (1 + Math.random()), closed);
        continue;
      }
      const wait = new Deadline(ownRuleWait, closed);
      this.offer ??= devices.write(own).catch((error) => closed.aborted || onTrouble(error)).finally(() => (this.offer = undefined));
      await Promise.race([this.offer, wait.ended()]);
      wait.end();
      const after = await this.claim();
      const others = after.filter(({ key }) => key !== own.key);
      if (admits(devices.listOf(others))) return devices.listOf([...others, own]);
      await this.offer; // a message cannot be taken back
      await devices.erase(own.key, listed); // a rule by which its user has added it meanwhile stays
      await sleep(Math.random() * relistPause, closed);
    }
  }

  /**
   * Returns the identity's rules, once they list somebody or a quorum has granted the mailbox to this client.
   * While grants are divided it only watches, since each claim would renew its own.
   */
  private async claim(): Promise<DeviceRule[]> {
    for (let left = 0; ; left--, this.pauses++) {
      const rules = await this.devices.rules();
      const list = this.devices.listOf(rules);
      if (!(await this.checkFirst(list, left === 0))) left = claimPauses;
      else if (left === 0 || !isOpen(list)) return rules;
      await sleep(claimPause * (left === 1 ? 1 + 2 * Math.random() : 1), this.section.around.closed);
    }
  }

  /**
   * Throws if a list is open, but the mailbox has a reader that found no room to list itself.
   * With `claims`, this client becomes that reader otherwise, unless it resolves with false.
   */
  private async checkFirst(list: DeviceList, claims: boolean): Promise<boolean> {
    const { devices, own } = this;
    if (!isOpen(list)) return true;
    try {
      return await checkDevice(this.section, this.identity, placeIn(devices.listOf([own]), own.key), claims);
    } catch (error) {
      throw namesAnotherList(error) ? new UnlistedError(own.key, (await devices.list()).devices) : error;
    }
  }

  /** Records that this client has heard of the joining devices. One that is joining leaves that to any others. */
  private async welcome(list: DeviceList): Promise<void> {
    if (!isPlain(this.identity.signer)) return; // its rules would not count
    const settled = list.devices.some((device) => !device.joining && !isPlace(device.key));
    if (settled && find(list, this.own.key)!.joining) return;
    for (const device of list.devices) if (device.joining) await this.devices.write({ kind: welcomed, key: device.key });
  }
}

/** Returns the rule with which a reader lists itself. */
export const ownRule = (key: Hex, name: string, { number, of }: Device): DeviceRule =>
  ({ kind: listed, key, number, of, name: checkedName(name) });
