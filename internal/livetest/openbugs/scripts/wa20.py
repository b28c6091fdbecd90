"""Three of four hosts lose store/ at once, and run again. In the control one of the three stays off."""

import shutil
import time

from rig import CONTROL, drain, identity, local, network, run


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
    if (code := survivor.rescue("--dry-run").returncode) != 7:
        return f"the section has stopped, and a dry run exits with {code}"
    for node in [survivor, *others[:2]]:
        node.rescue()
    if local.report("send", "bob", "after", "--timeout", "90s").returncode != 0:
        return "the order has not helped"
    return None if "hello" in drain("bob") else "the survivor's mail is gone"


run(show)
