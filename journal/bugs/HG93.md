# HG93. After a short cut, a lone reader floods its slow line for minutes

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 2 of 2 runs.

**How it showed.** Readers at 256 kbit/s were fetching 3 MB from 25 members when their lines were cut for 10 s, or slowed for 25 s. 290 s later 11 of 16 lacked the file, and one drain had exited with 6.

**Cause.** A drain asked more members in each quiet second. A member's bytes then counted for only 15 s, and the largest page needs 17 s. A member whose time was up was no longer among those that the drain thinned out, so all of them went on sending.

**Fix.** A member's bytes count up to the size of a page, however long they take. Senders are compared each second, and the one that has come furthest goes on. See [slow lines](../slow-lines.md#copies-of-one-page).

**Test.** `TestAReaderRecoversFromACutOfItsSlowLine`, in `client`.

**Cost.** On a slow line each hostile member can waste 640 KiB of a reading, which is 20 to 60 s at 256 kbit/s. It was 15 s. On a fast line it still is, since the next member's page is whole before the two are compared.
