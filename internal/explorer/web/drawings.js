// The pictures of a game. Each has a few elements however large the game is:
// what would fall on the same pixel is drawn once, and like shapes share a path.

import { count, h, number, svg } from './dom.js';

// tree draws the trace as a line, and above it the path from the claims to each mark.
export function tree({ marks, trace_bits: bits }, focus, width) {
  const top = 10, floor = width < 600 ? 170 : 210, margin = 7;
  const x = step => margin + Math.round(step / 2 ** bits * (width - 2 * margin));
  // Deep halves are narrower than a pixel, so the first levels get most of the room.
  const y = height => Math.round(top + (floor - top) * (0.55 * (1 - 0.8 ** (bits - height)) / (1 - 0.8 ** bits) + 0.45 * (1 - height / bits)));
  const centre = (start, height) => x(start - start % 2 ** height + 2 ** height / 2);
  const edge = (start, height) => {
    const [x0, y0, x1, y1] = [centre(start, height + 1), y(height + 1), centre(start, height), y(height)];
    return x0 === x1 ? `M${x0} ${y0}V${y1}` : `M${x0} ${y0}C${x0} ${y1} ${x1} ${y0} ${x1} ${y1}`;
  };

  const shared = new Map(); // each edge, by height and column, and how many paths use it
  const dots = { bad: new Set(), warn: new Set() }, ranges = new Set();
  const crowded = marks.length > width / 6;
  for (const { start, height, proved } of marks) {
    for (let level = height; level < bits; level++) {
      const key = centre(start, level) * 64 + level;
      if (shared.has(key)) shared.get(key).paths++;
      else shared.set(key, { start, level, paths: 1 });
    }
    dots[proved ? 'bad' : 'warn'].add(`M${centre(start, height)} ${y(height)}h0`);
    if (!proved) ranges.add(`M${x(start)} ${floor}H${Math.max(x(start + 2 ** height), x(start) + 2)}`);
  }
  const byWeight = Map.groupBy(shared.values(), e => Math.round(Math.log2(e.paths) / Math.log2(marks.length + 3) * 5));
  const { start, height } = focus.mark;
  const path = Array.from({ length: bits - height }, (_, i) => edge(start, height + i));

  return svg('svg.tree', { viewBox: `0 0 ${width} ${floor + 28}`, role: 'img', 'aria-label': `The bisection tree, with ${count(marks.length, 'disagreement')}`, 'data-point': 2 ** bits },
    svg('g.branches', [...byWeight].map(([weight, edges]) => svg('path', {
      d: edges.map(e => edge(e.start, e.level)).join(''), 'stroke-width': (crowded ? 0.4 : 1.2) + weight * 0.7,
    }))),
    svg('path.line', { d: `M${x(0)} ${floor}H${x(2 ** bits)}` }),
    svg('path.range', { d: [...ranges].join('') }),
    svg('path.chosen', { d: path.join('') }),
    Object.entries(dots).map(([tone, at]) => svg(`path.dots.${tone}`, { d: [...at].join(''), 'stroke-width': crowded ? 5 : 10 })),
    svg('circle.ring', { cx: centre(start, height), cy: y(height), r: 6 }),
    svg('circle.place', { cx: centre(start, focus.height), cy: y(focus.height), r: 4 }),
    svg('text', { x: x(0), y: floor + 24 }, 'step 0'),
    svg('text', { x: x(2 ** bits), y: floor + 24, 'text-anchor': 'end' }, number(2 ** bits - 1)));
}

const STATES = {
  unrivaled: ['good', half => `no rival · ${number(half.timer)}`],
  proved: ['good', () => 'proved'],
  bisected: ['live', () => 'bisected'],
  due: ['warn', () => 'move due'],
  refuted: ['bad', () => 'refuted'],
};

// bisection draws rivals down the middle, and their halves to either side.
export function bisection({ rivals, halves }) {
  const row = 44, box = 106, columns = [0, 142, 284], top = 22;
  const height = rivals.length * row;
  // A half is level with the first of its parents.
  const halfY = (side, i) => top + row * rivals.findIndex(r => r.halves?.[side] === i);
  const node = (column, y, title, state) => svg(`g.node.${STATES[state.state][0]}`, { transform: `translate(${columns[column]} ${y})` },
    svg('rect', { width: box, height: row - 6, rx: 7 }),
    svg('text.title', { x: box / 2, y: 16 }, title),
    svg('text', { x: box / 2, y: 30 }, STATES[state.state][1](state)));
  const edges = rivals.flatMap((r, i) => (r.halves ?? []).map((half, side) => {
    const [x0, x1] = side ? [columns[1] + box, columns[2]] : [columns[1], box];
    const y0 = top + i * row + 19, y1 = halfY(side, half) + 19;
    return `M${x0} ${y0}C${x1} ${y0} ${x0} ${y1} ${x1} ${y1}`;
  }));
  return svg('svg.bisection', { viewBox: `-1 0 392 ${top + height}`, role: 'img', 'aria-label': 'Rivals and their halves' },
    ['first half', 'the rivals', 'second half'].map((label, i) => svg('text', { x: columns[i] + box / 2, y: 12 }, label)),
    svg('g.branches', svg('path', { d: edges.join(''), 'stroke-width': 1.5 })),
    rivals.map((r, i) => node(1, top + i * row, `Rival ${i + 1}`, r)),
    halves.map((list, side) => list.map((half, i) =>
      node(2 * side, halfY(side, i), half.shared ? `${number(half.shared + 1)} merged` : 'Its own', half))));
}

// blockChart draws a bar for each block, as high as the block is full.
export function blockChart({ blocks, block_moves: most, lane_moves: lane, height }) {
  const bars = { live: '', warn: '', plain: '' };
  blocks.forEach(({ game, users, full }, i) => {
    const own = full ? Math.max(game, lane) : game && Math.max(game, most / 100);
    if (own) bars[full ? 'warn' : 'live'] += `M${i} ${most}v${-own}h1v${own}z`;
    if (users) bars.plain += `M${i} ${most - own}v${-users}h1v${users}z`;
  });
  const width = Math.max(blocks.length, 60);
  return [
    svg('svg.blocks', { viewBox: `0 0 ${width} ${most}`, preserveAspectRatio: 'none', role: 'img', 'aria-label': 'Moves in each block' },
      Object.entries(bars).map(([tone, d]) => svg(`path.${tone}`, { d })),
      svg('path.lane', { d: `M0 ${most - lane}H${width}` })),
    h('div.axis', h('span', `block ${number(height - blocks.length + 1)}`), h('span', `dashed: the lane’s ${count(lane, 'move')}`), h('span', number(height))),
  ];
}
