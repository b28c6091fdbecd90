# HG75. After a moment of load, a backlog for a section that is down holds up the sender's other mail

State: fixed.

**Found by.** `TestOpenBugs/HG20`, which failed once on a slow machine. With one to three copies of that script on a core it failed in 2 of 6 runs.

**How it showed.** A page had mail for 400 recipients in a paused section. A message within its own section then had no receipt after 30 s. Nothing was lost.

**Cause.** One `full` shrinks the client's window to one stream, and only acceptances widen it. The streams waited for that place oldest first, whatever their destination, and each for the paused section kept it for up to 4 s.
In a browser a stream also kept the place while its call waited behind all others for [a slot](HG20.md), which took 20 s.

**Fix.** Destinations take turns for the window (`backlog.ts`), and so they do in the Go client, which had the same queue (`send_backlog.go`). A stream that must wait for another turn in a slot gives up its place.

**Test.** "a backlog for a section that is down holds up no other, though the window has shrunk", in `flow.test.ts`, for Node and for a browser. The second fails without either half of the fix.
In Go it is `TestABacklogForASectionThatIsDownHoldsUpNoOtherThoughTheWindowHasShrunk`.
With two copies on each core, the script's receipt then came within 2 s in 8 of 8 runs.

**Cost.** While a section is full, older mail for one destination can leave after newer mail for another. The order for each recipient is as before.
