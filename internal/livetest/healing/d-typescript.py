#!/usr/bin/env python3
"""TypeScript clients with stores send across two sections, before a night without power and after it.
Section 0 is then revived. Section 1 has lost three of seven, and is refounded."""
import os, subprocess, time
from net import ONCE_EXPIRED, SHORT, SetUpFailed, main, say

CLIENTS = os.path.join(os.path.dirname(os.path.abspath(__file__)), "clients.mjs")


def exchange(net, step):
    done = subprocess.run(["node", CLIENTS, step], cwd=net.home, text=True, capture_output=True, timeout=ONCE_EXPIRED)
    say(f"the clients exit with {done.returncode} {step} the night: {done.stdout}{done.stderr}".strip())
    return done.returncode == 0


def scenario(net):
    if not exchange(net, "before"):
        raise SetUpFailed("the first letter")
    net.kill(net.all)
    time.sleep(110)
    net.start(net.all[:-3])
    return exchange(net, "after")


main(scenario, [7, 7], **SHORT)
