# How long unread mail is kept

**Until its recipient acknowledges or discards it.** Expiry was built, and taken out again.

## The problem

[Shares](floods.md) keep a flood from shutting out those who already write, but they do not make it pass. Mail for a mailbox that nobody reads stays for good, and so does an attacker's mail to itself.
If 5% of honest mail is never read, a section at the target's rate fills 8 GiB in 126 days (calculated, from a guessed share).

## Options

| Option | Verdict |
|---|---|
| A time for the whole network, as Session's 14 days or XMTP's 90 | Built. It drops mail that has a receipt, though neither its sender nor its recipient has agreed. |
| A network that refuses mail which its sender has given no time | Every client would have to set one by default, which comes to the same. |
| Drop the oldest when the disk is full | A stranger could then destroy mail that has a receipt. |
| A time that the sender signs in the stream's name | Built. No attacker would set one, and it did not work when it was needed: see below. |

## Why a sender's time went too

An expired stream was forgotten like one that had been read, which is safe only while its source owes the section nothing. And a full section turns away mail that was accepted. Each rule is sound, and together they deadlock: the message that
was turned away is a debt, so nothing from that source expires, so there is never room for it. With disks of 16 MiB, a flood that was to be kept for an hour was all still there after 24.

The cure would be to drop an expired stream's bodies and keep its head. That needs new rules for joining, covering and proving records, and for what excuses a gap to a reader, and each is a new way to lose mail.

## The price

A section that is full of mail which nobody reads [refuses new mail](bugs/DX4.md) until its operators give it more disk. [Refusing mail for idle mailboxes](room-follows-readers.md) puts that off for years.
