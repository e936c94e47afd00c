// Who delays: each seat's lateness, its bucket and how far it has voted.

import { card, count, findLink, h, lead, meter, number, tag } from './dom.js';

const TONES = { 'late': 'bad', 'slow': 'warn', 'unheard': 'warn', 'no veto': 'plain', 'refilling': 'live', 'on time': 'good' };

export const seatRows = voters => h('ul.rows.seats', voters.map(({ owner, standing, why, tokens, full_tokens: full }) =>
  h('li.row', findLink(owner), meter(TONES[standing], tokens, full, 'Its bucket'), tag(TONES[standing], standing),
    h('span.note', `${number(tokens)} of ${count(full, 'token')}. ${why}`))));

// seatsCard is for the front page. There is none unless the chain has votes.
export function seatsCard({ bonds, troubled }) {
  return (bonds?.on_time > 0 || troubled?.length > 0) && card('Seats',
    h('p', `${number(bonds.on_time)} of ${count(bonds.seats, 'seat')} on time. `, h('a', { href: '#/seats' }, 'See every seat'), '.'),
    seatRows(troubled ?? []));
}

export async function seatsPage({ ask }) {
  const voters = await ask('seats');
  if (!voters) return lead('No seat votes on this chain.');
  return [
    lead('Seats', 'A withdrawal waits for the vote of every seat, however slow, until that seat misses a whole window. A seat spends a token for each tick in which it is late, and one that stays empty lapses.'),
    card('Worst first', seatRows(voters)),
  ];
}
