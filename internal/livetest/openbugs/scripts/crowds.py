"""Many senders, or many streams."""

import shutil
import time
from pathlib import Path

from rig import IDENTITIES, Gateway, Host, each, identity, local


def fill_mailbox(to: str, messages: int, streams: int, one_sender: bool = False) -> None:
    """Sends the messages in so many streams. Each is from a new identity, or from one identity that has no state."""
    identity("me")
    machines = [Host(routed=True) for _ in range(6)]

    def send(i: int) -> None:
        host, home = machines[i % len(machines)], Path(f"sender{i}")
        home.mkdir()
        if one_sender:
            shutil.copytree(IDENTITIES / "me", home / "me")
        result = host.call("send", to, "--lines", "--identities", home, stdin=f"order {i}\n" * (messages // streams))
        while result.returncode in (3, 8):  # saved, and not yet delivered
            time.sleep(0.5)
            result = host.call("send", "--resume", "--identities", home)
        assert result.returncode == 0, result.stderr
        shutil.rmtree(home)

    each(range(streams), send, 4)


class Crowd:
    """Many identities behind one gateway."""

    def __init__(self, size: int) -> None:
        names = [f"c{i}" for i in range(size)]
        self.identities = [word for word in local.must("keygen", *names).split() if word.startswith("lnt1")]
        self.tokens = [f"{i:032}" for i in range(size)]
        Path("others").write_text("".join(f"{name} {token}\n" for name, token in zip(names, self.tokens, strict=True)))
        identity("crowd")
        self.gateway = Gateway("crowd", "--others", "others")

    def request(self, method: str, path: str, body: str = "", key: str = "") -> set[int]:
        """Makes a request as each identity, and returns the statuses."""
        return set(each(self.tokens, lambda token: self.gateway.request(method, path, body, token, key)))

    def block(self, sender: str) -> None:
        assert self.request("PUT", f"/v1/senders/{sender}/block") == {204}
