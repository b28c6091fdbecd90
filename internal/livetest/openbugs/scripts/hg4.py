"""A shop posts two issues to 3,000 subscribers who have blocked it, and then to Bob. In the control nobody blocks."""

import json

from crowds import Crowd
from rig import CONTROL, Gateway, each, identity, local, network, run, say


def show() -> str | None:
    network()
    bob = identity("bob")
    crowd = Crowd(3000)
    sender = identity("shop")
    if not CONTROL:
        crowd.block(sender)
    crowd.gateway.process.kill()
    shop = Gateway("shop")
    for issue in range(2):
        posts = [{"key": f"n{issue}-{i}", "to": to, "text": "news"} for i, to in enumerate(crowd.identities)]
        batches = [json.dumps(posts[at : at + 1000]) for at in range(0, len(posts), 1000)]
        say("issue", issue, each(batches, lambda batch: shop.request("POST", "/v1/batches?wait=20", batch)))
    status = shop.post(bob, "invoice")
    local.must("send", "bob", "the network is healthy", "--as", "shop")
    return None if status == 200 else f"a message for an empty mailbox gets {status} after 30 s"


run(show)
