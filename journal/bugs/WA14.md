# WA14. After a rolling restart, a restored sender heard that a delivered message "may have arrived"

State: fixed.

**Found by.** An independent test of order and restores, on 4 and 25 real nodes.

**How it showed.** Members were restarted in turn while a sender went on. An earlier copy of the sender then got no receipt for its last message, though only four had followed it.

**Cause.** A recount needed one member with every hash from that message to the head. A member that is away for a message learns only its receipt, so each had a hole.

**Fix.** A member that lacks some hashes asks its fellows, with `AskHashes`. It joins their answers backwards from the receipt, so that each step proves itself and a liar spoils nothing.

**Test.** `TestARecountJoinsTheMembersHashes`, in `internal/protocol/core`.

**Cost.** A recount that one member cannot give costs up to 17 KB from each other, and its refusal can take a second. A member has at most 16 of them under way. No message kind could be dropped for the two new ones, since repair copies only what a root names.
