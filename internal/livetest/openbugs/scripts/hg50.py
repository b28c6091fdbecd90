"""Each write and sync of one member's store takes two minutes. In the control it takes a millisecond."""

from pathlib import Path

from rig import CONTROL, PROGRAM, identity, local, network, run, until


def show() -> str | None:
    node = network()[3]
    identity("bob")
    log = Path("strace.log")
    files = [arg for file in (node.dir / "store").iterdir() for arg in ("-P", str(file))]
    delay = f"inject=write,pwrite64,fsync,fdatasync:delay_enter={'1ms' if CONTROL else '120s'}"
    local.spawn(log, "strace", "-f", "-p", str(node.process.pid), *files, "-e", delay)
    assert until(30, lambda: "attached" in log.read_text()), log.read_text()
    local.spawn(Path("send.log"), PROGRAM, "send", "bob", "hello")
    silent = until(30, lambda: not node.status().get("contact"))
    assert node.runs()
    return "a member whose disk has stalled does not answer status" if silent else None


run(show)
