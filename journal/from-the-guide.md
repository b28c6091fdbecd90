# Two applications from the guide alone

A model that had read only the user documents, `--help` and `go doc` built both applications at 0ace4195, on one machine.

## What was built

**Invoices.** Four founders with keys of four minutes, and four newcomers with tickets. Files of 0 bytes to 29 MiB went
by `send`, the gateway and Go, with two kills of `send`. One revision replaced all four anchors, which then left.
After the overlap, unsealed files gave exit code 9, `stamp` mended them, and they verified with either network file.
That includes one made between the drafting and the publishing, and one that the gateway was first asked for afterwards.

**Devices.** 200 devices and 8 workers in Python, on four nodes. During 8,000 reports and 600 commands the gateway was killed
twice, and a node paused for 12 s. No letter was lost or out of order, and each command had one answer.
246 letters came again under their IDs, as the documents allow.

## The guide's keys filled the log

The guide asked only for new keys, and prescribed `answer-ID`. The example used that and `report-SECONDS`.
Spent keys share room only if they count up by one. With a mailbox of 512 KiB, which is 1/512 of the default:

| Key | Bytes each, computed | Measured, in at most 70 s | 2,000 devices, one key a minute, computed |
|---|---|---|---|
| `answer-ID`, or a UUID | 16 | Full for good after 7,600 | 32 hours |
| `report-SECONDS`, a minute apart | 5 | Not yet full after 24,600 | About 5 days |
| `report-RUN-N` | 0.02 | Not full after 39,600 | Years |

Both now use `report-RUN-N` and `answer-STREAM-NUMBER`. Letting spent keys expire would need no care from users,
but a restored gateway could then send twice, so that was not tried.

## Smaller stops

| Found | Now |
|---|---|
| The guide keeps `network.json` with the archive, and `stamp *.json` then changed nothing, with "bad varint". | It skips network files, and `verify` says that one is no receipt. |
| `network stamps` with the founding file said "ask again" for ever. | It says that the file is out of date. |
| After a kill, later sends never mentioned the unwritten receipt, which can be stamped only for hours. | They do. |
| `leave` told a replaced anchor to have itself replaced. | It reads the network file. |
| Python's `+00:00` in a URL's deadline, and `/` in a key, failed without a cause. | The error names the first, and the documents the second. |
| `--receipt` overwrites an earlier receipt. | The guide says so. Refusing would break released scripts. |

Receipts, network files, drafts, offline keys, tokens, lists of identities and batches were also tried as people save them.
None was misread. A space for the `T` of a time, and lone CRs in `--others`, are refused.
