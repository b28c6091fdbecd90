"""A router drops the packets of a gateway's open connections, and passes new ones. In the control it drops none."""

import re
import subprocess

from rig import CONTROL, Gateway, identity, network, run, shell


def show() -> str | None:
    network(4, "--slots 0", routed=True)
    bob = identity("bob")
    identity("shop")
    shop = Gateway("shop", routed=True)
    host = shop.host
    for i in range(5):
        assert shop.post(bob, f"before{i}") == 200
    sockets = subprocess.check_output([*host.inside, "ss", "-Htn", "state", "established", "dport = :7421"], text=True)
    for port in [] if CONTROL else re.findall(rf"{host.ip}:(\d+)", sockets):
        shell(f"ip rule add from {host.ip} ipproto tcp sport {port} blackhole")
        shell(f"ip rule add to {host.ip} ipproto tcp dport {port} blackhole")
    host.must("send", bob, "new connections work")
    status = shop.post(bob, "after")
    return None if status == 200 else f"the gateway's next post has {status} after 30 s"


run(show)
