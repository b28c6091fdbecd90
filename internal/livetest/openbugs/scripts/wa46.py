"""Bob acknowledges mail that only a returned holder has. In the control no letter is also behind the gap."""

from gaps import bobs_section, bring_back, by_command, roll_back, work
from rig import CONTROL, drain, run, until


def show() -> str | None:
    section = bobs_section()
    roll_back(section, by_command, overlap=not CONTROL)
    bring_back(section[0], by_command)
    read = set(work(7))
    gone = until(20, lambda: not read & set(drain("bob", "--keep")), 3)
    return None if gone else "acknowledged letters are still served"


run(show)
