// What a search finds: a withdrawal and its timeline, another move, or an account.

import { applicationCards, describeFloor, outcomeCard } from './application.js';
import { assetCards } from './assets.js';
import { capital, card, clock, count, facts, findLink, h, lead, number, span, tag } from './dom.js';
import { delayOf } from './home.js';
import { amountIn, dollars, heldOf, plainKind, sumOf, unitsOf } from './money.js';
import { seatRows } from './seats.js';

const TONES = { bought: 'good', saved: 'live', claimed: 'live', disputed: 'warn', confirmed: 'good', owed: 'bad', paid: 'good', rejected: 'bad' };
const stageOf = w => w.sale ? 'bought' : w.owed ? 'owed' : w.stage.replace('STAGE_', '').toLowerCase();

export async function findPage({ ask, overview, argument: query }) {
  const found = await ask('search', { q: query });
  if (found.move?.withdrawal) return withdrawal(found.move, found.verdict, overview.status);
  if (found.move) return [move(found.move, found.verdict, overview.watcher), outcomeCard(found), applicationCards(found)];
  if (found.application) return [lead('This is an application.', h('span.hex', found.application.id)), applicationCards(found)];
  if (found.asset) return assetCards(found.asset);
  if (found.account) return account(found);
  if (found.unsaved_at) return unsaved(query, found.unsaved_at);
  return [
    lead('Nothing was found.', ['No move or account is called ', h('span.hex', query), '.']),
    h('p.note', found.mistake && `That is ${found.mistake}. `, 'A move’s id is 64 hexadecimal digits. An account is found by its address or its number.'),
  ];
}

// An id does not tell when its move expires, so the page cannot know that it never will be saved.
function unsaved(id, height) {
  return [
    lead('No block holds this move yet.', ['Up to block ', number(height), ', no move has the id ', h('span.hex', id), '.']),
    h('p.note', 'It may still be saved, until the expiry that was signed with it, so signing another could pay twice. ' +
      'If you sent it with the kestrel command, run the same command again: that sends the same move, and signs a new one only after the expiry.'),
  ];
}

const NOUNS = { pay: 'payment', withdraw: 'withdrawal', pay_page: 'payout of a page', prove: 'proof', rekey: 'change of playing key', deploy: 'deployment', room: 'purchase of room',
  list_asset: 'listing of an asset', set_issuer: 'change of issuer' };

// An unstake of this amount asks for the whole stake, whatever that is.
const WHOLE_STAKE = '18446744073709551615';
const hasSum = (m) => unitsOf(m) > 0n && !(m.kind === 'unstake' && m.amount === WHOLE_STAKE);

const assetLink = ({ symbol }) => h('a', { href: `#/find/${symbol}` }, symbol);

function verdictTag(verdict) {
  const word = verdict.accepted ? 'accepted' : `rejected: ${verdict.rejection}`;
  return tag(!verdict.accepted ? 'bad' : verdict.confirmed ? 'good' : 'live', verdict.confirmed ? word : `${word} (unconfirmed)`);
}

function move(m, verdict, watcher) {
  const noun = NOUNS[plainKind(m)] ?? plainKind(m), what = hasSum(m) ? `${noun} of ${sumOf(m)}` : noun;
  const unknown = 'Kestrel may yet have rejected it, as it does an overdraft. ' +
    (watcher ? 'This node does not have the verdict now; another watcher may.' : 'The ledger does not know: look it up on the page of a watcher.');
  return [
    !m.message ? lead(`This ${what} is done.`, 'It is in a committed block, and so is final.')
      : m.refund ? lead(`This ${what} was refunded.`, m.refund.why)
      : verdict ? lead(`This ${what} was ${verdict.accepted ? 'accepted' : 'rejected'}.`, verdict.why)
        : lead(`This ${what} is saved.`, unknown),
    card(capital(noun), facts([
      ['Saved', `${clock(m.saved.time)} · block ${number(m.saved.height)}`],
      verdict && ['Kestrel’s verdict', verdictTag(verdict)],
      m.refund && ['Refunded', `${clock(m.refund.at.time)} · block ${number(m.refund.at.height)}`],
      ['From', findLink(m.sender)],
      m.to && ['To', findLink(m.to)],
      m.app && ['Application', m.kind === 'deploy' ? h('span.hex', m.app) : findLink(m.app)],
      m.app && plainKind(m) === 'call' && ['The most that it could take', sumOf(m, 'limit')],
      m.payee && ['To be paid', [findLink(m.payee), ` in ${m.payee_asset?.symbol ?? 'dollars'}`]],
      m.asset && ['Asset', assetLink(m.asset)],
      m.cells > 0 && ['Cells bought', `${number(m.cells)}${m.kind === 'deploy' ? ', for its image and its storage' : ''}`],
      m.tag && ['Tag', m.tag],
      m.playing_key && ['New playing key', h('span.hex', m.playing_key)],
      m.reference && ['Its reference’s hash', h('span.hex', m.reference)],
      m.fee > 0 && ['Fee', dollars(m.fee)],
      m.tip > 0 && ['Tip', dollars(m.tip)],
      m.message && ['Epoch', h('a', { href: `#/epoch/${m.message.epoch}` }, `Epoch ${number(m.message.epoch)}`)],
    ]), h('p.note', 'Its id is ', h('span.hex', m.id))),
  ];
}

function withdrawal({ withdrawal: w, tag: memo }, verdict, status) {
  const stage = stageOf(w), amount = sumOf(w), doomed = !w.settled && verdict && !verdict.accepted;
  const headline = w.sale ? `${sumOf(w.sale, 'arrived')} arrived, from a buyer.` : stage === 'paid' ? `${amount} was paid.`
    : stage === 'rejected' ? `${amount} was not paid${w.payout?.to === w.to ? ' in full' : ''}.`
      : doomed ? `${amount} will not be paid.`
        : w.delayed ? `${amount} is ${w.owed ? 'owed, and not paid' : delayOf(w)}.`
          : status && w.expected.height > Number(status.height) ? `${amount} should arrive in ${span(w.expected.height - status.height, status)}.`
            : `${amount} is on its way.`;
  return [
    lead(headline, doomed ? verdict.why : w.why),
    !w.settled && !w.sale && !verdict && h('p.note', 'It is paid only if the account held that much in Kestrel. The page of a watcher can tell already.'),
    h('div.pair',
      card('Timeline', timeline(w, stage, doomed)),
      card('Withdrawal', facts([
        ['Stage', tag(TONES[stage], stage)],
        !w.settled && verdict && ['Kestrel’s verdict', verdictTag(verdict)],
        ['Amount', amount],
        w.asset && ['Asset', assetLink(w.asset)],
        w.rejection === 'mispaid' && ['Paid in its place', [sumOf(w.payout), ' to ', findLink(w.payout.to)]],
        w.sale && ['Arrived', sumOf(w.sale, 'arrived')],
        w.sale && ['Fees', amountIn(w.asset, unitsOf(w) - unitsOf(w.sale, 'arrived'))],
        w.sale && ['The buyer’s share of those', amountIn(w.asset, unitsOf(w) - unitsOf(w.sale, 'price'))],
        w.sale && ['Bought by', findLink(w.sale.buyer)],
        ['From, in Kestrel', findLink(w.sender)],
        ['To, on the ledger', findLink(w.to)],
        memo && ['Tag', memo],
        ['Epoch', h('a', { href: `#/epoch/${w.epoch}` }, `Epoch ${number(w.epoch)}`)],
        ['Page of the outbox', number(w.page)],
      ]), h('p.note', 'Its id is ', h('span.hex', w.id)))),
  ];
}

function timeline(w, stage, doomed) {
  const when = moment => `${clock(moment.time)} · block ${number(moment.height)}`;
  const game = h('a', { href: `#/epoch/${w.epoch}` }, stage === 'disputed' ? 'Watch the dispute' : 'Watch the game');
  const stops = [
    [w.saved, 'Saved', 'Saved'],
    ...w.sale ? [[w.saved, 'Bought, and the recipient paid']] : [],
    [w.closed, `Epoch ${w.epoch} closed`, `Epoch ${w.epoch} closes`],
    [w.confirmed, 'Its result was confirmed', 'Its result is confirmed', w.closed && game],
    [w.settled, ['mispaid', 'written_off'].includes(w.rejection) ? 'Not paid' : w.rejection ? 'Rejected' : w.sale ? 'The buyer was paid' : 'Paid', doomed ? 'Rejected' : w.sale ? 'The buyer is paid' : 'Paid', w.latest && !doomed && [
      w.expected && h('div', `Expected at ${when(w.expected)}`), !w.delayed && h('div', `At the latest ${when(w.latest)}`)]],
  ];
  const next = stops.findIndex(([moment]) => !moment);
  return [
    h('ol.timeline', stops.map(([moment, past, future, meanwhile], i) => {
      const state = !moment ? (i === next ? 'next' : 'later') : w.rejection && moment === w.settled ? 'failed' : 'done';
      return h(`li.${state}`, h('b', moment ? past : future), h('div.note', moment ? when(moment) : meanwhile));
    })),
    w.latest && !w.delayed && !doomed && h('p.note', 'The latest time is promised in blocks, as long as one honest validator is online. Times of day to come are estimates.'),
  ];
}

// standing says how a withdrawal stands in an account's list. Only a verdict tells one that is on the way from an overdraft.
function standing(w, verdict) {
  const stage = tag(TONES[stageOf(w)], stageOf(w));
  if (w.sale) return [`${sumOf(w.sale, 'arrived')} arrived at ${clock(w.saved.time)}`, stage];
  if (w.settled) return [`Settled at ${clock(w.settled.time)}`, stage];
  if (verdict && !verdict.accepted) return ['It will not be paid', tag('bad', verdict.rejection)];
  if (w.delayed) return [capital(delayOf(w)), stage];
  return [`Expected at ${clock(w.expected.time)}${verdict ? '' : ', if the account held that much'}`, stage];
}

// It says "all" or "nothing" only of a list that is whole.
function describeFeed({ events, more, floor, older_elsewhere: elsewhere }, lacks) {
  const whole = !more && !lacks && floor <= 1;
  return [
    events.length ? (whole ? 'All that has touched the account, newest first.' : 'The newest come first.') : whole ? 'Nothing has touched it.' : 'No event is listed here.',
    more ? ' There may be older ones, which kestrel feed lists.' : floor > 1 && describeFloor(floor, elsewhere),
    lacks && ' Payments by applications are missing, since no watcher has told of them.',
  ];
}

function account({ account, purses, withdrawals: { withdrawals, more, floor }, verdicts, feed, feed_lacks: lacks, voters, in_kestrel: inKestrel }) {
  const inWhat = purses ? ' in dollars' : '';
  const held = of => amountIn(account.asset, heldOf(of));
  const unsettled = withdrawals.filter(w => !w.settled && !w.sale);
  const tally = (accepted, one, many) => {
    const n = unsettled.filter(w => verdicts[w.id]?.accepted === accepted).length;
    return n > 0 && `${count(n, one, many)}. `;
  };
  const waiting = unsettled.length > 0 && [
    tally(true, 'is on the way', 'are on the way'), tally(false, 'will be rejected', 'will be rejected'), tally(undefined, 'is not settled yet', 'are not settled yet')];
  const rows = withdrawals.map(w => {
    const [text, stage] = standing(w, verdicts[w.id]);
    return h('li', h('a.row', { href: `#/find/${w.id}` }, h('b', sumOf(w)), h('span.grow', text), stage));
  });
  return [
    account.asset ? lead(`Account ${number(account.index)}, in ${account.asset.symbol}`, ['It belongs to ', findLink(account.key), ', whose page has its dollars and its fees.'])
      : lead(`Account ${number(account.index)}`, h('span.hex', account.key)),
    h('div.pair',
      card(`Withdrawals${inWhat}`,
        h('p', !rows.length ? (floor > 1 ? 'None is listed.' : 'It has sent none.') : waiting || 'All are settled.', more && ` These are the last ${rows.length}.`,
          !more && floor > 1 && ` Any from before block ${number(floor)} are pruned.`),
        h('ul.rows', rows)),
      card(`Balances${inWhat}`, facts([
        ['On the ledger', held(account)],
        inKestrel && [inKestrel.epoch > 0 ? `In Kestrel, after epoch ${inKestrel.epoch}` : 'In Kestrel, at genesis', held(inKestrel)],
        inKestrel?.unconfirmed && ['In Kestrel now (unconfirmed)', held(inKestrel.unconfirmed)],
        account.seat && ['Staked', dollars(account.seat.stake)],
        account.seat && [`Locked by ${count(account.seat.claims, 'claim')}`, dollars(account.seat.locked)],
        account.seat && ['Playing key', h('span.hex', account.seat.playing_key)],
        account.unbonding > 0 && [`Unbonding until block ${number(account.unbonding_due)}`, dollars(account.unbonding)],
      ]), !inKestrel && h('p.note', 'The ledger does not know balances in Kestrel. The page of a watcher shows them.'))),
    purses && card('Its other assets', h('ul.rows', purses.map(purse => h('li', h('a.row', { href: `#/find/${purse.index}` },
      h('b', purse.asset.symbol), h('span.grow', `${sumOf(purse)} on the ledger`), `Account ${number(purse.index)}`))))),
    voters && card('Its seat', seatRows(voters)),
    card(`History${inWhat}`,
      h('p', describeFeed(feed, lacks)),
      h('ul.rows.events', feed.events.map(e => event(e, account.key)))),
  ];
}

// Only money that is known to have moved has a sign, so an overdraft never reads as a credit.
function event(e, me) {
  const { kind, at, move, verdict, app_call: call } = e, sum = units => amountIn(e.asset, units);
  const [received, sent, added, taken] = ['received', 'sent', 'ledger_in', 'ledger_out'].map(field => unitsOf(e, field));
  const m = move ?? { id: call?.app ?? me, sender: me, app: call?.app }; // A stake's return and an adjustment have no move.
  const word = kind === 'EVENT_KIND_OTHER' ? plainKind(m) : kind.replace('EVENT_KIND_', '').toLowerCase();
  // What a deposit to oneself has sent is in the ledger's change, further on.
  const moved = word === 'deposit' && received > 0 ? `+${sum(received)} in Kestrel`
    : [received > 0 && `+${sum(received)}`, sent > 0 && `−${sum(sent)}`].filter(Boolean).join(' ');
  const [side, other] = m.sender !== me ? ['from', m.sender] : m.app ? ['application', m.app] : ['to', m.playing_key || m.to !== me && m.to];
  const settles = ['sale', 'payout', 'refund'].includes(word), needsVerdict = m.message && !settles;
  const fee = m.sender === me && !settles && BigInt(m.fee ?? 0) + BigInt(m.tip ?? 0), change = added - taken;
  return h('li', h('a.row', { href: `#/find/${m.id}` },
    h('b', capital(word), ' ', moved || hasSum(m) && `(${sumOf(m)})`),
    h('span.grow', clock(at.time), other && [` · ${side} `, h('span.hex', { title: other }, `${other.slice(0, 10)}…${other.slice(-6)}`)],
      call?.events.map(({ words }) => ` · event ${words.join(' ')}`), m.tag && ` · tag ${m.tag}`, fee > 0 && ` · fee ${dollars(fee)}`, change !== 0n && ` · ledger ${change > 0 ? '+' + sum(change) : '−' + sum(-change)}`),
    verdict ? verdictTag(verdict) : needsVerdict && tag('plain', 'no verdict')));
}
