"""A revision is published through a node that waits for its ticket, or in the control through a member."""

import time

from rig import CONTROL, NETWORK_FILE, join, local, network, run, until


def show() -> str | None:
    nodes = network(4, "--dial-back 30s --batch 2s")
    newcomer = join()
    time.sleep(5)
    local.must("network", "revise", "--network", NETWORK_FILE, "--slots", "4")
    local.must("network", "sign", "revision.json", "--key", "offline.key", "--yes")
    door = nodes[0] if CONTROL else newcomer
    if local.report("network", "publish", "revision.json", "--node", door.url).returncode:
        return None  # a refusal is an honest answer
    if until(150, lambda: all(node.status().get("revision") == 2 for node in nodes) and newcomer.ready()):
        return None
    local.report("status", "--node", newcomer.url)
    revisions = [node.status().get("revision") for node in nodes]
    return f"150 s after publish, the members have revisions {revisions}, and the newcomer says {newcomer.readyz()}"


run(show)
