// Math.max takes no bigint.

export const beyond = (count: bigint, other: bigint): bigint => (count > other ? count - other : 0n);

export const greater = (count: bigint, other: bigint): bigint => (count > other ? count : other);
