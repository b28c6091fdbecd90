"""Two of four anchors are down for a while as examples/invoices sends. In the control all are up."""

from pathlib import Path

from rig import CONTROL, NETWORK_FILE, PROGRAM, Arg, local, network, run, shell, until


def show() -> str | None:
    nodes = network(7, "--slots 0")
    invoices: list[Arg] = [PROGRAM.with_name("invoices"), "-network", NETWORK_FILE]
    shell("mkdir in out; echo one >out/1.pdf")
    log = Path("receive.log")
    supplier = Path("supplier.log")
    assert local.spawn(supplier, *invoices, "identity", "out").wait() == 0
    local.spawn(log, *invoices, "receive", "in", supplier.read_text().split()[0])
    assert until(60, lambda: "\n" in log.read_text())
    send: list[Arg] = [*invoices, "send", "out", log.read_text().split()[0]]
    assert local.spawn(Path("send.log"), *send).wait() == 0, Path("send.log").read_text()
    absent = [] if CONTROL else nodes[:2]
    for node in absent:
        node.kill()
    shell("echo two >out/2.pdf")
    sender = local.spawn(Path("send.log"), *send)
    until(25, lambda: sender.poll() is not None)
    for node in absent:
        node.start()
    assert sender.wait() == 0, Path("send.log").read_text()
    verdict = local.report("verify", "out/2.pdf.receipt")
    assert verdict.returncode == 0
    return None if "recorded by" in verdict.stdout else "the example has left a receipt without a stamp"


run(show)
