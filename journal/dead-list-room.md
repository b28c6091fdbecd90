# Who may take room on the dead list

`work` buries a job whose deadline has passed, and does not run it. So a stranger could fill the list past a command that checks senders, and honest groups stopped: [HX7](bugs/HX7.md). Three files did it, with mailboxes of 2 MiB.

Only the chosen option was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Run the command, with a variable that says "lapsed" | Every existing command would act on lapsed jobs after the upgrade. |
| Drop the lapsed jobs of senders that are not allowed | It loses jobs that the release keeps. |
| Leave them in the mailbox | Most senders are not allowed, and one late job would stop its group. |
| Give them a share of the list | The mailbox's size is a node's setting, which no client knows. |
| Let a group go on while its dying job waits for room | The sender's later jobs then fill the mailbox instead. |
| **Give them a second mailbox** | Chosen. The nodes enforce the share, at any size, and nothing changes for a command. |

The second mailbox is the dead list of the dead list's own key, so it needs no new derivation. A reading merges the two by the time of death, and keeps the order within each, since only a mailbox's oldest letters free room.
