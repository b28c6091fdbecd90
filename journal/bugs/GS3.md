# GS3. A key that a lost gateway had claimed cannot always be sent

State: fixed.

**Found by.** The sweep of backups for [LO6](LO6.md). The manual admitted it.

**How it showed.** A gateway has a backlog, and its state is lost. Posting the backlog again gives 410.

**Cause.** A key's claim grants one signed message, which only the lost disk had. No copy can know that it will never arrive, so none may sign another.

**Fix.** A claim has its message's place and salt, and encryption is deterministic. So a copy that is given the content signs the very same message, and sends it as a backup would (`Original.Repeat`). That first served only plain messages.
In [format 5](../gateway-keys.md#format-5) a claim also has its envelope's time, a file's first number, and, if it begins a stream, its order. So any backlog that is posted again in order arrives, once and in order. A file goes on behind the last part that has a receipt.

A batch that came before the log had been read got `unknown` for its claimed keys, and its new keys overtook them. Such posts now stay pending while their claims are repeated, and up to 1,000 further posts to that recipient wait behind them. Those first got 429, which `TestApplications/a_gateway_keeps_its_word_through_random_faults` found. New keys still overtake a claim that gets 410, as when its recipient has no room for 10 s.
We first had the first posts wait up to 5 s for the log. A gateway that was killed 20 times in a few seconds then took only 8 messages.

These keys still get 410, which says that the gateway can get no receipt:

| Key | Why |
|---|---|
| One behind a claim that is neither posted again nor deleted, which `reason` names | Sending it would break the promised order. |
| One behind a message of its stream that was never sent | A stream has no gaps. A new signature elsewhere would arrive twice if the lost disk returned. |
| A file or a message with an envelope that a release up to 252d2197 claimed | Its claim lacks the time. |

**Cost.** A claim with an envelope grows by 8 bytes, and a stream's first by about 5. Such messages go one at a time, and a file 16 parts at a time. A POST of an unknown key lasts until its receipt, or 10 s without progress, whatever its `wait`.
On four nodes of one machine, with three cores and disks in memory, posting a lost file of 20 MiB again took 1.5 and 1.8 s. One of 30 MiB took 1.5 s, when 403 of its 984 parts had arrived before.

**Test.** `TestApplications/a_gateway_sends_a_lost_backlog_that_is_posted_again`, `…that_is_posted_at_its_start`, `…a_lost_file_that_is_posted_again` and `…what_a_lost_copy_had_claimed`. `TestLostClaimsAreNextInTheOrderInWhichTheyWereMade`.
The fourth of those once posted only a backlog's last key, and demanded that it be sent. It now demands 410 for that, and then the whole backlog, with envelopes.
