"""The member that a gateway with --salvage reads from is the only one that survives. In the control another is."""

from outage import letters, lose_quorum
from rig import CONTROL, local, run, until


def show() -> str | None:
    lose_quorum(feeder_survives=not CONTROL)
    if until(90, lambda: len(letters) >= 2):
        return None
    assert "urgent" in local.call("recv", "shop", "--keep", "--salvage", "--count", "2", "--timeout", "90s").stdout
    return "the gateway has salvaged nothing in 90 s, though a new reader can"


run(show)
