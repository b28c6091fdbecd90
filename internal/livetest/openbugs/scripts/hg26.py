"""Four senders each send a file of 64 MiB to a recipient who is away. In the control each file has 63 MiB."""

import os
import time
from pathlib import Path

from rig import CONTROL, PROGRAM, local, network, now, run, unread


def show() -> str | None:
    network()
    names = ["s1", "s2", "s3", "s4"]
    local.must("keygen", "bob", *names)
    Path("big").write_bytes(os.urandom((63 if CONTROL else 64) << 20))
    args = ["send", "bob", "--file", "big", "--timeout", "20m"]
    senders = [local.spawn(Path(f"{name}.log"), PROGRAM, *args, "--as", name) for name in names]
    parts, changed = 0, now()
    while any(sender.poll() is None for sender in senders) and now() - changed < 30:
        time.sleep(5)
        if (waiting := unread("bob")) != parts:
            parts, changed = waiting, now()
    assert parts > 7900, f"the files have stalled at {parts} parts, far from the mailbox's limit"
    receipts = sum(sender.poll() == 0 for sender in senders)
    return None if receipts == 4 else f"{receipts} of 4 files have receipts"


run(show)
