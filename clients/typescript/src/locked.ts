// How a device with a key of its own opens its mail: docs/api.md, "Unlocks".
// A letter comes before its unlock, so it is held, and its sender's later letters behind it. No cursor passes one that is held.

import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";
import { greater } from "./counts.js";
import { encapsulatedIn, type Identity, openFor, openWith, type Secret } from "./identity.js";
import type { KeyList } from "./keylist.js";
import { type Place, start, type Stream, streamID } from "./mail.js";
import { sleep } from "./patience.js";
import { type KeyPair, primitives } from "./primitives.js";
import type { Mail } from "./received.js";
import { Unlock } from "./secrets.js";
import { originalOf } from "./sequel.js";
import { fromOf, termsOf, unlocks } from "./signer.js";
import { Spool, Spooled } from "./spool.js";
import { decode, type Hex, utf8 } from "./wire.js";

/** Letters beyond so many bytes wait in the store. */
const maxInMemory = 16 << 20;

/** Spaces the fetchings of the lists, which any sender can prompt. */
const relistPause = 1_000;

const wrapInfo = utf8("lanternet/1/lock");

/** The secrets of the locks that an identity's lists have given a device. */
export class Ring {
  private readonly locks = new Map<Hex, KeyPair>();
  private fetched = -Infinity;

  constructor(
    private readonly network: Hex, private readonly identity: Identity, private readonly lists: () => Promise<KeyList[]>,
  ) {}

  /** Takes the section's lists. It throws if the device has been removed. */
  async fetch(): Promise<void> {
    await sleep(Math.max(this.fetched + relistPause - performance.now(), 0));
    for (const list of await this.lists().finally(() => (this.fetched = performance.now()))) await this.take(list);
  }

  private async take({ lock, devices, earlier }: KeyList): Promise<void> {
    const own = devices.find(({ key }) => key === termsOf(this.identity.signer).key);
    const secret = own && !this.locks.has(lock.key) && (await this.identity.unwrap(wrapInfo, hex.decode(own.wrapped)));
    if (!secret) return;
    const before = (await openWith(await this.add(secret), wrapInfo, earlier)) ?? [];
    for (let at = 0; at + 32 <= before.length; at += 32) await this.add(before.slice(at, at + 32) as Uint8Array);
  }

  private async add(secret: Uint8Array): Promise<KeyPair> {
    const pair = await primitives.keyPair(secret);
    this.locks.set(hex.encode(pair.point), pair);
    return pair;
  }

  lacks({ data }: Pick<Mail, "data">): boolean {
    return data.length >= 32 && !this.locks.has(hex.encode(data.subarray(0, 32)));
  }

  /** Returns the Unlock in a message, if its signer may give that. A sender unlocks its own letters, and the identity's key any. */
  async open({ data, place: { stream }, after }: Pick<Mail, "data" | "place" | "after">): Promise<Unlock | undefined> {
    const lock = this.locks.get(hex.encode(data.subarray(0, 32)));
    const text = lock && (await openWith(lock, [this.network, { stream, position: after }], data.subarray(32)));
    const unlock = text && (await Promise.resolve().then(() => decode(Unlock, text)).catch(() => undefined));
    if (!unlock || unlock.stream.recipient !== stream.recipient || unlocks(unlock.stream)) return undefined;
    const { key, grant } = termsOf(stream.sender);
    const byOwner = !grant && fromOf(stream.sender) === this.identity.key;
    return byOwner || (!unlock.shared && termsOf(unlock.stream.sender).key === key) ? unlock : undefined;
  }
}

interface Held {
  /** Its data may be in `spooled` instead. */
  mail: Mail;
  size: number;
  spooled?: Spooled;
  /** Of its secret, unless it needs none. */
  name: Hex | undefined;
}

/** What a reading gives its Locked. */
export interface Reading {
  network: Hex;
  identity: Identity;
  ring: Ring;
  bulk: Bulk;
  /** Is left out for an onlooker. It says whether the device has acknowledged a place, as its sender names that. */
  done?: (place: Place) => boolean;
}

const nameOf = (stream: Stream, enc: Hex): Hex => streamID(originalOf({ stream, position: start }).stream) + enc;

/** The mail that one reading holds, and the unlocks that it has had. */
export class Locked {
  /** By signer, in order. */
  private readonly lines = new Map<Hex, Held[]>();
  /** By signer, in order, until the device is done with their letters. */
  private readonly taken = new Map<Hex, { acknowledge: Mail["acknowledge"]; unlock?: Unlock }[]>();
  private readonly secrets = new Map<Hex, Secret>();
  /** How far a quorum has said that some streams are acknowledged. */
  private readonly recalled = new Map<Hex, bigint>();
  /** The locks that a fetching has not brought. */
  private readonly unknown = new Set<Hex>();
  private readonly spool: Spool;
  private inMemory = 0;

  constructor(private readonly reading: Reading) {
    this.spool = new Spool(reading.bulk);
  }

  /** Takes a message whose turn has come, and yields the letters that are open now. */
  async *take(mail: Mail): AsyncGenerator<Mail> {
    const { stream } = mail.place;
    if (unlocks(stream)) {
      await this.takeUnlock(mail);
      return yield* this.release([...this.lines.keys()].filter((signer) => this.isOpen(this.lines.get(signer)![0]!)));
    }
    const enc = encapsulatedIn(mail.data);
    const held: Held = { mail, size: mail.data.length, name: enc && nameOf(stream, enc) };
    const line = this.lines.get(stream.sender) ?? [];
    this.lines.set(stream.sender, line);
    if (line.push(held) > 1 && this.inMemory > maxInMemory) {
      await (held.spooled = new Spooled(this.spool)).add(mail.data);
      held.mail = { ...mail, data: new Uint8Array() };
    } else {
      this.inMemory += held.size;
    }
    yield* this.release([stream.sender]);
  }

  private async takeUnlock(mail: Mail): Promise<void> {
    const [{ ring, done }, { sender }, lock] = [this.reading, mail.place.stream, hex.encode(mail.data.subarray(0, 32))];
    if (ring.lacks(mail) && !this.unknown.has(lock)) await ring.fetch();
    if (ring.lacks(mail)) this.unknown.add(lock);
    const unlock = await ring.open(mail);
    for (const { enc, value } of unlock?.secrets ?? []) {
      const name = nameOf(unlock!.stream, enc);
      if (!this.secrets.get(name)?.shared) this.secrets.set(name, { value, shared: unlock!.shared });
    }
    if (!done) return;
    if (!this.taken.has(sender)) this.taken.set(sender, []);
    this.taken.get(sender)!.push({ acknowledge: mail.acknowledge, unlock });
    await this.acknowledgeUnlocks();
  }

  private isOpen = ({ name }: Held): boolean => name === undefined || this.secrets.has(name);

  private isGone = ({ stream, position }: Place): boolean => position.number <= (this.recalled.get(streamID(stream)) ?? 0n);

  private async *release(signers: Hex[]): AsyncGenerator<Mail> {
    for (const signer of signers) {
      const line = this.lines.get(signer) ?? [];
      while (line[0] && (this.isOpen(line[0]) || this.isGone(line[0].mail.place))) {
        const held = line.shift()!;
        if (line.length === 0) this.lines.delete(signer);
        const data = await this.dataOf(held);
        if (!this.isGone(held.mail.place)) yield await this.open(held, data);
      }
    }
  }

  private async dataOf({ mail, size, spooled }: Held): Promise<Uint8Array> {
    if (!spooled) return ((this.inMemory -= size), mail.data);
    const data = new Uint8Array(size);
    await spooled.copyInto(data);
    await spooled.delete();
    return data;
  }

  private async open({ mail, name }: Held, data: Uint8Array): Promise<Mail> {
    const [{ network, identity }, secret] = [this.reading, name && this.secrets.get(name)];
    const opened = secret && (await openFor(network, identity.key, { stream: mail.place.stream, position: mail.after }, data, secret));
    if (name) this.secrets.delete(name);
    const acknowledge = () => mail.acknowledge().then(() => this.acknowledgeUnlocks());
    return { ...mail, data: opened || data, encrypted: Boolean(opened), acknowledge };
  }

  /** Acknowledges each signer's first unlocks, as far as they are needed no longer. */
  private async acknowledgeUnlocks(): Promise<void> {
    const isSpent = ({ stream, last: number }: Unlock) => {
      const place = { stream, position: { ...start, number } };
      return this.isGone(place) || this.reading.done!(place);
    };
    for (const [signer, all] of this.taken) {
      const needed = all.findIndex(({ unlock }) => unlock && !isSpent(unlock));
      const spent = all.splice(0, needed < 0 ? all.length : needed);
      if (all.length === 0) this.taken.delete(signer);
      for (const { unlock } of spent) for (const { enc } of unlock?.secrets ?? []) this.secrets.delete(nameOf(unlock!.stream, enc));
      await spent.at(-1)?.acknowledge();
    }
  }

  /** The places of the letters that are held. */
  get places(): Place[] {
    return [...this.lines.values()].flat().map(({ mail }) => mail.place);
  }

  /** The streams that may have left the mailbox, though a letter or an unlock waits for them. */
  get doubtful(): Stream[] {
    const opened = [...this.taken.values()].flat().flatMap(({ unlock }) => unlock?.stream ?? []);
    return [...this.places.map(({ stream }) => stream), ...opened];
  }

  /** Takes a quorum's word on how far some of those are acknowledged, and yields the letters that are open now. */
  async *recall(streams: Stream[], numbers: bigint[]): AsyncGenerator<Mail> {
    streams.map(streamID).forEach((id, at) => this.recalled.set(id, greater(this.recalled.get(id) ?? 0n, numbers[at]!)));
    if (this.reading.done) await this.acknowledgeUnlocks();
    yield* this.release([...this.lines.keys()]);
  }

  /** Frees what it has in the store. The next reading is served that again. */
  async close(): Promise<void> {
    for (const { spooled } of [...this.lines.values()].flat()) await spooled?.delete();
  }
}
