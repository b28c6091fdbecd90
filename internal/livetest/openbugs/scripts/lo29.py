"""Two rival revisions keep different anchors, and each side makes a receipt. They are cured as the manual says."""

from collections.abc import Sequence
from pathlib import Path

from rig import Node, all_ready, identity, local, network, run, until


def file_of(side: Sequence[Node]) -> Path:
    return side[0].dir / "network.json"


def draft(name: str, side: Sequence[Node], removed: Sequence[Node] = (), added: Sequence[Node] = ()) -> None:
    flags = [f"--remove={node.host.ip}:7420" for node in removed]
    flags += ["--anchor=" + local.must("network", "contact", *node.place, "--anchor") for node in added]
    local.must("network", "revise", "--network", file_of(side), "--file", name, *flags)
    local.must("network", "sign", name, "--key", "offline.key", "--yes")


def publish_alone(name: str, side: Sequence[Node]) -> None:
    for node in side:
        node.start()
        assert until(60, node.status)
        local.must("network", "publish", name, "--node", node.url)
        node.stop()


def audit(side: Sequence[Node], command: str) -> str | None:
    for receipt in sorted(Path().glob("*.receipt")):
        if code := local.report(command, receipt, "--network", file_of(side)).returncode:
            return f"with {file_of(side)}, {command} exits with {code} on {receipt}"
    return None


def show() -> str | None:
    nodes = network(4, "--slots 0")
    kept, dropped = nodes[:2], nodes[2:]
    sides = {"kept": kept, "dropped": dropped}
    identity("bob")

    def send(name: str, side: Sequence[Node]) -> None:
        identity(name)
        place = ["--network", str(file_of(side)), "--node", side[0].url]
        local.must("send", "bob", "x", "--as", name, "--receipt", f"{name}.receipt", *place)

    def cure(name: str, number: int) -> bool:
        local.must("network", "publish", name, "--node", dropped[0].url)
        assert until(60, lambda: all(node.status().get("revision") == number for node in nodes))
        return until(60, lambda: local.report("network", "stamps", "--network", file_of(dropped)).returncode == 0, 2)

    send("first", kept)
    for name, side in sides.items():  # so the two seal different heads
        send(f"before-{name}", side)
        draft(f"{name}.json", side, removed=[node for node in nodes if node not in side])
    for node in nodes:
        node.stop()
    for name, side in sides.items():
        publish_alone(f"{name}.json", side)
    for node in nodes:
        node.start()
    assert all_ready(nodes, 120)
    for name, side in sides.items():
        send(name, side)
    draft("third.json", dropped)
    if not cure("third.json", 3):
        return "network stamps fails after the first step of the cure"
    draft("fourth.json", dropped, removed=dropped, added=kept)
    if not cure("fourth.json", 4):
        return "network stamps fails after the second step of the cure"
    if wrong := audit(dropped, "verify") or audit(kept, "verify"):
        return wrong
    for node in dropped:
        node.stop()
        node.start("--network", file_of(kept))
    assert all_ready(nodes, 120)
    return audit(kept, "stamp") or audit(kept, "verify")


run(show)
