"""Two sections of five lose power. Two machines of one never return, and the operators order its rescue at once.

In the control only those two machines lose power.
"""

from rig import CONTROL, Node, all_ready, await_renewal, each, found, hosts, identity, local, run, start, until


def show() -> str | None:
    nodes = hosts(10)
    init = "--slots 0 --batch 2s --lifetime 80s --renewal 14s --skew 2s"
    found(nodes, init, range(4), "084c2a6e08", min_seats=4, split_seats=5, max_seats=10)
    start(nodes, sections=["0", "1"])
    survivors, lost, healthy = nodes[0:6:2], nodes[6::2], nodes[1::2]
    identity("alice", "1")
    identity("bob", "1")
    local.must("send", "bob", "first", "--as", "alice")
    await_renewal(survivors[0])  # so the healthy section's key is hardly the younger
    each(lost if CONTROL else nodes, Node.kill)
    each([] if CONTROL else survivors + healthy, Node.start)
    assert all_ready(healthy, 30), "the healthy section does not serve"
    assert until(60, lambda: all("no new key" in str(n.status()["warnings"]) for n in healthy)), "status is silent"
    assert until(60, lambda: "no-quorum" in nodes[0].rescue("--dry-run").stdout, 5), "no section is stopped"
    stopped_at = survivors[0].status()["generation"]
    assert any(anchor.rescue().returncode == 0 for anchor in nodes[:4]), "no order"
    assert until(150, lambda: survivors[0].status()["generation"] > stopped_at), "no refounding"

    def delivers() -> bool:
        return local.report("send", "bob", "last", "--as", "alice", "--timeout", "15s").returncode == 0

    if until(45, delivers, 5):
        return None
    expired = "section 1: expired" in nodes[0].rescue("--dry-run").stdout
    return "the healthy section has expired" if expired else "the healthy section delivers nothing"


run(show)
