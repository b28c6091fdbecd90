"""Under load, a section loses two of its five members for good."""

import time
from collections.abc import Sequence

from rig import Node, await_renewal, each, run
from stricken import rescue_after


def fault(_: Sequence[Node], other: Sequence[Node]) -> None:
    await_renewal(other[0])
    each(other[-2:], Node.kill)
    time.sleep(60)


run(lambda: rescue_after(fault, "no-quorum"))
