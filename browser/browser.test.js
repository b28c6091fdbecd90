import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, describe, test } from "node:test";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { program, startNetwork } from "../clients/typescript/dist/test/network.js";

// The tests share one network, and each starts where the one before left it.
describe("in Chromium, on 50 real nodes", () => {
  let local, browser, map, elsewhere;
  const errors = [];

  const screenshot = (name) => map.screenshot({ path: `../bin/screenshots/${name}.png` });
  const lanterns = () => map.locator(".lantern .name").allTextContents();
  const see = (selector, hasText) => map.locator(selector, { hasText }).first().waitFor({ state: "attached" });

  before(async () => {
    local = await startNetwork(50);
    browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim() });
    map = await browser.newPage({ viewport: { width: 1360, height: 820 } });
    map.setDefaultTimeout(300_000);
    map.on("pageerror", (error) => errors.push(error.message));
    map.on("console", (message) => message.type() === "error" && errors.push(message.text()));
    await map.goto(local.up.map);

    const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end()).listen(0, "127.0.0.1").unref();
    await once(server, "listening");
    elsewhere = await browser.newPage();
    await elsewhere.goto(`http://localhost:${server.address().port}`);
  });

  after(async () => {
    await browser?.close();
    await local?.stop();
  });

  test("the TypeScript client exchanges mail with the Go client", { timeout: 300_000 }, async () => {
    const bundle = await build({ entryPoints: ["../clients/typescript/src/index.ts"], bundle: true, globalName: "lanternet", write: false });
    await elsewhere.addScriptTag({ content: bundle.outputFiles[0].text });
    const [{ identity: gopher }] = await local.go("keygen", "gopher");
    const visitor = await elsewhere.evaluate(async ([file, to]) => {
      window.client = await lanternet.Client.open({ network: lanternet.parseNetwork(file), identity: new lanternet.Identity() });
      await client.send(to, "from a browser");
      return client.identity.toString();
    }, [local.file, gopher]);
    const [letter] = await local.go("recv", "gopher", "--count", "1");
    assert.deepEqual([letter.from, letter.text, letter.encrypted], [visitor, "from a browser", true]);

    await local.go("send", visitor, "to a browser", "--as", "gopher");
    const answer = await elsewhere.evaluate(async () => {
      for await (const mail of client.receive()) {
        await mail.acknowledge();
        return [mail.from, new TextDecoder().decode(mail.data), mail.encrypted];
      }
    });
    assert.deepEqual(answer, [gopher, "to a browser", true]);
  });

  test("a page's store keeps a message and a file through a reload, and keeps a second page out", async () => {
    const bundle = await build({ entryPoints: ["../clients/typescript/src/index.ts"], bundle: true, globalName: "lanternet", write: false });
    const [context, [{ identity: keeper }]] = [await browser.newContext(), await local.go("keygen", "keeper")];
    async function open() {
      const page = await context.newPage();
      await page.goto(elsewhere.url());
      await page.addScriptTag({ content: bundle.outputFiles[0].text });
      await page.evaluate(async (file) => {
        const [identity, store] = [new lanternet.Identity(new Uint8Array(32).fill(1)), lanternet.browserStore("mail")];
        window.client = await lanternet.Client.open({ network: lanternet.parseNetwork(file), identity, store });
      }, local.file);
      return page;
    }
    const first = await open();
    await assert.rejects(open(), /another client is using this store/);
    await first.evaluate(async (to) => {
      window.fetch = () => Promise.reject(new Error("offline"));
      await new Promise((onSaved) => client.send(to, "kept", { onSaved }));
      await new Promise((onSaved) => client.post(to, new Uint8Array(300_000), { name: "zeros", onSaved }));
    }, keeper);
    await first.close();
    await context.pages()[0].evaluate(() => navigator.locks.request("lanternet/mail", () => {}));
    await (await open()).evaluate(() => client.flush());
    const letters = await local.go("recv", "keeper", "--drain");
    assert.deepEqual(letters.map(({ text, size }) => text ?? size), ["kept", 300_000]);
  });

  test("a page's store outlasts a connection that the browser closes or refuses, and a clearing", async () => {
    const entryPoints = ["../clients/typescript/src/index.ts"];
    const bundle = await build({ entryPoints, bundle: true, globalName: "lanternet", write: false });
    const page = await browser.newPage();
    await page.goto(elsewhere.url());
    await page.addScriptTag({ content: bundle.outputFiles[0].text });
    const names = await page.evaluate(async () => {
      const [store, open] = [lanternet.browserStore("closed"), indexedDB.open.bind(indexedDB)];
      let request;
      indexedDB.open = () => open("refused", 0);
      await store.put("refused", Uint8Array.of(0)).catch(() => {});
      indexedDB.open = (...args) => (request = open(...args));
      await store.put("first", Uint8Array.of(1));
      request.result.close();
      await Promise.all([store.put("second", Uint8Array.of(2)), store.put("third", Uint8Array.of(3))]);
      window.store = store;
      return [...(await store.load()).keys()];
    });
    assert.deepEqual(names, ["first", "second", "third"]);
    await page.evaluate(() => (window.onlooker = lanternet.browserStore("closed")).load());
    await page.evaluate(() => store.delete("second"));
    const cleared = { origin: new URL(page.url()).origin, storageTypes: "indexeddb" };
    await (await page.context().newCDPSession(page)).send("Storage.clearDataForOrigin", cleared);
    await page.evaluate(() => onlooker.load()); // as a tab does that is refused the lock, and so must restore nothing
    await page.evaluate(() => store.put("fourth", Uint8Array.of(4)));
    const found = await page.evaluate(async () => [...(await lanternet.browserStore("closed").load()).keys()]);
    assert.deepEqual(found, ["first", "fourth", "third"]);
  });

  // A real clearing silences a transaction only now and then, so this test does that itself.
  test("a page's store fails a call that hears only that its connection is closed", { timeout: 300_000 }, async () => {
    const entryPoints = ["../clients/typescript/src/index.ts"];
    const bundle = await build({ entryPoints, bundle: true, globalName: "lanternet", write: false });
    const page = await browser.newPage();
    await page.goto(elsewhere.url());
    await page.addScriptTag({ content: bundle.outputFiles[0].text });
    const { failures, names } = await page.evaluate(async () => {
      const [store, begin] = [lanternet.browserStore("silenced"), IDBDatabase.prototype.transaction];
      function silenced(...args) {
        const transaction = begin.apply(this, args);
        for (const type of ["complete", "abort"]) {
          transaction.addEventListener(type, (event) => {
            event.stopImmediatePropagation();
            this.close();
            this.dispatchEvent(new Event("close"));
          });
        }
        return transaction;
      }
      const failures = [];
      for (const call of [() => store.put("lost", Uint8Array.of(1)), () => store.delete("lost"), () => store.load()]) {
        await store.put("kept", Uint8Array.of(2));
        IDBDatabase.prototype.transaction = silenced;
        failures.push(await call().catch(String), await call().catch(String)); // the second has to connect again
        IDBDatabase.prototype.transaction = begin;
      }
      return { failures, names: [...(await store.load()).keys()] };
    });
    assert.deepEqual(failures, Array(6).fill("Error: the browser has closed the store's database"));
    assert.ok(names.includes("kept"));
    await page.close();
  });

  test("another site cannot stop a node, or read the map", async () => {
    await elsewhere.evaluate((url) => fetch(`${url}/kill`, { method: "POST", mode: "no-cors", body: "[7]" }), local.up.map);
    await assert.rejects(elsewhere.evaluate((url) => fetch(`${url}/look`, { method: "POST", body: "{}" }), local.up.map));
    assert.equal((await fetch(`${local.up.nodes[7]}/lanternet.v1.NodeService/Ping?encoding=json&message={}`)).status, 200);
  });

  test("the map shows the sections, and a message crossing them", async () => {
    await see("#nodes", "50");
    assert.deepEqual(await lanterns(), ["0", "1"]);
    assert.equal(await map.locator("#dots .dot").count(), 50);
    await see("#flights path");
    await map.selectOption("#from", "1");
    await map.selectOption("#to", "0");
    await map.click("#send");
    await see("#trace", /^1 → 0 in .*Receipt verified: \d+ of the 25 members of 0 /);
    await see("#latency rect");
    assert.ok(await map.isChecked("#traffic"));
    assert.equal(await map.locator("#events li", { hasText: "split" }).count(), 0);
    await see('#chain circle.split[data-invented="true"]');
    await screenshot("start");
  });

  test("a section without a quorum is shown, and the mail that waits for it", async () => {
    const dead = (await local.map("look")).sections[1].members.map(({ id }) => id).filter((id) => id !== 0).slice(0, 9);
    await local.map("kill", dead);
    await see(".lantern .state", "no quorum");
    const sent = local.map("send", { from: "0", to: "1" });
    await see(".lantern .state", /\d+ waiting/);
    await screenshot("waiting");
    await Promise.all([sent, local.map("restart", dead)]);
    await map.locator(".dot.down").first().waitFor({ state: "detached" });
  });

  test("`lanternet map` shows the network from its file alone, and can change nothing", async (t) => {
    const watcher = spawn(program, ["map", "--json", "--network", local.up.network_file]);
    t.after(() => watcher.kill());
    const url = JSON.parse(await once(watcher.stdout, "data")).map;
    const page = await browser.newPage({ viewport: { width: 1360, height: 820 } });
    page.on("pageerror", (error) => errors.push(error.message));
    await page.goto(url);
    await page.locator("#nodes", { hasText: "50" }).waitFor();
    assert.deepEqual(await page.locator(".lantern .name").allTextContents(), ["0", "1"]);
    assert.equal(await page.locator("button:visible").count(), 0);
    for (const action of ["add", "kill", "send"]) {
      assert.equal((await fetch(`${url}/${action}`, { method: "POST", body: "[7]" })).status, 405);
    }
    await local.map("kill", [7]);
    await page.locator(".dot.down").waitFor({ state: "attached" });
    await page.screenshot({ path: "../bin/screenshots/read-only.png" });
    await local.map("restart", [7]);
    await page.locator(".dot.down").waitFor({ state: "detached" });
    await page.close();
  });

  test("a node can be chosen from a list", async () => {
    const { id, api } = (await local.map("look")).sections[0].members[3];
    await map.getByRole("button", { name: "Section 0" }).click();
    await map.selectOption("#pick", api);
    await see("#node", `Node ${id} at`);
  });

  test("a node is killed, and restarted", async () => {
    await map.click(`.dot[data-key="${local.up.nodes[7]}"]`);
    await map.click("#kill");
    await see(".dot.down", "Node 7: stopped");
    await screenshot("killed");
    await map.click("#restart");
    await see(".dot", /Node 7: (member|reserve)/);
  });

  test("a section shrinks until it merges", async () => {
    await map.getByRole("button", { name: "Section 1" }).click();
    await map.click("#shrink");
    await see("#events li", "0 and 1 merged into *");
    assert.deepEqual(await lanterns(), ["*"]);
    assert.equal(await map.locator("#chain path.merge").count(), 2);
    await see('#shrink[aria-pressed="false"]');
    await map.locator("#dots").evaluate((dots) => Promise.allSettled(dots.getAnimations({ subtree: true }).map(({ finished }) => finished)));
    await screenshot("merged");
  });

  test("the network grows until it splits", async () => {
    await map.click("#grow");
    await see("#sections", "2");
    await see('#grow[aria-pressed="false"]');
    await map.locator("#chain path.split").nth(3).waitFor({ state: "attached" });
    assert.deepEqual(await lanterns(), ["0", "1"]);
    await map.click("#send");
    await see("#trace", /^0 → 1 in .*Receipt verified/);
    await screenshot("split");
  });

  // Nothing in the production binary can fork a chain, so this one answer is made up. The Go tests check the real one.
  test("a fork and overload are shown", async () => {
    await map.route("**/look", async (route) => {
      const view = await (await route.fetch()).json();
      const { id, prefix, generation } = view.chain.at(-4);
      for (const member of view.sections[0].members) member.overloaded = true;
      await route.fulfill({ json: { ...view, forks: [{ key: id, prefix, generation, culprits: 9 }] } });
    });
    await see("#evidence", "has two successors, and 9 members signed both");
    await see("#chain circle.fork");
    await see(".lantern .state", "overloaded");
    await screenshot("fork");
    await map.unrouteAll({ behavior: "wait" });
  });

  test("the page fits a phone, and has had no errors", async () => {
    await map.setViewportSize({ width: 400, height: 1500 });
    await map.waitForFunction(() => document.documentElement.scrollWidth <= 400, undefined, { polling: 100 });
    assert.deepEqual(errors, []);
  });

  test("the page says when the network has stopped", async () => {
    await local.stop();
    local = undefined;
    await map.locator("#offline").waitFor();
    await screenshot("phone");
  });
});
