// What the store has of a file that is being sent.

import type { Bulk } from "./bulk.js";
import { bytesOf } from "./content.js";
import { endingWord } from "./endings.js";
import { Envelope, maxFile, partSize, partsOf } from "./envelope.js";
import { Message, Place, streamID } from "./mail.js";
import { maxParts } from "./pace.js";
import { type Note, Saved, several, streamName, turnOf } from "./saved.js";
import { sentWord, Serial } from "./sent.js";
import { recordsOf, type Store } from "./store.js";
import { bool, decode, type Decoded, encode, Hash, hash, list, optional, struct, uint, zeros } from "./wire.js";

type Records = Map<string, Uint8Array>;

/** The store keeps a file's content in pieces of as many parts as a burst may have. */
export const pieceSize = maxParts * partSize;
const maxPieces = Math.ceil(maxFile / pieceSize);

const described = { to: Hash, envelope: Envelope, salt: uint, seed: optional(Hash), first: optional(Place) };

export const FileOfFormat7 = struct({ ...described, sums: list(Hash, maxPieces) });

/**
 * A file that has not ended. This one record fixes all its parts: the first follows `first`, and the pieces have the
 * hashes `sums`. Only a record that was migrated from format 5 lacks either. Zeros stand for a hash that it lacks.
 */
export const SavedFile = struct({ ...described, sums: list(Hash, maxPieces), serial: Serial });
export type SavedFile = Decoded<typeof SavedFile>;

/** Names a file's record. The names of its pieces start with that. */
export const fileName = ({ salt }: { salt: bigint }): string => `file-${salt.toString(16).padStart(16, "0")}`;

/** The store's copy of a file's content. */
export class FileCopy {
  private latest?: { number: number; data: Uint8Array };

  constructor(private readonly bulk: Bulk, private readonly file: SavedFile) {}

  /** Saves the content, and notes its hashes in the file. */
  async write(content: Blob): Promise<void> {
    for (let start = 0; start < content.size; start += pieceSize) {
      const piece = await bytesOf(content.slice(start, start + pieceSize));
      this.file.sums.push(hash(piece));
      await this.bulk.put(`${fileName(this.file)}-${start / pieceSize}`, piece, true);
    }
  }

  /** Returns a piece as it was written, or nothing if the store lacks it. It rejects if the piece has changed. */
  async read(number: number): Promise<Uint8Array | undefined> {
    if (this.latest?.number === number) return this.latest.data;
    const name = `${fileName(this.file)}-${number}`;
    if (!(await this.bulk.names()).includes(name)) return undefined;
    const data = await this.bulk.get(name);
    const sum = hash(data);
    const { sums, envelope } = this.file;
    const whole = data.length === Math.min(pieceSize, envelope.size - number * pieceSize);
    if (whole && (sums[number] ?? zeros) === zeros) sums[number] = sum;
    if (sum !== sums[number]) {
      throw new Error(`the store's piece ${name} is damaged; restore it, or delete it to give its file up`);
    }
    this.latest = { number, data };
    return data;
  }
}

/**
 * Returns the store's files, oldest first in each stream, and deletes stray pieces. It rejects if a piece is
 * damaged. One that is missing is no damage: a backup of a running client may lack it.
 */
export async function loadFiles(store: Store, bulk: Bulk, records: Records): Promise<SavedFile[]> {
  const files = recordsOf(records, "file").map((record) => decode(SavedFile, record));
  for (const piece of await bulk.names()) {
    if (![endingWord, sentWord, ...files.map(fileName)].some((start) => piece.startsWith(start))) await bulk.delete(piece);
  }
  for (const file of files) {
    const [copy, migrated] = [new FileCopy(bulk, file), file.sums.length === 0 || file.sums.includes(zeros)];
    for (let number = 0; number * pieceSize < file.envelope.size; number++) {
      await copy.read(number);
      file.sums[number] ??= zeros;
    }
    if (migrated) await store.put(fileName(file), encode(SavedFile, file));
    if (file.first) addStream(records, file.first);
  }
  const place = ({ first }: SavedFile) => Number(first?.position.number ?? 0);
  return files.sort((a, b) => place(a) - place(b));
}

/** Adds the record of a file's stream if that is missing, as it is if the client ended between the two. */
function addStream(records: Records, first: Place): void {
  const { recipient } = first.stream;
  const names = [...records.keys()].filter((name) => name.startsWith(`stream-${recipient}-`));
  if (names.some((name) => streamID(decode(Place, records.get(name)!).stream) === streamID(first.stream))) return;
  records.set(streamName(recipient, Math.max(0, ...names.map(turnOf)) + 1), encode(Place, first));
}

/** Migrates from format 5, whose client could sign a letter between two parts. Such a file must start again. */
export function migrateFiles(records: Records): void {
  for (const record of recordsOf(records, "file")) {
    const { first, ...file } = decode(struct({ ...described, settled: bool }), record);
    const saved = first ? recordsOf(records, `message-${first.stream.recipient}${first.stream.nonce}`) : [];
    const split = saved.flatMap((value) => decode(several(Message), value)).some(({ after, salt }) => {
      const index = after.number - first!.position.number;
      return salt !== file.salt && index >= 0 && index < partsOf(file.envelope);
    });
    records.set(fileName(file), encode(FileOfFormat7, { ...file, first: split ? undefined : first, sums: [] }));
  }
}

/** Returns the note for a file's last part. */
export function noteOf({ serial, to, envelope, seed, first }: SavedFile): Note {
  return { serial, to, envelope, opening: { seed, after: first?.position } };
}

/** Migrates from format 7, whose pending letters have no notes. They are dated now. */
export function migrateNotes(records: Records): void {
  let serial = Date.now() * 1000;
  const files = recordsOf(records, "file").map((record) => ({ ...decode(FileOfFormat7, record), serial: serial++ }));
  for (const file of files) records.set(fileName(file), encode(SavedFile, file));
  const noteFor = ({ salt, after }: Message): Note | undefined => {
    const file = files.find((each) => each.salt === salt);
    if (!file) return { serial: serial++, to: undefined, envelope: undefined, opening: undefined };
    return file.first && after.number - file.first.position.number === BigInt(partsOf(file.envelope) - 1) ? noteOf(file) : undefined;
  };
  for (const name of [...records.keys()].filter((name) => name.startsWith("message-")).sort()) {
    const messages = decode(several(Message), records.get(name)!);
    records.set(name, encode(Saved, messages.map((message) => ({ ...message, note: noteFor(message) }))));
  }
}
