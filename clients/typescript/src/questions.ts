// Flow control for the quorum reads that sends wait for: docs/api.md, "Waiting".

import { Backlog } from "./backlog.js";

/** At most so many questions wait for an answer at once, and the others take turns. */
export const maxRounds = 64;

/** What a question about a rank keeps to. */
export interface Limits {
  questions: Questions;
  /** The prefix of the recipient's section. */
  destination: string;
}

/**
 * The questions about ranks that have had no answer yet. An overloaded section answers late. If every late question
 * went to further members, and every new message brought another, the section would have no CPU left for any answer.
 */
export class Questions {
  private readonly waiting = new Backlog();
  private readonly open = new Set<object>();
  /** The one late question that goes from member to member for all. Until it is answered no new one leaves. */
  private probe: object | undefined;
  private calls = 0;
  /** The latest call that has had an answer. An earlier one is more likely ignored than slow. */
  private latestAnswered = 0;
  /** A stream has entered the window since the last question left. */
  spare = false;

  /** `sends` are the streams that wait for a window of some size. */
  constructor(private readonly sends: Backlog, private readonly windowSize: () => number) {}

  /** Resolves once a question may leave, or has been withdrawn. */
  enter(question: object, destination: string): Promise<void> {
    return new Promise((go) => {
      this.waiting.add({ stream: question, destination, since: 0, go });
      this.admit();
    });
  }

  leave(question: object): void {
    this.waiting.remove(question)?.go();
    this.open.delete(question);
    if (this.probe === question) this.probe = undefined;
    this.admit();
  }

  /**
   * Keeps the questions no further ahead of the sends than the window. Beyond that, each stream that enters lets one
   * go for a destination that has no stream waiting, so a backlog for one holds up no other.
   */
  admit(): void {
    const hasRoom = (destination: string) =>
      this.open.size + this.sends.size < this.windowSize() || (this.spare && !this.sends.has(destination));
    while (!this.probe && this.open.size < maxRounds) {
      const waiter = this.waiting.next(hasRoom);
      if (!waiter) return;
      this.open.add(waiter.stream);
      this.spare = false;
      waiter.go();
    }
  }

  /** Gives a call its number. */
  number(): number {
    return ++this.calls;
  }

  answered(call: number): void {
    this.latestAnswered = Math.max(this.latestAnswered, call);
  }

  /** Says whether a late question may go to further members now, and makes it the probe if it may and there is none. */
  allowCall(question: object, lastCall: number, mayProbe: boolean): boolean {
    if (this.probe) return this.probe === question || this.latestAnswered > lastCall;
    if (mayProbe) this.probe = question;
    return true;
  }
}
