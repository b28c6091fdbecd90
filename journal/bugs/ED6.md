# ED6. A handshake that ends late is taken for a restart, and frames are lost

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** `TestGoodbyesThatCrossFramesLoseNothing` failed 41 of 359 runs with twelve copies on two cores, ten of them with frames missing.

**Cause.** In TLS 1.3 the dialler has its connection before the listener has, so one peer's handshakes can end at the listener in any order. `adopt` took a second connection in the same direction for a restart, and closed the one in use. It also closed an earlier spare to which the peer was writing, and `stay` could call off a goodbye that had counted the frame.

**Fix.** The certificate's serial number is random for each start, so a restart can be told. A second connection from the same run makes the first a spare, whose breaking is still reported. No spare is closed early, and `stay` compares its count with the goodbye's.

**Test.** `TestAHandshakeThatEndsLateIsNotTakenForARestart`, which is deterministic. The first test is unchanged, and passed all of 1,200 runs with twelve copies on two cores.

**Cost.** A doubled connection stays open for up to 15 s.
