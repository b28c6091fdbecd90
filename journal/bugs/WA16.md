# WA16. One missed file counts as many messages

State: gone. The count is right in its unit, which is messages.

**Found by.** An independent check of a recorded run, on real processes.

**How it showed.** A file of 1 MB was discarded from another machine. `recv --drain` said that 32 messages had gone.

**Cause.** The count is a difference of numbers in streams. Only the recipient can see which messages are the parts of one file, and it never has the missed ones.

**Fix.** None has been built. The command and the libraries now name the unit, so the figure no longer misleads, but it is still not the number of letters.
Sizes do not tell parts from letters. A cure needs each message to say in the clear whether it ends a letter, and to carry a signed count of the letters before it, since members cannot check a count once the bodies are gone. That changes what senders sign, and shows nodes where files end.
No rule of the reader's can do without that. Three letters of a part's size and one file of three parts leave the same records once they are dropped. So it shares no cause with [WA40](WA40.md) to [WA42](WA42.md).

That was too strong: a file's parts share a salt in the clear, so nodes could count letters. It would add a counter to every inbox, and change a documented unit.

**Test.** `TestEachPartOfAMissedFileCounts`, in `client`.

**Cost.** None so far.
