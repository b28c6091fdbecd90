"""A gateway with --salvage that is in the middle of a file when its section loses its quorum."""

import json
import signal
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from rig import PROGRAM, Gateway, Node, identity, local, network, unread, until

letters: list[Any] = []  # what the gateway's webhook has had


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        letters.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()


def bytes_waiting_from(node: Node) -> int:
    sockets = subprocess.check_output(["ss", "-Htn", "state", "established", f"dst {node.host.ip}:7421"], text=True)
    return sum(int(line.split()[0]) for line in sockets.splitlines())


def lose_quorum(feeder_survives: bool, has_begun: bool = True) -> None:
    """Sends the gateway a file and a letter, and kills three of four nodes. It reads from the feeder."""
    nodes = network()
    identity("shop")
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 8000), Webhook).serve_forever, daemon=True).start()
    flags = ["--salvage", "--webhook", "http://127.0.0.1:8000/"]
    gateway = Gateway("shop", *flags).process
    local.must("send", "shop", "hello")
    assert until(30, lambda: letters and unread("shop") == 0)
    letters.clear()
    if not has_begun:
        gateway.terminate()
        gateway.wait()
    Path("scan").write_bytes(bytes(20_000_000))
    sender = local.spawn(Path("send.log"), PROGRAM, "send", "shop", "--file", "scan")
    assert until(30, lambda: unread("shop") > 20, 0)
    gateway.send_signal(signal.SIGSTOP)  # it falls behind, as on a slower line
    assert sender.wait() == 0
    local.must("send", "shop", "urgent")
    nodes.sort(key=bytes_waiting_from, reverse=feeder_survives)
    for node in nodes[1:]:
        node.kill()
    if has_begun:
        gateway.send_signal(signal.SIGCONT)
    else:
        local.spawn(Path("shop.log"), PROGRAM, "gateway", "shop", *flags)
