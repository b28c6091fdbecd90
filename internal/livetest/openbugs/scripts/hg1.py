"""Two of four anchors, among seven members, are off until their last key has expired. In the control only one is."""

import time

from rig import CONTROL, all_ready, drain, identity, local, network, run


def show() -> str | None:
    nodes = network(7, "--dial-back 5s --batch 2s --lifetime 80s --renewal 25s --skew 10s")
    identity("bob")
    local.must("send", "bob", "hello")
    away = nodes[: 1 if CONTROL else 2]
    for node in away:
        node.stop()
    time.sleep(95)
    for node in away:
        node.start()
    if not all_ready(nodes, 45):
        for node in nodes[:4]:
            node.rescue()
    if all_ready(nodes, 45) and drain("bob") == ["hello"]:
        return None
    return f"all four anchors ran the rescue, and one that was away says: {away[0].status().get('verdict')}"


run(show)
