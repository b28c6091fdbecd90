# The climb to the stand-in

Each run on real machines has its question here before it starts, and its answer afterwards. Failed runs stay.
The machines are virtual, with two cores each. Their traffic goes through tunnels on those cores, and their processors differ by up to a factor of two.

## 100 machines, before the healing was rebuilt

**Question.** [25 machines](where-the-time-goes.md) have 50 sections, so a section soon knows every other's key and leader. What grows at 200 sections: keys, handshakes or searches? Does the checker call any receipt forged, as it did [on 500](many-hosts.md#receipts-whose-chains-are-on-other-hosts)?
The simulator has passed builds that failed on real machines, and one machine cannot carry 5,000 nodes.
