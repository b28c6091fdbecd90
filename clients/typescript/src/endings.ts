// A rollback can leave a gap in a file. The parts behind the gap leave the mailbox with the next acknowledgement in
// their stream, and the lost parts may return after that. So the reader keeps the former itself.

import type { Bulk } from "./bulk.js";
import { Place, Position } from "./mail.js";
import { originalOf } from "./sequel.js";
import { decode, encode, type Hex, struct } from "./wire.js";

/** Starts the names of their pieces. The hash of the last lost message follows. */
export const endingWord = "ending-";

/** The parts of a file from the start of a sequel on, and the place of the last. */
export interface Ending {
  place: Place;
  after: Position;
  data: Uint8Array;
}

const Label = struct({ place: Place, after: Position, gapEnd: Place });

export class Endings {
  private names?: Promise<Set<string>>;

  constructor(private readonly bulk: Bulk, private readonly acknowledged: (place: Place) => boolean) {}

  /** Resolves once an ending that starts after a place is durable. Its label comes last, so that none lacks its data. */
  async keep(ending: Ending, start: Place): Promise<void> {
    const gapEnd = originalOf(start);
    const [names, name] = [await this.list(), endingWord + gapEnd.position.hash];
    const label = encode(Label, { ...ending, gapEnd });
    for (const [piece, value] of [[`${name}-data`, ending.data], [name, label]] as const) {
      if (!names.has(name)) await this.bulk.put(piece, value, true);
    }
    names.add(name);
  }

  /** Returns the ending that follows a message. */
  async after(message: Hex): Promise<Ending | undefined> {
    const name = endingWord + message;
    if (!(await this.list()).has(name)) return undefined;
    return { ...decode(Label, await this.bulk.get(name)), data: await this.bulk.get(`${name}-data`) };
  }

  private list(): Promise<Set<string>> {
    return (this.names ??= this.sweep());
  }

  /** Deletes the endings whose gaps are acknowledged, and returns the others' names. */
  private async sweep(): Promise<Set<string>> {
    const [pieces, kept] = [(await this.bulk.names()).filter((name) => name.startsWith(endingWord)), new Set<string>()];
    for (const name of pieces.filter((piece) => pieces.includes(`${piece}-data`))) {
      const { gapEnd } = decode(Label, await this.bulk.get(name));
      if (this.acknowledged(gapEnd)) for (const piece of [`${name}-data`, name]) await this.bulk.delete(piece);
      else kept.add(name);
    }
    return kept;
  }
}
