"""Draws the plots of past runs from the CSV files beside this one: `python3 journal/evidence/scale/plot.py`.

NAME.waits.csv is the waits.csv of a `kedge-lab` run, and NAME.faults.csv has its faults' times.
"""

import csv
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from html import escape
from pathlib import Path

HERE = Path(__file__).parent
WIDTH, LEFT, RIGHT = 900, 60, 130
BLUE, ORANGE, GREEN, RED = "#0072b2", "#d55e00", "#009e73", "#a00000"
HALO = 'stroke="white" stroke-width="4" paint-order="stroke"'

Row = dict[str, str]
Point = tuple[float, float]


@dataclass
class Panel:
    """One pair of axes, which span their ticks."""

    top: int
    height: int
    x_ticks: Sequence[float]
    y_ticks: Sequence[float]
    scale: Callable[[float], float] = float

    def x(self, value: float) -> float:
        low, high = self.x_ticks[0], self.x_ticks[-1]
        return round(LEFT + (WIDTH - LEFT - RIGHT) * (value - low) / (high - low), 1)

    def y(self, value: float) -> float:
        value = min(max(value, self.y_ticks[0]), self.y_ticks[-1])
        low, high = self.scale(self.y_ticks[0]), self.scale(self.y_ticks[-1])
        return round(
            self.top + self.height * (high - self.scale(value)) / (high - low), 1
        )

    def axes(self, title: str) -> Iterator[str]:
        yield text(LEFT, self.top - 10, title, 'font-weight="bold"')
        for tick in self.y_ticks:
            yield f'<path d="M{LEFT} {self.y(tick)}H{WIDTH - RIGHT}" stroke="#ddd"/>'
            yield text(LEFT - 6, self.y(tick) + 4, f"{tick:,g}", 'text-anchor="end"')
        for tick in self.x_ticks:
            yield text(
                self.x(tick),
                self.top + self.height + 16,
                f"{tick:g}",
                'text-anchor="middle"',
            )

    def line(self, points: Sequence[Point], label: str, colour: str) -> Iterator[str]:
        path = " ".join(f"{self.x(x)},{self.y(y)}" for x, y in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="1.5"/>'
        yield text(
            WIDTH - RIGHT + 8, self.y(points[-1][1]) + 4, label, f'fill="{colour}"'
        )

    def dots(self, points: Sequence[Point], colour: str) -> Iterator[str]:
        for x, y in points:
            yield f'<circle cx="{self.x(x)}" cy="{self.y(y)}" r="2.5" fill="{colour}"/>'


def waits(name: str) -> Iterator[str]:
    rows = read(f"{name}.waits.csv")
    seconds = range(0, int(rows[-1]["second"]) + 20, 20)
    upper = Panel(80, 250, seconds, [1, 10, 100, 1000, 3000], math.log)
    lower = Panel(390, 100, seconds, [1, 10, 100, 1000, 10000], math.log)
    labels = []
    for index, fault in enumerate(read(f"{name}.faults.csv")):
        start, end = upper.x(float(fault["from_s"])), upper.x(float(fault["to_s"]))
        label_y = 14 + 14 * (index % 3)
        yield f'<path d="M{start} 80V490H{end}V80z" fill="#888" opacity=".13"/>'
        yield f'<path d="M{start} {label_y - 9}V58M{start} 80V490" stroke="#aaa"/>'
        labels.append(text(start + 3, label_y, fault["what"], HALO))
    yield from labels
    yield from upper.axes("Each second's 99th percentile wait, in ms")
    for kind, colour in [("put", GREEN), ("get", ORANGE), ("derive", BLUE)]:
        answered = [row for row in rows if row["class"] == kind and row["p99_ms"]]
        yield from upper.line(points(answered, "second", "p99_ms"), kind, colour)
    yield from lower.axes("Requests that were late or refused in each second, if any")
    late: dict[float, float] = {}
    for row in rows:
        second = float(row["second"])
        late[second] = late.get(second, 0) + int(row["requests"]) - int(row["on_time"])
    yield from lower.dots([point for point in late.items() if point[1]], RED)
    yield text(WIDTH - RIGHT + 18, 506, "seconds")


def cost() -> Iterator[str]:
    rows, nodes = read("cost.csv"), range(0, 220, 20)
    panels = [
        (
            "write",
            Panel(30, 190, nodes, range(0, 12, 2)),
            "KB sent and received for each write of 1 KB",
        ),
        (
            "idle",
            Panel(290, 190, nodes, range(0, 12, 2)),
            "KB sent and received each second while idle",
        ),
    ]
    for figure, panel, title in panels:
        yield from panel.axes(title)
        for node, colour in [("busiest", ORANGE), ("median", BLUE)]:
            series = points(rows, "nodes", f"{figure}_{node}_kb")
            yield from panel.line(series, f"{node} node", colour)
            yield from panel.dots(series, colour)
    yield text(WIDTH - RIGHT + 18, 496, "key nodes")


def points(rows: list[Row], x: str, y: str) -> list[Point]:
    return [(float(row[x]), float(row[y])) for row in rows]


def read(name: str) -> list[Row]:
    return list(csv.DictReader((HERE / name).read_text().splitlines()))


def text(x: float, y: float, words: str, attributes: str = "") -> str:
    return f'<text x="{x:g}" y="{y:g}" {attributes}>{escape(words)}</text>'


def save(name: str, shapes: Iterator[str]) -> None:
    size = f'width="{WIDTH}" height="515"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    lines = [head, f'<rect {size} fill="white"/>', *shapes, "</svg>\n"]
    (HERE / f"{name}.svg").write_text("\n".join(lines))


if __name__ == "__main__":
    for file in HERE.glob("*.waits.csv"):
        run = file.name.removesuffix(".waits.csv")
        save(run, waits(run))
    save("cost", cost())
