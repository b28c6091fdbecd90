"""The members of the key log's section lose each other, and later die. In the control they stay well.

The gateway must say so at /readyz (WA65), and in answer to a GET that is not to wait (HG106).
"""

from pathlib import Path

from rig import CONTROL, SMALL_SECTIONS, Gateway, each, found, hosts, identity, partition, run, say, start, until

OTHER = "d" * 32


def wrong_with(shop: Gateway, when: str, ready: int, unused: int) -> list[str]:
    """Lists the answers that are not as due, for the gateway's own identity and for the other."""

    def ask(*paths: str) -> list[int]:
        calls = [(path, token) for path in paths for token in (shop.token, OTHER)]
        return each(calls, lambda call: shop.request("GET", call[0], token=call[1]))

    wrong = []
    if not until(120, lambda: set(ask("/readyz")) == {ready}):
        wrong.append(f"{when} /readyz gives {ask('/readyz')}")
    statuses = ask(*(f"/v1/messages/unused{part}?wait=0" for part in ("", "/reply", "/confirmation")))
    if set(statuses) != {unused}:
        wrong.append(f"{when} an unused key gives {statuses}")
    for part in "?wait=0", "/receipt":
        if (status := shop.request("GET", f"/v1/messages/sent{part}")) != 200:
            wrong.append(f"{when} sent{part} gives {status}")
    say(when, wrong)
    return wrong


def show() -> str | None:
    nodes = hosts(8, routed=True)
    found(nodes, "", range(4), "89ab0123", **SMALL_SECTIONS)
    start(nodes, sections=("0", "1"))
    identity("shop", "0")
    device = identity("device", "1")
    Path("others").write_text(f"device {OTHER}\n")
    shop = Gateway("shop", "--others", "others")
    assert until(120, lambda: shop.post(device, "sent") == 200), "the first message is not delivered"
    wrong = wrong_with(shop, "at first", 200, 404)
    if CONTROL:
        return "; ".join(wrong)
    with partition(nodes[4:6], nodes[6:]):
        assert shop.post(device, "held", wait=0) == 202
        wrong += wrong_with(shop, "in the partition", 503, 503)
    assert until(120, lambda: shop.post(device, "held") == 200), "no mail moves after the partition"
    wrong += wrong_with(shop, "after the partition", 200, 404)
    for node in nodes[4:]:
        node.kill()
    return "; ".join(wrong + wrong_with(shop, "without the section", 503, 503))


run(show)
