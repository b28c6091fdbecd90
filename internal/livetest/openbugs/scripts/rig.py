"""A small network of real processes, for the scripts that show open bugs.

A script is process 1 of its own user, network, mount and process namespaces, which TestOpenBugs makes.
So it reaches no other machine, and its processes and files end with it.
"""

import contextlib
import http.client
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
R = TypeVar("R")
Arg = str | Path
Process = subprocess.Popen[bytes]
Result = subprocess.CompletedProcess[str]

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[3]
PROGRAM = Path(sys.argv[1]).resolve()
CONTROL = "--control" in sys.argv  # leaves the trigger out, so that the product is right
WORK = Path("/run/work")
NETWORK_FILE = WORK / "network.json"
IDENTITIES = WORK / "lanternet/identities"
SHORT_KEYS = {"lifetime": "48s", "renewal": "8s", "grace": "4s", "skew": "1s", "batch": "1s"}
SMALL_SECTIONS = {"min_seats": 4, "split_seats": 4, "max_seats": 20}

_began = time.monotonic()
_host_numbers = count(1)


def now() -> float:
    return time.monotonic() - _began


def say(*words: object) -> None:
    print(f"{now():6.1f}", *words, flush=True)


def until(seconds: float, condition: Callable[[], object], step: float = 0.5) -> bool:
    end = now() + seconds
    while not condition():
        if now() > end:
            return False
        time.sleep(step)
    return True


def each(items: Iterable[T], work: Callable[[T], R], width: int = 16) -> list[R]:
    with ThreadPoolExecutor(width) as pool:
        return list(pool.map(work, items))


def shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


def web(method: str, address: str, path: str, body: str = "", headers: dict[str, str] | None = None) -> tuple[int, str]:
    """Returns the status and the body. The status is 0 if there was no answer."""
    connection = http.client.HTTPConnection(address, timeout=120)
    try:
        connection.request(method, path, body or None, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Host:
    """A machine. A routed one has a network namespace and a line of its own, and any other a loopback address."""

    def __init__(self, routed: bool = False) -> None:
        number = next(_host_numbers)
        self.name = name = f"host{number}"
        self.ip = f"10.1.{number}.2" if routed else f"127.1.0.{number}"
        self.inside = ["nsenter", f"--net=/run/netns/{name}"] if routed else []
        if routed:
            shell(f"""ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
                ip addr add 10.1.{number}.1/24 dev {name}; ip link set {name} up
                ip -n {name} link set lo up; ip -n {name} addr add {self.ip}/24 dev eth0
                ip -n {name} link set eth0 up; ip -n {name} route add default via 10.1.{number}.1""")

    def spawn(self, log: Path, *argv: Arg, **options: Any) -> Process:
        with log.open("ab") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out}
            return subprocess.Popen([*self.inside, *argv], **{**streams, **options})

    def call(self, *args: Arg, stdin: str = "") -> Result:
        argv = [*self.inside, PROGRAM, *args]
        return subprocess.run(list(map(str, argv)), input=stdin, capture_output=True, text=True, errors="replace")

    def must(self, *args: Arg, stdin: str = "") -> str:
        result = self.call(*args, stdin=stdin)
        assert result.returncode == 0, f"{args[:3]} exited with {result.returncode}: {result.stderr[-600:]}"
        return result.stdout.strip()

    def report(self, *args: Arg) -> Result:
        """Is like call, and prints the outcome."""
        result = self.call(*args)
        say(*args, "exits with", result.returncode, (result.stdout + result.stderr)[-800:])
        return result

    def throttle(self, down: str, up: str) -> None:
        queue = "burst 16k latency 400ms"
        shell(f"""tc qdisc add dev {self.name} root tbf rate {down} {queue}
            tc -n {self.name} qdisc add dev eth0 root tbf rate {up} {queue}""")


local = Host()


class Node:
    process: Process

    def __init__(self, routed: bool = False) -> None:
        self.host = Host(routed)
        self.dir = WORK / self.host.name
        self.log = WORK / f"{self.host.name}.log"
        self.flags: Sequence[Arg] = ()

    @property
    def url(self) -> str:
        return f"http://{self.host.ip}:7421"

    @property
    def place(self) -> list[Arg]:
        return ["--dir", self.dir, "--endpoint", f"{self.host.ip}:7420"]

    def start(self, *flags: Arg, under: Sequence[Arg] = (), **options: Any) -> None:
        ip, admin = ("", "off") if self.host.inside else (self.host.ip, f"{self.host.ip}:7422")
        ports = ["--listen", f"{ip}:7420", "--api", f"{ip}:7421", "--admin", admin, "--router", "off"]
        args = [*self.place, *ports, *self.flags, *flags]
        self.process = self.host.spawn(self.log, *under, PROGRAM, "node", *args, **options)

    def stop(self, by: signal.Signals = signal.SIGINT) -> None:
        self.process.send_signal(by)
        self.process.wait()

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def runs(self) -> bool:
        return self.process.poll() is None

    def status(self) -> Any:
        return json.loads(local.call("status", "--json", "--node", self.url).stdout.partition("\n")[0] or "{}")

    def readyz(self) -> tuple[int, str]:
        return web("GET", f"{self.host.ip}:7422", "/readyz")

    def ready(self) -> bool:
        return bool(self.status().get("ready")) if self.host.inside else self.readyz()[0] == 200

    def rescue(self, flag: str = "--yes") -> Result:
        own_url = "http://127.0.0.1:7421" if self.host.inside else self.url
        return self.host.report("rescue", "--dir", self.dir, "--node", own_url, flag)


def hosts(size: int, routed: bool = False) -> list[Node]:
    return [Node(routed) for _ in range(size)]


def all_ready(nodes: Sequence[Node], seconds: float) -> bool:
    return until(seconds, lambda: all(node.ready() for node in nodes))


def found(
    nodes: Sequence[Node], init: str = "", anchors: Sequence[int] = range(4), digits: str = "", **params: object
) -> None:
    """Makes a network file. The digits start the founders' addresses, and the params are fields of that file."""
    others = []
    for i, node in enumerate(nodes[1:], 1):
        contact = local.must("network", "contact", *node.place, *["--anchor"] * (i in anchors))
        others += ["--founder", contact] + ["--anchor", contact] * (i in anchors)
    local.must("network", "init", "test", *nodes[0].place, *others, *init.split())
    first = nodes[0].dir / "network.json"
    file = json.loads(first.read_text())
    first.unlink()
    shutil.rmtree(nodes[0].dir / "store")
    file["params"].update(params)
    founders = {founder["endpoint"]: founder for founder in file["founders"]}
    for node, digit in zip(nodes, digits, strict=False):
        founder = founders[f"{node.host.ip}:7420"]
        founder["address"] = digit + founder["address"][1:]
    NETWORK_FILE.write_text(json.dumps(file))
    each(nodes, lambda node: local.must("network", "found", NETWORK_FILE, "--dir", node.dir))


def start(nodes: Sequence[Node], *flags: Arg, sections: Sequence[str] = ("*",)) -> None:
    """Starts the founders, and waits until they serve in these sections."""
    for node in nodes:
        node.flags = [*node.flags, *flags]
        node.start()
    assert until(120, lambda: {node.status().get("section") for node in nodes} == set(sections), 1), "no such sections"
    assert all_ready(nodes, 60), f"the new network is not ready: {nodes[0].status()}"


def network(size: int = 4, init: str = "", *flags: Arg, routed: bool = False) -> list[Node]:
    """Founds and starts a network of one section, whose first four nodes are anchors."""
    nodes = hosts(size, routed)
    found(nodes, init)
    start(nodes, *flags)
    return nodes


def join() -> Node:
    node = Node()
    node.start("--network", NETWORK_FILE)
    return node


def await_renewal(node: Node) -> None:
    """Waits for the next key of a node's section, and a little for the news to spread."""
    first = node.status()["generation"]
    assert until(60, lambda: node.status()["generation"] > first), "no renewal"
    time.sleep(3)


@contextlib.contextmanager
def partition(one: Sequence[Node], other: Sequence[Node]) -> Iterator[None]:
    """Drops all packets between two groups of routed nodes."""
    pairs = [(a.host.ip, b.host.ip) for a in one for b in other]
    rules = [f"pref 100 from {a} to {b} blackhole" for pair in pairs for a, b in (pair, pair[::-1])]
    subprocess.run(["ip", "-batch", "-"], input="".join(f"rule add {rule}\n" for rule in rules), text=True, check=True)
    yield
    subprocess.run(["ip", "-batch", "-"], input="".join(f"rule del {rule}\n" for rule in rules), text=True, check=True)


def identity(name: str, section: str = "") -> str:
    while True:
        made = json.loads(local.must("keygen", name, "--json"))
        if f"{int(made['address'][:2], 16):08b}".startswith(section):
            return str(made["identity"])
        shutil.rmtree(IDENTITIES / name)


def forget(name: str) -> None:
    """Deletes an identity's state, and keeps its key."""
    for entry in (IDENTITIES / name).iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)


def unread(name: str) -> int:
    return sum(sender["messages"] for sender in json.loads(local.must("mailbox", name, "--json")).get("unread") or [])


def drain(name: str, *flags: Arg) -> list[str]:
    """Returns the texts that a drain prints, however it ends."""
    lines = local.call("recv", name, "--drain", "--json", *flags).stdout.splitlines()
    return [letter.get("text", "") for letter in map(json.loads, lines) if "from" in letter]


class Gateway:
    def __init__(self, name: str, *flags: Arg, routed: bool = False, probe: str = "/readyz", **options: Any) -> None:
        self.host = Host(routed)
        self.address = f"{self.host.ip}:7423"
        self.token = "t" * 32
        Path("token").write_text(self.token)
        args = ["--listen", self.address, "--token-file", "token", *flags]
        self.process = self.host.spawn(Path(f"{name}.log"), PROGRAM, "gateway", name, *args, **options)
        assert until(120, lambda: self.request("GET", probe) == 200), "the gateway is not ready"

    def request(self, method: str, path: str, body: str = "", token: str = "", key: str = "") -> int:
        headers = {"Authorization": f"Bearer {token or self.token}"} | ({"Idempotency-Key": key} if key else {})
        return web(method, self.address, path, body, headers)[0]

    def post(self, to: str, key: str, wait: int = 30) -> int:
        return self.request("POST", f"/v1/messages?to={to}&wait={wait}", key, key=key)


def run(show: Callable[[], str | None]) -> None:
    """Runs a script, which returns what is wrong. The last line of output is the verdict."""
    assert os.getpid() == 1, "run this through `make open-bugs`, which makes its namespaces"
    shell(f"mount -t tmpfs none /run; mkdir {WORK}; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
    os.chdir(WORK)
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(dict.fromkeys(["HOME", "TMPDIR", "XDG_DATA_HOME"], str(WORK)))
    os.environ.update(LANTERNET_NETWORK=str(NETWORK_FILE))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # children would inherit that it is ignored
    wrong = show()
    print(f"WRONG: {wrong}" if wrong else "RIGHT", flush=True)
