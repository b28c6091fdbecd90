// How many of a file's parts go at once: docs/api.md, "Envelopes and files".

export const maxParts = 32;

/** After a slow burst, the next rest / window² have no more parts. The rest doubles each time, up to longestRest. */
const [firstRest, longestRest] = [8, 256];

export class Pace {
  window = 1;
  /** The time of one part. It is a moving average, since receipts differ by a third anyway. */
  private single = Infinity;
  /** Zero until a burst has been slow. */
  private rest = 0;
  /** It begins with three single parts. */
  private resting = 2;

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
