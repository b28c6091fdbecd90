#!/usr/bin/env python3
"""Sends and reads Lanternet mail through `lanternet gateway`, with only the standard library.

    gateway.py send KEY RECIPIENT < FILE    sends the file, and writes its receipt to KEY.receipt.json
    gateway.py read                         prints mail as it arrives

GATEWAY is the gateway's URL, and GATEWAY_TOKEN its token, if it has one.
"""

import base64
import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

GATEWAY = os.environ.get("GATEWAY", "http://127.0.0.1:7423")
TOKEN = os.environ.get("GATEWAY_TOKEN")
DOWN = (OSError, http.client.HTTPException)  # what a gateway that is restarting looks like


def call(method, path, body=None, headers=()):
    """Returns the response, whatever its status."""
    request = urllib.request.Request(GATEWAY + path, body, dict(headers), method=method)
    if TOKEN:
        request.add_header("Authorization", "Bearer " + TOKEN)
    try:
        return urllib.request.urlopen(request, timeout=60)
    except urllib.error.HTTPError as response:
        return response


def send(key, recipient, content):
    """Returns the verified receipt. Asking again is always safe, since one key makes one message."""
    while True:
        try:
            with call("POST", "/v1/messages?to=" + recipient, content, {"Idempotency-Key": key}) as response:
                answer = json.load(response)
        except DOWN as error:
            answer = {"state": "pending", "reason": error}
        if answer.get("state") == "delivered":
            return answer["receipt"]
        if answer.get("state") not in ("pending", "refused"):
            raise RuntimeError(answer.get("reason") or answer["error"])
        print("not yet:", answer.get("reason"), file=sys.stderr)
        time.sleep(1)


def letters():
    """Yields letters, and acknowledges each when the next is asked for. After a crash one may come again."""
    while True:
        try:
            with call("GET", "/v1/mail") as events:
                if events.status != 200:
                    raise RuntimeError(json.load(events)["error"])
                for line in events:
                    if line.startswith(b"data: ") and line.endswith(b"\n"):
                        letter = json.loads(line[len(b"data: "):])
                        yield letter
                        call("DELETE", "/v1/mail/" + letter["id"]).close()
        except DOWN as error:
            print("not yet:", error, file=sys.stderr)
        time.sleep(1)


def main(command=None, key=None, recipient=None):
    if command == "send" and recipient:
        receipt = send(key, recipient, sys.stdin.buffer.read())
        print("delivered, and signed by {signers} of {members} members".format(**receipt))
        name = urllib.parse.quote(key, safe="")
        with call("GET", f"/v1/messages/{name}/receipt") as response:
            if response.status != 200:
                raise RuntimeError(json.load(response)["error"])
            with open(name + ".receipt.json", "wb") as file:
                file.write(response.read())
    elif command == "read":
        seen = set()  # a real program saves each ID in the same transaction as the letter's effect
        for letter in letters():
            if letter["id"] not in seen:
                seen.add(letter["id"])
                print(letter["from"], "says:", base64.b64decode(letter["payload"]), flush=True)
    else:
        sys.exit(__doc__)


if __name__ == "__main__":
    main(*sys.argv[1:4])
