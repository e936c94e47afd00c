// The pictures of a game. Each has a few elements however large the game is:
// what would fall on the same pixel is drawn once, and like shapes share a path.

import { count, h, number, svg } from './dom.js';

// tree draws a stretch of the trace as a line, and above it the path to each mark there.
// A dashed line crosses each height at which a split is needed.
export function tree({ marks: allMarks, move_heights: moveHeights }, { mark: chosen, start: first, height: tall }, width) {
  const top = 10, floor = width < 600 ? 160 : 190, margin = 7, steps = 2 ** tall;
  const marks = allMarks.filter(m => m.start >= first && m.start < first + steps && m.height <= tall);
  const x = step => margin + Math.round((step - first) / steps * (width - 2 * margin));
  // Deep halves are narrower than a pixel, so the first levels get most of the room.
  const fall = depth => 0.7 * (1 - 0.82 ** depth) / (1 - 0.82 ** tall) + 0.3 * depth / tall;
  const y = height => Math.round(top + (floor - top) * fall(tall - height));
  const centre = (start, height) => x(start - start % 2 ** height + 2 ** height / 2);
  const edge = (start, height) => {
    const [x0, y0, x1, y1] = [centre(start, height + 1), y(height + 1), centre(start, height), y(height)];
    return x0 === x1 ? `M${x0} ${y0}V${y1}` : `M${x0} ${y0}C${x0} ${y1} ${x1} ${y0} ${x1} ${y1}`;
  };

  const edges = new Map(); // by column and height, with the number of paths that share each
  const dots = { warn: new Set(), bad: new Set() }, ranges = new Set();
  for (const { start, height, proved } of marks) {
    for (let level = height; level < tall; level++) {
      const key = centre(start, level) * 64 + level;
      if (edges.has(key)) edges.get(key).paths++;
      else edges.set(key, { start, level, paths: 1 });
    }
    dots[proved ? 'bad' : 'warn'].add(`M${centre(start, height)} ${y(height)}h0`);
    if (!proved) ranges.add(`M${x(start)} ${floor}H${Math.max(x(start + 2 ** height), x(start) + 2)}`);
  }
  const crowded = dots.bad.size + dots.warn.size > width / 8;
  const byWeight = Map.groupBy(edges.values(), e => Math.floor(Math.log2(e.paths) / Math.log2(marks.length + 3) * 5));
  const path = Array.from({ length: tall - chosen.height }, (_, i) => edge(chosen.start, chosen.height + i));

  return svg('svg.tree', {
    viewBox: `0 0 ${width} ${floor + 28}`, role: 'img', 'aria-label': `The bisection tree, with ${count(marks.length, 'disagreement')}`,
    'data-first': first, 'data-steps': steps,
  },
  svg('path.splits', { d: moveHeights.slice(1, -1).filter(height => height <= tall).map(height => `M${margin} ${y(height)}H${width - margin}`).join('') }),
  svg('g.branches', [...byWeight].map(([weight, alike]) => svg('path', {
    d: alike.map(e => edge(e.start, e.level)).join(''), 'stroke-width': (crowded ? 0.35 : 1.2) + weight * 0.7,
  }))),
  svg('path.line', { d: `M${x(first)} ${floor}H${x(first + steps)}` }),
  svg('path.range', { d: [...ranges].join('') }),
  svg('path.chosen', { d: path.join('') }),
  Object.entries(dots).map(([tone, at]) => svg(`path.dots.${tone}`, { d: [...at].join(''), 'stroke-width': crowded ? 4 : 9 })),
  svg('circle.ring', { cx: centre(chosen.start, chosen.height), cy: y(chosen.height), r: 6 }),
  svg('text', { x: x(first), y: floor + 24 }, `step ${number(first)}`),
  svg('text', { x: x(first + steps), y: floor + 24, 'text-anchor': 'end' }, number(first + steps - 1)));
}

const STATES = {
  unrivaled: ['plain', half => `timer at ${number(half.timer)}`],
  proved: ['good', () => 'proved'],
  bisected: ['live', () => 'bisected'],
  due: ['warn', () => 'move due'],
  refuted: ['bad', () => 'refuted'],
};

// bisection draws up to five rivals down the middle, and their halves to either side.
// Many claims can share a rival, so rivals have letters and claims have numbers.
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
    rivals.map((r, i) => node(1, top + i * row, rivals.length > 1 ? `Rival ${'ABCDE'[i]}` : 'No rival', r)),
    halves.map((list, side) => list.map((half, i) =>
      node(2 * side, halfY(side, i), half.shared ? `${number(half.shared + 1)} merged` : 'Its own', half))));
}

// blockChart draws a bar for each block, as high as the block is full.
export function blockChart({ blocks, block_moves: most, lane_moves: lane, height }) {
  const bars = { live: '', warn: '', plain: '' };
  blocks.forEach(({ game, users, full }, i) => {
    const own = (full || game > 0) * Math.max(game, most / (full ? 25 : 100));
    if (own) bars[full ? 'warn' : 'live'] += `M${i} ${most}v${-own}h1v${own}z`;
    if (users) bars.plain += `M${i} ${most - own}v${-users}h1v${users}z`;
  });
  const width = Math.max(blocks.length, 1);
  return [
    svg('svg.blocks', { viewBox: `0 0 ${width} ${most}`, preserveAspectRatio: 'none', role: 'img', 'aria-label': 'Moves in each block' },
      Object.entries(bars).map(([tone, d]) => svg(`path.${tone}`, { d })),
      svg('path.lane', { d: `M0 ${most - lane}H${width}` })),
    h('div.axis', h('span', `block ${number(height - blocks.length + 1)}`), h('span', `dashed: the lane’s ${count(lane, 'move')}`), h('span', number(height))),
  ];
}
