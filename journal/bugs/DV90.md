# DV90. A device that is added while it races another first reader is not listed

State: fixed.

**Found by.** The simulator, in its first 200 seeds of `--users`.

**How it showed.** Two devices of a new identity read at once. One was added by hand meanwhile. `AddDevice` returned, and the next list lacked that device, so no mail would have been kept for it.

**Cause.** Two faults, in both clients. A first reader that met a rival dropped every rule with its key, and so the addition too. And `AddDevice` wrote nothing for a key that was listed, though only by the rule that its reader was about to withdraw.

**Fix.** A reader withdraws only the rule by which it has listed itself, and an addition that finds the list too long only its own. `AddDevice` writes its rule unless another addition has.

**Test.** `TestADeviceThatIsAddedWhileItRacesARivalStaysListed`, and the test of that name in TypeScript.

**Cost.** Adding a first reader, which is listed already, writes one rule.
