"""Each write and sync of one member's store takes two minutes. In the control it takes a millisecond.

The member may not use io_uring, as in a container, since strace can delay only system calls.
TestANodeAnswersWhileItsDeviceStalls stalls the writes that go through a ring.
"""

import ctypes
import errno
import struct
from pathlib import Path

from rig import CONTROL, PROGRAM, identity, local, network, run, until


def forbid_rings() -> None:
    """Sets a seccomp filter that refuses io_uring_setup, which is call 425 everywhere."""
    load_number, if_equal, answer, refuse, allow = 0x20, 0x15, 0x06, 0x50000 | errno.EPERM, 0x7FFF0000
    steps = [(load_number, 0, 0, 0), (if_equal, 0, 1, 425), (answer, 0, 0, refuse), (answer, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, filter_mode = 22, 2
    assert ctypes.CDLL(None).prctl(set_seccomp, filter_mode, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def show() -> str | None:
    node = network()[3]
    node.stop()
    node.start(preexec_fn=forbid_rings)
    assert until(60, node.ready), "the member is not ready without a ring"
    identity("bob")
    log = Path("strace.log")
    files = [arg for file in (node.dir / "store").iterdir() for arg in ("-P", str(file))]
    delay = f"inject=write,pwrite64,fsync,fdatasync:delay_enter={'1ms' if CONTROL else '120s'}"
    local.spawn(log, "strace", "-f", "-p", str(node.process.pid), *files, "-e", delay)
    assert until(30, lambda: "attached" in log.read_text()), log.read_text()
    local.spawn(Path("send.log"), PROGRAM, "send", "bob", "hello")
    silent = until(30, lambda: not node.status().get("contact"))
    assert node.runs()
    assert "pwrite64(" in log.read_text(), "no write was delayed"
    return "a member whose disk has stalled does not answer status" if silent else None


run(show)
