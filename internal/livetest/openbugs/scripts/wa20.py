"""Three of four hosts lose store/ at once, and run again. In the control one of the three stays off."""

import shutil
import time

from rig import CONTROL, identity, local, network, run


def show() -> str | None:
    survivor, *others = network()
    identity("bob")
    local.must("send", "bob", "hello")
    for node in others:
        node.kill()
        shutil.rmtree(node.dir / "store")
    for node in others[:2] if CONTROL else others:
        node.start()
    time.sleep(60)
    if local.report("send", "bob", "again", "--timeout", "30s").returncode == 0:
        return None
    code = survivor.rescue("--dry-run").returncode
    return None if code == 7 else f"the section has stopped, and a dry run exits with {code}"


run(show)
