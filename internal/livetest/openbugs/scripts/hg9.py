"""A drain on an uplink of 256 kbit/s meets 1,000 streams of a sender, in a section of 25. The control has two."""

from crowds import fill_mailbox
from rig import CONTROL, Host, identity, local, network, run

MESSAGES = 1000


def show() -> str | None:
    network(25, "--slots 0", routed=True)
    fill_mailbox(identity("bob"), MESSAGES, 2 if CONTROL else MESSAGES, one_sender=True)
    line = Host(routed=True)
    line.throttle("2mbit", "256kbit")
    slow = line.call("recv", "bob", "--drain", "--keep", "--json")
    assert len(local.must("recv", "bob", "--drain", "--keep").splitlines()) == MESSAGES, "the section is not healthy"
    unchecked = slow.stdout.count('"unchecked":true')
    if slow.returncode == unchecked == 0 and slow.stdout.count('"from"') == MESSAGES:
        return None
    return f"in a healthy section a drain exits with {slow.returncode}, and {unchecked} letters are unchecked"


run(show)
