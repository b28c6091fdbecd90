"""A sender with state waits for two answers while the only anchor is down. In the control another node is down."""

import json
from pathlib import Path

from rig import CONTROL, PROGRAM, drain, found, hosts, identity, local, run, start


def ask() -> int:
    args = ["send", "bob", "price?", "--confirm", "--await-reply", "--timeout", "30s"]
    asker = local.spawn(Path("asker.log"), PROGRAM, *args)
    letter = json.loads(local.must("recv", "bob", "--count", "1", "--json", "--timeout", "60s"))
    local.must("send", "me", "seventeen", "--as", "bob", "--answers", letter["id"])
    code = asker.wait()
    assert len(drain("me")) == 2, "the answers have not come"
    return code


def show() -> str | None:
    nodes = hosts(4)
    found(nodes, "--slots 0", [0])
    start(nodes)
    identity("bob")
    identity("me")
    local.must("mailbox", "bob", "--allow", "me")
    assert ask() == 0
    nodes[3 if CONTROL else 0].kill()
    if code := ask():
        return f"both answers are in the mailbox, and send exits with {code}"
    for node in nodes[1:3]:
        node.kill()
    said = local.report("await", "bob", "11" * 32, "--timeout", "1s").stderr
    return None if "it is not known" in said else "await answers for a mailbox that it cannot read"


run(show)
