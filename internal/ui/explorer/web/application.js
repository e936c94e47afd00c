// What a search adds under the kernel: an application with its events, and what a call answered.

import { card, clock, facts, findLink, h, number } from './dom.js';
import { dollars, sumOf } from './money.js';

export const describeFloor = (floor, elsewhere) =>
  ` The blocks before ${number(floor)} have been pruned${elsewhere ? ' here, but a replica that did not answer may keep them' : ''}.`;

const eventLines = events => events.map(e => h('div.hex', e.words.join(' ')));

export function applicationCards({ application: app, holdings, emissions }) {
  return app && [
    card('Application', facts([
      ['Deployed', ['in block ', number(app.deployed), ', by ', findLink(app.deployer)]],
      holdings && ['It holds', [dollars(holdings.holds), holdings.holdings.map(held => h('div', sumOf(held)))]],
      ['Cells of storage', `${number(app.room)}${holdings ? `, of which ${number(holdings.free_cells)} are free` : ''}`],
    ]), h('p.note', 'Nobody has vetted it. It can lose what it holds, and what a caller lets it take.',
      !holdings && ' The page of a watcher shows its money and its events.')),
    emissions && card('Its events',
      h('p', emissions.events.length ? 'These are its own claims, and move no money. The newest come first.' : emissions.more ? 'The newest blocks have none.' : 'None is found.',
        emissions.more ? ' kestrel app events lists them all.' : emissions.floor > 1 && describeFloor(emissions.floor, emissions.older_elsewhere)),
      h('ul.rows.events', emissions.events.map(({ at, app_call: call }) => h('li', h('a.row', { href: `#/find/${call.caller}` },
        h('b', `Account ${number(call.caller)}`), h('span.grow', call.events_lost ? 'not kept' : eventLines(call.events)), clock(at.time)))))),
  ];
}

export function outcomeCard({ outcome }) {
  if (!outcome?.report) return undefined;
  const { verdict, report } = outcome, bytes = Uint8Array.from(atob(outcome.result), c => c.charCodeAt(0));
  const words = [];
  bytes.forEach((byte, i) => words[i >> 3] = (words[i >> 3] ?? 0n) | BigInt(byte) << BigInt(i % 8 * 8));
  return card('What it did', facts([
    bytes.length > 0 && (verdict.accepted ? ['Result', h('span.hex', words.join(' '))] : ['The application says', `“${new TextDecoder().decode(bytes)}”`]),
    report.fault && ['Fault', `at 0x${report.pc.toString(16)}, ${report.fault}`],
    report.events.length > 0 && ['Events', eventLines(report.events)],
    ['Fuel used', number(report.fuel)],
  ]), h('p.note', 'That is the word of the watcher that serves this page.'));
}
