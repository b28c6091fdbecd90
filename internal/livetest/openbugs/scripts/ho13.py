"""A restore forks a key, and the member with the intact disk returns before the next renewal."""

import re
import time

from rig import all_ready, forget, local, run
from rivals import restore_most


def show() -> str | None:
    most, holder = restore_most()
    anchor = most[0]
    wrong = []
    time.sleep(2)
    holder.start()
    time.sleep(35)

    def serves() -> bool:
        forget("me")
        return local.report("send", "bob", "x", "--timeout", "8s").returncode == 0

    logs = "".join(node.log.read_text() for node in [*most, holder])
    if len(set(re.findall(r'"new section key" key=(\*/1/\w+)', logs))) > 1 and "fork" not in logs:
        wrong.append("members hold rival keys, and none reports a fork")
    if serves():
        return "; ".join(wrong)
    if anchor.rescue("--dry-run").returncode == 0:
        wrong.append("the section has stopped, and a dry run exits with 0")
    time.sleep(55)
    checkpoint = ["checkpoint", "--node", anchor.url]
    for command in [*checkpoint, "--node", holder.url], checkpoint, None, [*checkpoint, "--few"], None:
        signed = [local.report(*command, "--dir", node.dir, "--yes") if command else node.rescue() for node in most[:3]]
        if signed[-1].returncode == 0 and all_ready(most, 45) and serves():
            return "; ".join(wrong)
    return "; ".join([*wrong, "neither checkpoint nor rescue revives the section"])


run(show)
