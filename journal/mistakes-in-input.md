# Input that was silently misread

**The problem.** A user's trial of aae01a19 found input that gave a wrong result and no error. `2,5GB` was 25 GB, `20` was 20 bytes, and `100Mb/s` was megabytes.
A mistyped name made a new identity, so `recv` waited for ever, and a gateway had none of its keys. `send bob invoice.pdf` gave a verified receipt for eleven bytes.

**The rule.** What has one meaning gets it. What has two is refused, and the error shows how to write each.

| Input | Chosen | What lost, and why |
|---|---|---|
| `100Mb/s` | Refused | Reading it as bits is the standard, but would cut a running node's cap to an eighth at an upgrade, and people write `500gb/month` for bytes. |
| `2,5GB`, `2.500GB` | Refused | The machine's locale is not the writer's. |
| An unknown name | Refused; only `me` is made | Refusing only names near an existing one breaks fewer scripts, but misses a wrong name, a wrong user and a wrong directory. A question cannot be put to a service. |
| Two default networks | Refused | A warning is not read by a script, and either order of precedence sends someone's mail to the wrong network. |
| A text that names files | Refused, unless after `--` | Sending the file would let a text decide what leaves the machine. Refusing only names with a dot misses `LICENSE`. |
| A blank line under `--lines` | Skipped, but counted in "the first N lines are saved" | Counting messages would make a sender that resumes repeat some. |
| A lone CR under `--lines` | Refused | Splitting there cuts a line of an LF file in two, and the count of lines no longer matches `tail`'s. |
| `--count 010`, `--timeout -1s` | Ten; refused | The flag library reads the first as eight, and the second meant no limit. |

**Files saved again.** Each sample was written in the forms that editors and Windows give it, and read by the program.

| Sample | Forms | Same result | The others |
|---|---|---|---|
| Settings | 27 | 21 | Refused, with the line or the setting. |
| Network file | 49 | 18 | One shows a time in the local zone. The rest are not valid JSON for their fields, or change a value and so name another network. |
| Receipt file | 15 | 9 | Refused: not valid JSON for their fields. |
| `--lines` | 23 | 17 | One is refused for its CRs. Five change the text or empty it, and are sent as they are. |

**What went wrong.** The library's decoder of byte order marks waits for three bytes, which would hold back a first line of one character on a pipe. So it is used only if the first byte could start a mark.
A first version decoded a receipt file after its version had been read, so a marked file of another version gave "bad varint". The test caught that.

**Left.** A mistyped file name is sent as a text. `--valid 6m` is six minutes, and the command prints the expiry.
