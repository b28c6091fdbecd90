"""A restore forks a key, and the intact disk returns after the next renewal. The operators choose a branch."""

import time

from rig import all_ready, drain, local, run, until
from rivals import restore_most


def show() -> str | None:
    most, holder = restore_most()
    time.sleep(45)
    holder.start()
    time.sleep(75)  # until the holder's key has expired

    def read() -> list[str]:
        return drain("bob", "--keep", "--timeout", "10s")

    if not holder.ready():
        for node in most[:3]:
            local.report("checkpoint", "--dir", node.dir, "--node", most[0].url, "--node", holder.url, "--yes")
    if until(75, lambda: holder.ready() and read() == ["1", "2"], 3):
        return None
    assert all_ready(most, 20), "the chosen branch does not serve"
    return f"after the checkpoint Bob reads {len(read())} of 2 messages with receipts"


run(show)
