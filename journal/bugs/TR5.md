# TR5. One member exhausted the memory of a client that saves a receipt, or stalled it for hours

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A receipt file held 700 MiB of padding. There was no file in an hour. `Client.Section` took 47 minutes.

**Cause.** Clients kept every page that was not invalid, asked for no progress, and had a deadline only for each page.

**Fix.** In both clients a dossier takes no bases or trails, ends at the first page that is not full, needs progress from every other, and has at most 64 MiB. A member has about 16 s for a whole proof, and every member has a turn before any has another.

**Test.** `TestOneMemberCannotFillTheMemoryOfAClientThatSavesAReceipt`, `TestOneSlowMemberCannotKeepAClientFromItsReceiptFile`, `TestOneSlowMemberCannotKeepAClientFromAnotherSectionsKey`, `TestTwoSlowMembersCannotTakeTurnsWithAReceiptFile`, and "one member cannot withhold a receipt file" in TypeScript.

**Cost.** A walk that takes over 16 s goes on at another member. Each hostile member can still cost a receipt file its turn.

**Attacked.** A new client now begins with a challenge ([K9](K9.md)), which is one more call to stall. With three such nodes as its only seeds, it had a receipt in under 3 s.
