#!/usr/bin/env python3
"""A fleet of devices that report to a pool of workers and answer commands, all through one gateway.

Its files are in the current directory. docs/guide.md shows how to run it.
"""

import argparse
import json
import logging
import os
import queue
import resource
import secrets
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import device
import service
from api import Gateway, GatewayError

TOKEN, OTHERS = Path("token"), Path("others")  # the gateway reads these
IDENTITIES, DATABASE = Path("identities.json"), Path("fleet.db")


def provision(count: int) -> None:
    """Makes the identities and their tokens. Run again, it keeps those that there are."""
    os.umask(0o077)
    tokens = read_tokens() if OTHERS.exists() else {}
    tokens = {f"device-{n}": secrets.token_hex(32) for n in range(1, count + 1)} | tokens
    names = ["service", *tokens]
    made = subprocess.run(["lanternet", "keygen", *names], capture_output=True, text=True, check=False)
    if made.returncode:
        sys.exit(made.stderr)
    IDENTITIES.write_text(json.dumps(dict(zip(names, made.stdout.split(), strict=True))))
    OTHERS.write_text("".join(f"{name} {token}\n" for name, token in tokens.items()))
    if not TOKEN.exists():
        TOKEN.write_text(secrets.token_hex(32))


def read_tokens() -> dict[str, str]:
    return dict(line.split() for line in OTHERS.read_text().splitlines())


def run_all(tasks: list[Callable[[], None]], spread: float = 0) -> None:
    """Starts a thread for each task, over so many seconds, and raises the first error of any."""
    errors: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()
    threading.excepthook = lambda failure: errors.put(failure.exc_value)
    for task in tasks:
        if errors.empty():
            threading.Thread(target=task, daemon=True).start()
            time.sleep(spread / len(tasks))
    raise errors.get() or SystemExit(1)


def run_devices(url: str, to: str, every: int) -> None:
    """Stands in for all devices. A real one would run the same two loops, with only its own token."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))  # each keeps a connection open
    tasks: list[Callable[[], None]] = []
    for token in read_tokens().values():
        gateway = Gateway(url, token)
        tasks += [partial(device.report, gateway, to, every), partial(device.answer, gateway, to)]
    run_all(tasks, spread=min(every, len(tasks) / 100))


def run(args: argparse.Namespace) -> None:
    devices: dict[str, str] = json.loads(IDENTITIES.read_text())
    own, gateway = devices.pop("service"), Gateway(args.gateway, TOKEN.read_text().strip())
    match args.action:
        case "devices":
            run_devices(args.gateway, own, args.every)
        case "workers":
            run_all([partial(service.work, gateway, devices, DATABASE)] * args.count)
        case "reports":
            for name, text in service.reports(DATABASE):
                print(name, text)
        case "command":
            sent = service.command(gateway, devices, args.text, args.within)
            for name, text in service.answers(DATABASE, sent, args.within):
                print(name, text)
                devices.pop(name, None)
            if devices:
                sys.exit(f"no answer from {len(devices)} devices, such as {min(devices)}")


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("give 1 or more")
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway", default="http://127.0.0.1:7423", help="its URL")
    add = parser.add_subparsers(dest="action", required=True).add_parser
    add("provision", help="make identities and tokens").add_argument("count", type=positive)
    add("workers", help=f"save the devices' mail in {DATABASE}").add_argument("count", type=positive)
    add("devices", help="run all devices").add_argument("--every", type=positive, default=60, metavar="SECONDS")
    add("reports", help="print the saved reports")
    command = add("command", help="send all devices a command, and print their answers")
    command.add_argument("text", help="ping or uptime")
    command.add_argument("--within", type=positive, default=300, metavar="SECONDS")
    args = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    try:
        if args.action == "provision":
            provision(args.count)
        else:
            run(args)
    except (GatewayError, OSError) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
