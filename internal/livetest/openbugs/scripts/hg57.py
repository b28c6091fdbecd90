"""The only anchor is off, and section 01 is down. Healthy 00 and 11 have not written to each other for a key's life.

In the control the anchor stays on. With --all-up section 01 does.
"""

import sys
import time

from rig import CONTROL, SHORT_KEYS, SMALL_SECTIONS, Node, drain, each, found, hosts, identity, local, run, start, until


def show() -> str | None:
    nodes = hosts(17)
    found(nodes, "--slots 0", [0], "8888800004444cccc", **SMALL_SECTIONS, **SHORT_KEYS)
    start(nodes, sections=["00", "01", "10", "11"])
    identity("alice", "00")
    identity("bob", "11")
    identity("carol", "10")
    local.must("send", "bob", "one", "--as", "alice")
    assert drain("bob") == ["one"]
    each(nodes[:1] * (not CONTROL) + nodes[9:13] * ("--all-up" not in sys.argv), Node.kill)
    for _ in range(6):  # the clients keep up with their own sections
        time.sleep(9)
        local.must("send", "carol", "probe", "--as", "alice")
        local.must("recv", "bob", "--drain")
    local.must("send", "bob", "two", "--as", "alice", "--accepted")
    if until(70, lambda: "two" in local.must("recv", "bob", "--drain"), 2):
        return None
    return "accepted mail between two healthy sections has not arrived after 70 s"


run(show)
