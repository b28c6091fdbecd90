// What listens at a private address may trust whoever connects. So a client of a public network calls no such address
// on a node's word. `fetch` does not show which address it dials, so a name is looked up beforehand, where that is
// possible: a browser cannot do so.

const dns = globalThis.process?.getBuiltinModule?.("node:dns");

/** A name in use is looked up again this often, while its calls go on. One that is idle for longer starts afresh. */
const recheckMs = 30_000;
const maxNames = 1024;

type Reach = "private" | "public" | "unknown";

/** The names that are public, or are being looked up. Node's `lookup` has no cache. */
const names = new Map<string, { reach: Promise<Reach>; asked: number; used: number }>();

/** What an open client knows first hand. */
interface Given {
  nodes: string[];
  anchors: () => string[];
  /** Set once an anchor has been seen at a private address. */
  private?: true;
}

const clients = new Set<Given>();

/** Guards all calls until a client is closed. `nodes` and `anchors` are URLs. */
export function guard(nodes: string[], anchors: () => string[], closed: AbortSignal): void {
  const given = { nodes, anchors };
  clients.add(given);
  closed.addEventListener("abort", () => clients.delete(given), { once: true });
}

/** The IPv4 networks that are private, shared, loopback, link-local or no host's: two bytes, and a prefix length. */
const inward4 = [
  [0, 0, 8], [10, 0, 8], [100, 64, 10], [127, 0, 8], [169, 254, 16], [172, 16, 12], [192, 168, 16], [224, 0, 3],
] as const;

const startsInward = (first16: number) =>
  inward4.some(([a, b, length]) => (first16 ^ (a * 256 + b)) >> (16 - length) === 0);

/** Takes an IP address in the one form that a URL gives it. */
function isInward(host: string): boolean {
  if (!host.startsWith("[")) {
    const [a = 0, b = 0] = host.split(".").map(Number);
    return startsInward(a * 256 + b);
  }
  const embedded = /^\[(?:::ffff:|64:ff9b::)(\w+):\w+\]$/.exec(host)?.[1];
  if (embedded) return startsInward(parseInt(embedded, 16));
  return !/^\[[23]\w{3}:/.test(host); // all public addresses are in 2000::/3
}

async function reachOf(url: string): Promise<Reach> {
  let hostname: string;
  try {
    hostname = new URL(url).hostname;
  } catch {
    return "unknown";
  }
  if (/(^|\.)localhost\.?$/.test(hostname)) return "private";
  if (/^(\[.*|[\d.]+)$/.test(hostname)) return isInward(hostname) ? "private" : "public";
  if (globalThis.process?.versions?.node && !process.getBuiltinModule) {
    throw new Error(`this version of Node cannot check that ${hostname} is a public address: use 20.19, or 22.3 or later`);
  }
  return reachOfName(hostname);
}

function reachOfName(name: string): Promise<Reach> {
  const now = performance.now();
  const known = names.get(name);
  if (!known || now - known.used > recheckMs) {
    if (names.size >= maxNames) names.delete(names.keys().next().value!);
    const reach = lookUp(name).then((found) => {
      if (found !== "public") names.delete(name);
      return found;
    });
    names.set(name, { reach, asked: now, used: now });
    return reach;
  }
  known.used = now;
  if (now - known.asked > recheckMs) {
    known.asked = now;
    void lookUp(name).then((found) => found === "private" && names.delete(name));
  }
  return known.reach;
}

async function lookUp(name: string): Promise<Reach> {
  try {
    const found = await dns.promises.lookup(name, { all: true });
    const hosts = found.map(({ address }) => address.includes(":") ? new URL(`http://[${address}]`).hostname : address);
    return hosts.some(isInward) ? "private" : "public";
  } catch {
    return "unknown";
  }
}

/** Says whether a URL needs no check, since an open client was given it, or is known to be of a private network. */
export function allowed(url: string): boolean {
  const gives = ({ nodes }: Given) => nodes.some((node) => url.startsWith(`${node.replace(/\/$/, "")}/`));
  return clients.size === 0 || [...clients].some((given) => given.private || gives(given));
}

/** Throws if a URL leads to a private address, and all open clients are of public networks. */
export async function refuseInward(url: string): Promise<void> {
  const open = [...clients];
  const reach = await reachOf(url);
  if (reach === "public" || (reach === "unknown" && !dns)) return;
  for (const given of open) {
    const anchors = await Promise.all(given.anchors().map(reachOf));
    if (anchors.includes("private")) given.private = true;
    if (given.private || !anchors.includes("public")) return;
  }
  throw new Error(`the network is public, but a node has named no public address: ${url}`);
}
