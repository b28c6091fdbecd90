"""A gateway salvages a file of which it has fetched the start. In the control it had fetched none."""

from outage import letters, lose_quorum
from rig import CONTROL, run, until


def show() -> str | None:
    lose_quorum(feeder_survives=False, has_begun=not CONTROL)
    assert until(90, lambda: letters), "nothing was salvaged"
    return "the file is handed out as incomplete" if letters[0].get("incomplete") else None


run(show)
