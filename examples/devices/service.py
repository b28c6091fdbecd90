"""The service's side: workers that save the devices' mail, and commands to all devices."""

import sqlite3
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from api import Gateway, Message

BATCH = 1000  # the most messages that the gateway takes in one call
SCHEMA = """
    CREATE TABLE IF NOT EXISTS letters (id TEXT PRIMARY KEY, device TEXT NOT NULL, answers TEXT, text TEXT);
    CREATE INDEX IF NOT EXISTS by_command ON letters (answers);
"""


def connect(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=60)
    database.executescript(SCHEMA)
    return database


def work(gateway: Gateway, devices: dict[str, str], path: Path) -> None:
    """Is one worker. It saves a letter before it takes it, and the letter's ID keeps it from being saved twice."""
    database, names = connect(path), {identity: name for name, identity in devices.items()}
    while True:
        leases = gateway.borrow(most=50)
        letters = [lease["letter"] for lease in leases if lease["letter"]["from"] in names]  # anyone can write here
        rows = [(letter["id"], names[letter["from"]], letter.get("answers"), letter.get("text")) for letter in letters]
        with database:
            database.executemany("INSERT OR IGNORE INTO letters VALUES (?, ?, ?, ?)", rows)
        for lease in leases:
            gateway.take(lease)


def reports(path: Path) -> Iterator[tuple[str, str]]:
    """Yields all reports with their devices' names, each device's in order."""
    return connect(path).execute("SELECT device, text FROM letters WHERE answers IS NULL ORDER BY rowid")


def command(gateway: Gateway, devices: dict[str, str], text: str, within: float) -> list[str]:
    """Sends every device a command that lapses after so many seconds, and returns the letters' IDs."""
    run, deadline = time.time_ns(), (datetime.now(UTC) + timedelta(seconds=within)).isoformat()
    messages = [
        Message(key=f"command-{run}-{name}", to=identity, text=text, deadline=deadline)
        for name, identity in devices.items()
    ]
    ids: dict[str, str] = {}
    for first in range(0, len(messages), BATCH):
        ids |= gateway.send(messages[first : first + BATCH])
    with ThreadPoolExecutor(100) as pool:  # deletions that wait together share a write to the log
        list(pool.map(gateway.forget, ids))
    return list(ids.values())


def answers(path: Path, commands: list[str], within: float) -> Iterator[tuple[str, str]]:
    """Yields the devices' names and answers as the workers save them, for up to so many seconds."""
    database, awaited, end = connect(path), set(commands), time.monotonic() + within
    while awaited and time.monotonic() < end:
        time.sleep(0.5)
        for sent in list(awaited):
            rows = database.execute("SELECT device, text FROM letters WHERE answers = ?", [sent]).fetchall()
            if rows:
                awaited.remove(sent)
                yield from rows
