# HG31. A ninth device ended every reader of the identity

State: fixed.

**Found by.** Two independent tests, on real processes.

**How it showed.** Parallel `devices --add` all succeeded, and listed ten devices. No reader could go on until some were removed. Replacing one of eight ended the running readers too.

**Cause.** `AddDevice` checked the count only before it wrote its rule. A replacement adds first, so that no mail is dropped in between, and readers took the moment's list of nine for a lasting fault.

**Fix.** In both clients, an addition looks again after its receipt. If the list is too long it withdraws, and tries again after a random pause. A reader fetches a list that is too long for 20 s before it stops.

**Test.** `TestChangesOfTheDevices/TooManyAtOnce` and `devices.test.ts`.

**Cost.** One more listing for each addition. If an addition is killed while the list is too long, readers still stop, until it is run again or a device is removed.
