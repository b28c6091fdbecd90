"""Two of five members get SIGTERM, ten seconds apart. In the control the first is evicted before the second stops."""

import time

from rig import CONTROL, identity, local, network, run, until


def show() -> str | None:
    nodes = network(5, "--slots 0")
    identity("bob")
    local.must("send", "bob", "before")
    nodes[4].process.terminate()
    time.sleep(10)
    if CONTROL:
        assert until(150, lambda: nodes[0].status().get("members") == 4, 2), "no eviction"
    nodes[3].process.terminate()
    time.sleep(10)
    if local.report("send", "bob", "after", "--timeout", "60s").returncode == 0:
        return None
    return f"SIGTERM has left {sum(node.runs() for node in nodes)} of 5 members, which give no receipt"


run(show)
