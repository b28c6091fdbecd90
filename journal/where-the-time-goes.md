# Where the time goes

## The question for 25 machines

On one machine of 32 cores, [guesses](guesses.md) took p99 from about 1.7 s to about 0.7 s. That run has four sections, so nearly every route is one hop, and it shares one kernel and one disk.
Does the gain hold with 50 sections on separate machines, where does the wait go there, and why are the slowest messages slow? 25 machines are the smallest stand-in with earlier figures to compare.
