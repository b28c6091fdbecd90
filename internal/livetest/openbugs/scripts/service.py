"""What systemd does under deploy/lanternet.service, by systemd.service(5). Systemd itself is not run."""

import signal

from rig import CHECKOUT


def setting(name: str) -> list[str]:
    lines = (CHECKOUT / "deploy/lanternet.service").read_text().replace('"', "").splitlines()
    return [word for line in lines if line.startswith(f"{name}=") for word in line.partition("=")[2].split()]


def environment() -> dict[str, str]:
    return dict(pair.split("=", 1) for pair in setting("Environment"))


def restarts(status: int) -> bool:
    """Reports whether a node is started again after an exit status, which is negative for a signal."""
    name = str(status) if status >= 0 else signal.Signals(-status).name
    if name in setting("RestartPreventExitStatus"):
        return False
    clean = name in ["0", "SIGHUP", "SIGINT", "SIGTERM", "SIGPIPE", *setting("SuccessExitStatus")]
    return setting("Restart") == ["always"] or (setting("Restart") == ["on-failure"] and not clean)
