# RS1. A refounding that was ordered in advance could fork a key

State: fixed.

**Found by.** A review of rescues, in the simulator.

**How it showed.** Three of seven members were off, and the order was signed while their key was live. They came back 6 or 8 s before it expired, and made a link. The anchors, whose clocks were 4 s fast, founded the section again. An honest node accepted a second successor. Nobody was hostile, and the operators' word was true.

**Cause.** The order spoke of the time of its drafting, and was carried out hours later on any one member's petition.

**Fix.** Such an order needs the petitions of a quorum of the survivors. Each waits until the key has expired by every clock, and does not petition if it has decided on a successor or holds a link to one.
To draft only after the expiry would be simpler, but operators would have to meet twice, hours apart.

The first fix waited twice the skew whatever the lifetime. In `rescue.txtar`, whose keys live for 30 s, the order lapsed first.

**Test.** `TestAnEarlyOrderForksNoKey`.

**Cost.** The refounding comes twice the skew later: ten minutes. A section that returns at just that time needs a second order.
