"""A reader is held up with two streams of each sender parked. Their mail is discarded, but for the control."""

import re
import subprocess
import time
from pathlib import Path

from rig import CONTROL, PROGRAM, forget, local, network, run


def send(name: str, number: int) -> None:
    forget(name)
    local.must("send", "bob", f"{name} {number}", "--as", name)


def show() -> str | None:
    network()
    names = [f"a{i}" for i in range(8)]
    local.must("keygen", "bob", *names)
    local.must("recv", "bob", "--drain")
    for name in names:
        send(name, 1)
        send(name, 2)
    local.must("send", "bob", "--lines", stdin=("x" * 40_000 + "\n") * 4)  # fills the reader's pipe
    reader = local.spawn(Path("recv.log"), PROGRAM, "recv", "bob", "--json", "--drain", stdout=subprocess.PIPE)
    time.sleep(2)
    for name in [] if CONTROL else names:
        local.must("mailbox", "bob", "--discard", name)
    for name in names:
        send(name, 3)
    out = reader.communicate()[0].decode()
    orders = [re.findall(rf'"{name} (\d)"', out) for name in names]
    assert any(orders), "nothing was read"
    return f"read out of order: {orders}" if any(order != sorted(order) for order in orders) else None


run(show)
