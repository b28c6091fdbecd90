// Reading: docs/api.md, section 5.

import * as api from "./api.js";
import { formatIdentity, type Identity } from "./identity.js";
import { ackDigest, checkAck, checkLeadsTo, passDigest, Place, type Position, positionOf, samePosition, start, streamID, verifyForReading } from "./mail.js";
import { backOff, Deadline, patience, within } from "./patience.js";
import { signedBy, witnesses } from "./quorum.js";
import type { Member, Section } from "./section.js";
import { Queue, recordsOf } from "./store.js";
import { decode, encode, type Hex, must } from "./wire.js";

/** A member can withhold mail, so a reader moves on to another after this long. */
const visit = 30_000;

/** A verified message. */
export interface Mail {
  /** The sender's identity string. */
  from: string;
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

  constructor(private readonly section: Section, private readonly identity: Identity, records: Map<string, Uint8Array>) {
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
    for (let failures = 0; !closed.aborted && !signal?.aborted; ) {
      const deadline = new Deadline(untilEmpty ? patience(failures) : visit, closed, signal);
      try {
        const member = await section.member();
        for await (const run of api.read(member.api, this.pass(member), deadline.signal)) {
          if (run !== "caught up") {
            yield* this.unpack(member, run, handedOut);
            continue;
          }
          failures = 0;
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

  private pass(member: Member) {
    const time = Date.now();
    return { holder: this.identity.key, time, signature: this.identity.sign(passDigest(this.section.around.network.id, member.key, time)) };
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
    for (const [at, { after, payload }] of messages.entries()) {
      const place = { stream, position: positions[at]! };
      const opened = await this.identity.open(network, { stream, position: after }, payload);
      handedOut.set(id, place.position);
      yield { from: formatIdentity(stream.sender), data: opened ?? payload, encrypted: opened !== undefined, place, acknowledge: () => this.acknowledge(place) };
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
export function checkRun(network: Hex, { messages, later, attestation, ack }: api.Run, cursor: Position): Position[] {
  const { stream } = attestation.claim;
  let position = messages[0]!.after;
  if (!samePosition(position, cursor)) {
    must(position.number > cursor.number && ack && streamID(ack.stream) === streamID(stream) && ack.position.number >= position.number, "the member skips mail");
    checkAck(network, ack);
  }
  const positions = messages.map((message) => {
    must(streamID(message.stream) === streamID(stream) && samePosition(message.after, position), "a run's messages are not consecutive");
    position = positionOf(network, message);
    must(signedBy(stream.sender, position.hash, message.signature), "a message is not signed by its sender");
    return position;
  });
  checkLeadsTo(network, { message: position, later, attestation });
  return positions;
}
