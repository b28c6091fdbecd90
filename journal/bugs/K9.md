# K9. A client whose clock an attacker sets back can be shown a replayed checkpoint

State: open.

**How it showed.** A new client with a clock that is a month slow takes a key that expired a month ago.

**Cause.** A client's time never goes back by itself, but a client that has not seen the present cannot tell a replay from it: both show it the same bytes.

**Fix.** Not yet tried. None is possible without an exchange with the anchors. They would have to sign the time for every start of every client, so that none could start while they are down.

**Test.** `TestAReplayedCheckpointConvincesNoClientWhoseClockIsSetBack`.

**Known issue.** An attacker who controls a client's clock and its connections, and holds a quorum of an expired key, can forge receipts for it. That client must be new, or have been away since that key was live.
