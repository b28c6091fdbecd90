"""A network's first stamps come after the draft that replaces its only anchor. In the control one comes before.

That anchor is down when the draft is published. Its operator starts it again only if `network stamps` fails.
"""

import shutil
import time

from rig import CONTROL, NETWORK_FILE, Node, found, hosts, identity, local, now, run, start, until


def show() -> str | None:
    nodes = hosts(4)
    old, new = nodes[0], Node()
    found(nodes, "--dial-back 5s --batch 2s", [0])
    start(nodes)
    contact = local.must("network", "contact", *new.place, "--anchor")
    new.start("--network", NETWORK_FILE)
    identity("bob")
    assert until(90, new.ready)
    if CONTROL:
        local.must("send", "bob", "x", "--receipt", "early.json")
    change = ["--anchor", contact, "--remove", f"{old.host.ip}:7420", "--overlap", "50s"]
    local.must("network", "revise", "--network", NETWORK_FILE, *change)
    drafted = now()
    local.must("network", "sign", "revision.json", "--key", "offline.key", "--yes")
    local.must("send", "bob", "x", "--receipt", "receipt.json")
    old.stop()
    local.must("network", "publish", "revision.json", "--node", new.url)
    assert until(30, lambda: all(node.status().get("revision") == 2 for node in [*nodes[1:], new]))
    shutil.copy(new.dir / "network.json", NETWORK_FILE)
    if copied := local.report("network", "stamps").returncode:
        old.start()
        assert until(30, lambda: local.call("network", "stamps").returncode == 0)
        old.stop()
    time.sleep(max(0, drafted + 52 - now()))
    local.report("stamp", "receipt.json")
    code = local.report("verify", "receipt.json").returncode
    return f"network stamps exited with {copied}, and verify now exits with {code}" if code else None


run(show)
