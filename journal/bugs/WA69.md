# WA69. A faulty callback makes TypeScript's `send` fail for a letter that leaves

State: fixed.

**Found by.** A search for [LO72](LO72.md)'s mistake in the other callbacks, and tests on real processes.

**How it showed.** With a promise as `onSaved`, as from `onSaved: mail.acknowledge()`, `send` rejected after its letter was saved. An `onTrouble` that threw failed a `post` for a fault that the client works around.
`discard` asked its predicate once for each member and stream, so one that changed its answer had mail dropped at some members only.

**Cause.** Callbacks were not checked, and `onTrouble` ran inside the client's own steps.

**Fix.** A callback that is no function is refused before anything is saved. An error of `onTrouble` is reported as uncaught, as those of the other three were. `discard` asks once about each sender.
An independent test then found that a class's method lost its `this`, so each is now bound to its object.
A store's methods were awaited already, and their errors are the store's.

**Test.** `clients/typescript/test/callbacks.test.ts`.

**Cost.** In Node, an `onTrouble` that throws now ends the program, unless that handles `uncaughtException`.
