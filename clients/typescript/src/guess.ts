// Ranks that the voters check, and their lifts: docs/protocol.md, "Guesses and lifts".

export const step = 1024n;

/** Each is added to a clock's rank. A guess has `guessMark` if all before it have receipts, and otherwise `followerMark`. */
export const [raisedMark, guessMark, followerMark] = [256n, 512n, 768n];

/** How far a rank must be above a quorum's. That clears any step that a message which asks takes from those. */
export const margin = 8n;

export const isGuess = (rank = 0n): boolean => rank % step === guessMark || rank % step === followerMark;

/** A lift's rank is even, and has no mark. */
export const isLift = (rank = 0n): boolean => rank % 2n === 0n && rank % raisedMark !== 0n;

/** Says whether a rank is a guess, a lift or raised, and so needs no question before a node sees it. */
export const votersCheck = (rank = 0n): boolean => rank % 2n === 0n && rank % step !== 0n;

/** Says whether a rank is one of those that are signed only once all before them have receipts without a lift. */
export const opensGuesses = (rank = 0n): boolean => rank % step === guessMark || isLift(rank);

/** Says whether a rank tells when its message was sent. Any other may have been asked for. */
export const fromClock = (rank: bigint): boolean => rank % step <= 1n || isGuess(rank & ~1n);

/** Returns the rank of a guess that a quorum has found in order. */
export const confirmed = (guess: bigint): bigint => guess + 1n;

/** Returns the rank of a lift that clears another rank, and the rank of the guesses that the lift raises. */
export function liftAbove(rank: bigint): { lift: bigint; raised: bigint } {
  const raised = ((rank + margin + step - raisedMark) / step) * step + raisedMark;
  return { lift: raised + 2n, raised };
}

/** Returns the highest rank that a message may bear, if a quorum knows none above this one. */
export const ceiling = (rank: bigint): bigint => (isGuess(rank) ? confirmed(rank) : rank);

/** Returns the hash of an inbox's claim that it has no message with a number yet. */
export const absentHash = (number: bigint, nonce: bigint): string =>
  `03${[number, nonce].map((each) => each.toString(16).padStart(16, "0")).join("")}`.padEnd(64, "0");
