// A local network of real nodes, run by the Go program that `make build` leaves in bin/.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { hex } from "@scure/base";
import type { Options } from "../src/client.js";
import { Identity } from "../src/identity.js";

export const program = fileURLToPath(new URL("../../../../bin/lanternet", import.meta.url));

export async function startNetwork(nodes: number) {
  const dir = await mkdtemp(join(tmpdir(), "lanternet-"));
  const networkFile = join(dir, "network", "network.json");
  const shared = ["--json", "--identities", join(dir, "identities")];
  async function start() {
    const up = spawn(program, ["up", "--nodes", String(nodes), "--dir", join(dir, "network"), ...shared], { stdio: ["ignore", "pipe", "inherit"] });
    const exited = once(up, "exit");
    const { value: announcement } = await createInterface(up.stdout)[Symbol.asyncIterator]().next();
    if (!announcement) throw new Error("the network did not come up");
    return { printed: JSON.parse(announcement), halt: () => (up.kill("SIGINT"), exited) };
  }
  let running = await start();
  const { printed } = running;
  return {
    dir,
    /** What `lanternet up` printed. */
    up: printed,
    file: await readFile(networkFile, "utf8"),
    /** Runs the Go client, and returns the objects that it printed. */
    async go(...args: string[]): Promise<any[]> {
      const env = { ...process.env, LANTERNET_NETWORK: networkFile };
      const { stdout } = await promisify(execFile)(program, [...args, ...shared], { env, maxBuffer: 64 << 20 });
      return stdout.split("\n").filter(Boolean).map((line) => JSON.parse(line));
    },
    /** Returns an identity that the Go client has made. */
    async identity(name: string): Promise<Identity> {
      return new Identity(hex.decode((await readFile(join(dir, "identities", name, "identity.key"), "utf8")).trim()));
    },
    /** The nodes' own keys, with which a test can answer as a hostile member would. */
    async secrets(): Promise<Identity[]> {
      const nodes = join(dir, "network", "nodes");
      return Promise.all((await readdir(nodes)).map(async (name) => new Identity(hex.decode((await readFile(join(nodes, name, "node.key"), "utf8")).trim()))));
    },
    /** Runs a `lanternet network` command. */
    async operate(...args: string[]): Promise<void> {
      await promisify(execFile)(program, ["network", ...args]);
    },
    /** Says whether the node at a URL is ready. */
    status: (url: string) => promisify(execFile)(program, ["status", "--node", url]).then(() => true, () => false),
    /** Does what the map's page does: looks at the network, or adds and stops nodes. */
    async map(action: string, request: object = {}): Promise<any> {
      const response = await fetch(`${printed.map}/${action}`, { method: "POST", body: JSON.stringify(request) });
      if (!response.ok) throw new Error(await response.text());
      return response.json();
    },
    /** Stops all nodes, does something, and starts them again. */
    async whileDown(work: () => Promise<unknown>): Promise<void> {
      await running.halt();
      await work();
      running = await start();
    },
    async stop() {
      await running.halt();
      await rm(dir, { recursive: true });
    },
  };
}

/** A test's client with no store or number stands for any reader of its identity, so that several can be opened. */
export const readerFor = ({ store, device }: Partial<Options>): Partial<Options> => (store || device ? {} : { reader: "sole" });
