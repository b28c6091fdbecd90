# LO9. TypeScript sent an ArrayBuffer or a Blob as an empty message

State: fixed.

**Found by.** An independent test of the public interfaces, on real processes.

**How it showed.** From JavaScript, `send` of an ArrayBuffer, a DataView or a Blob had a receipt, and delivered no bytes. `post` of a promise delivered "[object Promise]".

**Cause.** `Uint8Array.from` and `new Blob` take any value.

**Fix.** One function turns content into bytes for both calls. It takes a string, an ArrayBuffer and any view of one. `post` also takes a Blob. All else is a `TypeError`.

**Test.** "content is sent by its bytes, or refused", in `clients/typescript/test/saved.test.ts`.

**Cost.** A plain array of numbers, which the declared types never allowed, is now refused.
