"""In a network of several sections, one node after another is restored from its node.key at a new address.

In the control it has its old address.
"""

import shutil
import time

from rig import CONTROL, NETWORK_FILE, Host, all_ready, found, hosts, join, local, run, start, until


def show() -> str | None:
    founders = hosts(4)
    anchor = founders[0]
    found(founders, "--dial-back 2s --batch 2s", [0], "084c", min_seats=4, split_seats=4, max_seats=8)
    start(founders)
    joined = [join() for _ in range(16)]
    assert all_ready(founders + joined, 120)
    assert until(60, lambda: anchor.status().get("section") != "*"), "the network has not split"
    local.must("network", "revise", "--network", NETWORK_FILE, "--dial-back", "4h")  # the default
    local.must("network", "sign", "revision.json", "--key", "offline.key", "--yes")
    local.must("network", "publish", "revision.json", "--node", anchor.url)
    time.sleep(30)
    for node in joined:
        node.kill()
        backup = (node.dir / "node.key").rename("node.key")
        shutil.rmtree(node.dir)
        node.dir.mkdir()
        backup.rename(node.dir / "node.key")
        if not CONTROL:
            node.host = Host()
        node.start("--network", anchor.dir / "network.json")
        if not until(75, node.ready):
            return f"75 s after its restore, a node says: {node.status().get('verdict')}"
    return None


run(show)
