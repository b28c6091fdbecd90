#!/usr/bin/env python3
"""(a), K26. Every node loses power for longer than a key lives. All come back with their disks."""
import time
from net import CONTROL, SHORT, main, say


def scenario(net):
    alice, bob = net.identity("alice", 0), net.identity("bob", 1)
    net.first_letter(alice, bob)
    net.kill(net.all)
    outage = 15 if CONTROL else 110
    say(f"all are off for {outage} s; a key lives for 90")
    time.sleep(outage)
    net.start(net.all)
    return net.heals(alice, bob, witness=net.sections[1][0])


main(scenario, [7, 7], **SHORT)
