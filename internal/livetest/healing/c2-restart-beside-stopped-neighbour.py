#!/usr/bin/env python3
"""(c), HG74. A section of seven loses power, and six come back, while its only neighbour has no quorum.
The letter stays within the section, which has all four anchors. In the control the neighbour keeps its quorum."""
import time
from net import CONTROL, ONCE_EXPIRED, PROMISE, SHORT, main, say


def scenario(net):
    alice, bob = net.identity("alice", 0), net.identity("bob", 0)
    net.first_letter(alice, bob)
    own, neighbour = net.sections
    net.kill(own + neighbour[:2 if CONTROL else 3])
    time.sleep(5)
    net.start(own[:-1])
    say(f"six of seven are back, and the neighbour has {5 if CONTROL else 4} of seven")
    return net.heals(alice, bob, witness=own[0], within=PROMISE if CONTROL else ONCE_EXPIRED)


main(scenario, [7, 7], **SHORT)
