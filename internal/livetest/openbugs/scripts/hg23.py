"""1,500 strangers block Bob, and ask him for confirmations. Then Alice asks for one. In the control nobody blocks."""

from pathlib import Path

from crowds import Crowd
from rig import CONTROL, PROGRAM, drain, identity, local, network, run, until


def show() -> str | None:
    network()
    bob = identity("bob")
    identity("alice")
    crowd = Crowd(1500)
    if not CONTROL:
        crowd.block(bob)
    for key in "first", "second":
        assert crowd.request("POST", f"/v1/messages?to={bob}&confirm=true&wait=60", "please confirm", key) == {200}
        local.must("recv", "bob", "--drain", "--confirm-all")
    crowd.gateway.process.kill()
    alice = local.spawn(
        Path("alice.log"), PROGRAM, "send", "bob", "honest", "--as", "alice", "--confirm", "--timeout", "40s"
    )
    assert until(20, lambda: "honest" in drain("bob", "--confirm-all")), "Alice's letter has not come"
    code = alice.wait()
    return f"Alice's letter was read, and her send --confirm exits with {code}" if code else None


run(show)
