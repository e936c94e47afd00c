// Whether the user must be asked before a move is signed, since it may pay a second time.

import { decide } from '../src/once.js';
import { isSent, sameMove, THIS_TAB, type Entry, type PageMove } from './store.js';

/** The kestrel command finds an equal payment for as long as the ledger remembers a reference, which is at most this. */
export const REMEMBERED_MS = 30 * 24 * 3_600_000;

/**
 * Gives each reason to ask. The entries are the newest first. A move that this tab has shown as made is no reason.
 * The `others` are the equal moves that the ledger has, and no entry tells of.
 */
export function repeatWarnings(move: PageMove, entries: Entry[], others: object[] = []): string[] {
  const equal = entries.filter((e) => e.order.sender === e.owner && sameMove(e.order.move, move));
  const elsewhere = equal.filter((e) => e.state === 'saved' && e.tab !== THIS_TAB);
  const doubts = [
    {
      saved: equal.filter((e) => e.state === 'sending'),
      text: 'You have signed the same move already, and it could still be made. Signing another could pay twice.',
    },
    {
      saved: elsewhere.filter((e) => e.time > performance.timeOrigin),
      text: 'Another tab has made the same move since this one was opened. Signing another would pay twice.',
    },
    {
      saved: elsewhere.filter((e) => e.time <= performance.timeOrigin && e.time > Date.now() - REMEMBERED_MS),
      text: 'You have made the same move within the last 30 days, as the history shows. Signing another would pay twice.',
    },
    {
      saved: others,
      text: 'The same move has been made within the last 30 days, from another browser or program. Signing another would pay twice.',
    },
    {
      saved: equal.slice(0, 1).filter((e) => e.state === 'saved' && (e.refusal || e.unsold)),
      text: 'The last such move was said to have failed, but was made after all. Signing another would pay twice.',
    },
    {
      forgotten: equal.find((e) => isSent(e) || e.state === 'forgotten')?.state === 'forgotten',
      text: 'You signed the same move long ago, and the ledger can no longer tell whether it was made. Signing another could pay twice.',
    },
  ];
  return doubts
    .filter(({ saved, forgotten }) => decide({ named: false, saved: saved?.map(() => ({})), forgotten, canAsk: true }).action !== 'send')
    .map(({ text }) => text);
}
