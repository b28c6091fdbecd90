# SU7. No command says for whom a stuck message is

State: fixed.

**Found by.** A trial of the product as a new user.

**How it showed.** "The recipient's mailbox is full" came from `send`, `send --resume` and `trace`, with no recipient.

**Cause.** A saved message has only its recipient's address, which is a hash, and the errors left even that out.

**Fix.** Each error gives the recipient's name, or else its identity. For that `send` keeps an empty file in `recipients/` while mail to an identity is saved. For mail that an earlier release saved, it gives the address.

**Test.** `TestWhatCommandsWrite/a_stuck_message_names_its_recipient`.

**Cost.** A file that is made and removed in each run, and is not synced.
