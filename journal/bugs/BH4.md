# BH4. Requests that differ at each member's door keep newcomers out

State: fixed. It was left by HA8.

**Found by.** Someone who was attacking other fixes.

**How it showed.** 64 strangers answered when they were dialled, but asked each member for another address. None could be admitted, and after nine minutes a newcomer had no place. Where there are tickets, that takes 64 of them in one section.

**Cause.** Only a candidate that had not answered, or whose clock was wrong, gave way at a full door.

**Fix.** One that has waited for a minute gives way too, but only to a place that has not been at that door in the last half hour. So strangers cannot push each other out and be new again. To keep a door full now takes 64 other tickets in every minute, or the race that HA8 describes.

The time was two minutes at first. With 128 strangers, the 64 outside and the newcomer then raced for 64 places, and the newcomer had to knock within one second to win. It lost at 61f5ecc9, and needed another two minutes.

**Test.** `TestRequestsThatDifferAtEachDoorKeepNoNewcomerOut` and `TestOneDoorfulOfStrangersCostsANewcomerAboutAMinute`, in the simulator.

**Cost.** At a full door, an honest newcomer that has waited so long may lose its turn to a later one, and then waits for a free place.
