// Usage: node hg20.mjs VIA NEAR FAR...
// A page in section 0 writes to the far recipients once a line comes on the input. It then times a receipt and a drain.
import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";

const checkout = fileURLToPath(new URL("../../../../", import.meta.url));
const require = createRequire(`${checkout}browser/`);
const entryPoints = [`${checkout}clients/typescript/src/index.ts`];
const bundle = await require("esbuild").build({ entryPoints, bundle: true, globalName: "lanternet", write: false });
const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<p>"));
await once(server.listen(8080, "127.0.0.1"), "listening");

const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
const browser = await require("playwright-core").chromium.launch({ executablePath });
const page = await browser.newPage({ ignoreHTTPSErrors: true });
await page.goto("http://localhost:8080");
await page.addScriptTag({ content: bundle.outputFiles[0].text });

const [via, near, ...far] = process.argv.slice(2);
await page.evaluate(async ([file, via, near]) => {
  let identity = new lanternet.Identity();
  while (identity.address >= "8") identity = new lanternet.Identity();
  const store = lanternet.browserStore("mail");
  globalThis.client = await lanternet.Client.open({ network: lanternet.parseNetwork(file), identity, store, via });
  await client.send(near, "before");
}, [readFileSync(process.env.LANTERNET_NETWORK, "utf8"), via, near]);
console.log("ready");
await once(process.stdin, "data");

console.log(JSON.stringify(await page.evaluate(async ([near, far]) => {
  const after = (ms, value) => new Promise((resolve) => setTimeout(resolve, ms, value));
  const timed = (work) => Promise.race([work.then(() => "in time", (error) => error.name), after(30_000, "late")]);
  for (const to of far) client.send(to, "far");
  await after(45_000);
  return Promise.all([timed(client.send(near, "near")), timed(client.receive({ untilEmpty: true }).next())]);
}, [near, far])));
process.exit(0);
