"""A running `recv` has read 2,200 streams, and subscribes again at 256 kbit/s. In the control it has read one."""

import time
from pathlib import Path

from crowds import fill_mailbox
from rig import (
    CONTROL,
    PROGRAM,
    Host,
    forget,
    identity,
    local,
    network,
    run,
    unread,
    until,
)

MESSAGES = 2200


def show() -> str | None:
    network(4, "--slots 0", routed=True)
    bob = identity("bob")
    line = Host(routed=True)
    out = Path("out")
    reader = line.spawn(out, PROGRAM, "recv", "bob", "--json")
    fill_mailbox(bob, MESSAGES, 1 if CONTROL else MESSAGES)
    assert until(60, lambda: out.read_text().count('"from"') == MESSAGES)
    assert until(60, lambda: unread("bob") == 0)
    line.throttle("256kbit", "256kbit")

    def arrives(text: str) -> bool:
        local.must("send", "bob", text)
        forget("me")
        return until(45, lambda: f'"{text}"' in out.read_text())

    # A sender's second stream has the reader subscribe again, sooner than the expiry of its pass does.
    for text in "first", "second", "third":
        if not arrives(text):
            assert reader.poll() is None, "recv has ended"
            return "a running recv has not printed a message 45 s after its receipt"
        time.sleep(3)
    return None


run(show)
