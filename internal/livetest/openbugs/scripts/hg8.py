"""`recv` catches up with 800 streams on an uplink of 256 kbit/s. In the control the messages are in one stream."""

import time
from pathlib import Path

from crowds import fill_mailbox
from rig import (
    CONTROL,
    PROGRAM,
    Host,
    identity,
    local,
    network,
    run,
    unread,
    until,
)

MESSAGES = 800


def show() -> str | None:
    network(4, "--slots 0", routed=True)
    fill_mailbox(identity("bob"), MESSAGES, 1 if CONTROL else MESSAGES, one_sender=True)
    line = Host(routed=True)
    line.throttle("2mbit", "256kbit")
    out = Path("out")
    reader = line.spawn(out, PROGRAM, "recv", "bob", "--json")
    assert until(120, lambda: out.read_text().count('"from"') == MESSAGES)
    time.sleep(40)  # several times what the line needs for the acknowledgements
    local.must("send", "bob", "last")
    if until(45, lambda: unread("bob") == 0, 2):
        return None
    assert reader.poll() is None, "recv has ended"
    return f"85 s after recv printed the backlog, the mailbox holds {unread('bob')}"


run(show)
