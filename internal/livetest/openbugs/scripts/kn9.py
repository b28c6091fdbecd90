"""A trial network grows. Its founder is evicted, and its whole directory is restored from when it was alone.

In the control the founder keeps its directory.
"""

import shutil

from rig import CONTROL, NETWORK_FILE, Node, all_ready, join, local, run, until


def show() -> str | None:
    founder = Node()
    local.must("network", "init", "ours", "--trial", "--slots", "0", "--batch", "1s", *founder.place)
    shutil.copy(founder.dir / "network.json", NETWORK_FILE)
    founder.start()
    assert all_ready([founder], 30)
    founder.stop()
    backup = shutil.copytree(founder.dir, founder.dir.with_suffix(".old"))
    founder.start()
    others = [join() for _ in range(4)]
    assert until(90, lambda: all(node.status().get("members") == 5 for node in others)), "the network has not grown"
    assert all_ready(others, 30)
    founder.kill()
    assert until(120, lambda: others[0].status().get("members") == 4), "the founder is not evicted"
    if not CONTROL:
        shutil.rmtree(founder.dir)
        backup.rename(founder.dir)
    founder.start()
    serving = []

    def serves() -> bool:
        status = founder.status()
        if status.get("ready"):
            serving.append(status["members"])
        return bool(serving)

    if not until(120, serves):
        return "the founder does not come back"
    return "the founder serves as a network of its own" if serving == [1] else None


run(show)
