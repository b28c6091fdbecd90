# TH1. A device's dead jobs are lost with its key, and a removed device can still read and drop them

State: open.

**Found by.** [A check of revoking](../independent-checks.md#revoking-a-device), on real processes.

**How it showed.** The only device of a firm buried a job, and was removed. `dead` said "no job is dead" with the identity's key and on the next device. A copy of the removed device still listed the job, with its content, by the command and the gateway. It could not retry it.

**Cause.** A dead list is the mailbox of a key that is derived from the client's own seed, which here is the device's. That mailbox has no list of devices. The job itself is acknowledged, so it leaves the identity's mailbox once the other devices, if any, have had it too.

**Fix.** None yet. `devices --remove` warns, and the guide says to keep a copy of a worker's key.

| Option | Verdict |
|---|---|
| Derive the list's key by X25519 between the device and the identity | Unsound. `--unlock` gives listed devices that result for any point, so a thief could learn the other devices' lists for good. |
| The grant carries a seed that the identity derives | The identity could take the jobs back, and the thief could still drop them first. It changes the grant's text. |
| The identity's one dead list has the same devices, with grants of their own | It would cure both. Each change of devices must then reach two sections. Not built. |

**Test.** `aRemovedDeviceKeepsItsDeadJobs`, in `TestLive`.

**Known issue.** The dead jobs of a device that has its own key are lost with that key, and a removed device can still read and drop them.
