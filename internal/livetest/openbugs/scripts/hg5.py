"""Unread files fill four small disks, and are then read and acknowledged. In the control the disks never fill."""

import os
import time
from pathlib import Path

from disks import give_disk
from rig import CONTROL, PROGRAM, Process, found, hosts, identity, local, run, start, until


def show() -> str | None:
    nodes = hosts(4)
    for node in nodes:
        give_disk(node, 600 if CONTROL else 200)
    found(nodes, "--slots 0")
    start(nodes)
    identity("bob")
    local.must("recv", "bob", "--drain")

    def full() -> int:
        return sum("disk has no room" in node.readyz()[1] for node in nodes)

    def crawls(sender: Process) -> bool:
        """Waits for a sender, and ends one that a full member lets through too slowly to fill the others."""
        while not until(30, lambda: sender.poll() is not None, 0.05):
            if full():
                sender.terminate()
                sender.wait()
                return True
        return False

    for name in range(18 if CONTROL else 99):
        Path("file").write_bytes(os.urandom(6 << 20))
        args = ["send", "bob", "--file", "file", "--name", str(name), "--timeout", "5s"]
        sender = local.spawn(Path("send.log"), PROGRAM, *args)
        if crawls(sender) or (sender.returncode and full() > 1):
            break
    time.sleep(50)
    local.must("recv", "bob", "--drain", "--into", "in")
    return None if until(35, lambda: not full()) else f"35 s after the mail was read, {full()} of 4 have no room"


run(show)
