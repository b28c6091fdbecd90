// Sending a file: docs/api.md, section 7.

import { type Bulk, deletePieces } from "./bulk.js";
import { Envelope, extentOf, partSize, partsOf, plaintextOf } from "./envelope.js";
import { Place } from "./mail.js";
import { type Delivery, NotSavedError, type Outbox, type SendOptions } from "./outbox.js";
import type { Section } from "./section.js";
import { bool, type Decoded, encode, Hash, optional, struct, uint } from "./wire.js";

/** A file has at most so many parts without a receipt. The store keeps its content in pieces of as many. */
const maxParts = 32;
const pieceSize = maxParts * partSize;

/** A part that takes over so many times as long as the quickest has waited in a queue, and so has other mail. */
const queueing = 1.5;

/** A file that has not ended. Its first part follows `first`, and is known to be delivered once it is `settled`. */
export const SavedFile = struct({
  to: Hash, envelope: Envelope, salt: uint, seed: optional(Hash), first: optional(Place), settled: bool,
});
export type SavedFile = Decoded<typeof SavedFile>;

/**
 * Signs a file's parts a few at a time, as earlier ones are delivered. They follow each other in one stream, so the
 * receipt of the last proves all. That may be a restored stream: every copy of the store signs the same bytes.
 */
export class Transfer {
  /** Of its record. The names of its pieces start with it. */
  readonly name: string;
  private piece?: { number: number; data: Uint8Array };
  private window = 1;
  private quickest = Infinity;

  constructor(private readonly around: Section["around"], private readonly bulk: Bulk, readonly saved: SavedFile) {
    this.name = `file-${saved.salt.toString(16).padStart(16, "0")}`;
  }

  /** Saves the content, and sends it. */
  async start(content: Blob, outbox: () => Outbox, options: SendOptions): Promise<Delivery> {
    try {
      for (let start = 0; start < content.size; start += pieceSize) {
        const piece = new Uint8Array(await content.slice(start, start + pieceSize).arrayBuffer());
        await this.bulk.put(`${this.name}-${start / pieceSize}`, piece, true);
      }
      await this.save();
    } catch (cause) {
      await this.forget();
      throw new NotSavedError(cause);
    }
    if (options.onSaved) queueMicrotask(options.onSaved);
    return this.ending(this.sendFrom(0, outbox(), options));
  }

  /** Goes on with a file of an earlier client. It resolves without a receipt if that one had signed the last part. */
  resume(restored: Outbox | undefined, fresh: () => Outbox): Promise<Delivery | undefined> {
    const { first, settled, envelope } = this.saved;
    const signed = first && restored ? restored.signedAfter(first) : 0;
    if (signed === 0 && settled) return this.ending(Promise.reject(new Error("a file's stream has been given up")));
    if (!restored || signed === 0) return this.ending(this.sendFrom(0, fresh()));
    restored.unfinished = true;
    // A failure may be that of an earlier stream, which leaves this one as it was.
    const failed = () => this.around.closed.aborted || restored.signedAfter(first!) !== signed;
    const flushed = restored.flush().catch((error) => failed() && Promise.reject(error));
    const rest = () => (signed < partsOf(envelope) ? this.sendFrom(signed, restored) : undefined);
    return this.ending(flushed.then(rest)).finally(() => (restored.unfinished = false));
  }

  private ending<T>(outcome: Promise<T>): Promise<T> {
    return outcome.finally(() => (this.around.closed.aborted ? undefined : this.forget().catch(this.around.onTrouble)));
  }

  private save(): Promise<void> {
    return this.around.store.put(this.name, encode(SavedFile, this.saved));
  }

  private async forget(): Promise<void> {
    await this.around.store.delete(this.name);
    await deletePieces(this.bulk, this.name);
  }

  private async sendFrom(from: number, outbox: Outbox, told: SendOptions = {}): Promise<Delivery> {
    const { onAccepted, onProgress } = told;
    const { saved } = this;
    const { to, envelope, salt, seed } = saved;
    const placed = (first: Place) => ((saved.first = first), this.save());
    if (from === 0) await outbox.send(to, await this.plaintext(0), {}, { salt, seed, placed });
    saved.settled = true;
    await this.save();
    const first = saved.first!;
    const sent: Promise<Delivery>[] = [];
    for (let index = Math.max(from, 1); index < partsOf(envelope); index++) {
      while (sent.length >= Math.floor(this.window)) await sent.shift();
      const options = index === partsOf(envelope) - 1 ? { onAccepted } : {};
      const [plaintext, since] = [await this.plaintext(index), performance.now()];
      sent.push(outbox.send(to, plaintext, options, { salt, seed, follows: { first, index } }));
      const delivered = () => (this.pace(performance.now() - since), onProgress?.(extentOf(envelope, index)[1]));
      void sent.at(-1)!.then(delivered, () => {}); // a failure is thrown in its turn
    }
    const delivery = (await Promise.all(sent)).at(-1)!;
    return { ...delivery, envelope, opening: { after: first.position, seed, salt } };
  }

  /** Widens the window by a part in each round trip without queueing, and halves it in each with. */
  private pace(took: number): void {
    this.quickest = Math.min(this.quickest, took);
    const step = took <= queueing * this.quickest ? 1 / this.window : -0.5;
    this.window = Math.min(Math.max(this.window + step, 1), maxParts);
  }

  private async plaintext(index: number): Promise<Uint8Array> {
    const { envelope } = this.saved;
    const number = Math.floor(index / maxParts);
    if (this.piece?.number !== number) this.piece = { number, data: await this.bulk.get(`${this.name}-${number}`) };
    const [start, end] = extentOf(envelope, index).map((offset) => offset - number * pieceSize);
    return plaintextOf({ envelope, index, data: this.piece.data.subarray(start, end) });
  }
}
