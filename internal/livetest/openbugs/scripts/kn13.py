"""The writer of a pipe into `send --lines` is killed within a line. In the control it has finished that line.

That looks like a file with no last newline, so all that was written must arrive, as it was written and in order.
"""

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
    return None if read == text.splitlines() else f"{text!r} arrives as {read}"


run(show)
