// A machine that moves to another network loses its address, and no connection from that address is ever told so. Silence cannot
// show that quickly, since an overloaded node is silent too. So the client asks its own machine. A browser ends such calls itself.

import { Deadline } from "./patience.js";

const addressEvery = 2_000;

const system = globalThis.process?.getBuiltinModule?.("node:os");

/** The calls that are open, and the machine's addresses at the last look. */
const calls = new Set<Deadline>();
let known = new Set<string>();
let watching = false;

/** Leaves out the link-local ones, which come and go with containers. */
function addresses(): Set<string> {
  try {
    const all = Object.values(system.networkInterfaces()).flatMap((some) => some ?? []);
    return new Set(all.map(({ address }) => address).filter((address) => !address.startsWith("fe80:")));
  } catch {
    return known; // a sandbox may not tell
  }
}

function look(): void {
  const before = known;
  known = addresses();
  if ([...before].some((address) => !known.has(address))) {
    for (const call of calls) call.end(new Error("this machine's address has changed"));
  }
}

/** Looks now and then, until no call is open. */
function watch(): void {
  [known, watching] = [addresses(), true];
  const timer = setInterval(() => {
    look();
    watching = calls.size > 0;
    if (!watching) clearInterval(timer);
  }, addressEvery).unref();
}

/** Returns a deadline that also ends when the machine loses an address. `fetch` does not say which one a call uses. */
export function untilMoved(parent: AbortSignal): Deadline {
  const call = new Deadline(Infinity, parent);
  if (!system || call.signal.aborted) return call;
  if (!watching) watch();
  calls.add(call);
  call.signal.addEventListener("abort", () => calls.delete(call));
  return call;
}
