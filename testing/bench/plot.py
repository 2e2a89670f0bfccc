#!/usr/bin/env python3
"""Draws docs/benchmarks-desk.svg from the tables of docs/benchmarks.md that have a 'DDP' column. Needs matplotlib."""
from pathlib import Path

import matplotlib.pyplot as plot

DOCS = Path(__file__).resolve().parent.parent / "docs"
SERIES = ["Whole", "Steady", "DDP"]
LABELS = ["Weft, whole statement", "Weft, steady", "PyTorch DDP, steady"]


def runs():
    header = []
    for line in (DOCS / "benchmarks.md").read_text().splitlines():
        cells = [cell.strip() for cell in line.strip("|").split("|")]
        if not line.startswith("|"):
            header = []
        elif not header:
            header = cells
        elif "DDP" in header and not cells[0].startswith("-"):
            yield dict(zip(header, cells))


def number(cell):
    return float(cell.split()[0].replace(",", ""))


rows = list(runs())
plot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "weft"})
figure, axes = plot.subplots(figsize=(8, 3.5), layout="tight")
for offset, (column, label) in enumerate(zip(SERIES, LABELS)):
    shares = [100 * 6e-9 * 42_522_640 * number(row[column]) / number(row["Peak"]) for row in rows]
    axes.bar_label(axes.bar([index + 0.27 * (offset - 1) for index in range(len(rows))], shares, 0.27, label=label), fmt="%.0f")
axes.set(xticks=range(len(rows)), xticklabels=[row["Run"] for row in rows], ylabel="% of native BLAS", ylim=(0, 105))
axes.legend(ncol=3, loc="upper center", frameon=False)
figure.savefig(DOCS / "benchmarks-desk.svg", metadata={"Date": None})
