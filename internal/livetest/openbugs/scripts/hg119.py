"""Three of six members are killed, and a reader follows its mailbox. The control kills one."""

from rig import CONTROL, Node, each, found, hosts, identity, local, run, start


def show() -> str | None:
    nodes = hosts(6)
    found(nodes, "--slots 0")
    start(nodes)
    identity("bob")
    local.must("recv", "bob", "--drain")
    local.must("send", "bob", "hello")
    each(nodes[5 if CONTROL else 3 :], Node.kill)
    if "hello" in local.call("recv", "bob", "--count", "1", "--timeout", "60s").stdout:
        return None
    if "hello" not in local.call("recv", "bob", "--drain", "--timeout", "120s").stdout:
        return "not even a drain gets the letter"
    return "only a drain gets the letter"


run(show)
