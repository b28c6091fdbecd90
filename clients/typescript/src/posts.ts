import type { Bulk } from "./bulk.js";
import { Envelope, maxFile, partsOf, plaintextOf } from "./envelope.js";
import type { Identity } from "./identity.js";
import { type Delivery, newSalt, NotSavedError, type Outbox, type SendOptions } from "./outbox.js";
import { addressOf } from "./prefix.js";
import type { Section } from "./section.js";
import { recordsOf } from "./store.js";
import { SavedFile, Transfer } from "./transfer.js";
import { decode, encode, type Hex, must } from "./wire.js";

/** Hands letters to the outboxes, each recipient's in the order of the calls. A file holds up those after it. */
export class Posts {
  /** By recipient's key: what the next letter waits for. */
  private readonly busy = new Map<Hex, Promise<unknown>>();

  constructor(
    private readonly around: Section["around"], private readonly identity: Identity, private readonly bulk: Bulk,
    private readonly outboxTo: (key: Hex) => Outbox,
  ) {}

  /** Goes on with the files in the store. Their outboxes must not have been flushed yet. */
  async resume(records: Map<string, Uint8Array>, restored: Map<Hex, Outbox>): Promise<Promise<Delivery | undefined>[]> {
    const { around, bulk } = this;
    const files = recordsOf(records, "file").map((record) => new Transfer(around, bulk, decode(SavedFile, record)));
    for (const piece of await bulk.names())
      if (!files.some(({ name }) => piece.startsWith(name))) await bulk.delete(piece);
    return files.map((file) => {
      const { to } = file.saved;
      return this.holdUp(to, file.resume(restored.get(addressOf(to)), () => this.outboxTo(to)));
    });
  }

  /** Resolves once every letter so far is in its outbox, and every file has ended. */
  async flush(): Promise<void> {
    await Promise.all(this.busy.values());
  }

  send(to: Hex, data: Uint8Array, options: SendOptions): Promise<Delivery> {
    return this.inTurn(to, () => this.outboxTo(to).send(to, data, options));
  }

  post(to: Hex, envelope: Envelope, content: Blob, options: SendOptions): Promise<Delivery> {
    must(content.size <= maxFile, `content of ${content.size} bytes is over the limit of ${maxFile}`);
    encode(Envelope, envelope); // which throws if it cannot be sent
    const salt = newSalt();
    const seed = options.raw ? undefined : this.identity.postSeed(this.around.network.id, addressOf(to), salt);
    if (partsOf(envelope) > 1) {
      const file = new Transfer(this.around, this.bulk, { to, envelope, salt, seed, first: undefined, settled: false });
      return this.holdUp(to, this.inTurn(to, () => file.start(content, () => this.outboxTo(to), options)));
    }
    let data: Uint8Array | undefined;
    const read = this.holdUp(to, content.arrayBuffer().then((buffer) => (data = new Uint8Array(buffer))));
    return this.inTurn(to, async () => {
      if (!data) throw new NotSavedError(await read.catch((cause) => cause));
      const plaintext = plaintextOf({ envelope, index: 0, data });
      return { ...(await this.outboxTo(to).send(to, plaintext, options, { salt, seed })), envelope };
    });
  }

  /** Starts a letter once nothing holds it up. Reactions to one promise run in order, so calls keep theirs. */
  private inTurn(to: Hex, start: () => Promise<Delivery>): Promise<Delivery> {
    return this.busy.get(to)?.then(start) ?? start();
  }

  /** Has later letters wait until some work has ended, well or not. */
  private holdUp<T>(to: Hex, work: Promise<T>): Promise<T> {
    const ended = Promise.allSettled([this.busy.get(to), work]);
    this.busy.set(to, ended);
    void ended.then(() => this.busy.get(to) === ended && this.busy.delete(to));
    return work;
  }
}
