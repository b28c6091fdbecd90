"""A shop's tills, with slow disks, each send a first letter to a customer who is reading. So does the shop's gateway.

Nothing fails, and all happens within 30 s. In the control the gateway has written to those customers before.
"""

import json
import shutil
import time
from pathlib import Path

from rig import CONTROL, IDENTITIES, PROGRAM, Gateway, each, identity, local, network, now, run, say

TILLS = range(12)
SLOW_DISK = "strace -f -o /dev/null --seccomp-bpf -e fdatasync -e inject=fdatasync:delay_enter=200ms"


def show() -> str | None:
    network()
    identity("shop")
    local.must("send", "shop", "hello", "--as", "shop")
    for till in TILLS:
        shutil.copytree(IDENTITIES / "shop", f"till{till}/shop")
    customers = [identity(f"customer{till}") for till in TILLS]
    gateway = Gateway("shop")
    assert not CONTROL or all(gateway.post(customers[till], f"first-{till}") == 200 for till in TILLS)

    def is_late(till: int) -> bool:
        log, flags = Path(f"recv{till}.log"), ["--as", "shop", "--identities", f"till{till}"]
        reader = local.spawn(log, PROGRAM, "recv", f"customer{till}", "--count", "2", "--json", "--timeout", "25s")
        time.sleep(2)
        send = [PROGRAM, "send", customers[till], "by till", *flags]
        sender = local.spawn(Path("send.log"), *SLOW_DISK.split(), *map(str, send))
        time.sleep(0.25 * till)
        assert gateway.post(customers[till], f"post-{till}") == 200 and sender.wait() == 0 and reader.wait() == 0
        return any(json.loads(line).get("late") for line in log.read_text().splitlines() if line.startswith("{"))

    began = now()
    late = sum(each(TILLS, is_late))
    say(f"all was written and read within {now() - began:.0f} s")
    return f"{late} of {len(TILLS)} letters are marked as late" if late else None


run(show)
