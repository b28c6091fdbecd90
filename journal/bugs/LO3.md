# LO3. After a rescue, mail with receipts stayed lost, or came out of order, though its holders returned

State: fixed.

**Found by.** An independent test of the operator's tools, on four real nodes.

**How it showed.** A section was founded again from a member that lacked messages 4 to 13. Their sender sent two more, and the other members returned. The recipient read 1, 2, 3, 14 and 15. With one further message it read 14 before 4.

**Cause.** The holders handed the messages back to their source, which refused them as outranked. Only their sender could have signed a higher rank.
The sender's first new message was ranked just above what the section remembered, and so below its own lost mail.
A sender that saved a message during the outage also deleted the record of its last stream, and so never asked whether that was lost.

**Fix.** Mail that is handed back is not compared by rank. A sender that has seen a rollback, or whose section was lately founded again, ranks its mail by its clock at least. The Go client keeps the earlier stream's name until it has asked about it. The TypeScript client does not, so after two restarts it may not report that loss.
A reader that has already had the later mail marks the earlier as late: see [the journal](../gaps.md).

**Test.** `TestMailThatIsHandedBackMayBeOutranked`, in `internal/protocol/core`. `TestASenderRanksItsMailAboveWhatIsLost` and `TestMailOfAnEarlierStreamThatReturnsIsLate`, in `client`.

**Cost.** Whoever has seen a message that was refused as outranked can have it certified with that rank. A hostile leader could do so before.
