"""One anchor is down and another restarts while a newcomer applies. In the control the second stays down too."""

import time

from rig import CONTROL, all_ready, join, network, run, until


def show() -> str | None:
    nodes = network(7, "--dial-back 8s --batch 2s --skew 5s")
    restarted, down = nodes[2:4]
    assert until(60, lambda: all("got a ticket" in node.log.read_text() for node in nodes)), "no tickets at all"
    time.sleep(30)  # until every anchor has heard from all the others
    down.kill()
    restarted.stop()
    if not CONTROL:
        restarted.start()
    newcomer = join()
    time.sleep(85)
    down.start()
    if CONTROL:
        restarted.start()
    assert all_ready(nodes, 60), "the anchors are not back"
    assert until(60, join().ready), "a later newcomer cannot join either"
    return (
        None
        if until(45, newcomer.ready)
        else f"a node that never had a ticket says: {newcomer.status().get('verdict')}"
    )


run(show)
