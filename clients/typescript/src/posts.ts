import type { Bulk } from "./bulk.js";
import { checkCallbacks } from "./callbacks.js";
import { bytesOf } from "./content.js";
import { Envelope, maxFile, partsOf, plaintextOf } from "./envelope.js";
import type { Identity } from "./identity.js";
import { type Delivery, newSalt, type Outbox, type SendOptions } from "./outbox.js";
import { addressOf } from "./prefix.js";
import { NotSavedError } from "./saved.js";
import type { SavedFile } from "./savedfile.js";
import type { Section } from "./section.js";
import type { Ledger } from "./sent.js";
import { Transfer } from "./transfer.js";
import { decode, encode, type Hex, must } from "./wire.js";

function checkedCopy(options: SendOptions): SendOptions {
  const { raw, onSaved, onAccepted, onProgress } = options;
  checkCallbacks({ onSaved, onAccepted, onProgress });
  return {
    raw,
    onSaved: onSaved && onSaved.bind(options),
    onAccepted: onAccepted && onAccepted.bind(options),
    onProgress: onProgress && onProgress.bind(options),
  };
}

/**
 * Hands letters to the outboxes, each recipient's in the order of the calls. A file holds up those after it.
 * It keeps copies of envelopes and options, since the caller may change its own.
 */
export class Posts {
  /** By recipient's key: what the next letter waits for. */
  private readonly busy = new Map<Hex, Promise<unknown>>();
  /** The outcomes of the files that have not ended. */
  private readonly files = new Set<Promise<unknown>>();
  private readonly transfers = new Set<Transfer>();
  /** The recipients whose file is left to the store's next client. A letter that was saved now would overtake it. */
  private readonly left = new Set<Hex>();
  /** What fails each `flush` that is under way. */
  private readonly flushes = new Set<(error: unknown) => void>();

  constructor(
    private readonly around: Section["around"], private readonly identity: Identity, private readonly bulk: Bulk,
    private readonly outboxTo: (key: Hex, parts?: number) => Outbox, private readonly ledger: Ledger,
  ) {}

  /** The files that are saved, and have not ended. */
  get pending(): SavedFile[] {
    return [...this.transfers].flatMap(({ pending }) => pending ?? []);
  }

  /** Goes on with the files in the store. Their outboxes must not have been flushed yet. */
  resume(files: SavedFile[], restored: Map<Hex, Outbox>): Promise<Delivery | undefined>[] {
    return files.map((file) => {
      const { to, first } = file;
      const outbox = first ? restored.get(addressOf(to))!.holding(first)! : this.outboxTo(to, partsOf(file.envelope));
      return this.track(to, this.transfer(file, (transfer) => transfer.resume(outbox)));
    });
  }

  /** Resolves once every letter so far is in its outbox, and every file has ended or is left to the next client. */
  async idle(): Promise<void> {
    await Promise.all(this.busy.values());
  }

  /** Is `idle`, but rejects if a file gets no receipt, or the store holds one up. */
  flush(): Promise<unknown> {
    return new Promise((resolve, reject) => {
      this.flushes.add(reject);
      void Promise.all([this.idle(), ...this.files]).then(resolve, reject).finally(() => this.flushes.delete(reject));
    });
  }

  send(to: Hex, data: Uint8Array, asked: SendOptions): Promise<Delivery> {
    const options = checkedCopy(asked);
    const serial = this.ledger.nextSerial();
    return this.inTurn(to, () => this.outboxTo(to).send(to, data, options, undefined, serial));
  }

  post(to: Hex, given: Envelope, content: Blob, asked: SendOptions): Promise<Delivery> {
    const options = checkedCopy(asked);
    must(content.size <= maxFile, `content of ${content.size} bytes is over the limit of ${maxFile}`);
    const envelope = decode(Envelope, encode(Envelope, given)); // which throws if it cannot be sent
    const salt = newSalt();
    const seed = options.raw ? undefined : this.identity.postSeed(this.around.network.id, addressOf(to), salt);
    const [parts, serial] = [partsOf(envelope), this.ledger.nextSerial()];
    if (parts > 1) {
      const file = { to, envelope, salt, seed, first: undefined, sums: [], serial };
      const start = (transfer: Transfer) => transfer.start(content, () => this.outboxTo(to, parts), options);
      return this.track(to, this.inTurn(to, () => this.transfer(file, start)));
    }
    let data: Uint8Array | undefined;
    const read = this.holdUp(to, bytesOf(content).then((bytes) => (data = bytes)));
    return this.inTurn(to, async () => {
      if (!data) throw new NotSavedError(await read.catch((cause) => cause));
      const plaintext = plaintextOf({ envelope, index: 0, data });
      const note = { serial, to, envelope, opening: { seed, after: undefined } };
      return { ...(await this.outboxTo(to).send(to, plaintext, options, { salt, seed, note })), envelope };
    });
  }

  private transfer<T>(file: SavedFile, run: (transfer: Transfer) => Promise<T>): Promise<T> {
    const transfer = new Transfer(this.around, this.bulk, file, (cause) => {
      this.around.onTrouble(cause);
      const stalled = new Error(`a saved file will go on once its store works again: ${cause}`, { cause });
      for (const reject of this.flushes) reject(stalled);
    }, this.ledger);
    this.transfers.add(transfer);
    return run(transfer).finally(() => (transfer.unfinished ? this.left.add(file.to) : this.transfers.delete(transfer)));
  }

  /** Has later letters, and `flush`, wait for a file. */
  private track<T>(to: Hex, outcome: Promise<T>): Promise<T> {
    this.files.add(outcome);
    return this.holdUp(to, outcome.finally(() => this.files.delete(outcome)));
  }

  /** Starts a letter once nothing holds it up. Reactions to one promise run in order, so calls keep theirs. */
  private inTurn(to: Hex, start: () => Promise<Delivery>): Promise<Delivery> {
    const guarded = () => (this.left.has(to) ? Promise.reject(new NotSavedError(this.around.closed.reason)) : start());
    return this.busy.get(to)?.then(guarded) ?? guarded();
  }

  /** Has later letters wait until some work has ended, well or not. */
  private holdUp<T>(to: Hex, work: Promise<T>): Promise<T> {
    const ended = Promise.allSettled([this.busy.get(to), work]);
    this.busy.set(to, ended);
    void ended.then(() => this.busy.get(to) === ended && this.busy.delete(to));
    return work;
  }
}
