"""A member meets one disk error as it starts. In the control that is at a read of network.json."""

import os
from pathlib import Path

import service
from rig import CONTROL, network, run, until


def show() -> str | None:
    os.environ.update(service.environment())
    node = network()[3]
    down = []
    for call, name in [("read", "network.json")] if CONTROL else [("fsync", "store"), ("read", "endpoint.toml")]:
        node.stop()
        fault = ["-e", f"trace={call}", "-e", f"inject={call}:error=EIO:when=1"]
        node.start(under=["strace", "-D", "-f", "-o", "trace", "-P", node.dir / name, *fault])
        until(60, lambda: not node.runs() or node.ready())
        assert until(10, lambda: "INJECTED" in Path("trace").read_text()), "no error was injected"
        if node.runs():
            continue
        if not service.restarts(node.process.returncode):
            down.append(f"a {call} of {name}")
        node.start()
        assert until(60, node.ready), "the next start fails too"
    return f"the unit leaves the node down after one error at {' or '.join(down)}" if down else None


run(show)
