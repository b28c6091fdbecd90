import type { Mail } from "./received.js";
import type { Hex } from "./wire.js";

/** About what a message takes besides its data. */
const overhead = 512;

/**
 * Unlocks whose locks the ring lacks, and their signers' later ones. Each waits for a fetching of the lists that begins
 * after it has come. One serves for all, since anyone can send them.
 */
export class Unsettled {
  bytes = 0;
  private readonly waiting: Mail[] = [];
  /** How many of those each signer has. */
  private readonly signers = new Map<Hex, number>();
  /** Is for the first so many. */
  private fetching?: { count: number; fetched: Promise<void>; ended: Promise<void> };

  constructor(private readonly ring: { lacks(mail: Mail): boolean; fetch(): Promise<void> }) {}

  /** Takes an unlock if that must wait, and says whether. */
  holds(mail: Mail): boolean {
    const { sender } = mail.place.stream;
    if (!this.signers.has(sender) && !this.ring.lacks(mail)) return false;
    this.waiting.push(mail);
    this.count(mail, 1);
    return true;
  }

  /** Resolves once `settle` need not wait. It is undefined if no unlock waits. */
  get due(): Promise<void> | undefined {
    return this.waiting.length > 0 ? this.fetch().ended : undefined;
  }

  /** Returns the unlocks that have had their fetching. It throws if the device has been removed. */
  async settle(): Promise<Mail[]> {
    const { count, fetched } = this.fetch();
    await fetched.finally(() => (this.fetching = undefined));
    const settled = this.waiting.splice(0, count);
    for (const mail of settled) this.count(mail, -1);
    return settled;
  }

  private fetch() {
    if (!this.fetching) {
      const fetched = this.ring.fetch();
      this.fetching = { count: this.waiting.length, fetched, ended: fetched.catch(() => {}) };
    }
    return this.fetching;
  }

  private count({ data, place: { stream: { sender } } }: Mail, more: number): void {
    const count = (this.signers.get(sender) ?? 0) + more;
    this.bytes += more * (data.length + overhead);
    if (count > 0) this.signers.set(sender, count);
    else this.signers.delete(sender);
  }
}
