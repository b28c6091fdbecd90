"""Four sections are cut in two for longer than a key lives, with two anchors on each side. Then all run `rescue`.

In the control three of the anchors are on one side.
"""

import time

from rig import (
    CONTROL,
    SHORT_KEYS,
    SMALL_SECTIONS,
    Gateway,
    each,
    found,
    hosts,
    identity,
    partition,
    run,
    start,
)

SECTIONS = ["00", "01", "10", "11"]


def show() -> str | None:
    nodes = hosts(16, routed=True)
    found(nodes, "--slots 0", [0, 1, 2, 4] if CONTROL else range(4), "048c" * 4, **SMALL_SECTIONS, **SHORT_KEYS)
    start(nodes, sections=SECTIONS)
    recipients = [identity(f"g{section}", section) for section in SECTIONS]
    gateways = [Gateway(f"g{section}") for section in SECTIONS]
    pairs = [(gateway, to) for gateway in gateways for to in recipients]

    def lacking(text: str, wait: int) -> int:
        return sum(each(pairs, lambda pair: pair[0].post(pair[1], text + pair[1], wait) != 200))

    assert not lacking("before", 30)
    sides = nodes[0::4] + nodes[1::4], nodes[2::4] + nodes[3::4]
    with partition(*sides):
        lacking("during", 0)
        time.sleep(55)
    assert lacking("during", 15), "no rescue is needed"
    for _ in range(2):
        for anchor in [node for node in nodes if (node.dir / "anchor.key").exists()]:
            anchor.rescue()
        if not (late := lacking("during", 35)):
            return None
    return f"after two rounds of rescue, {late} of 16 pairs of sections get no receipts"


run(show)
