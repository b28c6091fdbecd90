// Sending a file: docs/api.md, section 7.

import { type Bulk, deletePieces } from "./bulk.js";
import { Envelope, extentOf, partSize, partsOf, plaintextOf } from "./envelope.js";
import { Place } from "./mail.js";
import { type Delivery, NotSavedError, type Outbox, type SendOptions } from "./outbox.js";
import { maxParts, Pace } from "./pace.js";
import type { Section } from "./section.js";
import { bool, type Decoded, encode, Hash, optional, struct, uint } from "./wire.js";

/** The store keeps a file's content in pieces of as many parts as a burst may have. */
const pieceSize = maxParts * partSize;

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
    const pace = new Pace();
    for (let index = Math.max(from, 1); ; ) {
      const texts: Uint8Array[] = [];
      const count = Math.min(pace.window, partsOf(envelope) - index);
      while (texts.length < count) texts.push(await this.plaintext(index + texts.length));
      let since = 0;
      const onSaved = () => void (since = performance.now());
      const deliveries = await Promise.all(texts.map((text) => {
        const options = index === partsOf(envelope) - 1 ? { onAccepted } : { onSaved };
        return outbox.send(to, text, options, { salt, seed, follows: { first, index: index++ } });
      }));
      const [, delivered] = extentOf(envelope, index - 1);
      if (onProgress) queueMicrotask(() => onProgress(delivered));
      const opening = { after: first.position, seed, salt };
      if (index === partsOf(envelope)) return { ...deliveries.at(-1)!, envelope, opening };
      pace.burstTook(performance.now() - since);
    }
  }

  private async plaintext(index: number): Promise<Uint8Array> {
    const { envelope } = this.saved;
    const number = Math.floor(index / maxParts);
    if (this.piece?.number !== number) this.piece = { number, data: await this.bulk.get(`${this.name}-${number}`) };
    const [start, end] = extentOf(envelope, index).map((offset) => offset - number * pieceSize);
    return plaintextOf({ envelope, index, data: this.piece.data.subarray(start, end) });
  }
}
