"""A section accepts mail and renews its key during a cut, and loses power. Two of four return after that key's expiry.

The operator then orders a rescue. In the control the power fails before the renewal.
"""

import time

from rig import (
    CONTROL,
    SMALL_SECTIONS,
    Node,
    all_ready,
    await_renewal,
    drain,
    each,
    found,
    hosts,
    identity,
    local,
    partition,
    run,
    start,
    until,
)


def show() -> str | None:
    nodes = hosts(8, routed=True)
    destination, source = nodes[:4], nodes[4:]
    found(nodes, "--slots 0 --lifetime 60s --renewal 20s --skew 3s", [0], "8ace0246", **SMALL_SECTIONS)
    start(nodes, sections=["0", "1"])
    identity("alice", "0")
    identity("bob", "1")
    local.must("send", "bob", "one", "--as", "alice")
    await_renewal(source[0])
    with partition(source, destination):
        local.must("send", "bob", "two", "--as", "alice", "--accepted")
        if not CONTROL:
            await_renewal(source[0])
        time.sleep(7)
        each(source, Node.kill)
    time.sleep(63)
    for node in source[:2]:
        node.start()
    assert until(30, lambda: all(node.status() for node in source[:2])), "the survivors do not answer"
    if destination[0].rescue().returncode != 0:
        return "the operator can make no order"
    if until(60, lambda: drain("bob", "--keep") == ["one", "two"], 2):
        return None
    assert all(node.status()["held"] == 1 for node in source[:2]), "the survivors do not hold the message"
    assert all_ready(destination, 10)
    return "an accepted message has not arrived 60 s after the rescue of two of its holders"


run(show)
