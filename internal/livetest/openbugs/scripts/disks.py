"""Small disks that can fill."""

import contextlib
from pathlib import Path

from rig import Node, shell


def give_disk(node: Node, megabytes: int) -> Path:
    """Puts a node that has no directory yet on a file system of its own, and returns where that is mounted."""
    disk = node.dir
    shell(f"mkdir {disk}; mount -t tmpfs -o size={megabytes}m none {disk}")
    node.dir = disk / "node"
    return disk


def fill(disk: Path) -> Path:
    """Takes all the room on a disk, and returns the file that has it."""
    filler = disk / "filler"
    with filler.open("ab", buffering=0) as out, contextlib.suppress(OSError):
        while True:
            out.write(bytes(1 << 20))
    return filler
