// Ranks that the voters check, and their lifts: docs/protocol.md, "Guesses and lifts".

/** Is added to a clock's rank to make it a guess. */
export const guessMark = 512n;

export const isGuess = (rank = 0n): boolean => rank % (2n * guessMark) === guessMark;

/** A lift's rank is even, but neither a clock's nor a guess. */
export const isLift = (rank = 0n): boolean => rank % 2n === 0n && rank % guessMark !== 0n;

/** Says whether a rank needs no question before a node sees it. */
export const votersCheck = (rank?: bigint): boolean => isGuess(rank) || isLift(rank);

/** Says whether the check of a guess can hold for a later rank. Voters pass a guess from before a refounding unchecked. */
export const inReach = ({ skew }: { skew: number }, guess = 0n, rank = 0n): boolean => rank - guess <= BigInt(Math.floor(skew)) * 2n * guessMark;

/** Returns the lowest rank of a lift above a rank. */
export const liftAbove = (rank: bigint): bigint => (isLift(rank + 1n) ? rank + 1n : liftAbove(rank + 1n));

/** Returns the highest rank that a message may bear, if a quorum knows none above this one. */
export const ceiling = (rank: bigint): bigint => (isGuess(rank) ? liftAbove(rank) : rank);

/** Returns the hash of an inbox's claim that it has no message with a number yet. */
export const absentHash = (number: bigint, nonce: bigint): string =>
  `03${[number, nonce].map((each) => each.toString(16).padStart(16, "0")).join("")}`.padEnd(64, "0");
