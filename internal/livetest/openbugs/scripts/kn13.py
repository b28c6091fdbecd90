"""The writer of a pipe into `send --lines` is killed within a line. In the control it has finished that line."""

import subprocess
from pathlib import Path

from rig import CONTROL, PROGRAM, drain, identity, local, network, run


def show() -> str | None:
    network()
    identity("bob")
    text = "pay 1000\npay 3000\n" if CONTROL else "pay 1000\npay 30"
    writer = subprocess.Popen(["sh", "-c", 'printf %s "$0"; kill -KILL $$', text], stdout=subprocess.PIPE)
    local.spawn(Path("send.log"), PROGRAM, "send", "bob", "--lines", stdin=writer.stdout).wait()
    read = drain("bob")
    assert read[0] == "pay 1000"
    return "half a line is delivered as a message" if "pay 30" in read else None


run(show)
