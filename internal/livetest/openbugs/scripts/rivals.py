"""A restore that forks a key."""

import shutil
import time

from rig import CONTROL, Node, all_ready, identity, local, network, until


def generation(node: Node) -> int:
    return int(node.status().get("generation", 0))


def back_up(most: list[Node], holder: Node) -> None:
    for node in most:
        node.stop()
        shutil.copytree(node.dir, node.dir.with_suffix(".old"))
    for node in most:
        node.start()
    assert all_ready([*most, holder], 30)


def restore_most() -> tuple[list[Node], Node]:
    """Restores four of five hosts while the fifth, which alone holds message 2, is off. The four make a new key.

    In the control the backups are from after the last handover, so nothing forks.
    """
    *most, holder = nodes = network(5, "--dial-back 5s --batch 2s --lifetime 80s --renewal 25s --skew 10s")
    identity("bob")
    local.must("send", "bob", "1")
    if not CONTROL:
        back_up(most, holder)
    assert until(60, lambda: all(generation(node) == 1 for node in nodes)), "no renewal"
    time.sleep(1)
    if CONTROL:
        back_up(most, holder)
    local.must("send", "bob", "2")
    time.sleep(1)
    for node in nodes:
        node.stop()
    for node in most:
        shutil.rmtree(node.dir)
        node.dir.with_suffix(".old").rename(node.dir)
        node.start()
    assert until(60, lambda: generation(most[0]) > 0), "the restored members make no key"
    return most, holder
