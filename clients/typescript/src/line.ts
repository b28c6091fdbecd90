// The client's own line: docs/api.md, "Slow lines".

import { Deadline, sleep } from "./patience.js";

/** The milliseconds for a byte on the slowest line allowed for: 256 kbit/s, less the headers. */
const slowestByte = 0.036;

/** A client offers as much as its line carries in uplinkQueue, and at least leastOffered. */
const uplinkQueue = 3_000;
const leastOffered = 64 << 10;

/** A call of fewer bytes is not worth counting. */
const smallCall = 4 << 10;

const lookEvery = 50;

/** The request of a call, which may take so long to leave. */
export interface Upload {
  allowed: number;
  /** Says that it has left. */
  end(): void;
}

/** Estimates how fast the line takes mail to the members. A copy for a further member would only slow that. */
export class Uplink {
  private perByte = slowestByte;
  private readonly uploads = new Set<{ bytes: number; until: number }>();

  /** The bytes that a call may have now. */
  get room(): number {
    return Math.max(Math.max(uplinkQueue / this.perByte, leastOffered) - this.queued(), smallCall);
  }

  fits(bytes: number): boolean {
    return bytes <= this.room || this.queued() === 0;
  }

  /** Resolves once there may be more room. */
  async pause(closed: AbortSignal): Promise<void> {
    await sleep(lookEvery, closed);
    closed.throwIfAborted();
  }

  begin(bytes: number): Upload {
    const [since, queued] = [performance.now(), this.queued() + bytes];
    const allowed = (bytes < smallCall ? queued - bytes : queued) * Math.min(2 * this.perByte, slowestByte);
    const upload = { bytes, until: since + allowed };
    if (bytes < smallCall) return { allowed, end() {} };
    this.uploads.add(upload);
    const end = () => {
      this.uploads.delete(upload);
      this.perByte = Math.min((performance.now() - since) / queued, slowestByte);
    };
    return { allowed, end };
  }

  private queued(): number {
    let bytes = 0;
    for (const upload of this.uploads) {
      if (upload.until > performance.now()) bytes += upload.bytes;
      else this.uploads.delete(upload);
    }
    return bytes;
  }
}

/** The milliseconds for a byte on the slowest line, in base64, if other calls take a third of that line. */
const sharedByte = 2 * slowestByte;

/** How long some bytes may take on the slowest line. */
export const lineTime = (bytes: number): number => bytes * sharedByte;

/** About the size of an acknowledgement, and how many go in one call. */
export const [ackBytes, acksAtOnce] = [256, 256];

/** A further transfer may begin while those under way need less than this. */
const pacerQueue = 2_000;

/** A measurement holds for so long. So a line that has become too slow to end any transfer counts as slow. */
const measurementLife = 10_000;

/** A request or an answer that may be on the line. */
export interface Transfer {
  /** For its bytes and those before it. It is zero for a small one. */
  allowed: number;
  /** Its like has been sent before, in vain. */
  repeat?: boolean;
  underWay(): boolean;
  /** Says that it is off the line. */
  end(): void;
  /** Takes proof that so many of its bytes have crossed the line. */
  measure(bytes: number): void;
}

/**
 * Lets large requests, or large answers, take turns. If they all shared the line, none would be whole in time.
 * A transfer counts until it ends or its time is up, so a silent member holds up no other for long.
 */
export class Pacer {
  private measured = { at: -Infinity, perByte: sharedByte };
  private readonly transfers = new Map<Transfer, number>();
  private turn: Promise<unknown> = Promise.resolve();
  private waiting?: Deadline;

  get hasRoom(): boolean {
    return this.queued() < pacerQueue;
  }

  /** There is no room, and not only for repeats. */
  get occupied(): boolean {
    return !this.hasRoom && [...this.transfers.keys()].some(({ repeat }) => !repeat);
  }

  begin(bytes: number): Transfer {
    const [since, allowed] = [performance.now(), bytes < smallCall ? 0 : this.queued() + bytes * this.perByte];
    const transfer: Transfer = {
      allowed,
      underWay: () => this.transfers.has(transfer) && performance.now() < since + allowed,
      end: () => void (this.transfers.delete(transfer) && this.waiting?.end()),
      measure: (crossed) => {
        const at = performance.now();
        if (crossed >= smallCall) this.measured = { at, perByte: Math.min((2 * (at - since)) / crossed, sharedByte) };
      },
    };
    if (allowed > 0) this.transfers.set(transfer, bytes);
    return transfer;
  }

  /** Is like begin, once there is room and all who asked before have begun. */
  inTurn(bytes: number, signal: AbortSignal): Promise<Transfer> {
    if (bytes < smallCall) return Promise.resolve(this.begin(bytes));
    const begun = this.turn.then(async () => {
      while (!this.hasRoom && !signal.aborted) await (this.waiting = new Deadline(lookEvery, signal)).ended();
      return this.begin(signal.aborted ? 0 : bytes);
    });
    this.turn = begun;
    return begun;
  }

  private get perByte(): number {
    return performance.now() - this.measured.at < measurementLife ? this.measured.perByte : sharedByte;
  }

  private queued(): number {
    let queued = 0;
    for (const [transfer, bytes] of this.transfers) {
      if (transfer.underWay()) queued += bytes * this.perByte;
      else this.transfers.delete(transfer);
    }
    return queued;
  }
}
