"""A member crashes as it does at any fatal error of Go's, such as a lack of memory. In the control it is killed."""

import os
import signal

import service
from rig import CONTROL, network, run


def show() -> str | None:
    os.environ.update(service.environment())
    node = network()[3]
    node.stop(signal.SIGKILL if CONTROL else signal.SIGABRT)
    status = node.process.returncode
    return None if service.restarts(status) else f"a crashed node exits with {status}, which the unit never restarts"


run(show)
