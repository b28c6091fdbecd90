"""A sender is snapshotted while a letter waits. That and one file of 9 MB are delivered, and the snapshot is restored.

In the control the file has 7 MB.
"""

import shutil
import signal
import time
from pathlib import Path

from rig import CONTROL, IDENTITIES, PROGRAM, drain, each, local, network, run


def show() -> str | None:
    nodes = network()
    local.must("keygen", "bob", "me")
    local.must("send", "bob", "one")
    each(nodes[2:], lambda node: node.process.send_signal(signal.SIGSTOP))
    sender = local.spawn(Path("send.log"), PROGRAM, "send", "bob", "two")
    time.sleep(6)
    sender.send_signal(signal.SIGSTOP)
    shutil.copytree(IDENTITIES / "me", "snapshot")
    sender.send_signal(signal.SIGCONT)
    each(nodes[2:], lambda node: node.process.send_signal(signal.SIGCONT))
    assert sender.wait() == 0
    Path("scan").write_bytes(bytes(7_000_000 if CONTROL else 9_000_000))
    local.must("send", "bob", "--file", "scan")
    shutil.rmtree(IDENTITIES / "me")
    shutil.copytree("snapshot", IDENTITIES / "me")
    result = local.report("send", "--resume")
    assert "1 message from before" in result.stderr and drain("bob").count("two") == 1
    code = result.returncode
    return f"after one later file, a delivered letter ends with exit {code}" if code else None


run(show)
