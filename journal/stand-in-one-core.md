# The stand-in on machines of one core

## The questions

The simulator now has uneven machines and a queue for packets. With those it collapses as real machines did, and with batches that follow utilization it passes. Its queue is a guess, and loopback has none.

1. Do 25 real machines of one core pass? Where does their CPU go, beside the nodes?
2. Run 8 had a quarter of all rounds on one machine. Do they pass once leaders leave busy machines?
3. Runs 8 and 9 stall with the median machine half busy, and the simulator does not. Where do their frames and rounds wait?
4. Run 10 found 19 of 35 leaders on the two slowest machines, and an election that began only after time 0. Do they pass with that mended, and two minutes to warm up?
5. One core now holds the quiet stretch, and not the waves. Do 25 machines of two cores pass, with room to climb?
6. Two cores passed, on machines of which a third of some was stolen. What grows at 100 machines, where paths are longer, most destinations are strangers, and leaders keep no connection to them? One machine cannot hold 5,000 nodes.
7. 100 machines passed. On one core, who sends the wide questions that keep an overload up, and does it drain now that fewer are needed?
8. Two thirds of them came from members that felt no lag on machines over 70% busy. Does one core drain if those count as lagging?
9. At 100 machines the healing cost 27,000 wide questions and 25,000 answers a second, and 103 MiB. Both would grow at 1,000, of which only one run can be paid. Do 100 pass with the changes since, and what is left of those?
10. 100 machines of two cores are a third busy when quiet, and bear the healing. Do 1,000 pass, with 1,543 sections, half as many hops again and ten times the links? Nothing smaller has those.
11. 500 machines had three receipts 2 s late, after a healing in which searches were half of all frames. The simulator now has half as many. Do 500 pass? At 100 the searches were too few to show.
12. That run was lost unread, with the machine that drove it. What is left pays for 450 machines. Do they pass, and is the memory at the healing that of connections?
