// Reading: docs/api.md, section 5.

import * as api from "./api.js";
import { formatIdentity, type Identity } from "./identity.js";
import { ackDigest, checkAck, checkLeadsTo, maxSeen, type Message, passDigest, Place, type Position, positionOf, salvageAt, samePosition, start, type Stream, streamID, verifyForReading } from "./mail.js";
import { backOff, Deadline, patience, within } from "./patience.js";
import { signedBy, witnesses } from "./quorum.js";
import type { Member, Section } from "./section.js";
import { Queue, recordsOf } from "./store.js";
import { decode, encode, type Hex, must } from "./wire.js";

/** A member can withhold mail, so a reader moves on to another after this long. */
const visit = 30_000;

/** A section that has served nothing for this long is taken to have no quorum. A hostile third cannot pause one for so long. */
const stall = 30_000;

/** The most nodes that one salvage asks, since anyone may name more. */
const maxSalvaged = 1024;

/** Ends a reading `untilEmpty` that has salvaged what it could find. There may be more mail. */
export class IncompleteError extends Error {
  override name = "IncompleteError";
}

/** A verified message. */
export interface Mail {
  /** The sender's identity string. */
  from: string;
  /**
   * With "section", a section attests the message. With "sender", which needs the option `salvage`, only its sender's
   * signature does. It may then never have been accepted, acknowledging it does nothing, and it may come again.
   */
  proof: "section" | "sender";
  data: Uint8Array;
  /** False if the data came in the clear, or did not open. */
  encrypted: boolean;
  /** The message's stream, and its position there. */
  place: Place;
  /** Lets the network drop this message, and those before it in its stream. Until then it can be read again. */
  acknowledge(): Promise<void>;
}

export interface ReceiveOptions {
  /** Ends the reading once more than a third of the members have nothing more. */
  untilEmpty?: boolean;
  /** Ends the reading. */
  signal?: AbortSignal;
}

export class Inbox {
  /** How far each stream is acknowledged. */
  private readonly cursors = new Map<Hex, Position>();
  private readonly writing = new Queue();

  constructor(private readonly section: Section, private readonly identity: Identity, records: Map<string, Uint8Array>, private readonly salvaging: boolean) {
    for (const record of recordsOf(records, "cursor")) {
      const { stream, position } = decode(Place, record);
      this.cursors.set(streamID(stream), position);
    }
  }

  async *receive({ untilEmpty, signal }: ReceiveOptions): AsyncGenerator<Mail, void> {
    const { section } = this;
    const { closed } = section.around;
    const handedOut = new Map(this.cursors);
    const emptied = new Set<Hex>();
    const salvaged = new Map<Hex, Place>();
    const over = () => closed.aborted || signal?.aborted;
    for (let failures = 0, doubtful = true; !over(); ) {
      if (this.salvaging && doubtful && !(await this.served(signal))) {
        yield* this.salvage(handedOut, salvaged, signal);
        if (untilEmpty && !over()) throw new IncompleteError("too few members of the section serve the mailbox to tell that there is no more mail");
        continue;
      }
      doubtful = true;
      const deadline = new Deadline(untilEmpty ? patience(failures) : visit, closed, signal);
      try {
        const member = await section.member();
        for await (const run of api.read(member.api, this.pass(member.key), deadline.signal)) {
          if (run !== "caught up") {
            yield* this.unpack(member, run, handedOut);
            continue;
          }
          failures = 0;
          doubtful = false;
          emptied.add(member.key);
          if (untilEmpty) break;
        }
        must(untilEmpty && emptied.has(member.key), "the member stopped serving the mailbox");
        const { roster } = section.verifier.home;
        if (roster.filter((key) => emptied.has(key)).length >= witnesses(roster)) return;
        section.rotate();
      } catch (error) {
        if (deadline.signal.aborted && !untilEmpty) section.rotate();
        else if (!signal?.aborted) await section.recover(error);
        await backOff(failures++, closed, signal);
      } finally {
        deadline.end();
      }
    }
  }

  /** Says whether more than a third of the members serve the mailbox in time, as they do while the section has a quorum. */
  private async served(signal?: AbortSignal): Promise<boolean> {
    const { section } = this;
    await section.member().catch(section.around.onTrouble); // a first search may be long, and is no stall
    const deadline = new Deadline(stall, section.around.closed, signal);
    const serving = new Set<Hex>();
    const enough = () => serving.size >= witnesses(section.verifier.home.roster);
    const ask = async (member: Member) => {
      for await (const _ of api.read(member.api, this.pass(member.key), deadline.signal)) {
        serving.add(member.key);
        if (enough()) deadline.end();
        break;
      }
    };
    for (let failures = 0; !deadline.signal.aborted; failures++) {
      const members = await section.member().then(() => section.members(), () => []);
      // Those that hang must not keep those that refused from being asked again.
      const round = Promise.allSettled(members.filter(({ key }) => !serving.has(key)).map(ask));
      const pause = new Deadline(patience(0), deadline.signal);
      await Promise.race([round, new Promise((resolve) => pause.signal.addEventListener("abort", resolve))]);
      pause.end();
      await backOff(failures, deadline.signal);
      if (!deadline.signal.aborted) await section.find().catch(() => {});
    }
    return enough();
  }

  /** Hands out what any nodes hold, on its senders' word: those that the client knows, and then those that they name. */
  private async *salvage(handedOut: Map<Hex, Position>, salvaged: Map<Hex, Place>, signal?: AbortSignal): AsyncGenerator<Mail> {
    const { network, nodes, closed, onTrouble } = this.section.around;
    const named = new Set([...nodes, ...[...network.anchors, ...this.section.members()].map(({ api }) => api)].filter(Boolean));
    const untried = [...named];
    for (let url; (url = untried.shift()) && !closed.aborted && !signal?.aborted; ) {
      const deadline = new Deadline(patience(1), closed, signal);
      const seen = [...salvaged.values()].slice(0, maxSeen).map(({ stream, position }) => ({ ...stream, number: position.number }));
      let fresh = false;
      try {
        for await (const { holders, runs } of api.salvage(url, this.pass(salvageAt(network.id, url)), seen, deadline.signal)) {
          for (const holder of holders) if (holder && !named.has(holder) && named.size < maxSalvaged && named.add(holder)) untried.push(holder);
          for (const run of runs) {
            for (const [message, place] of this.openBare(run, handedOut, salvaged)) {
              salvaged.set(streamID(place.stream), place);
              fresh = true;
              yield await this.mailOf(message, place, "sender");
            }
          }
        }
      } catch (error) {
        if (!(error instanceof api.RefusedError)) onTrouble(error);
        if (fresh && deadline.signal.aborted) untried.push(url); // it has more, but the others come first
      } finally {
        deadline.end();
      }
    }
  }

  /** Returns the new messages of a salvaged run, or none if it is bad. The node's other runs may be good, if this sender has forked. */
  private openBare(run: api.BareRun, handedOut: Map<Hex, Position>, salvaged: Map<Hex, Place>): [Message, Place][] {
    const stream = run.messages[0]?.stream;
    if (stream?.recipient !== this.identity.address) return [];
    const attested = handedOut.get(streamID(stream)) ?? start;
    const reached = salvaged.get(streamID(stream))?.position ?? start;
    const cursor = reached.number > attested.number ? reached : attested;
    const messages = run.messages.filter(({ after }) => after.number >= cursor.number);
    if (messages.length === 0) return [];
    try {
      return checkSigned(this.section.around.network.id, stream, { ...run, messages }, cursor).map((position, at) => [messages[at]!, { stream, position }]);
    } catch (error) {
      this.section.around.onTrouble(error);
      return [];
    }
  }

  private async mailOf({ after, payload }: Message, place: Place, proof: Mail["proof"]): Promise<Mail> {
    const opened = await this.identity.open(this.section.around.network.id, { stream: place.stream, position: after }, payload);
    const acknowledge = async () => (proof === "section" ? this.acknowledge(place) : undefined);
    return { from: formatIdentity(place.stream.sender), proof, data: opened ?? payload, encrypted: opened !== undefined, place, acknowledge };
  }

  private pass(node: Hex) {
    const time = Date.now();
    return { holder: this.identity.key, time, signature: this.identity.sign(passDigest(this.section.around.network.id, node, time)) };
  }

  /** Verifies a run, and hands out the messages in it that are new. */
  private async *unpack(member: Member, run: api.Run, handedOut: Map<Hex, Position>): AsyncGenerator<Mail> {
    const network = this.section.around.network.id;
    const { stream } = run.attestation.claim;
    const id = streamID(stream);
    must(stream.recipient === this.identity.address, "mail is for someone else");
    const acknowledged = this.cursors.get(id);
    if (acknowledged && run.messages.some(({ after }) => after.number < acknowledged.number)) await this.tell({ stream, position: acknowledged });

    const cursor = handedOut.get(id) ?? start;
    const messages = run.messages.filter(({ after }) => after.number >= cursor.number);
    if (messages.length === 0) return;
    const positions = checkRun(network, { ...run, messages }, cursor);
    await this.section.verify(member, run.attestation.key, undefined, (verifier, now) => verifyForReading(verifier, now, run.attestation));
    for (const [at, message] of messages.entries()) {
      const mail = await this.mailOf(message, { stream, position: positions[at]! }, "section");
      handedOut.set(id, mail.place.position);
      yield mail;
    }
  }

  private acknowledge(place: Place): Promise<void> {
    const id = streamID(place.stream);
    return this.writing.run(async () => {
      if (place.position.number <= (this.cursors.get(id) ?? start).number) return;
      await this.section.around.store.put(`cursor-${id}`, encode(Place, place));
      this.cursors.set(id, place.position);
      await this.tell(place);
    });
  }

  /** Passes an acknowledgement on. If it is lost, the mail is served again, and it is told again then. */
  private async tell(place: Place): Promise<void> {
    const { network, closed } = this.section.around;
    const ack = { ...place, recipient: this.identity.key, signature: this.identity.sign(ackDigest(network.id, place)) };
    await within(patience(0), closed, async (signal) => api.acknowledge((await this.section.member()).api, ack, signal)).catch((error) => this.section.recover(error));
  }
}

/** Checks that a run is the sender's, goes on from the cursor and leads to its attestation, and returns its messages' positions. */
export function checkRun(network: Hex, run: api.Run, cursor: Position): Position[] {
  const positions = checkSigned(network, run.attestation.claim.stream, run, cursor);
  checkLeadsTo(network, { ...run, message: positions.at(-1)! });
  return positions;
}

/** Checks that a run is a stream's sender's and goes on from the cursor, and returns its messages' positions. */
function checkSigned(network: Hex, stream: Stream, { messages, ack }: api.BareRun, cursor: Position): Position[] {
  let position = messages[0]!.after;
  if (!samePosition(position, cursor)) {
    must(position.number > cursor.number && ack && streamID(ack.stream) === streamID(stream) && ack.position.number >= position.number, "the member skips mail");
    checkAck(network, ack);
  }
  return messages.map((message) => {
    must(streamID(message.stream) === streamID(stream) && samePosition(message.after, position), "a run's messages are not consecutive");
    position = positionOf(network, message);
    must(signedBy(stream.sender, position.hash, message.signature), "a message is not signed by its sender");
    return position;
  });
}
