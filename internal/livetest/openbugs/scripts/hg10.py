"""Three of seven members die, and the section is rescued under a running gateway. In the control only two die."""

import time

from rig import CONTROL, Gateway, all_ready, identity, local, network, run


def show() -> str | None:
    nodes = network(7, "--lifetime 80s --renewal 25s --skew 10s")
    bob = identity("bob")
    identity("shop")
    shop = Gateway("shop")
    assert shop.post(bob, "first") == 200
    left = 5 if CONTROL else 4
    for node in nodes[left:]:
        node.kill()
    time.sleep(60)
    if not CONTROL:
        codes = [node.rescue().returncode for node in nodes[:3]]
        assert codes[-1] == 0, "no order"
    assert all_ready(nodes[:left], 120), "the section has not come back"
    local.must("send", "bob", "the section serves")
    for i in range(300):
        if (status := shop.post(bob, f"order-{i}", 45)) != 200:
            local.must("send", "bob", "the same identity", "--as", "shop")
            return f"after {i} messages the gateway answers {status}, while send gets receipts"
    return None


run(show)
