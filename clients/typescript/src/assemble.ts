// Reading envelopes and files: docs/api.md, section 7.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Bulk } from "./bulk.js";
import {
  Confirmation, confirmationType, confirms, Envelope, parsePart, type Part, partSize, partsOf,
} from "./envelope.js";
import type { Mail } from "./inbox.js";
import { type Place, type Position, streamID } from "./mail.js";
import { originalOf } from "./sequel.js";
import { decode, encode, type Hex } from "./wire.js";

/** The parts of each file, which are acknowledged together or not at all. So they stay in the mailbox. */
export class Bindings {
  private readonly byStream = new Map<Hex, { after: Position; count: bigint }[]>();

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
  name: string;
  envelope: Hex;
  /** Where it begins under each of its stream's names that it has come by, and the original place of its last part. */
  starts: Place[];
  last: Place;
  parts: number;
  /** The write of the last part, which goes on while the next is opened. */
  writing?: Promise<void>;
}

const newName = () => `part-${hex.encode(randomBytes(8))}`;

const spelling = (envelope: Envelope) => hex.encode(encode(Envelope, envelope));

/** Turns one reading's messages into letters. */
export class Assembler {
  private readonly unfinished = new Map<string, Incoming>();
  /** By sender: what parts have reported, until the next letter. */
  private readonly missed = new Map<string, { missed: number; lost: number }>();

  constructor(private readonly network: Hex, private readonly bulk: Bulk, private readonly bindings: Bindings) {}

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
    const data = partsOf(envelope) === 1 ? part.data : await this.add(key, mail, part);
    if (index < partsOf(envelope) - 1) return void (missed + lost > 0 && this.missed.set(mail.from, { missed, lost }));
    const lapsed = envelope.deadline !== undefined && envelope.deadline < new Date();
    const letter = { ...mail, missed, lost, envelope, lapsed, incomplete: !data, data: data ?? new Uint8Array() };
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
    const name = newName();
    this.unfinished.set(key, { ...begun, name, starts: [] });
    await begun.writing;
    await eachPart(begun, async (from, at) => this.bulk.put(`${name}-${at}`, await this.bulk.get(from), false));
  }

  /** Frees what it holds of unfinished files. The next reading is served those again. */
  async close(): Promise<void> {
    for (const key of this.unfinished.keys()) await this.drop(key);
  }

  /** Takes a part of a file, and returns the content if that is now whole. */
  private async add(key: string, mail: Mail, { envelope, index, data }: Part): Promise<Uint8Array | undefined> {
    if (index === 0) {
      const first = { stream: mail.place.stream, position: mail.after };
      this.unfinished.set(key, { name: newName(), envelope: spelling(envelope), starts: [first], last: first, parts: 0 });
      if (mail.proof === "section") this.bindings.bind(first, partsOf(envelope));
    }
    const file = this.unfinished.get(key);
    if (!file) return undefined;
    await file.writing;
    file.writing = this.bulk.put(`${file.name}-${file.parts++}`, data, false);
    file.writing.catch(() => {}); // it is thrown with the next part
    file.last = originalOf(mail.place);
    if (file.parts < partsOf(envelope)) return undefined;
    // The last part is in none of those streams.
    if (mail.proof === "section") file.starts.slice(0, -1).forEach((start) => this.bindings.bind(start, 0));
    const content = new Uint8Array(envelope.size);
    await file.writing;
    await eachPart(file, async (name, at) => content.set(await this.bulk.get(name), at * partSize));
    await this.drop(key);
    return content;
  }

  private async drop(key: string): Promise<void> {
    const file = this.unfinished.get(key)!;
    this.unfinished.delete(key);
    await Promise.allSettled([file.writing]);
    await eachPart(file, (name) => this.bulk.delete(name));
  }

  private confirmationIn({ envelope, data, place }: Mail): Confirmation | undefined {
    if (envelope?.type !== confirmationType) return undefined;
    try {
      const confirmation = decode(Confirmation, data);
      const sound = confirmation.recipient === place.stream.sender &&
        confirms(this.network, confirmation, envelope.answers);
      return sound ? confirmation : undefined;
    } catch {
      return undefined;
    }
  }
}

/** Visits a file's parts in the store, several at a time. */
async function eachPart({ name, parts }: Incoming, visit: (name: string, at: number) => Promise<void>): Promise<void> {
  const lanes = 16;
  await Promise.all(Array.from({ length: lanes }, async (_, first) => {
    for (let at = first; at < parts; at += lanes) await visit(`${name}-${at}`, at);
  }));
}

function goesOn(file: Incoming, mail: Mail, part: Part | undefined): boolean {
  const { stream, position } = originalOf({ stream: mail.place.stream, position: mail.after });
  const next = streamID(stream) === streamID(file.last.stream) && position.number === file.last.position.number;
  return next && part?.index === file.parts && spelling(part.envelope) === file.envelope;
}
