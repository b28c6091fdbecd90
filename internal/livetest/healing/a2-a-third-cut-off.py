#!/usr/bin/env python3
"""(a), K26. Three of a section's seven are out of reach for longer than a key lives, and return without a restart.
The other section, which has all four anchors, runs throughout."""
import time
from net import CONTROL, SHORT, main, say


def scenario(net):
    alice, bob = net.identity("alice", 0), net.identity("bob", 1)
    net.first_letter(alice, bob)
    away, outage = net.sections[1][-3:], 35 if CONTROL else 110
    net.pause(away)
    say(f"three of seven are paused for {outage} s; a key lives for 90")
    time.sleep(outage)
    net.pause(away, False)
    return net.heals(alice, bob, witness=net.sections[1][0])


main(scenario, [7, 7], **SHORT)
