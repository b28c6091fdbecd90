"""What runs on one device: it reports now and then, and answers commands. It needs no disk."""

import itertools
import json
import os
import secrets
import time

from api import Gateway


def report(gateway: Gateway, service: str, every: float) -> None:
    """Reports at once, and then every so many seconds."""
    run = secrets.token_hex(8)  # so that a device that restarts uses no key again
    for number in itertools.count(1):
        now = int(time.time())
        key = f"report-{run}-{number}"  # deleted keys that do not count up by one would fill the gateway's log
        gateway.send([{"key": key, "to": service, "text": json.dumps({"time": now, "load": os.getloadavg()[0]})}])
        gateway.forget(key)
        time.sleep(every)


def answer(gateway: Gateway, service: str) -> None:
    """Answers each command once. If a command comes again, its answer's key has been used, and nothing is sent."""
    for letter in gateway.letters():
        if letter["from"] != service:  # anyone can write to a device
            continue
        text = "too late" if letter.get("lapsed") else obey(letter.get("text", ""))
        key = f"answer-{letter['stream']}-{letter['number']}"
        gateway.send([{"key": key, "to": service, "text": text, "answers": letter["id"]}])
        gateway.forget(key)


def obey(command: str) -> str:
    """Carries out a command, which must do no harm twice: the device may crash before it has acknowledged it."""
    match command:
        case "ping":
            return "pong"
        case "uptime":
            return f"{time.monotonic():.0f} s"
        case _:
            return "no such command"
