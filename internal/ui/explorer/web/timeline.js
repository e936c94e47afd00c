// The pending epochs on one axis of blocks. Each bar runs from an epoch's close to its expected payout, and is solid up to now.

import { h, number, span, svg, tag } from './dom.js';

export function timeline(pending, status, standingOf) {
  const now = Number(status.height);
  const end = epoch => Math.max(Number(epoch.forecast?.expected ?? 0), now + 1);
  const first = Number(pending[0].closed), last = Math.max(first + 1, ...pending.map(end));
  const bar = (from, to, opacity) => svg('rect', { x: from - first, width: Math.max(to - from, 0), height: 1, opacity });
  return h('ul.rows', pending.map(epoch => {
    const [tone, word] = standingOf(epoch);
    const when = epoch.forecast?.expected > 0 ? `in ${span(end(epoch) - now, status)}` : 'no telling';
    return h('li', h('a.row.timeline', { href: `#/epoch/${epoch.number}` },
      h('b', `Epoch ${number(epoch.number)}`),
      svg(`svg.${tone}`, { viewBox: `0 0 ${last - first} 1`, preserveAspectRatio: 'none', 'aria-hidden': true },
        bar(Number(epoch.closed), end(epoch), 0.25), bar(Number(epoch.closed), now, 1)),
      h('span', when), tag(tone, word)));
  }));
}
