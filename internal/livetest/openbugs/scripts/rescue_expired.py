"""Under load, all nodes are off for longer than a key lives."""

import time
from collections.abc import Sequence

from rig import Node, each, run
from stricken import LIFETIME, rescue_after


def fault(one: Sequence[Node], other: Sequence[Node]) -> None:
    each([*one, *other], Node.kill)
    time.sleep(LIFETIME + 10)
    for node in [*one, *other]:
        node.start()


run(lambda: rescue_after(fault, "expired"))
