"""A page has mail for 400 recipients in a paused section, and then uses its own section. The control has three."""

import json
import signal
import subprocess
from pathlib import Path

from rig import CONTROL, HERE, SMALL_SECTIONS, all_ready, found, hosts, identity, local, run, shell, start, until


def show() -> str | None:
    nodes = hosts(8)
    home = nodes[4]
    found(nodes, "--dial-back 2s --batch 1s", [0], "084c2a6e", **SMALL_SECTIONS)
    start(nodes, sections=["0", "1"])
    near = identity("near", "0")
    far = [identity(f"far{i}", "1") for i in range(3 if CONTROL else 400)]
    # A node with a certificate forwards the calls of a hosted page.
    subject = f"-subj /CN=test -addext subjectAltName=IP:{home.host.ip}"
    shell(f"openssl req -x509 -newkey rsa:2048 -nodes -out cert.pem -keyout key.pem {subject} 2>openssl.log")
    via = home.url.replace("http", "https")
    home.stop()
    home.start("--tls-cert", "cert.pem", "--tls-key", "key.pem", "--api-url", via)
    assert all_ready(nodes, 90)
    log = Path("page.log")
    page = local.spawn(log, "node", HERE / "hg20.mjs", via, near, *far, stdin=subprocess.PIPE)
    assert until(90, lambda: "ready\n" in log.read_text()), log.read_text()
    for node in nodes[1::2]:
        node.process.send_signal(signal.SIGSTOP)
    page.communicate(b"go\n")
    receipt, drained = json.loads(log.read_text().splitlines()[-1])
    local.must("send", near, "the section is healthy", "--as", "near")
    return (
        None if receipt == drained == "in time" else f"in a healthy section, a receipt: {receipt}; a drain: {drained}"
    )


run(show)
