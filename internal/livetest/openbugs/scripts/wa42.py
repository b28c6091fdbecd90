"""A section that is short of room forgets a stream that a running `recv` has read. In the control it has room."""

from pathlib import Path

from rig import CONTROL, PROGRAM, each, found, hosts, identity, local, run, start, unread, until


def show() -> str | None:
    nodes = hosts(4)
    found(nodes, "--slots 0", [0], batch="1s", lifetime="12s", renewal="4s", skew="1s", grace="2s")
    start(nodes, "--disk", "1GB" if CONTROL else "8MiB")
    local.must("keygen", "alice", "bob")
    log = Path("recv.log")
    local.must("recv", "bob", "--drain")
    local.spawn(log, PROGRAM, "recv", "bob")
    local.must("send", "bob", "--as", "alice", "--lines", stdin="1\n2\n3\n")
    assert until(30, lambda: unread("bob") == 0)
    identity("sink")
    names = [f"s{i}" for i in range(160)]
    local.must("keygen", *names)
    each(names, lambda name: local.must("send", "sink", "x", "--as", name), 8)
    local.must("recv", "sink", "--drain")
    local.must("send", "sink", "--as", "alice", "--lines", stdin=("x" * 60_000 + "\n") * 46)
    told = until(270, lambda: "never came here" in log.read_text())
    return "a reader that has missed nothing is told that it has" if told else None


run(show)
