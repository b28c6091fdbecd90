"""Bob blocks a sender beside his `recv`, which is behind, and then drains. In the control `recv` has stopped first."""

import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, PROGRAM, local, network, run


def show() -> str | None:
    network()
    local.must("keygen", "bob", "spam")
    local.must("recv", "bob", "--drain")
    local.must("send", "bob", "--as", "spam", "--lines", stdin="spam\n" * 20)
    reader = local.spawn(Path("recv.log"), PROGRAM, "recv", "bob", stdout=subprocess.PIPE)  # which nobody reads
    time.sleep(5)
    if CONTROL:
        reader.send_signal(signal.SIGINT)
        reader.wait()
    local.must("mailbox", "bob", "--block", "spam")
    reader.send_signal(signal.SIGINT)
    reader.wait()
    code = local.report("recv", "bob", "--drain").returncode
    return f"the drain after a block on the same machine exits with {code}" if code else None


run(show)
