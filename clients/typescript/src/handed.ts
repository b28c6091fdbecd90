import { type Place, type Stream, streamID } from "./mail.js";
import type { Hex } from "./wire.js";

/** Messages in a row: those after one number, and up to another. */
interface Span {
  after: bigint;
  to: bigint;
}

/** The messages that any reading has handed out, until they are acknowledged. They are not missed, even if they are discarded. */
export class Handed {
  private readonly byStream = new Map<Hex, { stream: Stream; spans: Span[] }>();

  note({ stream, position: { number } }: Place): void {
    const id = streamID(stream);
    if (number <= this.top(id)) return;
    const spans = this.byStream.get(id)?.spans ?? [];
    if (spans.at(-1)?.to === number - 1n) spans.at(-1)!.to = number;
    else spans.push({ after: number - 1n, to: number });
    this.byStream.set(id, { stream, spans });
  }

  /** Forgets a stream's messages up to a place. */
  acknowledge({ stream, position: { number } }: Place): void {
    this.clip(stream, ({ after, to }) => ({ after: after > number ? after : number, to }));
  }

  /** Forgets a stream's messages after a place. */
  rewind({ stream, position: { number } }: Place): void {
    this.clip(stream, ({ after, to }) => ({ after, to: to < number ? to : number }));
  }

  private clip(stream: Stream, rest: (span: Span) => Span): void {
    const id = streamID(stream);
    const spans = this.byStream.get(id)?.spans.map(rest).filter(({ after, to }) => after < to) ?? [];
    if (spans.length > 0) this.byStream.set(id, { stream, spans });
    else this.byStream.delete(id);
  }

  /** The highest number in a stream, or 0. */
  top(id: Hex): bigint {
    return this.byStream.get(id)?.spans.at(-1)!.to ?? 0n;
  }

  get streams(): Stream[] {
    return [...this.byStream.values()].map(({ stream }) => stream);
  }

  get count(): bigint {
    return [...this.byStream.values()].flatMap(({ spans }) => spans).reduce((sum, { after, to }) => sum + to - after, 0n);
  }
}
