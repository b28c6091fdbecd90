# TH1. A device's dead jobs are lost with its key, and a removed device can still read and drop them

State: fixed.

**Found by.** [A check of revoking](../independent-checks.md#revoking-a-device), on real processes.

**How it showed.** The only device of a firm buried a job, and was removed. `dead` said "no job is dead" with the identity's key and on the next device. A copy of the removed device still listed the job, with its content, by the command and the gateway. It could not retry it.

**Cause.** A dead list is the mailbox of a key that is derived from the client's own seed, which here is the device's. That mailbox has no list of devices. The job itself is acknowledged, so it leaves the identity's mailbox once the other devices, if any, have had it too.

**Fix.** Such a device has no dead list. A job that would die there is stuck: it stays in the mailbox, and is lent again every 30 s. A number of attempts and the list's calls are refused. A refused burial gives its job back, so that a worker which ignores the error cannot finish it. A drain ends with an error once every group that is left starts with a stuck job.

**Cost.** A stuck job holds up its group, and keeps its sender's later jobs in the mailbox. `work` never runs a lapsed job, so that stays stuck until another reader takes it. Lists that devices made before the fix, in no release, are not read.

| Option | Verdict |
|---|---|
| A warning at `devices --remove` | It was there at first, and is too late for a lost key. |
| Derive the list's key by X25519 between the device and the identity | Unsound. `--unlock` gives listed devices that result for any point, so a thief could learn the other devices' lists for good. |
| The grant carries a seed that the identity derives | The identity could take the jobs back, and the thief could still drop them first. It changes the grant's text. |
| The identity's one dead list has the same devices, with grants of their own | It would cure both. Each change of devices must then reach two sections. Not built. |

**Test.** `aRemovedDeviceKeepsItsDeadJobs`, `aDevicesGatewayBuriesNothing` and `aDevicesQueueBuriesNothing` in `TestLive`, `TestADrainEndsOnceAllItsLinesAreStuck`, `TestSeedsOfAQueueWithoutADeadList`, and TypeScript's `keyed.test.ts`.
