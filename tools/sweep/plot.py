"""Draws the honest side's costs against the number of lies, as SVG, from drills' reports."""

import json
import math
import sys

PANELS = [
    ("honest_moves", "Honest moves"),
    ("honest_cpu_s", "Honest CPU, seconds (hashing the epoch included)"),
    ("honest_bonds_peak", "Honest bonds"),
    ("wait_max", "Longest wait, blocks (the window is 300)"),
]
WIDTH, HEIGHT, MARGIN = 440, 230, 40


def panel(reports, key, title):
    most_lies = reports[-1]["false_claims"]
    top = 1.15 * max(r[key] for r in reports)
    floor = HEIGHT - MARGIN
    points = [
        (
            MARGIN + (WIDTH - 2 * MARGIN) * math.log(r["false_claims"]) / math.log(most_lies),
            floor - (floor - MARGIN) * r[key] / top,
        )
        for r in reports
    ]
    yield f'<text x="{MARGIN - 14}" y="24" text-anchor="start" font-weight="bold">{title}</text>'
    yield f'<path d="M{MARGIN - 14} {floor}H{WIDTH - MARGIN + 14}" stroke="#999"/>'
    yield f'<text x="{WIDTH / 2}" y="{floor + 32}" fill="#666">lies (log scale)</text>'
    line = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    yield f'<polyline points="{line}" fill="none" stroke="#2a5ca8" stroke-width="2"/>'
    for r, (x, y) in zip(reports, points):
        yield f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3" fill="#2a5ca8"/>'
        yield f'<text x="{x - 6:.0f}" y="{y - 9:.0f}">{r[key]:,.0f}</text>'
        yield f'<text x="{x:.0f}" y="{floor + 16}" fill="#666">{r["false_claims"]:,}</text>'


def main():
    reports = sorted((json.load(open(path)) for path in sys.argv[1:]), key=lambda r: r["false_claims"])
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{2 * WIDTH}" height="{2 * HEIGHT}"'
        ' font-family="sans-serif" font-size="12" text-anchor="middle">'
    )
    print('<rect width="100%" height="100%" fill="white"/>')
    for i, (key, title) in enumerate(PANELS):
        print(f'<g transform="translate({i % 2 * WIDTH} {i // 2 * HEIGHT})">')
        print("\n".join(panel(reports, key, title)))
        print("</g>")
    print("</svg>")


main()
