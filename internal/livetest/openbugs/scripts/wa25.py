"""Two of four disks fill. Their nodes are stopped, get room, and start. In the control they get room as they run."""

from disks import fill, give_disk
from rig import CONTROL, all_ready, found, hosts, run, start, until


def show() -> str | None:
    nodes = hosts(4)
    disks = [give_disk(node, 160) for node in nodes[:2]]
    found(nodes, "--slots 0")
    start(nodes)
    fillers = [fill(disk) for disk in disks]
    assert until(60, lambda: not any(node.ready() for node in nodes)), "the full disks were not noticed"
    restarted = [] if CONTROL else nodes[:2]
    for node in restarted:
        node.stop()
    for filler in fillers:
        filler.unlink()
    for node in restarted:
        node.start()
    return None if all_ready(nodes, 35) else f"35 s after the freeing, a healthy member says {nodes[3].readyz()}"


run(show)
