"""One of two sections is restored whole, to before a file of 32 MiB and another sender's letter.

Their source retains both. In the control the file has 8 MiB.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from rig import (
    CONTROL,
    SMALL_SECTIONS,
    Node,
    all_ready,
    each,
    found,
    hosts,
    identity,
    local,
    run,
    shell,
    start,
    unread,
    until,
)


def show() -> str | None:
    nodes = hosts(8)
    found(nodes, "--slots 0 --batch 1s", range(4), "00008888", **SMALL_SECTIONS)
    start(nodes, sections=["0", "1"])
    section = nodes[4:]
    identity("alice", "0")
    identity("dave", "0")
    identity("bob", "1")
    local.must("send", "bob", "1", "--as", "alice")
    each(section, lambda node: node.process.send_signal(signal.SIGSTOP))
    each(section, lambda node: shell(f"cp -a --sparse=always {node.dir} {node.dir}.old"))
    each(section, lambda node: node.process.send_signal(signal.SIGCONT))
    Path("file").write_bytes(os.urandom((8 if CONTROL else 32) << 20))
    local.must("send", "bob", "--file", "file", "--as", "alice", "--timeout", "3m")
    local.must("send", "bob", "after", "--as", "dave")
    time.sleep(45)  # until the neighbour holds later counters
    before = unread("bob")
    each(section, Node.kill)
    for node in section:
        shutil.rmtree(node.dir)
        node.dir.with_suffix(".old").rename(node.dir)
    each(section, Node.start)
    assert all_ready(section, 60), "the restored section does not serve"
    back = until(90, lambda: unread("bob") == before, 3)
    return None if back else f"{unread('bob')} of {before} messages are back"


run(show)
