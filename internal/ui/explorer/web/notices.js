// What both pages say above everything else.

import { capital, h, show } from './dom.js';

const sentence = text => capital(text) + (/[.?]$/.test(text) ? '' : '.');

// showNotices keeps one short line for each trouble in sight, however far the page is scrolled, and gives the alarms whole below those.
export function showNotices({ status, alarms, trouble }) {
  const raised = alarms?.raised ?? [];
  const sourcesOf = text => raised.filter(alarm => alarm.text === text).map(alarm => alarm.source).join(', ');
  show(document.querySelector('#notices'),
    raised.length > 0 && h('p.notice.bad', h('b', 'An alarm stands. Do not deposit.')),
    trouble && h('p.notice', trouble));
  show(document.querySelector('#alarms'),
    [...new Set(raised.map(alarm => alarm.text))].map(text => h('p.notice.bad', `Alarm: ${sentence(text)}`, h('span.note', `From ${sourcesOf(text)}.`))),
    raised.length === 0 && alarms?.threats.slice(0, 1).map(({ source, text }) => h('p.notice', sentence(text), h('span.note', `From ${source}.`))),
    alarms?.unheard.map(({ source, text }) => h('p.note', `An alarm may go unseen, since ${source} does not vouch for the chain: ${sentence(text)}`)),
    alarms?.unknown && alarms.unheard.length === 0 && h('p.note', 'An alarm may go unseen, since this chain runs a program of its own, and this page has no watcher to ask.'),
    status?.amendments?.notice ? h('p.notice', h('b', status.amendments.notice), ` ${(status.amendments.changes ?? []).join(' ')} Withdrawals that are saved before then keep today's terms.`) : false,
    (status?.issuerNotices ?? status?.issuer_notices ?? []).map(text => h('p.notice', text)), // The wallet and the explorer spell it differently.
    status?.trial && h('p.notice', 'This chain is a trial. Use it only for play money.'));
}
