"""The writer of a pipe into `send` is killed within its message. In the control it has finished that."""

import subprocess
from pathlib import Path

from rig import CONTROL, PROGRAM, drain, identity, local, network, run


def show() -> str | None:
    network()
    identity("bob")
    text = "pay 3000" if CONTROL else "pay 30"
    writer = subprocess.Popen(["sh", "-c", 'printf %s "$0"; kill -KILL $$', text], stdout=subprocess.PIPE)
    local.spawn(Path("send.log"), PROGRAM, "send", "bob", stdin=writer.stdout).wait()
    read = drain("bob")
    return None if read == ["pay 3000"] * CONTROL else f"half a message arrives: {read}"


run(show)
