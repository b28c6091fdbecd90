import assert from "node:assert/strict";
import { execFileSync, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { createServer as createSocket } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { startNetwork } from "../clients/typescript/dist/test/network.js";

async function freePort() {
  const socket = createSocket().listen(0, "127.0.0.1");
  await once(socket, "listening");
  const { port } = socket.address();
  await new Promise((closed) => socket.close(closed));
  return port;
}

test("a page from an HTTPS origin and the Go client exchange mail through one node's HTTPS address", { timeout: 600_000 }, async (t) => {
  const local = await startNetwork(50);
  const [cert, key] = ["cert.pem", "key.pem"].map((name) => join(local.dir, name));
  const names = "subjectAltName=DNS:page.example,DNS:node.example,IP:127.0.0.1";
  execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext", names, "-out", cert, "-keyout", key], { stdio: "ignore" });
  process.env.SSL_CERT_FILE = cert; // for the Go client

  // This node joins as any volunteer's would, and is the only one with a certificate.
  const [peers, port] = [await freePort(), await freePort()];
  const flags = ["--listen", `127.0.0.1:${peers}`, "--api", `127.0.0.1:${port}`, "--tls-cert", cert, "--tls-key", key, "--admin", "off"];
  const node = spawn("../bin/lanternet", ["node", "--dir", join(local.dir, "forwarder"), "--network", join(local.dir, "network", "network.json"), ...flags], { stdio: "ignore" });
  const site = createServer({ cert: readFileSync(cert), key: readFileSync(key) }, (_, response) => response.setHeader("Content-Type", "text/html").end());
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  // The browser can resolve these two names, and reach nothing else, not even by address.
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
    args: ["--host-resolver-rules=MAP *.example 127.0.0.1, MAP * ~NOTFOUND"],
  });
  t.after(async () => {
    await browser.close();
    node.kill("SIGKILL");
    await once(node, "exit");
    await local.stop();
  });
  const byAddress = `https://127.0.0.1:${port}`;
  const via = `https://node.example:${port}`;
  while (!(await local.status(byAddress))) await sleep(500);

  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`https://page.example:${site.address().port}`);
  const bundle = await build({ entryPoints: ["../clients/typescript/src/index.ts"], bundle: true, globalName: "lanternet", write: false });
  await page.addScriptTag({ content: bundle.outputFiles[0].text });
  const open = (options) =>
    page.evaluate(async ([file, options]) => {
      window.client = await lanternet.Client.open({ network: lanternet.parseNetwork(file), identity: new lanternet.Identity(), ...options });
      return client.identity.toString();
    }, [local.file, options]);
  await assert.rejects(open({}), /no node could prove/);

  const asked = new Set();
  page.on("request", (request) => asked.add(new URL(request.url()).origin));
  const visitor = await open({ via });
  const [{ identity: gopher }] = await local.go("keygen", "gopher");
  await page.evaluate((to) => client.send(to, "from a hosted page").then(() => {}), gopher);
  const [letter] = await local.go("recv", "gopher", "--drain", "--via", byAddress);
  assert.deepEqual([letter.from, letter.text, letter.encrypted], [visitor, "from a hosted page", true]);

  await local.go("send", visitor, "to a hosted page", "--as", "gopher", "--via", byAddress);
  const answers = await page.evaluate(async () => {
    const all = [];
    for await (const mail of client.receive({ untilEmpty: true })) {
      await mail.acknowledge();
      all.push([mail.from, new TextDecoder().decode(mail.data), mail.proof]);
    }
    return all;
  });
  assert.deepEqual(answers, [[gopher, "to a hosted page", "section"]]);
  assert.deepEqual([...asked], [via]);
});
