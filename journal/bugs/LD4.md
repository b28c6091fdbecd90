# LD4. A reader was told that it had missed mail which it had had

State: fixed.

**Found by.** A tester of the clients and the gateway, on real processes, four times in six. The Go client's share was found while fixing that.

**How it showed.** A TypeScript device acknowledged five letters, and was then told of a further device. That sender's next letter had `missed: 5`. A Go client said the like if a member served one stream in two runs.

**Cause.** The question to the members could name a stream twice. What the reader had had of it, beyond what they knew to be acknowledged, then counted twice.

**Fix.** A question names each stream once.

**Test.** `TestAStreamThatIsServedInTwoRunsIsCountedOnce`, and "a reader that is ahead of the members is not told that it has missed what it has had".

**Cost.** None.

**Attacked.** A tester attacked it on real processes, and it held in TypeScript. Go's half was not attacked.
