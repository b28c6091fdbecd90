#!/usr/bin/env python3
"""(c), BJ6. Nine of 25 lose power for ten seconds. Four come back with their disks, so 20 are up and a quorum is 17.
In the control five come back."""
import time
from net import CONTROL, ONCE_EXPIRED, PROMISE, SHORT, main, say


def scenario(net):
    alice, bob = net.identity("alice", 0), net.identity("bob", 0)
    net.first_letter(alice, bob)
    off = net.all[-9:]
    net.kill(off)
    time.sleep(10)
    back = off[:5 if CONTROL else 4]
    net.start(back)
    say(f"nine lost power, and {len(back)} are back: {16 + len(back)} of 25 are up")
    return net.heals(alice, bob, witness=back[0], within=PROMISE if CONTROL else ONCE_EXPIRED, refounded=not CONTROL)


main(scenario, [25], **SHORT)
