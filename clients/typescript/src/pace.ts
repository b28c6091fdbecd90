// How many of a file's parts go at once: docs/api.md, "Envelopes and files".

export const maxParts = 32;

/** After a slow burst, the next rest / window² have no more parts. The rest doubles each time, up to longestRest. */
const [firstRest, longestRest] = [8, 256];

/** Sections are idle firstQuiet after other mail from before a file, and laterQuiet after any that came beside it. */
const [firstQuiet, laterQuiet] = [1000, 30_000];

/** A burst in idle sections may fill the stream's window, if it takes at most idleBurst, or idleFactor single parts' time. */
const [idleParts, idleBurst, idleFactor] = [64, 1000, 4];

export class Pace {
  /** The parts of a burst beside other mail. */
  window = 1;
  /** And while the sections are idle. */
  private idle?: number;
  /** When the first burst left. */
  private began?: number;
  /** The time of one part. It is a moving average, since receipts differ by a third anyway. */
  private single = Infinity;
  /** Zero until a burst has been slow. */
  private rest = 0;
  /** It begins with three single parts. */
  private resting = 2;

  get parts(): number {
    return this.idle ?? this.window;
  }

  /** Takes when a burst left, how long it took, and the time since other mail that its receipt gives. */
  step(left: number, took: number, quiet: number): void {
    const sent = this.parts;
    this.began ??= left;
    if (this.idle === undefined) this.burstTook(took);
    const idle = quiet >= (quiet < left - this.began ? laterQuiet : firstQuiet);
    const fitting = Math.floor((sent * Math.max(idleBurst, idleFactor * this.single)) / Math.max(took, 1e-6));
    this.idle = idle ? Math.min(Math.max(fitting, 1), idleFactor * sent, idleParts) : undefined;
  }

  burstTook(took: number): void {
    if (3 * took < 2 * this.single) this.single = took; // that was timed in a bad moment
    else if (this.window === 1) this.single += (took - this.single) / 3;
    if (this.window > 1 && 3 * took > 4 * this.single) {
      this.window = Math.floor((2 * this.window) / 3);
      this.rest = Math.min(Math.max(2 * this.rest, firstRest), longestRest);
      this.resting = Math.floor(this.rest / this.window ** 2);
    } else if (this.resting > 0) {
      this.resting--;
    } else {
      this.window = Math.min(this.window + (this.rest === 0 ? Math.ceil(this.window / 2) : 1), maxParts);
    }
  }
}
