#!/usr/bin/env python3
"""Fits the model of journal/scale-runs.md to the runs in this directory, prints its tables, and draws its plots.

simulated.jsonl has one line of `lanternet-lab sim measure --json` for each size, all over the same window.
renewing.jsonl has runs with short renewals, in which proofs are common enough to be priced.
real.json has the runs on real machines. It needs only Python's standard library.
"""
import json
import math
from pathlib import Path
from statistics import linear_regression, mean

HERE = Path(__file__).parent
RATE = 0.25  # messages a second for each node
CHURN = 0.04  # joins and departures an hour for each node
TARGET = 200_000
EVERY_LINK = 400  # on each message, if nothing were remembered
# Bytes of the shortest proof of a distant key, which is one link and one vouch with a bare signer, and of each further vouch.
SHORTEST, FURTHER = 290, 1175


def lines(name):
    return [json.loads(line) for line in (HERE / name).read_text().splitlines()]


def against_depth(runs, figure):
    """A least-squares line in the logarithm of the size, since each doubling adds one section to the longest path."""
    slope, intercept = linear_regression([math.log2(r["Nodes"]) for r in runs], [figure(r) for r in runs])
    return lambda nodes: intercept + slope * math.log2(nodes)


class Model:
    def __init__(self, runs, renewing):
        self.size = runs[-1]["Nodes"] / runs[-1]["Sections"]
        self.p50 = against_depth(runs, lambda r: r["Receipt"]["P50"])
        self.p99 = against_depth(runs, lambda r: r["Receipt"]["P99"])
        self.frames = against_depth(runs, lambda r: r["PerMessage"]["Frames"])
        self.peers = against_depth(runs, lambda r: r["MedianPeers"])
        # At 6,000 nodes and a renewal a minute, a node knows as large a share of the newest keys as it would at the target.
        self.link_bytes = against_depth([r for r in renewing if r["Renewal"] == 60e9], lambda r: r["PerMessage"]["ProofBytes"] / r["PerMessage"]["Links"])
        calmest = max(renewing, key=lambda r: r["Renewal"])
        self.plain_checks = calmest["PerMessage"]["Checks"] - calmest["PerMessage"]["Links"] * self.link_checks(calmest["Nodes"])

    def links(self, nodes):
        """Links taken in for each message, once the network has run for hours.

        A key lasts until the next join or departure, or for an hour. Every node of
        another section takes it in, if the two sections exchange a message meanwhile.
        """
        sections, churn = nodes / self.size, CHURN * self.size
        changes = churn / (1 - math.exp(-churn)) / 3600
        meetings = 2 * RATE * self.size / sections
        return sections * changes / RATE * meetings / (meetings + changes)

    def link_checks(self, nodes):
        """The link and its vouches, each one joint signature. Their number follows from their bytes."""
        return 2 + (self.link_bytes(nodes) - SHORTEST) / FURTHER

    def proof_bytes(self, nodes):
        return self.links(nodes) * self.link_bytes(nodes)

    def checks(self, nodes):
        return self.plain_checks + self.links(nodes) * self.link_checks(nodes)


class Plot:
    """Lines against the number of nodes. That axis is logarithmic, and the other may be."""

    WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 380, 64, 520, 40, 330

    def __init__(self, title, ticks, log=True):
        self.scale = math.log10 if log else float
        self.low, self.high = self.scale(ticks[0]), self.scale(ticks[-1])
        self.parts, self.entries = [f'<text x="{self.LEFT}" y="22" font-weight="bold">{title}</text>'], 0
        for tick in ticks:
            y = self.y(tick)
            self.parts.append(f'<path d="M{self.LEFT} {y}H{self.RIGHT}" stroke="#ddd"/><text x="{self.LEFT - 6}" y="{y + 4}" text-anchor="end">{short(tick)}</text>')
        for nodes in (100, 400, 1000, 3000, 10_000, 50_000, TARGET):
            self.parts.append(f'<text x="{self.x(nodes)}" y="{self.BOTTOM + 18}" text-anchor="middle">{short(nodes)}</text>')
        self.parts.append(f'<text x="{(self.LEFT + self.RIGHT) // 2}" y="{self.BOTTOM + 38}" text-anchor="middle">nodes</text>')

    def x(self, nodes):
        return round(self.LEFT + (self.RIGHT - self.LEFT) * math.log(nodes / 100) / math.log(TARGET / 100))

    def y(self, value):
        return round(self.BOTTOM - (self.BOTTOM - self.TOP) * (self.scale(value) - self.low) / (self.high - self.low))

    def legend(self, name, sample):
        self.entries += 1
        y = self.TOP + 20 * self.entries
        self.parts.append(sample(self.RIGHT + 26, y - 4) + f'<text x="{self.RIGHT + 44}" y="{y}">{name}</text>')

    def measured(self, name, colour, points):
        def dot(x, y):
            return f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>'

        if points:
            self.parts += [dot(self.x(nodes), self.y(value)) for nodes, value in points]
            self.legend(name, dot)

    def calculated(self, name, colour, value):
        def dashes(path):
            return f'<path d="M{path}" fill="none" stroke="{colour}" stroke-width="1.5" stroke-dasharray="6 3"/>'

        sizes = [400 * (TARGET / 400) ** (i / 24) for i in range(25)]
        self.parts.append(dashes(" ".join(f"{self.x(n)} {self.y(value(n))}" for n in sizes)))
        self.legend(name, lambda x, y: dashes(f"{x - 12} {y}h24"))

    def save(self, name):
        head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {self.WIDTH} {self.HEIGHT}" font-family="sans-serif" font-size="12">'
        (HERE / name).write_text("\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *self.parts, "</svg>\n"]))


def short(n):
    for unit, name in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if n >= unit:
            return f"{n / unit:.3g}{name}"
    return f"{n:.3g}"


def powers(first, last):
    return [10**i for i in range(first, last + 1)]


def draw(runs, real, model):
    blue, orange, green, grey = "#0072b2", "#d55e00", "#009e73", "#666"

    def simulated(figure):
        return [(r["Nodes"], figure(r)) for r in runs]

    def machines(field, lingering=(False, True)):
        return [(r["nodes"], r[field]) for r in real if r.get(field) and ("linger_ms" in r) in lingering]

    plot = Plot("Milliseconds from sending to a verified receipt", [0, 250, 500, 750, 1000], log=False)
    plot.measured("p99, real machines", green, machines("p99_ms", [False]))
    plot.measured("the same, lingering 150 ms", grey, machines("p99_ms", [True]))
    plot.measured("p99, simulated", orange, simulated(lambda r: r["Receipt"]["P99"]))
    plot.calculated("p99, model", orange, model.p99)
    plot.measured("p50, simulated", blue, simulated(lambda r: r["Receipt"]["P50"]))
    plot.calculated("p50, model", blue, model.p50)
    plot.save("latency.svg")

    plot = Plot("Proof bytes for each message", powers(0, 6))
    plot.measured("real, with applications'", green, machines("proof_bytes"))
    plot.measured("simulated, with whole trails", blue, simulated(lambda r: r["PerMessage"]["ProofBytes"]))
    plot.calculated("model, after hours", blue, model.proof_bytes)
    plot.save("proof-bytes.svg")

    plot = Plot("Checks a second in the whole network", powers(0, 9))
    plot.measured("signatures, simulated", blue, simulated(lambda r: r["PerMessage"]["Checks"] * RATE * r["Nodes"]))
    plot.calculated("signatures, model", blue, lambda n: model.checks(n) * RATE * n)
    plot.measured("links, real", orange, machines("links_a_second"))
    plot.calculated("links, model", orange, lambda n: model.links(n) * RATE * n)
    plot.calculated("links, if all were attached", grey, lambda n: EVERY_LINK * RATE * n)
    plot.save("checks.svg")

    if machines("cpu_ms"):
        plot = Plot("Milliseconds of CPU for each message, over all nodes", [0, 20, 40, 60, 80], log=False)
        plot.measured("real machines, an early build", green, machines("cpu_ms", [False]))
        plot.measured("lingering 150 ms, with hubs", grey, machines("cpu_ms", [True]))
        plot.save("cpu.svg")


def tabulate(runs, model):
    for r in runs:
        receipt, cost = r["Receipt"], r["PerMessage"]
        print(f"| {r['Nodes']:,} | {r['Sections']} | {receipt['Messages']:,} | {r['Handovers']} | {r['Cold']['P99']} | {receipt['P50']} | {receipt['P99']} | {receipt['Max']:,} "
              f"| {cost['Frames']:.0f} | {cost['Bytes'] / 1e3:.0f} | {cost['ProofBytes'] / 1e3:.1f} | {cost['Checks']:.0f} | {cost['Syncs']:.0f} | {r['MedianPeers']}, {r['MostPeers']} |")
    print()
    for n in (3000, 50_000, TARGET):
        print(f"| {n:,} | {n / model.size:,.0f} | {model.p50(n):.0f} | {model.p99(n):.0f} | {model.frames(n):.0f} | {model.peers(n):.0f} | {model.links(n):.1f} "
              f"| {model.proof_bytes(n) / 1e3:.1f} | {model.checks(n):,.0f} | {short(model.links(n) * RATE * n)} | {short(model.checks(n) * RATE * n)} |")


def main():
    runs = lines("simulated.jsonl")
    # Churn is rounded up to a whole join and departure, which swamps a short run of 400 nodes.
    model = Model([r for r in runs if r["Nodes"] >= 1000], lines("renewing.jsonl"))
    tabulate(runs, model)
    draw(runs, json.loads((HERE / "real.json").read_text()), model)


if __name__ == "__main__":
    main()
