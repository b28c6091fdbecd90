"""Under load, two sections are cut apart for longer than a key lives."""

import time
from collections.abc import Sequence

from rig import Node, partition, run
from stricken import LIFETIME, rescue_after


def fault(one: Sequence[Node], other: Sequence[Node]) -> None:
    with partition(one, other):
        time.sleep(LIFETIME + 10)


run(lambda: rescue_after(fault, "untrusted"))
