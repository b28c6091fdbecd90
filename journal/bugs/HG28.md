# HG28. `lost+found` kept `directoryStore` from opening

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** At the top of an ext4 volume, `Client.open` failed with EISDIR.

**Cause.** Every entry without a dot was read as a record.

**Fix.** A record is a file whose name has only letters, digits and hyphens.

**Test.** "a directory may be the top of a volume", in `clients/typescript/test/store.test.ts`.

**Cost.** None.
