// Reading envelopes and files: docs/api.md, section 7.

import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";
import { Endings } from "./endings.js";
import {
  Confirmation, confirmationType, confirms, Envelope, parsePart, type Part, partSize, partsOf,
} from "./envelope.js";
import { type Place, type Position, streamID } from "./mail.js";
import type { Mail } from "./received.js";
import { isSequel, originalOf } from "./sequel.js";
import { fromOf } from "./signer.js";
import { Spool, Spooled } from "./spool.js";
import { decode, encode, type Hex } from "./wire.js";

/** The parts of each file, which are acknowledged together or not at all. So they stay in the mailbox. */
export class Bindings {
  private readonly byStream = new Map<Hex, { after: Position; count: bigint }[]>();

  constructor(readonly acknowledged: (place: Place) => boolean = () => false) {}

  /** Binds so many messages after a place. A count of 0 undoes that. */
  bind({ stream, position: after }: Place, count: number): void {
    const others = this.byStream.get(streamID(stream))?.filter((bound) => bound.after.number !== after.number) ?? [];
    this.byStream.set(streamID(stream), [...others, { after, count: BigInt(count) }]);
  }

  /** Returns the latest place, up to a given one, that divides no file. It forgets the files up to `acknowledged`. */
  whole({ stream, position }: Place, acknowledged = 0n): Place {
    const files = this.byStream.get(streamID(stream))?.filter(({ after, count }) =>
      after.number + count > acknowledged);
    if (files) this.byStream.set(streamID(stream), files);
    const divided = files?.find(({ after, count }) =>
      after.number < position.number && position.number < after.number + count);
    return { stream, position: divided?.after ?? position };
  }
}

/** A file of which the first parts have come. */
interface Incoming {
  content: Spooled;
  envelope: Hex;
  /** Where it begins under each of its stream's names that it has come by, and the original place of its last part. */
  starts: Place[];
  last: Place;
  /** The index of its first part, which is 0 unless that follows a gap, and how many have come. */
  first: number;
  parts: number;
}

const isAttested = (key: string) => key.startsWith("section");

const spelling = (envelope: Envelope) => hex.encode(encode(Envelope, envelope));

/** Turns one reading's messages into letters. */
export class Assembler {
  private readonly unfinished = new Map<string, Incoming>();
  /** By sender: what parts have reported, until the next letter. */
  private readonly missed = new Map<string, { missed: number; lost: number }>();

  private readonly spool: Spool;
  private readonly endings: Endings;
  /** The files whose endings this reading has kept. */
  private readonly divided = new Set<Hex>();

  constructor(private readonly network: Hex, bulk: Bulk, private readonly bindings: Bindings) {
    this.spool = new Spool(bulk);
    this.endings = new Endings(bulk, bindings.acknowledged);
  }

  /** Takes a message out of its envelope, if it has one. It returns nothing for a part of a file but the last. */
  async open(mail: Mail): Promise<Mail | undefined> {
    const key = mail.proof + streamID(mail.place.stream);
    const part = parsePart(mail.data);
    const file = this.unfinished.get(key) ?? this.crossGap(key, mail, part);
    if (file && !goesOn(file, mail, part)) {
      if (mail.proof === "section") file.starts.forEach((start) => this.bindings.bind(start, 0));
      await this.drop(key);
    }
    if (part?.index && mail.proof === "sender" && !this.unfinished.has(key)) await this.takeOver(key, mail, part);
    const reported = this.missed.get(mail.from);
    const [missed, lost] = [mail.missed + (reported?.missed ?? 0), mail.lost + (reported?.lost ?? 0)];
    this.missed.delete(mail.from);
    if (!part) return { ...mail, missed, lost };
    const { envelope, index } = part;
    const whole = partsOf(envelope) === 1 ? { data: part.data } : await this.add(key, mail, part);
    const goesOnLater = !whole && index < partsOf(envelope) - 1;
    if (goesOnLater) return void (missed + lost > 0 && this.missed.set(mail.from, { missed, lost }));
    const lapsed = envelope.deadline !== undefined && envelope.deadline < new Date();
    const content = { incomplete: !whole?.data, data: whole?.data ?? new Uint8Array() };
    const letter = { ...mail, ...whole, ...content, missed, lost, envelope, lapsed };
    return { ...letter, confirmation: this.confirmationIn(letter) };
  }

  /** Lets a file go on under another of its stream's names, if a gap has divided the file and has been filled. */
  private crossGap(key: string, mail: Mail, part: Part | undefined): Incoming | undefined {
    if (!part?.index) return undefined;
    for (const [other, file] of this.unfinished) {
      if (!other.startsWith(mail.proof) || !goesOn(file, mail, part)) continue;
      const start = { stream: mail.place.stream, position: mail.after };
      if (mail.proof === "section") this.bindings.bind(start, partsOf(part.envelope) - part.index);
      file.starts.push(start);
      this.unfinished.delete(other);
      this.unfinished.set(key, file);
      return file;
    }
    return undefined;
  }

  /** Lets a salvage, which skips what has been handed out, finish a copy of a file that the section has begun. */
  private async takeOver(key: string, mail: Mail, part: Part): Promise<void> {
    const begun = [...this.unfinished.values()].find((file) => goesOn(file, mail, part));
    if (!begun) return;
    const content = new Spooled(this.spool);
    this.unfinished.set(key, { ...begun, content, starts: [] });
    await begun.content.copyTo(content);
  }

  /** Frees what it holds of unfinished files. The next reading is served those again. */
  async close(): Promise<void> {
    for (const key of this.unfinished.keys()) await this.drop(key);
  }

  /** Takes a part of a file. If that has now ended, it returns how its letter differs from the part's message. */
  private async add(key: string, mail: Mail, { envelope, index, data }: Part): Promise<Partial<Mail> | undefined> {
    const followsGap = isSequel(mail.place.stream) && mail.after.number === 0n && !this.unfinished.has(key);
    if (index === 0 || followsGap) {
      const last = { stream: mail.place.stream, position: mail.after };
      const content = new Spooled(this.spool);
      this.unfinished.set(key, { content, envelope: spelling(envelope), starts: [last], last, first: index, parts: 0 });
      if (mail.proof === "section") this.bindings.bind(last, partsOf(envelope) - index);
    }
    const file = this.unfinished.get(key);
    if (!file) return undefined;
    await file.content.add(data);
    file.parts++;
    file.last = originalOf(mail.place);
    return index < partsOf(envelope) - 1 ? this.rejoin(key, envelope) : this.finish(key, envelope, mail);
  }

  /** Finishes a file whose gap has been filled, if its ending was kept and will not be served again. */
  private async rejoin(key: string, envelope: Envelope): Promise<Partial<Mail> | undefined> {
    const file = this.unfinished.get(key)!;
    const ending = await this.endings.after(file.last.position.hash);
    if (!ending || (file.first + file.parts) * partSize + ending.data.length !== envelope.size) return undefined;
    const { place, after } = ending;
    if (!this.divided.has(place.position.hash) && !this.bindings.acknowledged(place)) return undefined;
    const start = file.starts.at(-1);
    if (start && isAttested(key)) {
      this.bindings.bind(start, Number(file.last.position.number - originalOf(start).position.number));
    }
    const content = await this.finish(key, envelope, ending, ending.data);
    return { ...content, id: place.position.hash, place, after, late: true };
  }

  /** Returns a file's data, with any that follows its parts. If it has come only from a gap on, that is kept instead. */
  private async finish(
    key: string, envelope: Envelope, { place, after }: Pick<Mail, "place" | "after">, rest?: Uint8Array,
  ): Promise<Partial<Mail>> {
    const file = this.unfinished.get(key)!;
    // The last part is in none of those streams.
    if (isAttested(key)) file.starts.slice(0, -1).forEach((start) => this.bindings.bind(start, 0));
    const data = new Uint8Array(envelope.size - file.first * partSize);
    await file.content.copyInto(data);
    if (rest) data.set(rest, file.parts * partSize);
    await this.drop(key);
    if (file.first === 0) return { data };
    if (!isAttested(key)) return {};
    await this.endings.keep({ place, after, data }, file.starts[0]!);
    this.divided.add(place.position.hash);
    const { hash } = originalOf(file.starts[0]!).position;
    const filled = [...this.unfinished].find(([other, { last }]) => isAttested(other) && last.position.hash === hash);
    return (filled && (await this.rejoin(filled[0], envelope))) ?? {};
  }

  private async drop(key: string): Promise<void> {
    const file = this.unfinished.get(key)!;
    this.unfinished.delete(key);
    await file.content.delete();
  }

  private confirmationIn({ envelope, data, place }: Mail): Confirmation | undefined {
    if (envelope?.type !== confirmationType) return undefined;
    try {
      const confirmation = decode(Confirmation, data);
      const sound = confirmation.recipient === fromOf(place.stream.sender) &&
        confirms(this.network, confirmation, envelope.answers);
      return sound ? confirmation : undefined;
    } catch {
      return undefined;
    }
  }
}

function goesOn(file: Incoming, mail: Mail, part: Part | undefined): boolean {
  const { stream, position } = originalOf({ stream: mail.place.stream, position: mail.after });
  const next = streamID(stream) === streamID(file.last.stream) && position.number === file.last.position.number;
  return next && part?.index === file.first + file.parts && spelling(part.envelope) === file.envelope;
}
