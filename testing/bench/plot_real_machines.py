#!/usr/bin/env python3
"""Draws docs/real-machines.svg from the table of runs in docs/real-machines.md."""
from pathlib import Path

DOCS = Path(__file__).resolve().parents[1] / "docs"
TARGETS = {"rack": 40, "quarter": 38, "full": 35}
LEFT, ROW, PER_PERCENT = 150, 20, 11

cells = ([cell.strip() for cell in line.split("|")[1:-1]] for line in (DOCS / "real-machines.md").read_text().splitlines())
runs = [row for row in cells if len(row) == 9 and row[0] in TARGETS]
parts = ['<text x="8" y="16">Share of native BLAS: whole statement (dark), steady (light), target (red)</text>']
for index, run in enumerate(runs):
    top = 28 + index * ROW
    whole, steady = (float(run[column].rstrip("%")) for column in (5, 7))
    target = LEFT + TARGETS[run[0]] * PER_PERCENT
    parts += [
        f'<text x="8" y="{top + 12}">{run[0]} {run[1]}</text>',
        f'<rect x="{LEFT}" y="{top}" width="{steady * PER_PERCENT:.0f}" height="15" fill="#a9c7e8"/>',
        f'<rect x="{LEFT}" y="{top}" width="{whole * PER_PERCENT:.0f}" height="15" fill="#2b5d9b"/>',
        f'<text x="{LEFT + 4}" y="{top + 12}" fill="white">{whole}%</text>',
        f'<line x1="{target}" x2="{target}" y1="{top - 2}" y2="{top + 18}" stroke="#c0392b" stroke-width="2"/>',
    ]
(DOCS / "real-machines.svg").write_text(
    f'<svg xmlns="http://www.w3.org/2000/svg" width="700" height="{36 + len(runs) * ROW}" font-family="sans-serif" font-size="12">\n'
    '<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(parts) + "\n</svg>\n"
)
