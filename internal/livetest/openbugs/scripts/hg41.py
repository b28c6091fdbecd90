"""A section of five loses its stores, and is rescued. One member has an older backup. In the control all five have."""

import shutil
import time

from rig import (
    CONTROL,
    all_ready,
    await_renewal,
    found,
    hosts,
    identity,
    local,
    run,
    start,
)


def show() -> str | None:
    nodes = hosts(10)
    anchor, lost = nodes[0], nodes[1::2]
    init = "--dial-back 2s --batch 2s --lifetime 80s --renewal 25s --skew 10s"
    found(nodes, init, [0], "084c2a6e08", min_seats=5, split_seats=5, max_seats=10)
    start(nodes, sections=["0", "1"])
    identity("me", "0")
    for name in "bob", "carol", "dave":
        identity(name, "1")
    local.must("send", "bob", "in the backup")
    await_renewal(lost[0])
    saved = lost if CONTROL else lost[:1]
    for node in saved:
        node.stop()
        shutil.copytree(node.dir / "store", node.dir.with_suffix(".old"))
    for node in saved:
        node.start()
    all_ready(nodes, 20)
    local.must("send", "carol", "after the backup")
    await_renewal(lost[0])
    for node in lost:
        node.kill()
        shutil.rmtree(node.dir / "store")
    for node in saved:
        node.dir.with_suffix(".old").rename(node.dir / "store")
    for node in lost:
        node.start()
    time.sleep(50)

    def serves(seconds: float) -> bool:
        return all_ready(nodes, seconds) and local.report("send", "dave", "x", "--timeout", "30s").returncode == 0

    first = anchor.rescue()
    assert "older than its key" in first.stdout + first.stderr, "the cause is not state-lost"
    if serves(90):
        return None
    anchor.rescue()
    return None if serves(45) else "all five members are up, and two orders leave the section stopped"


run(show)
