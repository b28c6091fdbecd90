"""A TypeScript client and a gateway are idle for longer than a key lives. Two anchors go down, and both send.

In the control the TypeScript client has sent every few seconds.
"""

import subprocess
import time
from pathlib import Path

from rig import (
    CONTROL,
    HERE,
    SHORT_KEYS,
    Gateway,
    Node,
    each,
    found,
    hosts,
    identity,
    local,
    run,
    start,
    until,
)


def show() -> str | None:
    nodes = hosts(12)
    found(nodes, "--slots 0", range(4), "08" * 6, **SHORT_KEYS, min_seats=4, split_seats=6)
    start(nodes, sections=["0", "1"])
    bob = identity("bob", "0")
    identity("shop", "1")
    shop = Gateway("shop")
    log = Path("client.log")
    client = local.spawn(log, "node", HERE / "hg19.mjs", bob, stdin=subprocess.PIPE, bufsize=0)

    def delivers(text: str) -> bool:
        assert client.stdin
        client.stdin.write(f"{text}\n".encode())
        return until(45, lambda: f"receipt {text}" in log.read_text())

    assert delivers("first"), log.read_text()
    assert shop.post(bob, "first") == 200
    for i in range(6):
        time.sleep(9)
        assert not CONTROL or delivers(f"tick{i}")
    each(nodes[:2], Node.kill)
    time.sleep(20)
    assert shop.post(bob, "second") == 200
    return None if delivers("second") else "the idle TypeScript client gets no receipt in 45 s"


run(show)
