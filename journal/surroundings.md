# Ordinary surroundings

Of 28 situations from other projects' public reports, 18 went wrong at aae01a19. None lost mail. This note has all but the slow lines.

| Situation | Choice |
|---|---|
| A dead first name server | A dial by name has 7 s more, and the anchors' names are looked up together. Four of four nodes were ready in 11 s, against none in 90 s. A cache of the last good address would save the 5 s, but was not built. |
| HAProxy upgrades no request with a body | The client asks again without one. Never sending a body would be simpler, and would cost every first call a round trip. |
| An outbound proxy | A tunnel, also for plain HTTP, where `net/http` would send the upgrade to the proxy as a request. The guard on private addresses judges the far end, unless only the proxy can look it up. |
| nginx | Streams say `X-Accel-Buffering: no`. |
| A router's port is taken | Seven more are tried, ten apart. |
| The unit forbade netlink | It allows it, and a failed search gives its cause. |
| A renewed certificate | The files are read again at a handshake, at most once a second. |
| Kubernetes opens a key to its group | The mode 660 is mended. Any other open mode is still refused, since someone chose it. |
| No hard links | A rename that replaces nothing, if the link fails. |
| A damaged store | The node exits with 5 and names the cure. It deletes nothing, since its store may have a section's last copy. |
| `nohup`, an interrupted sync, a wrong clock, `Retry-After`, base64 keys, a newcomer's alert | Each is mended where it arose. |

## Not done

- Nothing scrubs a store.
- Whether a node may advertise a private address is still decided once, at the start.
- nginx and HAProxy were imitated, and not run. The alert's new rule has not been through `promtool`. An interrupted sync and the unit's limits were checked once, and have no test.
- The TypeScript client, and the commands that ask a single node, take no proxy from the environment.
