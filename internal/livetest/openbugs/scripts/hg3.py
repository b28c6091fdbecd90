"""A section is cut off for longer than a key lives. Each operator then takes over half a renewal interval to sign.

In the control they sign at once.
"""

import time

from rig import (
    CONTROL,
    SHORT_KEYS,
    SMALL_SECTIONS,
    Gateway,
    found,
    hosts,
    identity,
    partition,
    run,
    start,
)


def show() -> str | None:
    nodes = hosts(8, routed=True)
    found(nodes, "--slots 0", range(4), "00008888", **SMALL_SECTIONS, **SHORT_KEYS)
    start(nodes, sections=["0", "1"])
    bob = identity("bob", "1")
    identity("shop", "0")
    shop = Gateway("shop")
    assert shop.post(bob, "before") == 200
    with partition(nodes[:4], nodes[4:]):
        shop.post(bob, "during", 0)
        time.sleep(56)
    assert shop.post(bob, "during", 10) == 202, "no rescue is needed"
    for anchor in nodes[:4] * 3:
        if "order taken" in anchor.rescue().stdout:
            assert shop.post(bob, "during") == 200, "the order has not helped"
            return None
        time.sleep(0 if CONTROL else 4.7)
    return None if shop.post(bob, "during") == 200 else "twelve signatures within the order's time make no order"


run(show)
