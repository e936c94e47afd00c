// Taking the user's key, and making sure that they have a copy of it.

import { Key, type Client } from '../src/index.js';
import { h, show } from './dom.js';
import { element, on } from './page.js';
import type { Store } from './store.js';

/** How long the ledger has to say whether a key has an account. */
const LOOKUP_MS = 5000;

async function keyIn(input: HTMLInputElement): Promise<Key | undefined> {
  const file = input.files?.[0];
  const text = await file?.slice(0, 1024).text();
  input.value = ''; // Choosing the same file again is then a change too.
  return text === undefined ? undefined : Key.import(text);
}

/**
 * Returns once a key is stored. It never replaces one that another tab has stored meanwhile.
 *
 * An id has 64 digits as a key does, and whoever knows it can spend from its account. The ledger is not asked whether
 * the digits are a move's id, since that would send it a secret. It is asked only whether their address has an account.
 * Anyone can open one for a public id, so only the user can vouch for a key, and is always asked.
 */
export function askForKey(store: Store, client: Client, known: { chain: string; faucet: string }): Promise<void> {
  element('welcome').hidden = false;
  return new Promise((resolve) => {
    const take = async (key: Key, backedUp: boolean) => {
      // Its moves stopped when it was forgotten, and the user may have made them elsewhere since.
      if (!(await store.get('key'))) await store.holdBack(known.chain, key.address);
      await store.set('key', (old) => old ?? { secret: key.export(), backedUp });
      resolve();
    };
    const load = async (key?: Key) => {
      if (!key) return;
      element('unknown-key').hidden = true;
      const digits = key.export().trim();
      if (digits === known.chain) throw new Error('that is this chain’s id, which is public, and not a secret key');
      if (digits === known.faucet) throw new Error('that is the key of the play money, which everyone is given');
      const doubt = await client.ledger
        .account({ by: { case: 'key', value: key.address } }, { signal: AbortSignal.timeout(LOOKUP_MS) })
        .then(
          ({ account }) =>
            account ? 'It has an account, but anyone can open one, so check that it is your address.' : 'It has no account on this chain.',
          () => 'The ledger does not answer, so it is not known whether it has an account.',
        );
      show(element('unknown-why'), 'Those digits give the address ', h('span.hex', key.address), `. ${doubt}`);
      element('use-anyway').onclick = () => take(key, true);
      element('unknown-key').hidden = false;
      element('unknown-key').scrollIntoView({ block: 'nearest' });
    };
    on('generate', 'click', 'welcome-failure', () => take(Key.generate(), false));
    on('choose', 'click', 'welcome-failure', () => element('key-file').click());
    on('key-file', 'change', 'welcome-failure', async () => load(await keyIn(element('key-file'))));
    on('paste', 'submit', 'welcome-failure', async () => {
      await load(Key.import(element<HTMLInputElement>('secret').value));
      element<HTMLInputElement>('secret').value = '';
    });
  });
}

function download(key: Key) {
  const href = URL.createObjectURL(new Blob([key.export()], { type: 'application/octet-stream' }));
  h('a', { href, download: `${key.address.slice(0, 12)}.key` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** A page is not told whether a download was saved, so a key counts as saved only once its file has been read back. */
export function offerCopies(store: Store, key: Key) {
  for (const id of ['back-up', 'download', 'rescue-key']) on(id, 'click', 'copy-failure', () => download(key));
  on('check-copy', 'click', 'copy-failure', () => element('copy-file').click());
  on('copy-file', 'change', 'copy-failure', async () => {
    const copy = await keyIn(element('copy-file'));
    if (!copy) return;
    if (copy.address !== key.address) throw new Error('that file holds another key');
    await store.set('key', (stored) => (stored?.secret === key.export() ? { ...stored, backedUp: true } : stored));
    element('unsaved').hidden = true;
  });
}

/** A browser that is short of room may clear a site's storage, and the key with it, unless it has agreed not to. */
export async function askToKeepStorage() {
  const kept = await navigator.storage?.persist?.().catch(() => false);
  show(
    element('kept'),
    kept ? 'This browser has agreed not to clear it by itself.' : 'This browser has not agreed to keep it, and may clear it by itself.',
  );
}
