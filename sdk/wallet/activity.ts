// The list of the user's moves, each with how it stands.

import { timestampMs } from '@bufbuild/protobuf/wkt';

import { formatDollars as dollars, Stage, type Moment, type Withdrawal } from '../src/index.js';
import { clock, h, meter, number, tag } from './dom.js';
import type { Followed } from './outbox.js';
import type { Standing } from './preview.js';
import { duration, short } from './words.js';

/** How a move stands. `progress` runs from 0 to 1. */
interface Story {
  tone: 'good' | 'live' | 'warn' | 'bad' | 'plain';
  word: string;
  text: string;
  progress?: number;
}

const NOUNS = { pay: 'Payment', deposit: 'Deposit', transfer: 'Transfer', withdraw: 'Withdrawal' };

const REFUSALS: Record<string, string> = {
  no_funds: 'your ledger balance does not cover it and its fee',
  unknown_account: 'the sender or the recipient has no account',
  accounts_full: 'no more accounts can be opened',
  account_too_dear: 'the price of an account rose too far while it waited',
  unsafe_key: 'anyone could sign for that address, so it may not have an account',
};

export function activity(entries: Followed[], standing: Standing) {
  if (entries.length === 0)
    return h('p.note', 'This browser remembers no moves. Any that were made elsewhere, or before its data was cleared, still go on.');
  return h(
    'ul.rows.moves',
    entries.map((entry) => {
      const { id, move, sender } = entry.order;
      const { tone, word, text, progress } = story(entry, standing);
      const fast = entry.least !== undefined;
      const title = `${sender === entry.owner ? NOUNS[move.kind] : 'Play money'} of ${dollars(move.amount)}`;
      return h(
        'li',
        h('div.row', h('b.grow', title), tag(tone, word)),
        h('p', text),
        progress !== undefined && meter(tone, progress, 1, 'How far it has come'),
        h(
          'p.note',
          clock(entry.time),
          move.to !== entry.owner && [' · to ', h('span.hex', { title: move.to }, short(move.to))],
          entry.state === 'saved' && [' · ', h('a', { href: `./#/find/${id}`, target: '_blank' }, 'Details')],
        ),
        entry.state === 'refused' &&
          h(
            'div.line',
            h('button.quiet', { 'data-resend': entry.serial }, fast ? 'Send it the free way' : 'Send the same move again'),
            fast && h('button.quiet', { 'data-requote': entry.serial }, 'Get a new price'),
          ),
      );
    }),
  );
}

function story(entry: Followed, standing: Standing): Story {
  const { state, order, verdict, withdrawal, refusal, unsold } = entry;
  const refused = unsold
    ? `No provider bought it for ${dollars(entry.least!)} or more. ${unsold.join(' ')}`
    : refusal && `The ledger refused it: ${Object.hasOwn(REFUSALS, refusal) ? REFUSALS[refusal] : refusal}.`;
  if (state === 'sending') return { tone: 'live', word: 'sending', text: 'It is signed, and not yet in a block. Do not make it again.' };
  if (state === 'expired') {
    return {
      tone: 'plain',
      word: 'not made',
      text: `${refused ?? 'It expired unsaved.'} No money moved, and it is safe to make it again.`,
    };
  }
  if (state === 'refused') {
    const text = `${refused} No money moved. The order holds until block ${number(order.expiry)}, and sending it again cannot make it twice.`;
    return { tone: 'bad', word: unsold ? 'not sold' : 'refused', text };
  }
  if (order.move.kind === 'pay') return { tone: 'good', word: 'done', text: 'It is on the ledger, and final.' };
  if (withdrawal) return withdrawalStory(withdrawal, entry, standing);
  if (!verdict || order.move.kind === 'withdraw') {
    return { tone: 'live', word: 'saved', text: 'It is in a block. The watchers have yet to agree on what Kestrel made of it.' };
  }
  if (!verdict.accepted) return { tone: 'bad', word: 'rejected', text: verdict.why };
  return verdict.confirmed
    ? { tone: 'good', word: 'done', text: 'Kestrel accepted it, and that is confirmed.' }
    : { tone: 'good', word: 'accepted', text: 'Kestrel accepted it, says a watcher. Its epoch is still to be confirmed.' };
}

function withdrawalStory(w: Withdrawal, { verdict, owner, time, least }: Followed, { status: { height }, constants }: Standing): Story {
  const at = (moment?: Moment) => clock(moment?.time ? timestampMs(moment.time) : time);
  const arrived = (amount: bigint, moment?: Moment) =>
    `${dollars(amount)} reached ${w.to === owner ? 'your' : 'the recipient’s'} ledger balance at ${at(moment)}`;
  if (w.sale)
    return { tone: 'good', word: 'paid', text: `${arrived(w.sale.arrived, w.saved)}. Fees took ${dollars(w.amount - w.sale.arrived)}.` };
  if (w.stage === Stage.PAID) return { tone: 'good', word: 'paid', text: `${arrived(w.amount, w.settled)}, in full.` };
  if (w.stage === Stage.REJECTED) return { tone: 'bad', word: 'rejected', text: w.why };
  if (verdict && !verdict.accepted) return { tone: 'bad', word: 'will be rejected', text: verdict.why };
  if (w.overdue || !w.expected) return { tone: 'warn', word: w.overdue ? 'overdue' : 'held up', text: w.why };
  const [saved, disputed] = [w.saved!.height, w.stage === Stage.DISPUTED];
  const unbought = least !== undefined ? 'It had been sent the free way too, and that came first, so it is paid in full. ' : '';
  return {
    tone: disputed ? 'warn' : 'live',
    word: disputed ? 'disputed' : 'on its way',
    text: `${unbought}It should arrive in about ${duration(w.expected.height - height, constants)}, and by ${at(w.latest)} at the latest. ${w.why}`,
    progress: Math.min(Number(height - saved) / Math.max(Number(w.expected.height - saved), 1), 1),
  };
}
