"""One-off senders crowd Bob's section, and he then allows a friend. In the control he has never listed a device."""

import shutil
from pathlib import Path

from rig import CONTROL, Result, identity, local, network, run


def send(home: str) -> Result:
    Path(home).mkdir(exist_ok=True)
    return local.call("send", identity("bob"), "--identities", home, "--timeout", "10s", stdin="x" * 5800)


def show() -> str | None:
    network(4, "", "--disk", "8MiB")
    identity("bob")
    friend = local.must("keygen", "--identities", "friend")
    if not CONTROL:
        local.must("recv", "bob", "--drain")
    senders = 0
    while not (last := send(f"sender{senders}")).returncode:
        shutil.rmtree(f"sender{senders}")
        senders += 1
    assert senders > 400, last.stderr
    allowed = local.report("mailbox", "bob", "--allow", friend, "--timeout", "35s").returncode
    sent = send("friend").returncode
    return f"--allow exits with {allowed}, and the friend's send with {sent}" if allowed or sent else None


run(show)
