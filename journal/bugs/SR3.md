# SR3. Long streams closed a section to new ones twenty times sooner than short ones

State: fixed. It was a part of ST1.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A section with room for about 190 heads refused its eighth stream, after seven of 256 messages each. With the default disk that is some 50,000 such streams, in place of 1.5 million.

**Cause.** An outbox kept the hashes of its last 256 messages for good, and they counted like its head.

**Fix.** Those hashes are no part of the section's state. Once outboxes take half of their room, each member drops them from outboxes that hold no mail, a few in each turn in which outboxes have grown.

**Test.** `TestTheHashesOfFinishedStreamsGiveWayToNewOnes`, in `internal/protocol/core`.

**Cost.** Such a section can give fewer [recounts](SR1.md), and answers a reused number with its stream's receipt in place of `CONFLICT`, as a new member does. Nor can it certify again any delivered position but a stream's last, which the recovery of [OD2](OD2.md) may ask for.
