"""Two sections of five, with two anchors each, whose gateways send all through a fault and its rescue."""

import threading
from collections.abc import Callable, Sequence

from rig import Gateway, Node, all_ready, drain, found, hosts, identity, say, start, until

LIFETIME = 80
SECTIONS = ["0", "1"]


class Sender:
    """Posts numbered messages from one gateway to one reader, until it is stopped."""

    def __init__(self, gateway: Gateway, reader: str, section: str) -> None:
        self.gateway, self.reader, self.to = gateway, reader, identity(reader, section)
        self.sent = [f"{reader}-0"]
        assert gateway.post(self.to, self.sent[0], 60) == 200
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.send, daemon=True)
        self.thread.start()

    def send(self) -> None:
        taken = True
        while not self.stopped.wait(0.5):
            if taken:
                self.sent.append(f"{self.reader}-{len(self.sent)}")
            taken = self.gateway.post(self.to, self.sent[-1], 0) in (200, 202)

    def finish(self) -> str | None:
        self.stopped.set()
        self.thread.join()
        if not until(90, lambda: self.gateway.post(self.to, self.sent[-1], 10) == 200):
            return f"{self.sent[-1]} has no receipt"
        if (read := drain(self.reader)) != self.sent:
            return f"{self.reader} was sent {len(self.sent)} messages, and reads {read}"
        say(self.reader, "reads", len(read), "messages, once and in order")
        return None


def rescue_after(fault: Callable[[Sequence[Node], Sequence[Node]], None], cause: str) -> str | None:
    """The fault gets the members of each section, anchors first. The operators then follow the manual once."""
    nodes = hosts(10, routed=True)
    init = f"--slots 0 --batch 2s --lifetime {LIFETIME}s --renewal 25s --skew 5s"
    found(nodes, init, range(4), "084c2a6e08", min_seats=5, split_seats=5, max_seats=10)
    start(nodes, sections=SECTIONS)
    senders = []
    for home in SECTIONS:
        identity(f"shop{home}", home)
        gateway = Gateway(f"shop{home}")
        senders += [Sender(gateway, f"from{home}to{section}", section) for section in SECTIONS]
    fault(nodes[0::2], nodes[1::2])
    if not until(60, lambda: cause in nodes[0].rescue("--dry-run").stdout, 5):
        return f"a dry run does not find the cause {cause}"
    if not any(anchor.rescue().returncode == 0 for anchor in nodes[:4]):
        return "four operators make no order"
    if not all_ready([node for node in nodes if node.runs()], 120):
        return "the sections have not come back"
    if wrong := [verdict for sender in senders if (verdict := sender.finish())]:
        return "; ".join(wrong)
    return None if until(60, lambda: nodes[0].rescue("--dry-run").returncode == 0, 5) else "a dry run still fails"
