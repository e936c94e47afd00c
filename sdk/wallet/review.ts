// The last look at a move before it is signed. It is drawn once, so nothing changes under the user's hand.

import { formatAmount, unitsOf } from '../src/index.js';
import { h, show } from './dom.js';
import type { Request } from './outbox.js';
import { DOUBLE_CLICK_MS, element } from './page.js';
import type { Payment } from './store.js';
import { NOUNS } from './words.js';

/** A move that the form would sign, and all that it showed with it. */
export interface Proposal extends Request {
  move: Payment;
  about: string;
  toSelf: boolean;
  /** The chain's name. */
  chain: string;
  costs: () => unknown;
}

/** An address or an id is shown whole, since one can be made to match the ends of another. */
export const grouped = (text: string) =>
  h(
    'p.hex.address',
    text.match(/.{1,4}/g)!.map((group) => h('span', group)),
  );

/** Says whether the user agrees to a payment. */
export function review({ move, asset, terms: { least }, about, toSelf, chain, costs }: Proposal): Promise<boolean> {
  return confirm(`${least === undefined ? NOUNS[move.kind] : 'Fast withdrawal'} of ${formatAmount(unitsOf(move), asset)}`, [
    h('p.note', about, ` The chain is “${chain}”.`),
    h('p', toSelf ? 'To your own address:' : 'To this address. Check all of it:'),
    grouped(move.to),
    move.tag && h('p', 'With the tag ', h('b', move.tag), ', which anyone can read.'),
    costs(),
  ]);
}

/** Says whether the user agrees to sign what is shown. */
export function confirm(title: string, shown: unknown[]): Promise<boolean> {
  const [dialog, button] = [element<HTMLDialogElement>('review'), element<HTMLButtonElement>('confirm')];
  if (dialog.open) return Promise.resolve(false);
  show(element('review-title'), title);
  show(element('reviewed'), shown, h('p.note', 'Once it is signed, it cannot be called back.'));
  button.disabled = true;
  const timer = setTimeout(() => (button.disabled = false), DOUBLE_CLICK_MS);
  button.onclick = () => dialog.close('sign');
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

/** The box with which the user agrees to a form's warnings. */
export class Tick {
  #warnings = 0;

  constructor(private readonly box: HTMLInputElement) {}

  clear() {
    this.box.checked = false;
  }

  /** Shows the box if it is needed, and says what the form's button then waits for. */
  draw(warnings: string[], signable = true): string | false {
    if (warnings.length > this.#warnings) this.clear(); // The tick was not for a warning that came later.
    this.#warnings = warnings.length;
    this.box.closest('label')!.hidden = warnings.length === 0 || !signable;
    return warnings.length > 0 && !this.box.checked && 'Read the warning, and tick the box to go on.';
  }
}
