"""A node and a gateway log into a pipe, with SIGPIPE ignored as under systemd. Its reader ends, but for the control."""

import subprocess
from pathlib import Path

from rig import CONTROL, Gateway, identity, join, local, network, run, until


def show() -> str | None:
    node = network(4, "--slots 0")[3]
    identity("carol")
    shipper = local.spawn(Path("shipped.log"), "cat", stdin=subprocess.PIPE)
    node.stop()
    node.start(stdout=shipper.stdin, stderr=shipper.stdin, restore_signals=False)
    assert until(60, node.ready)
    gateway = Gateway("carol", "--webhook", "http://127.0.0.1:8000/down", stderr=shipper.stdin, restore_signals=False)
    if not CONTROL:
        shipper.kill()
        shipper.wait()
    # A webhook that is down and a newcomer are logged at the default level.
    local.must("send", "carol", "hello")
    join()
    both = {"node": node.process, "gateway": gateway.process}
    until(30, lambda: all(process.poll() is not None for process in both.values()))
    return ", ".join(f"the {name} ended with {p.returncode}" for name, p in both.items() if p.poll() is not None)


run(show)
