// What a search finds: a withdrawal and its timeline, or an account.

import { card, clock, count, dollars, facts, findLink, h, lead, number, span, tag } from './dom.js';

const TONES = { saved: 'live', claimed: 'live', disputed: 'warn', confirmed: 'good', paid: 'good', rejected: 'bad' };
const stageOf = w => w.stage.replace('STAGE_', '').toLowerCase();

export async function findPage({ ask, overview, argument }) {
  const query = new URLSearchParams('q=' + argument).get('q');
  const found = await ask('search', { q: query });
  if (found.withdrawal) return withdrawal(found.withdrawal, overview.status);
  if (found.account) return account(found);
  return [
    lead('Nothing was found.', ['No withdrawal or account is called ', h('span.hex', query), '.']),
    h('p.note', 'A withdrawal’s id and an account’s key are each 64 hexadecimal digits; an account’s number works too. ' +
      'A request shows here as soon as it is saved in a block. If yours does not, it is safe to send the same one again.'),
  ];
}

function withdrawal(w, status) {
  const stage = stageOf(w), amount = dollars(w.amount);
  const headline = stage === 'paid' ? `${amount} was paid.`
    : stage === 'rejected' ? `${amount} was not paid.`
      : status && w.expected.height > Number(status.height) ? `${amount} should arrive in ${span(w.expected.height - status.height, status)}.`
        : `${amount} is on its way.`;
  return [
    lead(headline, w.why),
    h('div.pair',
      card('Timeline', timeline(w, stage)),
      card('Withdrawal', facts([
        ['Stage', tag(TONES[stage], stage)],
        ['Amount', amount],
        ['From, in Kestrel', findLink(w.sender)],
        ['To, on the ledger', findLink(w.to)],
        ['Epoch', h('a', { href: `#/epoch/${w.epoch}` }, `Epoch ${number(w.epoch)}`)],
        ['Page of the outbox', number(w.page)],
      ]), h('p.note', 'Its id is ', h('span.hex', w.id)))),
  ];
}

function timeline(w, stage) {
  const when = moment => `${clock(moment.time)} · block ${number(moment.height)}`;
  const game = h('a', { href: `#/epoch/${w.epoch}` }, stage === 'disputed' ? 'Watch the dispute' : 'Watch the game');
  const stops = [
    [w.saved, 'Saved', 'Saved'],
    [w.closed, `Epoch ${w.epoch} closed`, `Epoch ${w.epoch} closes`],
    [w.confirmed, 'Its result was confirmed', 'Its result is confirmed', w.closed && game],
    [w.settled, stage === 'rejected' ? 'Rejected' : 'Paid', 'Paid', w.expected && [
      h('div', `Expected at ${when(w.expected)}`), h('div', `At the latest ${when(w.latest)}`)]],
  ];
  const next = stops.findIndex(([moment]) => !moment);
  return [
    h('ol.timeline', stops.map(([moment, past, future, meanwhile], i) => {
      const state = !moment ? (i === next ? 'next' : 'later') : past === 'Rejected' ? 'failed' : 'done';
      return h(`li.${state}`, h('b', moment ? past : future), h('div.note', moment ? when(moment) : meanwhile));
    })),
    w.latest && h('p.note', 'The latest time is promised in blocks, as long as one honest validator is online. Times of day to come are estimates.'),
  ];
}

function account({ account, withdrawals: { withdrawals, more }, in_kestrel: inKestrel }) {
  const waiting = withdrawals.filter(w => !w.settled).length;
  const rows = withdrawals.map(w => h('li', h('a.row', { href: `#/find/${w.id}` },
    h('b', dollars(w.amount)),
    h('span.grow', w.settled ? `Settled at ${clock(w.settled.time)}` : `Expected at ${clock(w.expected.time)}`),
    tag(TONES[stageOf(w)], stageOf(w)))));
  return [
    lead(`Account ${number(account.index)}`, h('span.hex', account.key)),
    h('div.pair',
      card('Withdrawals',
        h('p', !rows.length ? 'It has sent none.' : waiting ? `${count(waiting, 'is', 'are')} on the way.` : 'All are settled.', more && ` These are the last ${rows.length}.`),
        h('ul.rows', rows)),
      card('Balances', facts([
        ['On the ledger', dollars(account.balance)],
        inKestrel && [inKestrel.epoch > 0 ? `In Kestrel, after epoch ${inKestrel.epoch}` : 'In Kestrel, at genesis', dollars(inKestrel.balance)],
        account.seat && ['Staked', dollars(account.seat.stake)],
        account.seat && [`Locked by ${count(account.seat.claims, 'claim')}`, dollars(account.seat.locked)],
      ]), !inKestrel && h('p.note', 'The ledger does not know balances in Kestrel. The page of a validator or watcher shows them.'))),
  ];
}
