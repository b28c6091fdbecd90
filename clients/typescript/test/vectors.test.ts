import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { base32nopad, hex } from "@scure/base";
import { Busy, busyDigest } from "../src/busy.js";
import * as chain from "../src/chain.js";
import { absentHash, isGuess, liftAbove } from "../src/guess.js";
import { formatIdentity, Identity, openFor, parseIdentity, seal } from "../src/identity.js";
import { DeviceRule, listDevices } from "../src/devicelist.js";
import { confirms, Confirmation } from "../src/envelope.js";
import { checkRun } from "../src/inbox.js";
import { KeyList, rulesOf } from "../src/keylist.js";
import { Ring } from "../src/locked.js";
import * as mail from "../src/mail.js";
import { mergeMoves, Move, moveDigest, Moves } from "../src/move.js";
import { Census, Params, parseNetwork } from "../src/network.js";
import { Prefix } from "../src/prefix.js";
import { Certificate, Roster, signedBy, signedJointly, soonSignedBy, soundKey } from "../src/quorum.js";
import { latest, Revision, revisionID } from "../src/revision.js";
import { Grant, grantDigest } from "../src/signer.js";
import { Unlock } from "../src/secrets.js";
import { MissingError, Verifier } from "../src/verifier.js";
import { bytes, type Codec, decode, digest, encode, InvalidError, uint, utf8 } from "../src/wire.js";

const vectors = (name: string) => JSON.parse(readFileSync(new URL(`../../../../testdata/vectors/${name}.json`, import.meta.url), "utf8"));

const codecs = { ...chain, ...mail, Busy, Confirmation, DeviceRule, Grant, KeyList, Unlock, uint, Prefix, Params, Revision, Census, Move, Moves, Roster, Certificate, URL: bytes(Infinity) } as unknown as Record<string, Codec<any>>;
const read = ({ type, bytes }: { type: string; bytes: string }) => decode(codecs[type]!, hex.decode(bytes));

describe("encoding", () => {
  const golden = vectors("encoding");
  const network = parseNetwork(JSON.stringify(golden.network));
  const digests: Record<string, (value: any) => string> = {
    Census: (census) => chain.censusDigest(network, census),
    Move: (move) => moveDigest(network, move),
    Key: (key) => chain.named(network, key).id,
    Link: (link) => chain.linkDigest(network, link),
    Vouch: (vouch) => chain.vouchDigest(network, vouch),
    Checkpoint: (checkpoint) => chain.checkpointDigest(network, checkpoint),
    Revision: (revision) => revisionID(network, revision),
    TableCertificate: (table) => chain.tableDigest(network, table),
    Message: (message) => (message.rank === mail.unranked ? mail.unrankedDigest : mail.messageDigest)(network.id, mail.positionOf(network.id, message), message.rank),
    Marks: ({ question }) => mail.questionDigest(network.id, question),
    Marked: ([answer]) => mail.markedDigest(network.id, read(golden.values.find(({ type }: { type: string }) => type === "Marks")), answer),
    Ack: (ack) => mail.ackDigest(network.id, ack),
    DeviceRule: (rule) => {
      const rules = golden.values.filter(({ type }: { type: string }) => type === "DeviceRule").map(read);
      return listDevices(network.id, rules.slice(0, 1 + rules.findIndex(({ kind }: DeviceRule) => kind === rule.kind))).version!;
    },
    Busy: (word) => busyDigest(network.id, word),
    Pass: (pass) => mail.passDigest(network.id, golden.identities[2].key, pass.time),
    URL: (url) => mail.salvageAt(network.id, new TextDecoder().decode(url)),
    Claim: (claim) => mail.claimDigest(network.id, claim),
    Attestation: (attestation) => mail.holdDigest(network.id, attestation),
  };

  test("the network's ID", () => assert.equal(network.id, golden.network_id));

  test("a network file with anything unknown is refused", () => {
    const { params, revisions: [first, second] } = golden.network;
    for (const change of [{ version: 5 }, { extra: 1 }, { revisions: [{ ...first, threshold: 1 }] }, { revisions: [second] }, { revisions: [first, { ...second, least_wire: 9 }] }, { params: { ...params, grace: "2 m" } }]) {
      assert.throws(() => parseNetwork(JSON.stringify({ ...golden.network, ...change })), InvalidError);
    }
  });

  test("keys and addresses", () => {
    for (const { seed, key, address } of golden.identities) assert.deepEqual({ ...new Identity(hex.decode(seed)) }, { key, address });
  });

  for (const value of golden.values) {
    test(`${value.type}: ${value.name}`, () => {
      assert.equal(hex.encode(encode(codecs[value.type]!, read(value))), value.bytes);
      if (value.digest) assert.equal(digests[value.type]!(read(value)), value.digest);
    });
  }

  test("the lift follows from its guess", () => {
    const named = (name: string) => read(golden.values.find((value: { name: string }) => value.name.startsWith(name)));
    const [guess, lifted, claim] = ["a guess", "the guess, lifted", "with that lift"].map(named);
    const position = mail.positionOf(network.id, guess);
    assert.ok(isGuess(guess.rank));
    const [follower, raised, sequel] = ["a guess that follows", "the follower, raised", "of a sequel behind"].map(named);
    assert.ok(isGuess(follower.rank));
    assert.deepEqual({ lift: lifted.rank, raised: raised.rank }, liftAbove(2560n));
    assert.equal(mail.rankUnder(claim, follower), lifted.rank);
    assert.equal(mail.rankUnder(sequel, { ...follower, after: mail.start }), lifted.rank);
    assert.equal(named("that announces").question.announces.hash, digest(network.id, "lift", mail.Position, position));
    assert.equal(named("that the guess is absent").position.hash, absentHash(position.number, 2n ** 63n + 7n));
    assert.equal(mail.rankUnder(claim, guess), lifted.rank);
  });

  test("a move counts only if it is signed, for the listing, and the highest", () => {
    const move: Move = read(golden.values.find(({ type }: { type: string }) => type === "Move"));
    const { founders } = network;
    const [lower, higher] = [-1n, 1n].map((by) => ({ ...move, number: move.number + by })) as [Move, Move];
    assert.deepEqual(mergeMoves(network, founders, [lower], [higher, move]), [move]); // the higher is forged
    assert.deepEqual(mergeMoves(network, founders, [higher], [move]), [higher]);
    const relisted = { ...founders, members: founders.members.map((member) => ({ ...member, api: move.api })) };
    assert.deepEqual(mergeMoves(network, relisted, [move], [move]), []);
  });

  test("the links make the keys", () => {
    const keys = [chain.firstKey(network)];
    let previous: chain.Step | undefined;
    for (const value of golden.values.filter(({ type }: any) => type === "Link")) {
      const link: chain.Link = read(value);
      const parent = keys.find(({ id }) => id === link.statement.parent)!;
      chain.checkLink(network, parent, link);
      const made = [chain.children(network, parent, link), (previous && chain.merged(network, previous, { parent, link })) ?? []].flat();
      assert.deepEqual(made.map(({ id }) => id), value.children ?? [], value.name);
      keys.push(...made);
      previous = { parent, link };
    }
  });

  for (const value of golden.malformed) {
    test(`not a ${value.type}: ${value.name}`, () => assert.throws(() => read(value), InvalidError));
  }

  for (const { name, key, digest, signature, valid } of golden.signatures) {
    test(`signature: ${name}`, () => assert.equal(signedBy(key, digest, signature), valid));
    test(`signature, by WebCrypto: ${name}`, async () => assert.equal(await soonSignedBy(key, digest, signature), valid));
  }

  for (const { name, keys, stated, digest, signature, valid } of [...golden.joint_signatures, ...golden.stated_signatures]) {
    test(`joint signature${stated ? ", with its key" : ""}: ${name}`, () => assert.equal(signedJointly(keys, digest, signature, stated), valid));
  }

  for (const { name, key, sound } of golden.node_keys) {
    test(`node key: ${name}`, () => assert.equal(soundKey(key), sound));
  }

  for (const { name, keys, digest, signature, valid } of golden.summed_signatures) {
    test(`signature under a plain sum: ${name}`, () => assert.equal(signedJointly(keys, digest, signature, undefined, "plain"), valid));
  }
});

describe("devices with their own keys", () => {
  const golden = vectors("devices");
  const network: string = golden.network_id;
  const passes = (check: () => unknown) => Promise.resolve().then(check).then(() => true, () => false);
  const checks: Record<string, (value: any) => Promise<boolean>> = {
    Ack: (ack) => passes(() => mail.checkAck(network, ack, ack.device)),
    Confirmation: async (confirmation) => confirms(network, confirmation, confirmation.letter),
    Message(message) {
      const attestation = { claim: { stream: message.stream, position: mail.positionOf(network, message) } };
      return passes(() => checkRun(network, { messages: [message], later: [], attestation } as any, mail.start));
    },
  };

  for (const value of [...golden.values, ...golden.signed]) {
    test(`${value.type}: ${value.name}`, async () => {
      assert.equal(hex.encode(encode(codecs[value.type]!, read(value))), value.bytes);
      if ("valid" in value) assert.equal(await checks[value.type]!(read(value)), value.valid);
    });
  }

  for (const value of golden.malformed) {
    test(`not a ${value.type}: ${value.name}`, () => assert.throws(() => read(value), InvalidError));
  }

  for (const { name, lists, places, version } of golden.lists) {
    test(name, () => {
      const list = listDevices(network, rulesOf(lists.map((bytes: string) => read({ type: "KeyList", bytes }))));
      assert.deepEqual([list.devices.map(({ key }) => key), list.version], [places, version]);
    });
  }

  const secretOf = (who: string) => new Identity(hex.decode(golden.identities.find(({ name }: any) => name === who).seed));
  function deviceOf(firm: Identity, own: Identity): Identity {
    const terms = { identity: firm.key, device: own.key, since: 7 };
    return new Identity(own.seed, `lng1${base32nopad.encode(encode(Grant, { ...terms, signature: firm.sign(grantDigest(network, terms)) }))}`);
  }

  for (const { name, list, plaintext, opens, ...messages } of golden.unlocks) {
    test(`an unlock ${name}`, async () => {
      const [letter, { stream, after, payload }] = [messages.letter, messages.unlock].map((bytes) => read({ type: "Message", bytes }));
      for (const who of ["laptop", "desk"]) {
        const device = deviceOf(secretOf("firm"), secretOf(who));
        const ring = new Ring(network, device, async () => [read({ type: "KeyList", bytes: list })]);
        await ring.fetch();
        const unlock = await ring.open({ data: payload, place: { stream, position: after }, after });
        const place = { stream: letter.stream, position: letter.after };
        const opened = unlock && (await openFor(network, device.key, place, letter.payload, { ...unlock, ...unlock.secrets[0]! }));
        assert.equal(opened && hex.encode(opened), opens.includes(who) ? plaintext : undefined);
      }
    });
  }
});

describe("attacks", () => scenarios(vectors("attacks")));
describe("the register", () => scenarios(vectors("register")));

function scenarios(attacks: any) {
  const network = parseNetwork(JSON.stringify(attacks.network));

  test("a verifier asks about its clock only if that is behind, and a key has expired", () => {
    const verifier = new Verifier(network, attacks.home);
    for (const each of attacks.setup) verdict(verifier, each);
    const { now } = attacks.setup.at(-1);
    const ask = (at: number) => verifier.challenge(at, attacks.home, "00".repeat(32));
    assert.equal(ask(now - 2 * network.skew), undefined);
    assert.equal(ask(now + network.lifetime), undefined);
    assert.equal(ask(now)?.ahead, now + network.lifetime);
  });

  function verdict(verifier: Verifier, step: any): string {
    try {
      const value = read(step);
      if (step.type === "Proof") return verifier.take(step.now, value);
      else if (step.type === "Checkpoint") return verifier.rewind(step.now, read({ type: "Challenge", bytes: step.challenge }), value, step.among && read({ type: "Among", bytes: step.among })) ? "accepted" : "invalid";
      else if (step.type === "Revision") return verifier.revise([value]);
      else if (step.type === "Ref") verifier.lookup(step.now, value);
      else if (step.type === "Attestation") mail.verifyForReading(verifier, step.now, value);
      else if (step.type === "Receipt") mail.verifyReceipt(verifier, step.now, value);
      else assert.deepEqual(chain.checkFork(network, value), step.signed_both ?? []);
      return "accepted";
    } catch (error) {
      if (error instanceof InvalidError) return "invalid";
      if (error instanceof MissingError) return "missing";
      throw error;
    }
  }

  for (const scenario of attacks.scenarios) {
    test(scenario.name, () => {
      const verifier = new Verifier(network, attacks.home);
      for (const step of [...attacks.setup, ...scenario.steps]) {
        assert.equal(verdict(verifier, step), step.verdict, `${step.note}: want ${step.verdict}`);
        assert.deepEqual(verifier.heads.map(({ id }) => id), step.heads, step.note);
        assert.equal(latest(verifier.network).id, step.revision, step.note);
        if (step.judged_at) assert.equal(verifier.memory.now, step.judged_at, step.note);
      }
      const restarted = new Verifier(network, attacks.home, verifier.memory);
      assert.deepEqual([restarted.heads, restarted.memory], [verifier.heads, verifier.memory]);
    });
  }
}

describe("identities and encryption", () => {
  const golden = vectors("client");
  const recipient = new Identity(hex.decode(golden.identities[1].seed));

  test("identity strings", () => {
    for (const { identity, key } of golden.identities) {
      assert.equal(formatIdentity(key), identity);
      assert.equal(parseIdentity(` ${identity.toUpperCase()}\n`), key);
    }
    for (const text of golden.not_identities) assert.throws(() => parseIdentity(text), InvalidError);
  });

  for (const { about, message, encrypted, plaintext } of golden.messages) {
    test(about, async () => {
      const { stream, after, payload } = decode(mail.Message, hex.decode(message));
      const opened = await recipient.open(golden.network_id, { stream, position: after }, payload);
      assert.deepEqual([opened !== undefined, hex.encode(opened ?? payload)], [encrypted, plaintext]);
    });
  }

  test("only the recipient opens what was sealed", async () => {
    const place = { stream: decode(mail.Message, hex.decode(golden.messages[0].message)).stream, position: mail.start };
    const payload = await seal(golden.network_id, place, recipient.key, utf8("secret"), new Identity().postSeed(golden.network_id, recipient.address, 0n));
    assert.deepEqual(await recipient.open(golden.network_id, place, payload), utf8("secret"));
    assert.equal(await new Identity().open(golden.network_id, place, payload), undefined);
  });
});
