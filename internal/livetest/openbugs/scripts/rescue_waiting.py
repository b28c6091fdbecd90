"""Under load, all members of a section but one lose their stores."""

import shutil
import time
from collections.abc import Sequence

from rig import Node, await_renewal, each, run
from stricken import rescue_after


def fault(_: Sequence[Node], other: Sequence[Node]) -> None:
    await_renewal(other[0])
    other[-1].kill()
    time.sleep(10)  # Every receipt now needs the survivor, which so comes to hold all the mail.
    each(other[1:-1], Node.kill)
    for node in other[1:]:
        shutil.rmtree(node.dir / "store")
        node.start()


run(lambda: rescue_after(fault, "waiting"))
