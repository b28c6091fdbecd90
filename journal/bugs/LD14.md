# LD14. `lanternet chain` left out the early keys of an old network, and called a late one the first

State: fixed.

**Found by.** A tester of the operator's tools, on real processes, seven times in seven.

**How it showed.** Of 4,388 keys it printed 1,061, beginning with key 3,328 as `first`, and exited with 0.

**Cause.** A walk checks every link but keeps only the last 1,024, and the command took any key without parents for the first.

**Fix.** The command fetches the rest from the section (`Client.Ancestry`), and fails if no member has them.

**Test.** `TestALongAncestryIsFetchedWhole`, and `TestChainPrintsALongHistoryFromItsFirstKey`, in `cmd/lanternet`.

**Cost.** The early links are fetched twice.

**Attacked.** A tester attacked it on real processes, and it held, with a member killed and then wiped.

**Test checked.** The first fails if `Client.Ancestry` fetches nothing, but does not run the command. The second was added, and prints 1,051 keys for 1,300 links without the fix.
