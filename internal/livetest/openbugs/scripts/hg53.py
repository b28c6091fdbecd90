"""An earlier release's note of a receipt that is still to be written is cut short. In the control it is whole."""

import os

from rig import CONTROL, IDENTITIES, identity, local, network, run


def show() -> str | None:
    network()
    identity("bob")
    local.must("send", "bob", "first")
    (state,) = IDENTITIES.glob("me/send-*")
    record = state / "receipts" / "1.json"
    record.parent.mkdir()
    record.write_text('{"File": "/dev/null/receipt.json", "Number": 1, "Content": "Zmlyc3Q="}')
    if not CONTROL:
        os.truncate(record, 50)
    sends = [local.report("send", "bob", str(i)) for i in range(5)]
    if any(send.returncode and str(record.parents[1]) not in send.stderr for send in sends):
        return f"sends exit with {[send.returncode for send in sends]}, and name neither the file nor its directory"
    return None


run(show)
