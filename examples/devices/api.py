"""The calls of `lanternet gateway` that the fleet needs. All are safe to repeat, so all outlast its restarts."""

import http.client
import json
import logging
import random
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from http import HTTPStatus
from typing import IO, Any, NotRequired, TypedDict

TIMEOUT = 90  # seconds, well over the 30 for which the gateway lets a call wait
DOWN = (OSError, http.client.HTTPException)  # what a gateway that is restarting looks like
log = logging.getLogger(__name__)

Letter = TypedDict(
    "Letter",
    {
        "id": str,
        "from": str,
        "stream": str,
        "number": int,
        "text": NotRequired[str],
        "answers": NotRequired[str],
        "lapsed": NotRequired[bool],
    },
)


class Message(TypedDict):
    key: str
    to: str
    text: str
    answers: NotRequired[str]
    deadline: NotRequired[str]


class Lease(TypedDict):
    lease: str
    letter: Letter


class GatewayError(Exception):
    """The gateway has refused a call, and would refuse it again."""


def pause(reason: object) -> None:
    """Waits before a repeat, for a random time, so that thousands of callers do not come back at once."""
    log.info("not yet: %s", reason)
    time.sleep(random.uniform(0.5, 3))


@dataclass(frozen=True)
class Gateway:
    """A gateway, as the identity that has the token."""

    url: str
    token: str

    def send(self, messages: list[Message]) -> dict[str, str]:
        """Posts up to 1,000 messages until all have outcomes. Returns the IDs of those that have receipts, by key.

        The others have a key that is spent or has other content, or a lost copy of the gateway had them on their way.
        """
        ids: dict[str, str] = {}
        while True:
            results = self._call("POST", "/v1/batches", messages)
            ids |= {result["key"]: result["receipt"]["id"] for result in results if "receipt" in result}
            unsettled = {r["key"]: r.get("reason") for r in results if r.get("state") in ("pending", "refused")}
            if not unsettled:
                return ids
            messages = [message for message in messages if message["key"] in unsettled]
            pause(unsettled[messages[0]["key"]])

    def forget(self, key: str) -> None:
        """Spends a key once it has its outcome, which frees its room in the gateway's log."""
        self._call("DELETE", f"/v1/messages/{key}")

    def letters(self) -> Iterator[Letter]:
        """Yields the mail, and acknowledges each letter when the next is asked for. A letter may come again."""
        while True:
            try:
                with self._open("GET", "/v1/mail") as events:
                    for line in events:
                        if line.startswith(b"data: ") and line.endswith(b"\n"):
                            letter: Letter = json.loads(line.removeprefix(b"data: "))
                            yield letter
                            self._call("DELETE", f"/v1/mail/{letter['id']}?wait=0")
            except DOWN as error:
                pause(error)

    def borrow(self, most: int) -> list[Lease]:
        """Waits for letters that no other worker has. Each comes again unless it is taken within 30 s."""
        leases: list[Lease] = self._call("POST", f"/v1/leases?max={most}")
        return leases

    def take(self, lease: Lease) -> None:
        self._call("DELETE", f"/v1/leases/{lease['lease']}")

    def _call(self, method: str, path: str, body: object = None) -> Any:
        while True:
            try:
                with self._open(method, path, body) as response:
                    return json.loads(response.read() or "null")
            except DOWN as error:
                pause(error)

    def _open(self, method: str, path: str, body: object = None) -> IO[bytes]:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        try:
            response: IO[bytes] = urllib.request.urlopen(
                urllib.request.Request(self.url + path, data, headers, method=method), timeout=TIMEOUT
            )
        except urllib.error.HTTPError as refusal:
            if method == "DELETE" and refusal.code == HTTPStatus.NOT_FOUND:  # it is gone already, or will come again
                return refusal
            if method == "DELETE" and refusal.code == HTTPStatus.CONFLICT:  # the key has no outcome yet
                raise  # as one of DOWN, so that the call is repeated
            raise GatewayError(f"{method} {path}: {refusal.code} {refusal.read().decode().strip()}") from None
        return response
