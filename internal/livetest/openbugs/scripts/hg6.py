"""Each node is behind a TCP relay. The relays' open connections hang, and new ones work. In the control they end."""

import contextlib
import socket
import threading
import time

from rig import CONTROL, Gateway, each, found, hosts, identity, run, start

opened: list[socket.socket] = []
hung: set[socket.socket] = set()


def hang_up(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def copy(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if source in hung:
                return  # the kernel goes on acknowledging, until its buffer is full
            sink.sendall(data)
    hang_up(source)
    hang_up(sink)


def relay(listener: socket.socket, ip: str) -> None:
    while True:
        outer = listener.accept()[0]
        try:
            inner = socket.create_connection((ip, 7430))
        except OSError:
            outer.close()
            continue
        opened.extend([outer, inner])
        for ends in (outer, inner), (inner, outer):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def show() -> str | None:
    nodes = hosts(4)
    found(nodes, "--slots 0")
    for node in nodes:
        ip = node.host.ip
        node.flags = ["--listen", f"{ip}:7430"]
        threading.Thread(target=relay, args=(socket.create_server((ip, 7420)), ip), daemon=True).start()
    start(nodes)
    bob = identity("bob")
    identity("shop")
    shop = Gateway("shop")
    assert shop.post(bob, "before") == 200
    time.sleep(16)  # until the losers of simultaneous dials are closed
    each(list(opened), hang_up if CONTROL else hung.add)
    return None if shop.post(bob, "after", 45) == 200 else "no receipt in 45 s, though new connections work"


run(show)
