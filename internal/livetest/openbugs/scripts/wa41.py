"""A phone that has missed mail is removed and added again, while mail waits for a laptop. In the control none waits."""

import re
import shutil
from pathlib import Path

from rig import CONTROL, IDENTITIES, Result, local, network, run


def read_on(home: Path) -> Result:
    return local.report("recv", "bob", "--drain", "--identities", home)


def key_of(home: Path) -> str:
    """Returns the key of a device that is not listed."""
    return str(re.findall(r"--add (\w+)", read_on(home).stderr)[0])


def show() -> str | None:
    network()
    local.must("keygen", "bob", "me")
    phone, laptop = Path("phone"), Path("laptop")
    for home in phone, laptop:
        shutil.copytree(IDENTITIES / "bob", home / "bob")
    read_on(phone)
    key = re.findall(r"\b[0-9a-f]{16}\b", local.must("devices", "bob"))[0]
    local.must("devices", "bob", "--add", key_of(laptop))
    local.must("send", "bob", "missed")
    local.must("mailbox", "bob", "--discard", "me")
    assert read_on(phone).returncode == 1
    local.must("send", "bob", "read")
    assert read_on(phone).returncode == 0
    if CONTROL:
        read_on(laptop)
    local.must("devices", "bob", "--remove", key)
    local.must("devices", "bob", "--add", key_of(phone))
    code = read_on(phone).returncode
    return f"nothing more was missed, and the drain exits with {code}" if code else None


run(show)
