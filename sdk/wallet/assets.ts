// The choice of an asset. A page is about one asset from its loading on, which its address names. So no answer that was
// asked for in one can be shown in another, and no amount that was typed for one can be signed in another.

import type { Account, Client, Denomination, StatusResponse } from '../src/index.js';
import { h, show } from './dom.js';
import { element } from './page.js';
import { addressFor } from './words.js';

/** Gives the asset that the page's address names, or undefined for dollars. It throws if that is not listed. */
export async function chosenAsset(client: Client): Promise<Denomination | undefined> {
  const name = new URLSearchParams(location.search).get('asset');
  if (name === null) return undefined;
  show(element('failure'), h('p.notice', 'Asking the ledger about that asset…'));
  const { denomination } = await client.asset(name);
  show(element('failure'));
  return denomination.id ? denomination : undefined;
}

export class Assets {
  /** All but dollars, by their symbols. */
  listed: Denomination[] = [];
  #asOf = '0 0';

  constructor(
    private readonly client: Client,
    private readonly chosen?: Denomination,
  ) {
    const picker = element<HTMLSelectElement>('asset');
    picker.addEventListener('change', () => {
      const wanted = picker.value;
      picker.value = chosen?.symbol ?? ''; // It must name this page's asset for as long as the page lasts.
      location.assign(addressFor(wanted));
    });
    if (!chosen) return;
    for (const field of document.querySelectorAll<HTMLElement>('.money.chosen')) {
      field.dataset.symbol = chosen.symbol;
      field.querySelector('input')!.placeholder = `An amount of ${chosen.symbol}`;
    }
  }

  /** Asks for the list only when that has changed. */
  async refresh({ assets, era }: StatusResponse) {
    const asOf = `${assets} ${assets && era}`;
    if (asOf === this.#asOf) return;
    const listed = (await this.client.ledger.assets({})).assets.map((a) => a.denomination!).filter(({ id }) => id);
    [this.listed, this.#asOf] = [listed.sort((a, b) => a.symbol.localeCompare(b.symbol, 'en')), asOf];
  }

  draw(purses: Account[]) {
    element('choosing').hidden = this.listed.length === 0;
    const option = (label: string, value: string) => h('option', { value, selected: value === (this.chosen?.symbol ?? '') }, label);
    show(element('asset'), [option('Dollars', ''), this.listed.map(({ symbol }) => option(symbol, symbol))]);
    const others = purses.map(({ asset }) => asset!.symbol).filter((symbol) => symbol !== this.chosen?.symbol);
    const link = (symbol: string) => [' ', h('a', { href: addressFor(symbol) }, symbol)];
    show(element('other-assets'), others.length > 0 && ['You also have an account in', others.map(link)]);
  }
}
