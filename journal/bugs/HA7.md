# HA7. A leader dates a key so that other sections refuse it for minutes

State: fixed. Also TR9.

**Found by.** The review of 273faac.

**How it showed.** With honest clocks two minutes apart, one leader dated a key almost five minutes ahead, and a receipt took two minutes.

**Cause.** Members allowed a birth one skew ahead of their clocks. A verifier may be a further skew behind, but allows only one in all.

**Fix.** A member's `Ready` has its time, and a birth may be at most 10 s after a time that over a third of those have reached. The other cure, for verifiers to allow twice the skew, was not taken: it would change every client, and let a leader lengthen a key's life.

**Test.** `TestALeaderCannotDateAKeyBeyondWhatOtherSectionsAccept` and `TestALeaderCannotPostdateAKeyBeyondAnHonestVerifiersClock`, in the simulator.

**Cost.** `Ready` has one more field. A verifier whose clock is a whole skew behind can still wait 10 s.

**Attacked.** By reading only. The time that counts is one that over a third of the `Ready`s have reached, so a third can move it neither way beyond an honest clock.
