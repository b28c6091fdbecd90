import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { RefusedError } from "../src/api.js";
import {
  BadJobError, Client, Identity, IncompleteError, type Job, type Mail, memoryStore, type Network, type Options, parseNetwork, RetryError,
} from "../src/index.js";
import { streamID } from "../src/mail.js";
import { Order } from "../src/order.js";
import { startNetwork } from "./network.js";

const text = ({ data }: { data: Uint8Array }) => new TextDecoder().decode(data);

describe("a work queue", { timeout: 120_000, concurrency: true }, () => {
  let local: Awaited<ReturnType<typeof startNetwork>>;
  let network: Network;

  before(async () => {
    local = await startNetwork(4);
    network = parseNetwork(local.file);
  });
  after(() => local.stop());

  async function open(t: TestContext, options: Partial<Options> = {}): Promise<Client> {
    const client = await Client.open({ network, identity: new Identity(), reader: "sole", onTrouble() {}, ...options });
    t.after(() => client.close());
    return client;
  }

  /** Each job's group is its first letter. */
  async function post(t: TestContext, to: Identity, ...jobs: string[]) {
    const sender = await open(t);
    return Promise.all(jobs.map((job) => sender.post(to.toString(), job, { group: job[0] })));
  }

  test("groups run side by side, each in order, and a delay holds up only its own", async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a1", "a2", "b1", "b2", "c1");
    const [done, times] = [[] as string[], [] as number[]];
    let [running, most] = [0, 0];
    await bob.work(async (job) => {
      if (text(job) === "a1" && times.push(Date.now()) === 1) throw new RetryError(1_000);
      most = Math.max(most, ++running);
      await sleep(100);
      running--;
      done.push(`${text(job)}/${job.attempt}`);
    }, { workers: 8, untilEmpty: true });
    assert.deepEqual(done, ["b1/1", "c1/1", "b2/1", "a1/2", "a2/1"]);
    assert.ok(most >= 2 && times[1]! - times[0]! >= 990, `${most} at once, and attempts at ${times}`);
    await bob.flush();
    assert.deepEqual((await bob.mailbox()).unread, []);
  });

  test("a restart keeps ends and attempts, and the loss of the store keeps the dead", async (t) => {
    const options = { identity: new Identity(), store: memoryStore() };
    await post(t, options.identity, "a-slow", "b-good", "c-bad", "c-next");
    const had: string[] = [];
    const stop = new AbortController();
    const first = await open(t, options);
    await first.work((job) => {
      had.push(text(job));
      if (text(job) === "a-slow") throw new RetryError(1_500);
      if (text(job) === "c-bad") throw new BadJobError("no such photo");
      if (text(job) === "c-next") stop.abort();
    }, { workers: 4, signal: stop.signal });
    await first.close();
    assert.deepEqual(new Set(had), new Set(["a-slow", "b-good", "c-bad", "c-next"]));

    const seen = async (client: Client, fails: boolean) => {
      const [jobs, over] = [[] as string[], new AbortController()];
      await client.work((job) => {
        jobs.push(`${text(job)}/${job.attempt}`);
        if (fails) throw (over.abort(), new Error("later"));
      }, fails ? { signal: over.signal } : { untilEmpty: true });
      await client.close();
      return jobs;
    };
    const attempts = had.filter((job) => job === "a-slow").length;
    assert.deepEqual(await seen(await open(t, options), true), [`a-slow/${attempts + 1}`]);
    assert.deepEqual(await seen(await open(t, { identity: options.identity }), false), ["a-slow/1", "b-good/1", "c-next/1"]);
  });

  test("a dead list that is refused as idle is read, and then takes its job", { timeout: 30_000 }, async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a-bad");
    const { posts, section } = bob as any;
    const [readings, send] = [t.mock.method(bob as any, "openDeadList"), posts.post.bind(posts)];
    t.mock.method(posts, "post", async (...args: unknown[]) => {
      for (const before = readings.mock.callCount(); readings.mock.callCount() === before; ) {
        await sleep(100, undefined, { signal: t.signal });
        section.around.onTrouble(new RefusedError("mailbox full", "the member refused", true));
      }
      return send(...args);
    });
    await bob.work(() => Promise.reject(new BadJobError("bad")), { untilEmpty: true });
    assert.deepEqual((await bob.deadList.jobs()).map(text), ["a-bad"]);
  });

  for (const size of [9, 200_000]) {
    test(`a restart sends no second copy of a dying job of ${size} bytes`, async (t) => {
      const options = { identity: new Identity(), store: memoryStore() };
      await post(t, options.identity, "a".repeat(size));
      const [first, stop] = [await open(t, options), new AbortController()];
      const { posts } = first as any;
      const send = posts.post.bind(posts);
      t.mock.method(posts, "post", (...args: unknown[]) => send(...args.slice(0, 3), { onSaved: () => (stop.abort(), void first.close()) }));
      await first.work(() => Promise.reject(new BadJobError("bad")), { signal: stop.signal }).catch(() => {});
      await first.close();

      const second = await open(t, options);
      t.mock.method(second.deadList, "jobs", async () => [], { times: 1 }); // as if the copy still waited for room
      const copies = t.mock.method((second as any).posts, "post");
      await second.work(() => assert.fail("the job runs again"), { untilEmpty: true });
      assert.equal(copies.mock.callCount(), 0);
      assert.deepEqual((await second.deadList.jobs()).map(({ data }) => data.length), [size]);
    });
  }

  test("a second queue of one client goes on from the first, and neither loads the store", async (t) => {
    const store = memoryStore();
    const bob = await open(t, { store });
    store.load = () => Promise.reject(new Error("the store is in use"));
    await post(t, bob.identity, "a1", "b1", "b2");
    const [had, stop] = [[] as string[], new AbortController()];
    const note = (job: Job) => had.push(`${text(job)}/${job.attempt}`);
    await bob.work((job) => {
      if (note(job) === 3) stop.abort();
      if (text(job) === "a1") throw new RetryError(1_000);
    }, { signal: stop.signal });
    await bob.work(note, { untilEmpty: true });
    assert.deepEqual(had, ["a1/1", "b1/1", "b2/1", "a1/2"]);
  });

  test("Go and TypeScript share a dead list, and a retried job is as it was sent", async (t) => {
    await local.go("keygen", "worker");
    const [alice, bob] = [await open(t), await open(t, { identity: await local.identity("worker") })];
    const [to, file] = [bob.identity.toString(), randomBytes(100_000)];
    const sent = await Promise.all([
      alice.send(to, "bare"), alice.post(to, file, { group: "é", name: "f.bin", confirm: true }), alice.post(to, "third", { group: "g" }),
    ]);
    await bob.work(() => Promise.reject(new Error("é".repeat(200))), { attempts: 2, workers: 4, untilEmpty: true });
    const listed = await local.go("dead", "worker");
    assert.deepEqual(listed.map(({ id }) => id).sort(), sent.map(({ id }) => id).sort());
    for (const { from, dead } of listed) {
      assert.deepEqual([from, dead.attempts, dead.reason], [alice.identity.toString(), 2, "é".repeat(127)]);
    }
    await assert.rejects(bob.deadList.retry("00".repeat(32)), /no such job/);

    await bob.deadList.remove(sent[2]!.id);
    await local.go("dead", "worker", "--retry", sent[1]!.id);
    assert.deepEqual((await bob.deadList.jobs()).map(text), ["bare"]);
    assert.equal(await bob.deadList.retryAll(), 1);
    await bob.allow(alice.identity.toString());
    const again = new Map<string, Job>();
    await bob.work(async (job) => {
      again.set(job.id, job);
      if (!job.envelope) throw new BadJobError("again");
      assert.ok(await bob.allows(job));
      await bob.confirm(job);
    }, { attempts: 1, untilEmpty: true });
    const { from, data, envelope, attempt } = again.get(sent[1]!.id)!;
    assert.deepEqual([from, envelope, attempt], [alice.identity.toString(), sent[1]!.envelope, 1]);
    assert.ok(file.equals(data) && again.size === 2);
    await alice.awaitConfirmation(to, sent[1]!.id);
    assert.deepEqual((await local.go("dead", "worker")).map(({ text, dead }) => [text, dead.times]), [["bare", 2]]);
    await bob.deadList.empty();
    assert.deepEqual(await local.go("dead", "worker"), []);
  });

  test("a job that is retried while no queue runs goes to the end of its group as that was", async (t) => {
    const [bob, alice] = [await open(t), await open(t)];
    const send = (job: string) => alice.post(bob.identity.toString(), job, { group: "g" }).then(() => sleep(5));
    await send("1");
    await bob.work(() => Promise.reject(new BadJobError("bad")), { untilEmpty: true });
    await send("2").then(() => send("3"));
    await bob.deadList.retryAll().then(() => send("4"));
    const had: string[] = [];
    await bob.work((job) => had.push(text(job)), { untilEmpty: true });
    assert.deepEqual(had, ["2", "3", "1", "4"]);
  });

  test("a worker may throw anything", async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a", "b", "c");
    const thrown = [Object.assign(new Error(), { message: ["x", "y"] }), Object.assign(new Error(), { message: undefined }), Object.create(null)];
    await bob.work(() => Promise.reject(thrown.shift()), { attempts: 1, untilEmpty: true });
    const reasons = (await bob.deadList.jobs()).map(({ origin }) => origin.reason);
    assert.deepEqual(reasons.sort(), ["Error", "its worker has thrown something that has no text", "x,y"]);
  });

  test("a file that an emptying has cut is buried again", async (t) => {
    const [bob, file] = [await open(t), randomBytes(100_000)];
    await (await open(t)).post(bob.identity.toString(), file);
    const { posts } = bob as any;
    const send = posts.post.bind(posts);
    t.mock.method(posts, "post").mock.mockImplementationOnce(async (...args: unknown[]) => {
      const delivery = await send(...args);
      await bob.deadList.empty();
      return delivery;
    });
    await bob.work(() => Promise.reject(new BadJobError("bad")), { untilEmpty: true });
    assert.deepEqual((await bob.deadList.jobs()).map(({ data }) => file.equals(data)), [true]);
  });

  test("a lapsed job is on the list for Go too, and a job without a group stays dead", async (t) => {
    await local.go("keygen", "late");
    const identity = await local.identity("late");
    const [alice, bob, stop] = [await open(t), await open(t, { identity }), new AbortController()];
    await alice.post(identity.toString(), "slow", { group: "g" });
    await alice.post(identity.toString(), "late", { deadline: new Date(1) });
    await alice.send(identity.toString(), "next");
    await bob.work((job) => {
      if (text(job) === "next") return stop.abort();
      throw job.lapsed ? new BadJobError("late") : new RetryError(60_000);
    }, { signal: stop.signal });
    assert.deepEqual((await local.go("dead", "late")).map(({ text }) => text), ["late"]);
    const [heir, had] = [await open(t, { identity }), [] as string[]];
    await heir.work((job) => had.push(text(job)), { untilEmpty: true });
    assert.deepEqual([had.sort(), await heir.deadList.retryAll(), await heir.deadList.jobs()], [["next", "slow"], 1, []]);
  });

  test("a retry frees the room of each job that is delivered", async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a1", "a2");
    await bob.work(() => Promise.reject(new BadJobError("bad")), { untilEmpty: true });
    t.mock.method((bob as any).posts, "post").mock.mockImplementationOnce(() => Promise.reject(new Error("no room")), 1);
    await assert.rejects(bob.deadList.retryAll(), /no room/);
    assert.deepEqual((await bob.deadList.jobs()).map(text), ["a2"]);
  });

  test("a job that fails is let go once another client has discarded it", async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a1");
    const other = await open(t, { identity: bob.identity });
    await bob.work(async () => {
      await other.discard(() => true);
      throw new RetryError(3_600_000);
    }, { untilEmpty: true });
    assert.deepEqual(await bob.deadList.jobs(), []);
  });

  test("healthy jobs end once another client has discarded them", async (t) => {
    const [bob, had] = [await open(t), [] as string[]];
    await post(t, bob.identity, "a1", "a2");
    const other = await open(t, { identity: bob.identity });
    await bob.work(async (job) => {
      had.push(text(job));
      await other.discard(() => true);
      await sleep(100_000, undefined, { signal: job.signal });
    }, { untilEmpty: true });
    assert.deepEqual(had, ["a1"]);
  });

  test("a slow reader drops what another client discards, and is not to confirm it", async (t) => {
    const [bob, sender] = [await open(t), await open(t)];
    const [other, to] = [await open(t, { identity: bob.identity }), bob.identity.toString()];
    await bob.allow(sender.identity.toString());
    await Promise.all(["1", "2"].map((number) => sender.send(to, number)));
    const [letters, restarts] = [bob.receive(), t.mock.method(Order.prototype, "startOver")];
    const first = (await letters.next()).value!;
    assert.ok(await bob.allows(first));
    await other.discard(() => true);
    assert.ok(!(await bob.allows(first)));
    await sender.send(to, "later");
    const isOurs = (order: unknown) => (order as Order).handedOut.has(streamID(first.place.stream));
    while (!restarts.mock.calls.some((call) => isOurs(call.this))) await sleep(100, undefined, { signal: t.signal });
    assert.equal(text((await letters.next()).value!), "later");
    await letters.return();
  });

  test("an incomplete drain works off its jobs, and a proved job replaces its salvaged twin", async (t) => {
    const bob = await open(t);
    await post(t, bob.identity, "a-bad", "a-good");
    const [letters, had] = [[] as Mail[], [] as string[]];
    for await (const mail of bob.receive({ untilEmpty: true })) letters.push(mail);
    t.mock.method(bob, "receive", async function* () {
      yield* letters.map((mail) => ({ ...mail, proof: "sender", acknowledge: async () => {} }));
      yield* letters;
      throw new IncompleteError();
    });
    await assert.rejects(bob.work(async (job) => {
      await sleep(50, undefined, { signal: job.signal });
      if (job.proof === "section") had.push(text(job));
      if (text(job) === "a-bad") throw new Error("no");
    }, { attempts: 2, untilEmpty: true }), IncompleteError);
    assert.deepEqual([had, (await bob.deadList.jobs()).map(text)], [["a-bad", "a-bad", "a-good"], ["a-bad"]]);
  });

  test("the jobs that a crash has cut short make their last attempts alone", async (t) => {
    const [identity, store, copy, stop] = [new Identity(), memoryStore(), memoryStore(), new AbortController()];
    await post(t, identity, "a", "b", "c");
    let [running, most] = [0, 0];
    const options = { workers: 3, attempts: 2 };
    await (await open(t, { identity, store })).work(async ({ signal }) => {
      if (++running === 3) {
        for (const [name, value] of await store.load()) await copy.put(name, value);
        stop.abort();
      }
      await sleep(60_000, undefined, { signal });
    }, { ...options, signal: stop.signal });
    running = 0;
    await (await open(t, { identity, store: copy })).work(async () => {
      most = Math.max(most, ++running);
      await sleep(100);
      running--;
    }, { ...options, untilEmpty: true });
    assert.equal(most, 1);
  });

  test("a discard ends its sender's jobs, and bad options are refused", async (t) => {
    const bob = await open(t);
    await assert.rejects(bob.work(() => {}, { workers: 0 }), /whole numbers/);
    for (const group of ["", "x".repeat(129)]) {
      await assert.rejects(bob.post(bob.identity.toString(), "x", { group }), /a group is 1 to 128/);
    }
    await post(t, bob.identity, "a1", "a2", "b1");
    const had: string[] = [];
    await bob.work(async (job) => {
      if (had.push(text(job)) === 2) await bob.discard(() => true);
      throw new RetryError(60_000);
    }, { untilEmpty: true });
    assert.deepEqual(had, ["a1", "b1"]);
  });
});
