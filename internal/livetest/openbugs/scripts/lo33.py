"""A gateway sends while an anchor is being removed with --overlap 0s. The control has the default overlap."""

import re
import time
from pathlib import Path

from rig import CONTROL, NETWORK_FILE, Gateway, await_renewal, identity, local, network, run, until, web


def show() -> str | None:
    nodes = network(5, "--lifetime 90s --renewal 15s --skew 2s --batch 2s")
    file = nodes[0].dir / "network.json"
    await_renewal(nodes[0])
    bob = identity("bob")
    identity("shop")
    shop = Gateway("shop")

    def verify(key: str) -> int:
        status, receipt = web(
            "GET", shop.address, f"/v1/messages/{key}/receipt", headers={"Authorization": f"Bearer {shop.token}"}
        )
        assert status == 200, receipt
        Path("receipt.json").write_text(receipt)
        return local.report("verify", "receipt.json", "--network", file).returncode

    assert shop.post(bob, "before") == 200
    time.sleep(5)
    stolen = min(re.findall(r'"signer": "(\w+)"', NETWORK_FILE.read_text()))
    local.must("network", "revise", "--network", file, "--remove", stolen, *([] if CONTROL else ["--overlap", "0s"]))
    assert shop.post(bob, "meanwhile") == 200
    time.sleep(6)
    local.must("network", "sign", "revision.json", "--key", "offline.key", "--yes")
    local.must("network", "publish", "revision.json", "--node", nodes[0].url)
    assert until(60, lambda: all(node.status().get("revision") == 2 for node in nodes)), "the revision has not spread"
    for i in range(10):  # until the receipt's key has expired
        assert shop.post(bob, f"after{i}") == 200
        time.sleep(10)
    assert verify("before") == 0
    code = verify("meanwhile")
    return f"the gateway ran throughout, and verify exits with {code} for its receipt" if code else None


run(show)
