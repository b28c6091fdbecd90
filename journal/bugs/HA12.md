# HA12. One machine captures the section at a chosen address

State: gone. Also K52.

**Found by.** The review of 273faac.

**How it showed.** 66 nodes on one machine, which passed over the places that were not near a chosen address, held 26 of its 30 seats after 17 minutes.

**Cause.** A place cost only work, and a newcomer computed its own.

**Fix.** [Tickets](../../docs/security.md#tickets). The anchors draw each place, and an IPv4 address gets only so many. The same machine now gets the two seats that its two tickets are good for. A network that is founded open, as `lanternet up` and the lab do, has no such protection, and a young one has little.

**Test.** `TestChoosingPlacesDoesNotCaptureAnAddress`, in the simulator. Its control captures the address on an open network.

**Cost.** A newcomer waits hours for its ticket, and needs the anchors.
