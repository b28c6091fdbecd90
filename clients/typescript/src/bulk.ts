/** The part of a store that has the contents of files, and the older records of sent letters. They are read one piece at a time, and never all loaded. */
export interface Bulk {
  names(): Promise<string[]>;
  /** Adds a piece, which must be `durable` once this resolves if that is asked. */
  put(name: string, value: Uint8Array, durable: boolean): Promise<void>;
  get(name: string): Promise<Uint8Array>;
  delete(name: string): Promise<void>;
}

/** The part of a store that has its records. */
interface Records {
  put(name: string, value: Uint8Array): Promise<void>;
  delete(name: string): Promise<void>;
}

const word = "bulk-";

/** Stands in for a store's own. It keeps durable pieces as records, and all as Blobs, which a browser may page out. */
export function bulkOver(store: Records, records: Map<string, Uint8Array>): Bulk {
  const pieces = new Map<string, { blob: Blob; durable: boolean }>();
  const keep = (name: string, value: Uint8Array, durable: boolean) => {
    pieces.set(name, { blob: new Blob([value as BlobPart]), durable });
  };
  for (const [name, value] of records) if (name.startsWith(word)) keep(name.slice(word.length), value, true);
  return {
    names: async () => [...pieces.keys()],
    async put(name, value, durable) {
      keep(name, value, durable);
      if (durable) await store.put(word + name, value);
    },
    async get(name) {
      const piece = pieces.get(name);
      if (!piece) throw new Error(`the store has lost its record ${word}${name}`);
      return new Uint8Array(await piece.blob.arrayBuffer());
    },
    async delete(name) {
      if (pieces.get(name)?.durable) await store.delete(word + name);
      pieces.delete(name);
    },
  };
}

/** Deletes the pieces whose names start alike. */
export async function deletePieces(bulk: Bulk, start: string): Promise<void> {
  for (const name of await bulk.names()) if (name.startsWith(start)) await bulk.delete(name);
}
