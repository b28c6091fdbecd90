# CO3. A Go client that was short of CPU piled up goroutines without a bound

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** A starved load generator went from 90,000 to 175,000 goroutines in 42 s, and was stopped at 3.9 GB. Many were calls that had ended, and waited for a lock to say so.

**Cause.** The policy counts a call as gone when it hangs up, and its timers start others. But the call keeps its goroutine and its request until that goroutine next runs.

**Fix.** While 16 such calls linger, the driver starts no more. New ones wait in a list, without a goroutine, and leave it if the policy hangs up first. So a client has at most 16 calls more than its policy ever had open at once.

**Test.** `TestAStarvedClientDoesNotPileUpCalls`, on a simulated clock. Without the fix one pending message has 1,444 calls under way after ten minutes. The bound can still be large, since each new stream has a call at every member: see [RC5](RC5.md).

**Cost.** A call that was hung up on takes the driver's lock once more. The connections of a `Transport` still share one lock.

**Attacked.** With 22,000 clients on two full cores, in a network that delivered next to nothing for minutes, the load generator stayed near 5 GB.
