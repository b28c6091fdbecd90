// The functions that an application gives a client. A fault in one must not pass for a fault of a node or the store.

/** Throws unless each callback is a function or is absent. It runs before anything is saved. */
export function checkCallbacks(callbacks: Record<string, unknown>): void {
  for (const [name, callback] of Object.entries(callbacks)) {
    if (callback && typeof callback !== "function") throw new TypeError(`${name} must be a function`);
  }
}

/** Returns a listener that never throws. Its error is reported as uncaught, as that of an event's listener is. */
export function isolated<T>(listener: (event: T) => void): (event: T) => void {
  return (event) => {
    try {
      listener(event);
    } catch (error) {
      queueMicrotask(() => {
        throw error;
      });
    }
  };
}
