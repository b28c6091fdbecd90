# RW2. A network's limit dropped unread mail that had a receipt

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** On a network founded with `--keep 720h`, as the documents advised, mail went after that time though its sender had set none, and a sender's longer time was cut short. Blocks and allows lapsed with it. A sender's own time did not hold either: once a full section had turned one message away, nothing from that source expired.

**Cause.** A stream expired at the lesser of its sender's time and the network's.

**Fix.** Expiry is gone, from the network file, the stream's name, both clients, the commands and the gateway. Only an acknowledgement or a discard lets a section drop mail. [retention.md](../retention.md) has the argument.

**Test.** `TestANetworkFileCannotLimitHowLongMailIsKept` and `TestScripts/settings` fail without it. `TestUnreadMailOutlastsItsStream` and `TestMailThatWasTurnedAwayForADayArrivesOnceThereIsRoom` keep mail unread for a day.

**Cost.** The encodings of a stream and of the network's parameters each lose a field. No flood passes by itself: see [DX4](DX4.md).

**Attacked.** Only read, and no attack was run. Nothing on the path of a message or a reader looks at the age of mail.
