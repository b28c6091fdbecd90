"""A backlog fills a gateway's key log in a network of four sections. The gateway is killed, and deletes all its keys.

In the control the network has one section.
"""

import json
import secrets
import time

from rig import CONTROL, SMALL_SECTIONS, Gateway, each, found, hosts, identity, network, now, run, start, until, web


def post_batch(gateway: Gateway, to: str) -> list[str]:
    """Returns the keys that the gateway has taken."""
    keys = [secrets.token_hex(95) for _ in range(1000)]
    body = json.dumps([{"key": key, "to": to, "text": "x"} for key in keys])
    headers = {"Authorization": f"Bearer {gateway.token}"}
    status, answer = web("POST", gateway.address, "/v1/batches?wait=0", body, headers)
    assert status == 200, answer
    return [key for key, result in zip(keys, json.loads(answer), strict=True) if result["status"] in (200, 202)]


def show() -> str | None:
    if CONTROL:
        network(4, "--slots 0", "--mailbox", "600KiB")
    else:
        nodes = hosts(16)
        found(nodes, "--slots 0", range(4), "048c" * 4, **SMALL_SECTIONS)
        start(nodes, "--mailbox", "600KiB", sections=["00", "01", "10", "11"])
    identity("shop")
    recipients = [identity(f"bob{i}") for i in range(3)]
    first = Gateway("shop")
    assert first.post(recipients[0], "before") == 200
    left = {key for keys in each(recipients, lambda to: post_batch(first, to)) for key in keys}
    time.sleep(4)
    first.process.kill()
    first.process.wait()
    shop = Gateway("shop", probe="/livez")
    end = now() + 120

    def delete(key: str) -> None:
        if now() < end and shop.request("DELETE", f"/v1/messages/{key}") == 204:
            left.remove(key)

    while left and now() < end:
        time.sleep(2)
        each(list(left), delete, 32)
    if left:
        return f"{len(left)} keys cannot be deleted"
    return None if until(60, lambda: shop.post(recipients[0], "after") == 200) else "a new key is refused"


run(show)
