// A store's record "owner" is "VERSION/OWNER". Format 1 had no version, and its clients refuse any record that has one.
// A migration first saves each new value as a draft, which no client reads as a record. It then lists its changes in a
// second line of "owner", and writing that line commits it.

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

/** A record's new value is in its draft, or it is deleted. Up to format 9 the line had the value itself, in hexadecimal. */
type Change = [name: string, value: true | null | string];

const draftOf = (name: string) => `draft-${name}`;

/** How many writes share the disk's time. */
const writesAtOnce = 16;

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
  const records = await store.load();
  checkMark(records, owner, steps);
  const record = records.get("owner");
  if (!record) {
    await store.put("owner", utf8(`${latest}/${owner}`));
    return records;
  }
  const mark = async (text: string) => {
    await store.put("owner", utf8(text));
    records.set("owner", utf8(text));
  };
  const { version, changes } = parseMark(record);
  if (changes) {
    await apply(store, records, JSON.parse(changes) as Change[]);
    await mark(`${version}/${owner}`);
  }
  await dropDrafts(store, records);
  if (version < latest) {
    const planned = await draft(store, records, steps.slice(version - 1));
    await mark(`${latest}/${owner}\n${JSON.stringify(planned)}`);
    await apply(store, records, planned);
    await mark(`${latest}/${owner}`);
  }
  return records;
}

/** Rejects only once no write is under way. */
async function each<T>(items: T[], write: (item: T) => Promise<void>): Promise<void> {
  for (let at = 0; at < items.length; at += writesAtOnce) {
    const outcomes = await Promise.allSettled(items.slice(at, at + writesAtOnce).map(async (item) => write(item)));
    for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
  }
}

async function remove(store: Store, records: Records, name: string): Promise<void> {
  await store.delete(name);
  records.delete(name);
}

function dropDrafts(store: Store, records: Records): Promise<void> {
  return each([...records.keys()].filter((name) => name.startsWith(draftOf(""))), (name) => remove(store, records, name));
}

/** Saves the drafts of some migrations. If the store has no room for them, it is left as the earlier client needs it. */
async function draft(store: Store, records: Records, steps: Migration[]): Promise<Change[]> {
  const migrated = new Map(records);
  for (const migrate of steps) migrate(migrated);
  const changed = [...new Set([...records.keys(), ...migrated.keys()])].filter((name) => records.get(name) !== migrated.get(name));
  const drafted = changed.filter((name) => migrated.has(name));
  for (const name of drafted) records.set(draftOf(name), migrated.get(name)!);
  try {
    await each(drafted, (name) => store.put(draftOf(name), migrated.get(name)!));
  } catch (error) {
    await dropDrafts(store, records).catch(() => {}); // or the next try does
    throw error;
  }
  return changed.map((name) => [name, migrated.has(name) || null]);
}

/** It does no harm twice. A draft goes only once its record has been replaced. */
function apply(store: Store, records: Records, changes: Change[]): Promise<void> {
  return each(changes, async ([name, change]) => {
    if (change === null) return remove(store, records, name);
    const value = change === true ? records.get(draftOf(name)) : hex.decode(change);
    if (!value) return;
    await store.put(name, value);
    records.set(name, value);
    await remove(store, records, draftOf(name));
  });
}
