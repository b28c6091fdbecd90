// Web Crypto works in other threads, in real time. A fake clock that moved on meanwhile would measure the machine.

const running = new Set<Promise<unknown>>();

for (const name of ["importKey", "sign", "verify", "deriveBits", "encrypt", "decrypt"] as const) {
  const original = crypto.subtle[name];
  const tracked = (...given: unknown[]) => {
    const result: Promise<unknown> = Reflect.apply(original, crypto.subtle, given);
    running.add(result);
    return result.finally(() => running.delete(result));
  };
  Object.assign(crypto.subtle, { [name]: tracked });
}

/** Lets so many turns of the event loop pass. Each first waits for the cryptography that is under way. */
export async function settle(turns = 1): Promise<void> {
  for (; turns > 0; turns--) {
    await Promise.allSettled(running);
    await new Promise((resolve) => setImmediate(resolve));
  }
}
