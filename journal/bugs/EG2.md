# EG2. A stored message or link on which the protocol panics at every start would keep a node from serving

State: open.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Only with a planted panic. No such record is known.

**Cause.** A node that keeps panicking drops only what it can ask for again. Mail, links and votes cannot be dropped: every member would have the same record, and would drop it too.

**Fix.** Not tried, beyond EG1. Any cure would have to tell which record is at fault, and could lose confirmed mail.

**Test.** `TestAPoisonedRecordDoesNotKeepANodeDown/a_message`, which is expected to fail.

**Cost.** None.

**Known issue.** If a bug made a node panic on its own stored mail or keys at every start, it would keep its data, log the panic and refuse calls until its program was mended. No such bug is known.
