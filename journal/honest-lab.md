# A lab that fails as real machines do

The stand-in passed on 32 shared cores, and failed on 25 separate machines. On those only half of the rounds stayed joint with no fault, and a quiet message cost 57 ms against 42.
In one collapse the nodes sent 24,000 frames a second for 19 finished rounds, and nobody could say what those frames were.
So the lab gained machines of their own, with jitter, loss, slow syncs and a price for packets, and it counts work by kind. [The manual](../docs/lab.md#machines) says how.
