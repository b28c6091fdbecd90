import { browserLock, type Store } from "./store.js";

type Table = "records" | "bulk";

/**
 * A store for a browser, in the origin's IndexedDB. One page or worker has it at a time. A browser that is short of
 * room may clear it, unless `navigator.storage.persist()` has been granted. If that happens under an open client,
 * the records are written again, since later ones mean nothing without them. The contents of files are then lost.
 */
export function browserStore(name: string): Store {
  let database: Promise<IDBDatabase> | undefined;
  let records = new Map<string, Uint8Array>();
  let locked = false;

  /** A browser may close a connection at any time, or refuse one. So one that gives no transaction is replaced. */
  async function begin(table: Table, durability?: IDBTransactionDurability): Promise<IDBTransaction> {
    const connection = () => (database ??= open(`lanternet/${name}`).then((opened) => refill(opened, records)));
    const mode = durability ? "readwrite" : "readonly";
    const on = (opened: IDBDatabase) => opened.transaction(table, mode, { durability });
    const tried = connection();
    return tried.then(on).catch(() => {
      if (database === tried) database = undefined;
      return connection().then(on);
    });
  }

  /** Returns what `ask` does, once its transaction is complete. */
  async function transact<T>(table: Table, ask: (store: IDBObjectStore) => T, durability?: IDBTransactionDurability) {
    const transaction = await begin(table, durability);
    const asked = ask(transaction.objectStore(table));
    await completion(transaction);
    return asked;
  }

  // A view would be stored with all of its buffer, so it is copied.
  const put = async (table: Table, key: string, value: Uint8Array, durable: boolean) =>
    void (await transact(table, (store) => store.put(value.slice(), key), durable ? "strict" : "relaxed"));
  const remove = async (table: Table, key: string) =>
    void (await transact(table, (store) => store.delete(key), "relaxed"));

  return {
    async lock() {
      const unlock = await browserLock(name)();
      records.clear(); // another client may have changed them
      locked = true;
      return async () => {
        await database?.then((opened) => opened.close(), () => {}); // whoever needed it has had that error
        database = undefined;
        records.clear();
        locked = false;
        await unlock();
      };
    },
    async load() {
      const [keys, values] = await transact("records", (store) => [store.getAllKeys(), store.getAll()] as const);
      const loaded = new Map<string, Uint8Array>(keys.result.map((key, at) => [key as string, values.result[at]]));
      if (locked) records = new Map(loaded); // or they are another client's to change, and to write again
      return loaded;
    },
    put: (key, value) => put("records", key, value, true).then(() => void records.set(key, value)),
    delete: (key) => remove("records", key).then(() => void records.delete(key)),
    bulk: {
      names: async () => (await transact("bulk", (store) => store.getAllKeys())).result as string[],
      async get(key) {
        const { result } = await transact("bulk", (store) => store.get(key));
        if (!result) throw new Error(`the store has lost its piece ${key}`);
        return result;
      },
      put: (key, value, durable) => put("bulk", key, value, durable),
      delete: (key) => remove("bulk", key),
    },
  };
}

/** If Chromium closes the connection, as when a site's data is cleared, a transaction may get no event of its own. */
function completion(transaction: IDBTransaction): Promise<unknown> {
  const settled = new AbortController();
  return new Promise((resolve, reject) => {
    const closed = () => reject(new Error("the browser has closed the store's database"));
    transaction.addEventListener("complete", resolve);
    transaction.addEventListener("abort", () => reject(transaction.error));
    transaction.db.addEventListener("close", closed, { signal: settled.signal });
  }).finally(() => settled.abort());
}

/** Gives a database some records, if it has none. */
async function refill(database: IDBDatabase, records: Map<string, Uint8Array>): Promise<IDBDatabase> {
  const transaction = database.transaction("records", "readwrite", { durability: "strict" });
  const table = transaction.objectStore("records");
  const count = table.count();
  count.addEventListener("success", () => {
    if (count.result === 0) for (const [key, value] of records) table.put(value.slice(), key);
  });
  await completion(transaction).catch((error) => (database.close(), Promise.reject(error)));
  return database;
}

function open(name: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, 1);
    request.addEventListener("upgradeneeded", () => {
      for (const table of ["records", "bulk"] satisfies Table[]) request.result.createObjectStore(table);
    });
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}
