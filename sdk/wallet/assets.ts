// The choice of an asset. A page is about one asset from its loading on, which its address names. So no answer that was
// asked for in one can be shown in another, and no amount that was typed for one can be signed in another.

import { isNamed } from '../src/asset.js';
import { pause } from '../src/failover.js';
import { GatewayError, Restored, type Account, type Client, type Denomination, type StatusResponse } from '../src/index.js';
import { storedActivity } from './activity.js';
import { h, show } from './dom.js';
import { showNotices } from './notices.js';
import { element } from './page.js';
import { mayBeKey } from './secrets.js';
import type { Entry } from './store.js';
import { addressFor, SILENCE_MS, silence } from './words.js';

const RETRY_MS = 1000;

/**
 * Gives the asset that the page's address names, or undefined for dollars. Until the ledger has told of it, the page has no
 * balance and no form, but shows the key and the stored moves. It stays so if no such asset is listed.
 */
export async function chosenAsset(client: Client, stored: () => Promise<Entry[]>): Promise<Denomination | undefined> {
  const name = new URLSearchParams(location.search).get('asset');
  if (name === null) return undefined;
  element('wallet').classList.add('no-asset');
  show(element('failure'), h('p.notice', 'Asking the ledger about that asset…'));
  show(element('activity'), storedActivity(await stored()));
  const asset = (await listAssets(client)).find((listed) => isNamed(listed, name));
  if (!asset) {
    const unlisted = `No asset ${mayBeKey(name) ? 'with that id' : JSON.stringify(name)} is listed on this chain, so this page sends nothing. `;
    show(element('failure'), h('p.notice.bad', unlisted, h('a', { href: addressFor() }, 'Go to dollars')));
    for (; ; await pause(RETRY_MS)) show(element('activity'), storedActivity(await stored(), false));
  }
  show(element('failure'));
  element('wallet').classList.remove('no-asset');
  return asset.id ? asset : undefined;
}

/** Asks for all of them, since the name in the page's address could be a secret key. */
async function listAssets(client: Client): Promise<Denomination[]> {
  const timer = setTimeout(() => showNotices({ trouble: silence() }), SILENCE_MS);
  try {
    for (; ; await pause(RETRY_MS)) {
      const answer = await client.ledger.assets({}).catch((error) => {
        if (error instanceof GatewayError) showNotices({ trouble: silence(error) });
        else if (!(error instanceof Restored)) throw error;
      });
      if (answer) return answer.assets.map((a) => a.denomination!);
    }
  } finally {
    clearTimeout(timer);
    showNotices({});
  }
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
    // In a closed list each of these keys changes the choice at once, and so would load a page for every asset on the way.
    picker.addEventListener('keydown', (event) => {
      if (!/^(Arrow.*|Page.*|Home|End|\w)$/.test(event.key) || event.ctrlKey || event.metaKey || event.altKey || !picker.showPicker) return;
      event.preventDefault();
      if (navigator.userActivation.isActive) picker.showPicker();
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
