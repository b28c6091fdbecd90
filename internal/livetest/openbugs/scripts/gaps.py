"""Bob's section is restored from snapshots that lack letters 4 to 6. Letter 7 gets its receipt behind that gap."""

import json
import re
import signal
import time
from collections.abc import Callable

from rig import SMALL_SECTIONS, Gateway, Node, all_ready, drain, found, hosts, identity, local, shell, start, until, web

Send = Callable[[int, int], bool]  # sends a letter, and says whether it has its receipt within so many seconds
_sent: set[int] = set()


def by_command(letter: int, wait: int) -> bool:
    args = ["--resume"] if letter in _sent else ["bob", str(letter)]
    _sent.add(letter)
    return local.call("send", *args, "--as", "alice", "--timeout", f"{wait}s").returncode == 0


def bobs_section() -> list[Node]:
    nodes = hosts(10)
    found(nodes, "--batch 5s", [0], "084c2a6e08", **SMALL_SECTIONS)
    start(nodes, sections=["0", "1"])
    identity("alice", "0")
    identity("bob", "1")
    return nodes[1::2]


def roll_back(section: list[Node], send: Send, gap: bool = True, overlap: bool = False) -> None:
    """With an overlap, the first member had stored letter 7 before the crash."""
    assert all(send(i, 30) for i in (1, 2, 3))
    time.sleep(1)
    for node in section:
        node.process.send_signal(signal.SIGSTOP)
    for node in section:
        shell(f"cp -a {node.dir} {node.dir}.old")
    for node in section:
        node.process.send_signal(signal.SIGCONT)
    assert not gap or all(send(i, 30) for i in (4, 5, 6))
    time.sleep(1)
    for node in section[1:]:
        node.kill()
    if overlap:
        send(7, 20)
    section[0].kill()
    for node in section:
        shell(f"mv {node.dir} {node.dir}.new; mv {node.dir}.old {node.dir}")
        node.start()
    assert all_ready(section, 60)
    assert until(180, lambda: send(7, 60)), "letter 7 has no receipt"


def bring_back(holder: Node, send: Send) -> None:
    """Returns a member's newer disk, and then sends letters 8 to 12."""
    holder.kill()
    shell(f"rm -r {holder.dir}; mv {holder.dir}.new {holder.dir}")
    holder.start()
    assert until(240, lambda: "6" in drain("bob", "--keep"), 3), "the lost mail has not come back"
    time.sleep(20)
    assert all(send(i, 30) for i in range(8, 13))


def work(most: int) -> list[str]:
    """Acknowledges letters by leases, at a gateway that then stops cleanly."""
    gateway = Gateway("bob", "--leases")
    texts: list[str] = []
    time.sleep(4)
    while len(texts) < most:
        body = web("POST", gateway.address, "/v1/leases?wait=5", "", {"Authorization": f"Bearer {gateway.token}"})[1]
        if not (leases := json.loads(body)):
            break
        texts += re.findall(r'"text": ?"(\d+)"', body)
        assert gateway.request("DELETE", f"/v1/leases/{leases[0]['lease']}") == 204
    time.sleep(1)
    gateway.process.terminate()
    gateway.process.wait()
    return texts
