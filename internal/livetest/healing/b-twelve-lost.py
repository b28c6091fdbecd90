#!/usr/bin/env python3
"""(b), KN11. Twelve of 25 are lost for good, and the anchors survive. In the control eight are.
The section may take BOUND seconds, by default twice a key's life."""
from net import CONTROL, ONCE_EXPIRED, SHORT, main, say


def scenario(net):
    alice, bob = net.identity("alice", 0), net.identity("bob", 0)
    net.first_letter(alice, bob)
    lost = 8 if CONTROL else 12
    net.kill(net.all[-lost:])
    say(f"{lost} of 25 are lost for good")
    return net.heals(alice, bob, witness=5, within=ONCE_EXPIRED, refounded=not CONTROL)


main(scenario, [25], **SHORT)
