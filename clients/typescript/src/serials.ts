// A serial is its letter's time, and names one record, whatever the clock does.

/** Letters within so many microseconds keep their order. But a clock that was far ahead must not date all later ones. */
const sameMoment = 1e6;

/** Gives out serials. While the clock is behind the highest, it passes over those that are taken. */
export class Serials {
  private latest = 0;
  private highest = 0;
  private readonly pending = new Set<number>();
  /** Has all serials from `least` to `most` that are taken. */
  private known?: { least: number; most: number; taken: Set<number> };
  private learning?: Promise<void>;

  /** `stored` returns the serials of the records that have ended so far, from one on. */
  constructor(private readonly stored: (least: number) => Promise<number[]>) {}

  /** Takes the serials of earlier clients' pending letters, and some of their others that include the highest. */
  async resume(pending: number[], others: number[]): Promise<void> {
    for (const serial of pending) this.pending.add(serial);
    this.highest = [...pending, ...others].reduce((a, b) => Math.max(a, b), this.highest);
    if (Date.now() * 1000 <= this.highest) await this.learn(Date.now() * 1000);
  }

  next(): number {
    const now = Date.now() * 1000;
    const behind = this.latest - now;
    const wanted = behind >= 0 && behind < sameMoment ? this.latest + 1 : now;
    if (wanted > this.highest) this.known = undefined;
    this.latest = wanted > this.highest ? wanted : this.freeFrom(wanted) ?? this.highest + 1;
    this.highest = Math.max(this.highest, this.latest);
    this.pending.add(this.latest);
    return this.latest;
  }

  /** Is told once a letter's outcome is on its way to the store. */
  ended(serial: number): void {
    this.pending.delete(serial);
  }

  /** Takes the first free serial from one on, if that is known. */
  private freeFrom(wanted: number): number | undefined {
    const { known } = this;
    if (!known || wanted < known.least) {
      this.known = undefined;
      void this.learn(wanted);
      return undefined;
    }
    let serial = wanted;
    while (known.taken.has(serial)) serial++;
    known.least = serial + 1;
    return serial <= known.most ? serial : undefined;
  }

  /** Until it has ended, each new serial is above all others. */
  private learn(least: number): Promise<void> {
    if (this.learning) return this.learning;
    const [most, pending] = [this.highest, [...this.pending]];
    this.learning = this.stored(least)
      .then((stored) => void (this.known = { least, most, taken: new Set([...pending, ...stored]) }), () => {}) // the next letter tries again
      .finally(() => (this.learning = undefined));
    return this.learning;
  }
}
