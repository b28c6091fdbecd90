"""Bob lists the mail of 300 senders on a downlink of 256 kbit/s, in a section of 22. The control has one sender."""

from crowds import fill_mailbox
from rig import CONTROL, Host, identity, network, run, shell


def show() -> str | None:
    nodes = network(22, "--slots 0", routed=True)
    fill_mailbox(identity("bob"), 300, 1 if CONTROL else 300)
    line = Host(routed=True)
    line.must("mailbox", "bob")
    for node in nodes:
        shell(f"ip -n {node.host.name} link set eth0 gso_max_segs 1")  # packets of a real line's size
    line.throttle("256kbit", "100mbit")
    code = line.report("mailbox", "bob", "--timeout", "90s").returncode
    return f"mailbox exits with {code} on the slow line" if code else None


run(show)
