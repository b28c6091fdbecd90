"""Bob deletes the last letter of a stream at his gateway. In the control that stream has no gap."""

import contextlib
import json
import socket
import time

from gaps import bobs_section, by_command, roll_back
from rig import CONTROL, Gateway, run


def events(gateway: Gateway) -> list[str]:
    """Returns the IDs that a new event stream brings."""
    data = b""
    with socket.create_connection((gateway.host.ip, 7423), 3) as connection, contextlib.suppress(TimeoutError):
        headers = f"Host: {gateway.address}\r\nAuthorization: Bearer {gateway.token}"
        connection.sendall(f"GET /v1/mail HTTP/1.0\r\n{headers}\r\n\r\n".encode())
        while more := connection.recv(65536):
            data += more
    return [json.loads(line[5:])["id"] for line in data.splitlines() if line.startswith(b"data:")]


def show() -> str | None:
    roll_back(bobs_section(), by_command, gap=not CONTROL)
    gateway = Gateway("bob")
    time.sleep(3)
    ids = events(gateway)
    assert len(ids) == 4
    assert gateway.request("DELETE", f"/v1/mail/{ids[-1]}") == 204
    again = events(gateway)
    return f"{len(again)} letters come again after the DELETE" if again else None


run(show)
