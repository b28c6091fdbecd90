// Sending a file: docs/api.md, section 7.

import { deletePieces, type Bulk } from "./bulk.js";
import { extentOf, partsOf, plaintextOf } from "./envelope.js";
import type { Place } from "./mail.js";
import type { Delivery, Outbox, SendOptions } from "./outbox.js";
import { maxParts, Pace } from "./pace.js";
import { backOff } from "./patience.js";
import { addressOf } from "./prefix.js";
import { failureOf, insist, NotSavedError, putNew } from "./saved.js";
import { FileCopy, fileName, noteOf, pieceSize, SavedFile } from "./savedfile.js";
import type { Section } from "./section.js";
import type { Ledger } from "./sent.js";
import { encode } from "./wire.js";

/**
 * Signs a file's parts a few at a time, as earlier ones are delivered. They follow each other in one stream, so the
 * receipt of the last proves all. That may be a restored stream: every copy of the store signs the same bytes.
 *
 * The file is saved once its record is. From then on it outlasts the client, and any failure of the store.
 */
export class Transfer {
  private readonly copy: FileCopy;
  private state: "unsaved" | "saved" | "ended" = "unsaved";

  /** `stalled` hears of each failure of the store after which the transfer tries again. */
  constructor(
    private readonly around: Section["around"], private readonly bulk: Bulk, private readonly saved: SavedFile,
    private readonly stalled: (error: unknown) => void, private readonly ledger: Ledger,
  ) {
    this.copy = new FileCopy(bulk, saved);
  }

  /** Whether the store's next client may find the file. No later letter to its recipient may be saved meanwhile. */
  get unfinished(): boolean {
    return this.state !== "ended";
  }

  /** The file, from when it is saved until it has ended. */
  get pending(): SavedFile | undefined {
    return this.state === "saved" ? this.saved : undefined;
  }

  /** Saves the content, and sends it. */
  start(content: Blob, outbox: () => Outbox, options: SendOptions): Promise<Delivery> {
    const copied = this.copy.write(content).catch((cause) => Promise.reject(new NotSavedError(cause)));
    return this.ending(copied.then(() => this.sendIn(outbox(), options)));
  }

  /** Goes on with a file of an earlier client. It resolves without a receipt if that one has had it. */
  resume(outbox: Outbox): Promise<Delivery | undefined> {
    this.state = "saved";
    if (!this.saved.first) return this.ending(this.sendIn(outbox));
    outbox.reserve(this.saved);
    return this.ending(outbox.awaitParts().then((last) => this.sendRest(outbox, last)));
  }

  private async ending<T>(outcome: Promise<T>): Promise<T> {
    const { closed, onTrouble, store } = this.around;
    const ended = await outcome.then(() => true, (error) => !closed.aborted || error instanceof NotSavedError);
    if (ended) {
      const name = fileName(this.saved);
      const failed = (error: unknown) => this.ledger.add([failureOf(noteOf(this.saved), addressOf(this.saved.to), error)]);
      if (this.pending) await outcome.catch(failed).catch(onTrouble); // a receipt has been saved with the last part
      this.state = "ended";
      await store.delete(name).then(() => deletePieces(this.bulk, name)).catch(onTrouble);
    }
    return outcome;
  }

  /** Gives the file the outbox's next place. Its first part goes alone, so only that can move. */
  private async sendIn(outbox: Outbox, told: SendOptions = {}): Promise<Delivery> {
    const { around, saved } = this;
    const { to, salt, seed } = saved;
    const placed = async (first: Place) => {
      const put = this.state === "unsaved" ? putNew : insist;
      await put(around, around.store, fileName(saved), encode(SavedFile, { ...saved, first }));
      if (this.state === "unsaved" && told.onSaved) queueMicrotask(told.onSaved);
      [saved.first, this.state] = [first, "saved"];
      outbox.reserve(saved);
    };
    await this.retry(async () => outbox.send(to, await this.plaintext(0), {}, { salt, seed, placed }));
    return (await this.sendRest(outbox, undefined, told))!;
  }

  /** Sends the parts that the outbox has not signed. `last` is the Delivery of the part before them. */
  private async sendRest(outbox: Outbox, last?: Delivery, told: SendOptions = {}): Promise<Delivery | undefined> {
    const { envelope, salt, seed, first } = this.saved;
    const pace = new Pace();
    const delivered = () => (last ? last.receipt.message.number - first!.position.number : outbox.signedAfter(first!));
    while (delivered() < partsOf(envelope)) last = await this.retry(() => this.burst(outbox, pace, told));
    return last && { ...last, envelope, opening: { after: first!.position, seed, salt } };
  }

  /** Sends the next few parts. It settles only once all of them have. */
  private async burst(outbox: Outbox, pace: Pace, { onAccepted, onProgress }: SendOptions): Promise<Delivery> {
    const { to, envelope, salt, seed } = this.saved;
    const first = this.saved.first!;
    const from = outbox.signedAfter(first);
    const end = Math.min(from + pace.parts, partsOf(envelope));
    const texts: Uint8Array[] = [];
    while (from + texts.length < end) texts.push(await this.plaintext(from + texts.length));
    let since = 0;
    const onSaved = () => void (since = performance.now());
    const parts = texts.map((text, at) => {
      const note = from + at === partsOf(envelope) - 1 ? noteOf(this.saved) : undefined;
      return outbox.send(to, text, note ? { onAccepted } : { onSaved }, { salt, seed, note, follows: { first, index: from + at } });
    });
    // The first failure is the cause of the others.
    for (const part of await Promise.allSettled(parts)) if (part.status === "rejected") throw part.reason;
    if (onProgress) queueMicrotask(() => onProgress(extentOf(envelope, end - 1)[1]));
    pace.step(since, performance.now() - since, outbox.quiet);
    return parts.at(-1)!;
  }

  /** Repeats a step for as long as the store fails it, if the file is saved. */
  private async retry(step: () => Promise<Delivery>): Promise<Delivery> {
    const { closed } = this.around;
    for (let failures = 0; ; failures++) {
      try {
        return await step();
      } catch (error) {
        if (this.state === "unsaved" || !(error instanceof NotSavedError)) throw error;
        closed.throwIfAborted();
        this.stalled(error.cause);
        await backOff(failures, closed);
      }
    }
  }

  private async plaintext(index: number): Promise<Uint8Array> {
    const { envelope } = this.saved;
    const number = Math.floor(index / maxParts);
    const piece = await this.copy.read(number).catch((cause) => Promise.reject(new NotSavedError(cause)));
    if (!piece) {
      throw new Error("the store no longer has the file's content, so it arrives only if another copy has sent it");
    }
    const [start, end] = extentOf(envelope, index).map((offset) => offset - number * pieceSize);
    return plaintextOf({ envelope, index, data: piece.subarray(start, end) });
  }
}
