# WA62. Members said that they were ready while too few of their section could sign

State: fixed.

**Found by.** Two independent tests on real processes, in every run.

**How it showed.** Seven of ten members waited after a power cut, and one was restarted with `--without`. It answered `/readyz` with 200 and "7 of 10 up, 7 needed", though no mail moved. So did 16 intact members of 25, beside [one dead and eight empty ones](BJ6.md).

**Cause.** The count was of the members that answer.

**Fix.** A node notes which peers' Hellos say that they do not serve. If the rest have been no quorum for `silence`, it is not ready, and `status`, `/readyz` and `doctor` say how many do not sign. It asks those again first, and then at each beat, since Hellos are rare.

**Test.** `TestAMemberThatGoesOnAloneIsNotReady` and `TestASectionOutlivesOneDeathAndAThirdOfItsDisks`.

**Cost.** A field in the status. In such a section a node probes each halted member every 5 s. The verdict comes 30 s after the Hellos that show the stop.
