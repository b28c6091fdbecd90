import { browserLock, type Store } from "./store.js";

type Table = "records" | "bulk";

/**
 * A store for a browser, in the origin's IndexedDB. One page or worker has it at a time. A browser that is short of
 * room may clear it, unless `navigator.storage.persist()` has been granted.
 */
export function browserStore(name: string): Store {
  let database: Promise<IDBDatabase> | undefined;

  /** A browser may close a connection at any time, or refuse one. So one that gives no transaction is replaced. */
  async function begin(table: Table, durability?: IDBTransactionDurability): Promise<IDBTransaction> {
    const connection = () => (database ??= open(`lanternet/${name}`));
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
    return new Promise<T>((resolve, reject) => {
      transaction.addEventListener("complete", () => resolve(asked));
      transaction.addEventListener("abort", () => reject(transaction.error));
    });
  }

  // A view would be stored with all of its buffer, so it is copied.
  const put = async (table: Table, key: string, value: Uint8Array, durable: boolean) =>
    void (await transact(table, (store) => store.put(value.slice(), key), durable ? "strict" : "relaxed"));
  const remove = async (table: Table, key: string) =>
    void (await transact(table, (store) => store.delete(key), "relaxed"));

  return {
    async lock() {
      const unlock = await browserLock(name)();
      return async () => {
        await database?.then((opened) => opened.close(), () => {}); // whoever needed it has had that error
        database = undefined;
        await unlock();
      };
    },
    async load() {
      const [keys, values] = await transact("records", (store) => [store.getAllKeys(), store.getAll()] as const);
      return new Map(keys.result.map((key, at) => [key as string, values.result[at]]));
    },
    put: (key, value) => put("records", key, value, true),
    delete: (key) => remove("records", key),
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
