// A store's record "owner" is "VERSION/OWNER". Format 1 had no version, and its clients refuse any record that has one.
// While a migration is under way, a second line holds its changes. Writing that line commits the migration.

import { hex } from "@scure/base";
import { migrateFiles, migrateNotes } from "./savedfile.js";
import type { Store } from "./store.js";
import { must, utf8 } from "./wire.js";

type Records = Map<string, Uint8Array>;

/** Changes a store's records in memory, from one format to the next. It replaces values, and edits none. */
export type Migration = (records: Records) => void;

/** The first starts from format 1. Adding one raises the version. */
const migrations: Migration[] = [
  () => {}, // format 2 only adds the version
  () => {}, // format 3 adds the device's key, which a client of format 2 would ignore, and acknowledge for all devices
  () => {}, // the next adds files, which an earlier client would never finish
  () => {}, // from format 5 on, a record may hold several messages
  migrateFiles, // format 6 adds the hashes of a file's pieces
  () => {}, // format 7 adds groups to envelopes, which an earlier client cannot decode, and a work queue's records
  migrateNotes, // format 8 adds the records of sent letters
  () => {}, // format 9 adds unlocks, and what a message needs for one
];

/** A record's new value in hexadecimal, or null if it is deleted. */
type Change = [name: string, value: string | null];

function parseMark(record: Uint8Array): { version: number; owner: string; changes?: string } {
  const text = new TextDecoder().decode(record);
  const [, version = "1", owner, changes] = /^(?:(\d+)\/)?([^\n]*)(?:\n(.*))?$/s.exec(text)!;
  return { version: Number(version), owner: owner!, changes };
}

/** Throws if a store's records are another owner's, or in a format that this client cannot read. */
export function checkMark(records: Records, owner: string, steps = migrations): void {
  const record = records.get("owner");
  if (!record) return;
  const { version, owner: found } = parseMark(record);
  const latest = steps.length + 1;
  const readable = version >= 1 && version <= latest;
  must(readable, `the store has format ${version}, and this client reads formats 1 to ${latest}`);
  must(found === owner, "the store belongs to another identity or network");
}

/** Loads a store in the latest format. It marks a new store, and migrates an old one wholly or not at all. */
export async function loadMigrated(store: Store, owner: string, steps = migrations): Promise<Records> {
  const latest = steps.length + 1;
  for (;;) {
    const records = await store.load();
    checkMark(records, owner, steps);
    const record = records.get("owner");
    if (!record) {
      await store.put("owner", utf8(`${latest}/${owner}`));
      return records;
    }
    const { version, changes } = parseMark(record);
    if (changes) {
      for (const [name, value] of JSON.parse(changes) as Change[]) {
        await (value === null ? store.delete(name) : store.put(name, hex.decode(value)));
      }
      await store.put("owner", utf8(`${version}/${owner}`));
    } else if (version < latest) {
      const planned = JSON.stringify(changesOf(steps[version - 1]!, records));
      await store.put("owner", utf8(`${version + 1}/${owner}\n${planned}`));
    } else {
      return records;
    }
  }
}

function changesOf(migrate: Migration, old: Records): Change[] {
  const records = new Map(old);
  migrate(records);
  const names = new Set([...old.keys(), ...records.keys()]);
  const changed = [...names].filter((name) => old.get(name) !== records.get(name));
  return changed.map((name) => [name, records.has(name) ? hex.encode(records.get(name)!) : null]);
}
