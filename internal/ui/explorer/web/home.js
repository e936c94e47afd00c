// The front page: how the bridge is, at a glance.

import { capital, card, count, facts, findLink, h, lead, number, span, tag } from './dom.js';
import { dollars } from './money.js';
import { seatsCard } from './seats.js';
import { timeline } from './timeline.js';

const LISTED = 6;

export function homePage({ overview, alarms }) {
  const { status, epochs, bonds, replicas, watcher } = overview;
  return [
    status ? summary(overview, alarms) : lead('The ledger does not answer.', 'It makes blocks while most of its replicas are running and can reach each other.'),
    status && pendingCard(overview),
    seatsCard(overview),
    status && card('Epochs', h('ul.rows', epochs.slice(0, LISTED).map(epoch => epochRow(epoch, overview, alarms)))),
    h('div.pair', status && money(status, bonds), replicaCard(replicas)),
    watcher && watcherCard(watcher),
  ];
}

function summary({ status, epochs, watcher }, alarms) {
  if (alarms.raised.length) return lead('The bridge’s promises may no longer hold.', 'Money in Kestrel may not be paid out. The alarm above says why.');
  if (alarms.threats.length || (watcher?.false_claims > 0 && !watcher.agrees)) {
    return lead('A false claim is ahead.', ['That is usual early in a dispute. It wins only if no honest validator answers it in time. ',
      h('a', { href: `#/epoch/${Number(status.confirmed_epoch) + 1}` }, 'Watch the game'), '.']);
  }
  const late = epochs.findLast(epoch => epoch.forecast?.delayed);
  if (late) return lead(`Epoch ${late.number} is ${delayOf(late.forecast)}.`, late.forecast.why);
  if (status.forecast.delayed) return lead('Withdrawals are delayed.', status.forecast.why);
  const overlapping = status.constants.pipeline_ticks > 0;
  const promise = overlapping ? `${span(status.forecast.latest - status.height, status)} of the request`
    : `${span(Number(status.constants.window) + Number(status.dispute_bound), status)} of the epoch’s close`;
  const disputed = epochs.findLast(epoch => epoch.forecast?.stage === 'STAGE_DISPUTED');
  if (disputed) {
    return lead(`Epoch ${disputed.number} is disputed.`, [
      `${disputed.forecast.why} Its withdrawals are paid within ${promise}. `, h('a', { href: `#/epoch/${disputed.number}` }, 'Watch the game'), '.']);
  }
  const usual = status.constants.close_blocks > 0 ? `A withdrawal that is made now should be paid in ${span(status.forecast.expected - status.height, status)}.`
    : `A withdrawal waits for its epoch to close, and is usually paid ${span(status.constants.window, status)} later.`;
  return lead(alarms.asking ? 'Asking the watchers…' : alarms.watched ? 'All is calm.' : 'The ledger is calm, but no watcher vouches for it.',
    `${usual} Under attack it is paid within ${promise}, as long as one honest validator is online. To see where yours is, search for its id or your account.`);
}

function pendingCard({ status, epochs }) {
  const pending = epochs.filter(epoch => epoch.closed > 0 && !(epoch.confirmed > 0)).reverse();
  const awaited = status.forecast.awaited ?? [];
  return status.constants.close_blocks > 0 && card('Pending epochs',
    pending.length ? timeline(pending, status, epoch => epochStanding(epoch, status)) : h('p.note', 'Every closed epoch is confirmed.'),
    awaited.length > 0 && h('p', `For payouts to take seconds, ${count(awaited.length, 'more seat')} must sign: `, awaited.map(owner => [findLink(owner), ' '])));
}

// An alarm does not always say which epochs it concerns.
export const IN_DOUBT = 'The ledger has confirmed a result, but while an alarm stands that may be false.';

function epochRow(epoch, { status }, alarms) {
  const [tone, word, sentence] = epoch.confirmed > 0 && alarms.raised.length ? ['warn', 'in doubt', IN_DOUBT] : epochStanding(epoch, status);
  return h('li', h('a.row', { href: `#/epoch/${epoch.number}` },
    h('b', `Epoch ${number(epoch.number)}`), h('span.grow', `${count(epoch.withdrawals, 'withdrawal')}. ${sentence}`), tag(tone, word)));
}

export const delayOf = ({ overdue }) => overdue ? 'overdue' : 'delayed';

export function epochStanding(epoch, status) {
  if (epoch.forecast?.delayed) return [epoch.forecast.overdue ? 'bad' : 'warn', delayOf(epoch.forecast), epoch.forecast.why];
  const beat = epoch.claims > 1 ? `The winner beat ${count(epoch.claims - 1, 'rival claim')}.` : 'Nobody disputed it.';
  if (epoch.paid > 0) return ['good', 'paid', beat];
  if (epoch.confirmed > 0) return ['good', 'confirmed', `${beat} ${epoch.forecast?.why ?? ''}`];
  if (epoch.forecast?.stage === 'STAGE_DISPUTED') return ['warn', 'disputed', 'Its claims disagree.'];
  if (epoch.forecast?.stage === 'STAGE_CLAIMED') return ['live', 'claimed', status.constants.close_blocks > 0 ? 'Its one claim waits for every seat to sign, or for the window to pass.' : 'Its one claim is waiting out the window.'];
  if (epoch.closed > 0) return ['live', 'closed', 'It waits for a claim.'];

  const left = Number(epoch.opened) + (Number(status.constants.close_blocks) || Number(status.constants.epoch_blocks)) - 1 - status.height;
  if (left > 0 && !(status.constants.pipeline_ticks > 0)) return ['plain', 'open', `It is due to close in ${span(left, status)}.`];
  if (!epoch.messages) return ['plain', 'open', 'It stays open until it holds a request.'];
  if (status.constants.pipeline_ticks > 0) return ['plain', 'open', 'It waits for its turn to close.'];
  return ['plain', 'open', 'It closes as soon as the epoch before it is confirmed, paid and recorded.'];
}

function money(status, bonds) {
  return card('Money',
    h('p.figure', dollars(status.escrow)),
    h('p.note', `is in escrow, behind the balances of ${count(status.accounts, 'account')}.`),
    status.assets > 0 && h('p', h('a', { href: '#/assets' }, count(status.assets, 'other asset')), status.assets > 1 ? ' have escrows of their own.' : ' has an escrow of its own.'),
    facts([
      bonds && [`Staked by ${count(bonds.seats, 'validator')}`, dollars(bonds.stake)],
      bonds && [`Locked by ${count(bonds.claims, 'claim')}`, dollars(bonds.locked)],
      ['Bonds burnt so far', dollars(status.burnt)],
      ['One bond', dollars(status.constants.bond)],
    ]));
}

function replicaCard(answers) {
  const heard = answers.filter(Boolean);
  const all = heard[0]?.replicas ?? answers.length;
  const serving = heard.filter(r => r.serving).length;
  const rows = Array.from({ length: all }, (_, i) => {
    const r = heard.find(r => Number(r.id) === i + 1);
    const [tone, word, text] = !r ? ['bad', 'silent', 'No answer reaches this node.']
      : !r.serving ? ['warn', 'waiting', capital(r.why) + '.']
        : ['good', r.leader === r.id ? 'leader' : 'serving', `Block ${number(r.height)}`];
    return h('li.row', h('b', `Replica ${i + 1}`), h(tone === 'warn' ? 'span.grow.below' : 'span.grow', text), tag(tone, word));
  });
  return card('Ledger', h('p', `${serving} of ${count(all, 'replica')} serving. It takes ${Math.floor(all / 2) + 1} to make blocks.`), h('ul.rows', rows));
}

export function watcherCard(w) {
  const [tone, word, sentence] = w.alarm ? ['bad', 'alarm', capital(w.alarm) + '.']
    : !w.ready ? ['warn', 'not ready', capital(w.why) + '.']
      : !w.agrees ? ['warn', 'behind', 'A false claim is ahead of the true one.']
        : ['good', 'ready', 'It executes every message itself, and no false claim is ahead of the true one.'];
  return card('This watcher',
    h('p.row', h('span.grow', sentence), tag(tone, word)),
    facts([
      ['False claims that it knows of', number(w.false_claims)],
      ['Ticks left before a lie could win', number(w.ticks_left)],
    ]));
}
