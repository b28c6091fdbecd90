"""One of two sections is restored whole, to before a message with a receipt. One of its five members starts late.

In the control the nodes keep their disks.
"""

import shutil
import signal
import time

from rig import (
    CONTROL,
    SMALL_SECTIONS,
    Node,
    drain,
    each,
    found,
    hosts,
    identity,
    local,
    run,
    shell,
    start,
    until,
)


def show() -> str | None:
    nodes = hosts(9)
    found(nodes, "--slots 0 --batch 1s", range(4), "000088888", **SMALL_SECTIONS)
    start(nodes, sections=["0", "1"])
    *most, last = section = nodes[4:]
    identity("alice", "0")
    identity("bob", "1")
    local.must("send", "bob", "1", "--as", "alice")
    each(section, lambda node: node.process.send_signal(signal.SIGSTOP))
    each(section, lambda node: shell(f"cp -a --sparse=always {node.dir} {node.dir}.old"))
    each(section, lambda node: node.process.send_signal(signal.SIGCONT))
    local.must("send", "bob", "2", "--as", "alice")
    time.sleep(45)  # until the neighbour holds later counters
    each(section, Node.kill)
    for node in [] if CONTROL else section:
        shutil.rmtree(node.dir)
        node.dir.with_suffix(".old").rename(node.dir)
    each(most, Node.start)
    early = local.report("recv", "bob", "--drain", "--keep", "--bare", "--timeout", "15s")
    if early.returncode == 0 and early.stdout.split() != ["1", "2"]:
        return "a drain is complete without a message that a member which is down may hold"
    last.start()
    if until(90, lambda: drain("bob", "--keep", "--timeout", "10s") == ["1", "2"], 2):
        return None
    return "the message that its source has delivered does not return"


run(show)
