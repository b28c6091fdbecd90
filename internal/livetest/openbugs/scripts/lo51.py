"""A sender is restored from a backup that was made during `send --receipt`, or in the control just after it.

Once the key has expired, the user runs the command that the next send prints.
"""

import re
import shlex
import shutil
import signal
import time
from pathlib import Path

from rig import CONTROL, IDENTITIES, PROGRAM, await_renewal, identity, local, network, run, until


def show() -> str | None:
    nodes = network(4, "--lifetime 60s --renewal 15s --skew 2s --batch 2s")
    await_renewal(nodes[0])
    identity("bob")
    identity("me")
    home = IDENTITIES / "me"
    send = local.spawn(Path("send.log"), PROGRAM, "send", "bob", "invoice", "--receipt", "receipt.json")
    if CONTROL:
        send.wait()
    else:
        assert until(20, lambda: "delivered" in Path("send.log").read_text(), 0.001)
    send.send_signal(signal.SIGSTOP)  # so that the copy is a snapshot
    shutil.copytree(home, "backup")
    send.send_signal(signal.SIGCONT)
    assert send.wait() == 0
    time.sleep(65)
    local.must("verify", "receipt.json")
    shutil.rmtree(home)
    shutil.copytree("backup", home)
    for command in re.findall(r"`lanternet (.*)`", local.report("send", "bob", "next").stderr):
        local.report(*shlex.split(command))
    code = local.report("verify", "receipt.json").returncode
    return f"the printed command has replaced a stamped receipt, and verify now exits with {code}" if code else None


run(show)
