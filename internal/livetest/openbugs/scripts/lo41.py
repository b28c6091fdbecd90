"""Lost mail returns, with a letter that is also behind the gap. Bob acknowledges up to it. The control has no such."""

from gaps import bobs_section, bring_back, roll_back, work
from rig import CONTROL, Gateway, identity, run


def show() -> str | None:
    section = bobs_section()
    bob = identity("bob")
    alice = Gateway("alice")

    def send(letter: int, wait: int) -> bool:
        return alice.post(bob, str(letter), wait) == 200

    roll_back(section, send, overlap=not CONTROL)
    bring_back(section[0], send)
    read = work(7) + work(99)
    return None if read == [str(i) for i in range(1, 13)] else f"the worker got {len(read)} of 12 letters"


run(show)
