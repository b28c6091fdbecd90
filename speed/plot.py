#!/usr/bin/env python3
"""Draws the plots of journal/performance-at-626e01b6.md from figures.jsonl, which measure.py printed."""
import json
import pathlib
import statistics

HERE = pathlib.Path(__file__).resolve().parent
RUNS = [json.loads(line) for line in (HERE / "figures.jsonl").read_text().splitlines()]
WIDTH, LEFT, RIGHT, ROW = 760, 270, 70, 28


def values(run, of, field, index=None):
    found = [r[field] for r in RUNS if r["run"] == run and r["of"] == of]
    return found if index is None else [periods[index] for periods in found]


def plot(name, title, rows, target=None):
    """Draws a bar to each row's median, and a dot for each of its runs."""
    height = 60 + ROW * len(rows)
    most = max(target or 0, *(max(runs) for _, runs in rows))

    def x(value):
        return round(LEFT + (WIDTH - LEFT - RIGHT) * value / most, 1)

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="10" y="22" font-size="15" font-weight="bold">{title}</text>',
    ]
    for i, (label, runs) in enumerate(rows):
        y, median = 50 + ROW * i, statistics.median(runs)
        parts.append(f'<text x="{LEFT - 8}" y="{y + 4}" text-anchor="end">{label}</text>')
        parts.append(f'<rect x="{LEFT}" y="{y - 9}" width="{x(median) - LEFT:.1f}" height="18" fill="#f2b84b"/>')
        parts += [f'<circle cx="{x(run)}" cy="{y}" r="2.5" fill="#333"/>' for run in runs]
        parts.append(f'<text x="{x(max(runs)) + 8}" y="{y + 4}">{median:,g}</text>')
    if target:
        parts.append(f'<path d="M{x(target)} 34V{height - 22}" stroke="#c33" stroke-dasharray="4 3"/>')
        parts.append(f'<text x="{x(target)}" y="{height - 8}" text-anchor="middle" fill="#c33">target {target:,.0f}</text>')
    (HERE.parent / "journal" / f"performance-{name}.svg").write_text("\n".join([*parts, "</svg>\n"]))


STEADY = "steady duration_s=30 churn=[]"
floor = values("floor", "", "cpu")
plot("cpu", "CPU for each message, in ms", [
    ("One bare round (the floor)", floor),
    ("NATS, one group of 5", values("nats", "", "cpu")),
    ("Lanternet, two sections", values(STEADY, "new", "cpu")),
    ("The same, lingering 150 ms", values(STEADY, "linger 150ms", "cpu")),
    ("Lanternet's baseline", values(STEADY, "baseline", "cpu")),
], 4 * statistics.median(floor))
plot("latency", "p99 from scheduled send to verified receipt, in ms", [
    ("Steady, baseline", values(STEADY, "baseline", "p99")),
    ("Steady", values(STEADY, "new", "p99")),
    ("10 s after 5% are killed", values("speed-kill-some", "new", "p99s", -1)),
    ("10 s after a quarter of a section", values("speed-kill-hot", "new", "p99s", -1)),
    ("A third silent, first 10 s", values("speed-silent", "new", "p99s", 2)),
    ("A third silent, after 50 s", values("speed-silent", "new", "p99s", -1)),
])
