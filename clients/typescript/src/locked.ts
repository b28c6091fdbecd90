// How a device with a key of its own opens its mail: docs/api.md, "Unlocks".
// A letter comes before its unlock, so it is held, and its sender's later letters behind it. No cursor passes one that is held.

import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";
import { beyond, greater } from "./counts.js";
import { encapsulatedIn, fits, type Identity, isVoid, openFor, openWith, type Secret } from "./identity.js";
import type { KeyList } from "./keylist.js";
import { type Place, type Position, start, type Stream, streamID } from "./mail.js";
import { sleep } from "./patience.js";
import { type KeyPair, primitives } from "./primitives.js";
import type { Mail } from "./received.js";
import { Unlock } from "./secrets.js";
import { originalOf } from "./sequel.js";
import { fromOf, termsOf, unlocks } from "./signer.js";
import { Spool, Spooled } from "./spool.js";
import { baseOf } from "./turns.js";
import { Unsettled } from "./unsettled.js";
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

  /** Returns the Unlock in a message, if that is true and its signer may give it. A sender unlocks its own letters, and the identity's key any. */
  async open({ data, place: { stream }, after }: Pick<Mail, "data" | "place" | "after">): Promise<Unlock | undefined> {
    const lock = this.locks.get(hex.encode(data.subarray(0, 32)));
    const text = lock && (await openWith(lock, [this.network, { stream, position: after }], data.subarray(32)));
    const unlock = text && (await Promise.resolve().then(() => decode(Unlock, text)).catch(() => undefined));
    if (!unlock || unlock.stream.recipient !== stream.recipient || unlocks(unlock.stream)) return undefined;
    const { key, grant } = termsOf(stream.sender);
    const byOwner = !grant && fromOf(stream.sender) === this.identity.key;
    if (!byOwner && (unlock.shared || termsOf(unlock.stream.sender).key !== key)) return undefined;
    return unlock.shared || (await Promise.all(unlock.secrets.map(fits))).every(Boolean) ? unlock : undefined;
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
  /** Is left out for an onlooker. It says how far the device has acknowledged a stream. */
  done?: (stream: Stream) => bigint;
  /** Returns the sequels of a stream that the reading has met. */
  sequels: (stream: Stream) => Stream[];
  /** Hears of each letter that is yielded. */
  had: (place: Place) => void;
  /** Hears of letters in a row that have left the mailbox while they were held. */
  missed: (after: Position, last: Place) => void;
}

const nameOf = (stream: Stream, enc: Hex): Hex => streamID(originalOf({ stream, position: start }).stream) + enc;

/** The mail that one reading holds, and the unlocks that it has had. */
export class Locked {
  /** By signer, in order. */
  private readonly lines = new Map<Hex, Held[]>();
  /** By signer, in order, until the device is done with their letters. */
  private readonly taken = new Map<Hex, { acknowledge: Mail["acknowledge"]; unlock?: Unlock }[]>();
  /** Those signers, by the signer of the letters that their first unlock waits for. */
  private readonly needed = new Map<Hex, Set<Hex>>();
  /** Each with the `last` of its unlock. */
  private readonly secrets = new Map<Hex, Secret & { last: bigint }>();
  /** How far a quorum has said that some streams are acknowledged. */
  private readonly recalled = new Map<Hex, bigint>();
  /** By signer: how many missed letters its next is to report besides its own. */
  private readonly untold = new Map<Hex, number>();
  private readonly unsettled: Unsettled;
  private readonly spool: Spool;
  private inMemory = 0;

  constructor(private readonly reading: Reading) {
    this.spool = new Spool(reading.bulk);
    this.unsettled = new Unsettled(reading.ring);
  }

  /** Takes a message whose turn has come, and yields the letters that are open now. */
  async *take(mail: Mail): AsyncGenerator<Mail> {
    const { stream } = mail.place;
    if (unlocks(stream)) {
      if (!this.unsettled.holds(mail)) return yield* this.release(await this.takeUnlock(mail));
      while (this.unsettled.bytes > maxInMemory) yield* this.settle();
      return;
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

  /** Resolves once `settle` need not wait. It is undefined unless some unlocks wait for the lists. */
  get settling(): Promise<void> | undefined {
    return this.unsettled.due;
  }

  /** Takes the unlocks that have waited for one fetching of the lists, and yields the letters that are open now. */
  async *settle(): AsyncGenerator<Mail> {
    const signers = new Set<Hex>();
    for (const mail of await this.unsettled.settle()) for (const signer of await this.takeUnlock(mail)) signers.add(signer);
    yield* this.release([...signers]);
  }

  /** Returns the signer of the letters that it opens, if there is one. */
  private async takeUnlock(mail: Mail): Promise<Hex[]> {
    const [{ sender }, unlock] = [mail.place.stream, await this.reading.ring.open(mail)];
    for (const { enc, value } of unlock?.secrets ?? []) {
      const name = nameOf(unlock!.stream, enc);
      const known = this.secrets.get(name);
      if (known && !isVoid(known)) continue;
      this.secrets.set(name, { value, shared: unlock!.shared, last: greater(unlock!.last, known?.last ?? 0n) });
    }
    if (this.reading.done) {
      if (!this.taken.has(sender)) this.taken.set(sender, []);
      if (this.taken.get(sender)!.push({ acknowledge: mail.acknowledge, unlock }) === 1) await this.acknowledgeUnlocks(sender);
    }
    return unlock ? [unlock.stream.sender] : [];
  }

  private isOpen({ name, mail }: Held): boolean {
    if (name === undefined) return true;
    const secret = this.secrets.get(name);
    // A later message with the same key may be a ciphertext.
    return secret !== undefined && (!isVoid(secret) || originalOf(mail.place).position.number <= secret.last);
  }

  private isGone = ({ stream, position }: Place): boolean => position.number <= (this.recalled.get(streamID(stream)) ?? 0n);

  private async *release(signers: Hex[]): AsyncGenerator<Mail> {
    for (const signer of signers) {
      const line = this.lines.get(signer) ?? [];
      for (await this.dropGone(signer, line); line[0] && this.isOpen(line[0]); await this.dropGone(signer, line)) {
        const held = line.shift()!;
        if (line.length === 0) this.lines.delete(signer);
        yield await this.open(held, await this.dataOf(held));
      }
    }
  }

  /** Drops the first letters of a line as far as they have left the mailbox. Those are missed. */
  private async dropGone(signer: Hex, line: Held[]): Promise<void> {
    const kept = line.findIndex(({ mail }) => !this.isGone(mail.place));
    const gone = line.splice(0, kept < 0 ? line.length : kept);
    if (gone.length > 0 && line.length === 0) this.lines.delete(signer);
    let after: Position | undefined;
    for (const [at, held] of gone.entries()) {
      const [{ mail }, next] = [held, gone[at + 1]?.mail];
      await this.dataOf(held);
      this.untold.set(signer, (this.untold.get(signer) ?? 0) + mail.missed + 1);
      after ??= mail.after;
      if (next?.after.hash === mail.place.position.hash && streamID(next.place.stream) === streamID(mail.place.stream)) continue;
      this.reading.missed(after, mail.place);
      after = undefined;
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
    const { sender } = mail.place.stream;
    const missed = mail.missed + (this.untold.get(sender) ?? 0);
    this.untold.delete(sender);
    this.reading.had(mail.place);
    const acknowledge = () => mail.acknowledge().then(() => this.acknowledgeUnlocksOf(sender));
    return { ...mail, data: opened || data, encrypted: Boolean(opened), missed, acknowledge };
  }

  /** Whether the device is done with each letter of an unlock. Those in the gap before a sequel may yet return. */
  private isSpent({ stream, last, secrets }: Unlock): boolean {
    let reached = beyond(last, BigInt(secrets.length));
    for (const name of [stream, ...this.reading.sequels(stream)].sort((a, b) => Number(baseOf(a) - baseOf(b)))) {
      const done = greater(this.reading.done!(name), this.recalled.get(streamID(name)) ?? 0n);
      if (baseOf(name) <= reached) reached = greater(reached, baseOf(name) + done);
    }
    return reached >= last;
  }

  /** Looks again at the unlocks that wait for one signer's letters. */
  private async acknowledgeUnlocksOf(writer: Hex): Promise<void> {
    const signers = this.needed.get(writer) ?? [];
    this.needed.delete(writer);
    for (const signer of signers) await this.acknowledgeUnlocks(signer);
  }

  /** Acknowledges a signer's first unlocks, as far as they are needed no longer. */
  private async acknowledgeUnlocks(signer: Hex): Promise<void> {
    const all = this.taken.get(signer) ?? [];
    const needed = all.findIndex(({ unlock }) => unlock && !this.isSpent(unlock));
    const spent = all.splice(0, needed < 0 ? all.length : needed);
    const writer = all[0]?.unlock!.stream.sender;
    if (writer) this.needed.set(writer, (this.needed.get(writer) ?? new Set<Hex>()).add(signer));
    else this.taken.delete(signer);
    for (const { unlock } of spent) for (const { enc } of unlock?.secrets ?? []) this.secrets.delete(nameOf(unlock!.stream, enc));
    await spent.at(-1)?.acknowledge();
  }

  /** The places of the letters that are held. */
  get places(): Place[] {
    return [...this.lines.values()].flat().map(({ mail }) => mail.place);
  }

  /** The streams that may have left the mailbox, though a letter or an unlock waits for them. */
  get doubtful(): Stream[] {
    const opened = [...this.taken.values()].flat().flatMap(({ unlock }) => unlock?.stream ?? []);
    return [...this.places.map(({ stream }) => stream), ...opened, ...opened.flatMap(this.reading.sequels)];
  }

  /** Takes a quorum's word on how far some of those are acknowledged, and yields the letters that are open now. */
  async *recall(streams: Stream[], numbers: bigint[]): AsyncGenerator<Mail> {
    streams.map(streamID).forEach((id, at) => this.recalled.set(id, greater(this.recalled.get(id) ?? 0n, numbers[at]!)));
    const signers = [...new Set(streams.map(({ sender }) => sender))];
    for (const signer of signers) await this.acknowledgeUnlocksOf(signer);
    yield* this.release(signers);
  }

  /** Yields the open letters that an earlier call has left. */
  async *resume(): AsyncGenerator<Mail> {
    yield* this.release([...this.lines.keys()]);
  }

  /** Frees what it has in the store. The next reading is served that again. */
  async close(): Promise<void> {
    for (const { spooled } of [...this.lines.values()].flat()) await spooled?.delete();
  }
}
