# LD19. A network's only anchor that lost its disk never caught up by itself

State: fixed.

**Found by.** The tester who checked the promises, in a storm of `make record` and then twice in two with a script, on real processes.

**How it showed.** The only anchor was wiped, and was back after 2 s. It stayed `expired` under the first key until an operator ran `checkpoint`. Meanwhile no new client, newcomer or wiped member could start.

**Cause.** With an empty store an anchor has only the first key, which has expired in any network that is six hours old. It takes a later one only with a checkpoint, and none can be made without it. Its fellows had one only if somebody had lately asked for it.

**Fix.** Where no checkpoint can be made without some anchor, the nodes of its section keep a recent one, from their first handover on (`provideForAnchor`).

**Test.** `TestANetworksOnlyAnchorComesBackFromAnEmptyDisk`.

**Cost.** In such a network the anchor signs a checkpoint for each of its fellows every three hours. An anchor that is away for longer than that may still need `checkpoint`.

**Attacked.** A tester tried seven variants on real processes. Six healed alone, and an anchor that was away for five hours needed `checkpoint`.
