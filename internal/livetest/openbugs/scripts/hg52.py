"""The disk fills during `network init`. Its operator makes room, and runs it again. The control has room at once."""

from disks import give_disk
from rig import CONTROL, Node, all_ready, local, run, shell


def show() -> str | None:
    node = Node()
    disk = give_disk(node, 1000)
    if not CONTROL:
        shell(f"mount -o remount,size=16k none {disk}")
        assert local.report("network", "init", "ours", "--trial", *node.place).returncode
        shell(f"mount -o remount,size=1000m none {disk}")
    code = local.report("network", "init", "ours", "--trial", *node.place).returncode
    node.start()
    return None if all_ready([node], 30) else f"init exits with {code}, and the node says {node.readyz()}"


run(show)
