// The last look at a move before it is signed. It is drawn once, so nothing changes under the user's hand.

import { formatDollars as dollars } from '../src/index.js';
import { h, show } from './dom.js';
import type { Request } from './outbox.js';
import { DOUBLE_CLICK_MS, element } from './page.js';
import { NOUNS } from './words.js';

/** A move that the form would sign, and all that it showed with it. */
export interface Proposal extends Request {
  about: string;
  toSelf: boolean;
  /** The chain's name. */
  chain: string;
  costs: () => unknown;
}

/** Says whether the user agrees. The address is shown whole, since one can be made to match the ends of another. */
export function review({ move, terms: { least }, about, toSelf, chain, costs }: Proposal): Promise<boolean> {
  const [dialog, confirm] = [element<HTMLDialogElement>('review'), element<HTMLButtonElement>('confirm')];
  if (dialog.open) return Promise.resolve(false);
  show(element('review-title'), `${least === undefined ? NOUNS[move.kind] : 'Fast withdrawal'} of ${dollars(move.amount)}`);
  show(
    element('reviewed'),
    h('p.note', about, ` The chain is “${chain}”.`),
    h('p', toSelf ? 'To your own address:' : 'To this address. Check all of it:'),
    h(
      'p.hex.address',
      move.to.match(/.{1,4}/g)!.map((group) => h('span', group)),
    ),
    move.tag && h('p', 'With the tag ', h('b', move.tag), ', which anyone can read.'),
    costs(),
    h('p.note', 'Once it is signed, it cannot be called back.'),
  );
  confirm.disabled = true;
  const timer = setTimeout(() => (confirm.disabled = false), DOUBLE_CLICK_MS);
  confirm.onclick = () => dialog.close('sign');
  element('go-back').onclick = () => dialog.close();
  dialog.returnValue = '';
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      clearTimeout(timer);
      resolve(dialog.returnValue === 'sign');
    };
  });
}
