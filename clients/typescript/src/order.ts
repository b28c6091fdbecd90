// The order from one stream of a series to the next: docs/api.md, section 5.

import type { Mail } from "./inbox.js";
import { type Place, type Position, serialOf, seriesID, type Stream, streamID } from "./mail.js";
import type { Hex } from "./wire.js";

/** Keeps verified mail until all that came before it in its series has been handed out, or is known to be gone. */
export class Order {
  /** How far each stream is handed out, and how far it is verified. */
  readonly handedOut = new Map<Hex, Position>();
  readonly verified = new Map<Hex, Position>();
  /** By series: the highest serial number handed out, and the mail that waits, in order. */
  private readonly reached = new Map<Hex, number>();
  private readonly parked = new Map<Hex, Mail[]>();

  constructor(acknowledged: Iterable<Place>) {
    for (const place of acknowledged) {
      this.verified.set(streamID(place.stream), place.position);
      this.advance(place);
    }
  }

  /** The last place of each stream that waits. */
  waiting(): Map<Hex, Place> {
    return new Map([...this.parked.values()].flat().map(({ place }) => [streamID(place.stream), place]));
  }

  get stuck(): boolean {
    return this.parked.size > 0;
  }

  /** Takes a verified message, and hands out whatever may go now. */
  *take(mail: Mail): Generator<Mail> {
    const series = seriesID(mail.place.stream);
    const queue = this.parked.get(series) ?? [];
    queue.splice(queue.findLastIndex(({ place }) => place.stream.before <= mail.place.stream.before) + 1, 0, mail);
    this.parked.set(series, queue);
    this.verified.set(streamID(mail.place.stream), mail.place.position);
    yield* this.release(series, 0);
  }

  /** Hands out the streams that were waiting when a drain began, once that is complete, and any before them. */
  *drained(aged: Map<Hex, Place>): Generator<Mail> {
    for (const [series, queue] of [...this.parked]) yield* this.release(series, queue.findLastIndex(({ place }) => aged.has(streamID(place.stream))) + 1);
  }

  private *release(series: Hex, forced: number): Generator<Mail> {
    const queue = this.parked.get(series)!;
    while (queue.length > 0 && (forced-- > 0 || !this.early(queue[0]!.place.stream))) {
      const mail = queue.shift()!;
      if (queue.length === 0) this.parked.delete(series);
      // A drain has shown that such a one was acknowledged, which its member has yet to hear.
      if (serialOf(mail.place) <= (this.reached.get(series) ?? 0)) continue;
      yield { ...mail, missed: this.advance(mail.place) };
    }
  }

  private early(stream: Stream): boolean {
    return !this.handedOut.has(streamID(stream)) && (this.reached.get(seriesID(stream)) ?? 0) < stream.before;
  }

  /** Moves the cursors to a place, and returns how many messages that skips. */
  private advance(place: Place): number {
    const [id, series] = [streamID(place.stream), seriesID(place.stream)];
    const [number, reached] = [this.handedOut.get(id)?.number ?? 0n, this.reached.get(series) ?? 0];
    this.handedOut.set(id, place.position);
    this.reached.set(series, Math.max(reached, serialOf(place)));
    return Math.max(Number(place.position.number - number), serialOf(place) - reached) - 1;
  }
}
