"""Every node gets a new address. One starts, and is the others' --seed. In the control that one keeps its address."""

from rig import CONTROL, Host, all_ready, network, run, until


def show() -> str | None:
    first, *others = nodes = network(10)
    for node in nodes:
        node.stop()
    for node in others if CONTROL else nodes:
        node.host = Host()
    first.start()
    assert until(30, lambda: first.status().get("contact"))
    seed = first.status()["contact"]
    for node in others:
        node.start("--seed", seed)
    if all_ready(nodes, 45):
        return None
    return f"45 s after their start with --seed, {sum(node.ready() for node in nodes)} of 10 nodes are ready"


run(show)
