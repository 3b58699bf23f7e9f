#!/usr/bin/env python3
"""Draws latency, lag and build progress from the JSON of `genswitch bench script`, as SVG on standard output."""

import argparse
import html
import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Point = tuple[float, float]

WIDTH, LEFT_MARGIN, RIGHT_MARGIN, TOP_MARGIN, PANEL_HEIGHT, PANEL_GAP = 900, 64, 16, 96, 130, 40
COLORS = ("#1f6fb2", "#d1495b", "#2a9d8f", "#8d6a9f")
# A line is interrupted where its samples are further apart than this.
MAX_GAP_SECONDS = 5.0
MARKED_STEPS = ("traffic", "build", "cutover", "rollback", "fault")


@dataclass
class Panel:
    """One chart. A logarithmic panel needs a positive minimum, to which lower values are raised."""

    title: str
    series: dict[str, list[Point]]
    minimum: float = 0.0
    is_logarithmic: bool = False


def get_degraded_percent(second: dict[str, Any]) -> float:
    """A request that was dropped unsent is degraded but has no latency, so the result is an upper bound."""
    timed_count = sum(second[kind]["count"] for kind in ("queries", "edits", "revocations"))
    return float(min(100, 100 * second["degraded_count"] / max(1, timed_count)))


def build_panels(result: dict[str, Any]) -> list[Panel]:
    seconds = result["report"]["seconds"]

    def select_latency(kind: str, field: str) -> list[Point]:
        return [(s["start_ns"] / 1e9, s[kind][field] / 1e6) for s in seconds if s[kind]["count"] > 0]

    lags: dict[str, list[Point]] = {}
    progress: dict[str, list[Point]] = {}
    for sample in result["generations"]:
        time = sample["time_ns"] / 1e9
        if sample["state"] in ("ready", "active"):
            lags.setdefault(sample["name"], []).append((time, sample["lag_seconds"]))
        elif sample["bytes_done"] > 0:
            progress.setdefault(sample["name"], []).append((time, 100 * sample["bytes_done"] / sample["bytes_total"]))
    latencies = {
        "query p50": select_latency("queries", "p50_ns"),
        "query p99": select_latency("queries", "p99_ns"),
        "permission change p99": select_latency("revocations", "p99_ns"),
    }
    shares = [(s["start_ns"] / 1e9, get_degraded_percent(s)) for s in seconds]
    return [
        Panel("Latency in each second, ms", latencies, minimum=1, is_logarithmic=True),
        Panel("Stale, refused or failed, %", {"all requests": shares}, minimum=0.01, is_logarithmic=True),
        Panel("Lag of live generations, s", lags),
        Panel("Build progress, %", progress),
    ]


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{html.escape(text)}</text>'


def get_tick_interval(extent: float, max_tick_count: int) -> float:
    magnitude = 10.0 ** math.floor(math.log10(extent / max_tick_count))
    return next(factor * magnitude for factor in (1, 2, 5, 10) if extent / (factor * magnitude) <= max_tick_count)


def get_x(time: float, start: float, end: float) -> float:
    return LEFT_MARGIN + (time - start) / (end - start) * (WIDTH - LEFT_MARGIN - RIGHT_MARGIN)


def draw_panel(panel: Panel, top: float, start: float, end: float) -> list[str]:
    series = {name: [p for p in points if start <= p[0] <= end] for name, points in panel.series.items()}
    maximum = max([value for points in series.values() for _, value in points] + [10 * panel.minimum, 0.1])
    if panel.is_logarithmic:
        ticks = [10.0**e for e in range(round(math.log10(panel.minimum)), math.ceil(math.log10(maximum)) + 1)]
    else:
        interval = get_tick_interval(maximum, 5)
        ticks = [i * interval for i in range(math.ceil(maximum / interval) + 1)]

    def get_y(value: float) -> float:
        if panel.is_logarithmic:
            return top + PANEL_HEIGHT * (1 - math.log(max(value / ticks[0], 1)) / math.log(ticks[-1] / ticks[0]))
        return top + PANEL_HEIGHT * (1 - value / ticks[-1])

    elements = [format_text(LEFT_MARGIN, top - 8, panel.title, 'font-weight="bold"')]
    for tick in ticks:
        elements.append(f'<path d="M{LEFT_MARGIN} {get_y(tick):.0f}H{WIDTH - RIGHT_MARGIN}" stroke="#ddd"/>')
        elements.append(format_text(LEFT_MARGIN - 6, get_y(tick) + 4, f"{tick:g}", 'text-anchor="end"'))
    for index, (name, points) in enumerate(item for item in series.items() if item[1]):
        color = COLORS[index % len(COLORS)]
        path = "".join(
            f"{'L' if i > 0 and time - points[i - 1][0] <= MAX_GAP_SECONDS else 'M'}{get_x(time, start, end):.1f} {get_y(value):.1f}"
            for i, (time, value) in enumerate(points)
        )
        elements.append(f'<path d="{path}" fill="none" stroke="{color}"/>')
        elements.append(format_text(LEFT_MARGIN + 260 + 110 * index, top - 8, name, f'fill="{color}"'))
    return elements


def draw_run(result: dict[str, Any], title: str, start: float, end: float) -> str:
    panels = build_panels(result)
    bottom = TOP_MARGIN + len(panels) * (PANEL_HEIGHT + PANEL_GAP) - PANEL_GAP
    elements = ['<rect width="100%" height="100%" fill="white"/>', format_text(LEFT_MARGIN, 18, title, 'font-size="14"')]
    steps = [s for s in result["steps"] if s["line"].startswith(MARKED_STEPS) and start <= s["start_ns"] / 1e9 <= end]
    for index, step in enumerate(sorted(steps, key=lambda s: s["start_ns"])):
        left, right = (get_x(min(step[field] / 1e9, end), start, end) for field in ("start_ns", "end_ns"))
        label_y = 38 + 14 * (index % 3)
        elements.append(f'<rect x="{left:.1f}" y="{TOP_MARGIN}" width="{right - left:.1f}" height="{bottom - TOP_MARGIN}" fill-opacity="0.05"/>')
        elements.append(f'<path d="M{left:.1f} {label_y - 9}V{bottom}" stroke="#999" stroke-dasharray="2"/>')
        elements.append(format_text(left + 3, label_y, step["line"]))
    for index, panel in enumerate(panels):
        elements += draw_panel(panel, TOP_MARGIN + index * (PANEL_HEIGHT + PANEL_GAP), start, end)
    interval = get_tick_interval(end - start, 10)
    for i in range(int((end - start) / interval) + 1):
        elements.append(format_text(get_x(start + i * interval, start, end), bottom + 18, f"{i * interval:g} s", 'text-anchor="middle"'))
    header = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom + 30}" font-family="sans-serif" font-size="12">'
    return "\n".join([header, *elements, "</svg>"])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path)
    parser.add_argument("--title", default="")
    parser.add_argument("--start", type=float, help="seconds on the clock of the run (default the first request)")
    parser.add_argument("--end", type=float, help="seconds on the clock of the run (default the last request)")
    return parser.parse_args()


def print_plot(arguments: argparse.Namespace) -> None:
    result = json.loads(arguments.result.read_text())
    times = [second["start_ns"] / 1e9 for second in result["report"]["seconds"]]
    print(draw_run(result, arguments.title, arguments.start or times[0], arguments.end or times[-1]))


if __name__ == "__main__":
    print_plot(parse_arguments())
