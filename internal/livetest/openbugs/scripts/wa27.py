"""A TypeScript reader aborts at its fifth message, while 500 more wait. In the control none does."""

import subprocess

from rig import CONTROL, HERE, network, run


def show() -> str | None:
    network()
    late = int(subprocess.check_output(["node", HERE / "wa27.mjs", "5" if CONTROL else "505"]))
    return f"receive yields {late} messages after the abort" if late > 1 else None


run(show)
