// Taking the user's key, making sure that they have a copy of it, and forgetting it.

import { Key, type Client, type Signer } from '../src/index.js';
import { h, show } from './dom.js';
import { element, on, reload, repeat } from './page.js';
import { FORGOTTEN, type Store } from './store.js';

/** How long the ledger has to say whether a key has an account. */
const LOOKUP_MS = 5000;
/** How often a tab reads whether the key is still stored. */
const FOLLOW_MS = 500;

async function keyIn(input: HTMLInputElement): Promise<Key | undefined> {
  const file = input.files?.[0];
  const text = await file?.slice(0, 1024).text();
  input.value = ''; // Choosing the same file again is then a change too.
  return text === undefined ? undefined : Key.import(text);
}

/**
 * Returns a key once it is stored. It never replaces one that another tab has stored meanwhile.
 *
 * An id has 64 digits as a key does, and whoever knows it can spend from its account. The ledger is not asked whether
 * the digits are a move's id, since that would send it a secret. It is asked only whether their address has an account.
 * Anyone can open one for a public id, so only the user can vouch for a key, and is always asked.
 */
export function askForKey(store: Store, client: Client, known: { chain: string; faucet: string }): Promise<Key> {
  element('welcome').hidden = false;
  return new Promise((resolve) => {
    const take = async (key: Key, backedUp: boolean) => {
      // Its moves stopped when it was forgotten, and the user may have made them elsewhere since.
      if (!(await store.get('key'))) await store.holdBack(known.chain, key.address);
      await store.set('key', (old) => old ?? { secret: key.export(), backedUp });
      if ((await store.get('key'))?.secret !== key.export())
        throw new Error(
          'another tab has stored another key in this browser. Reload to open that one; to use a different key, save it and forget it there',
        );
      resolve(key);
    };
    let offered: Key;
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
      offered = key;
      element('unknown-key').hidden = false;
      element('unknown-key').scrollIntoView({ block: 'nearest' });
    };
    on('use-anyway', 'click', 'welcome-failure', () => take(offered, true));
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
function offerCopies(store: Store, key: Key) {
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
async function askToKeepStorage() {
  const kept = await navigator.storage?.persist?.().catch(() => false);
  show(
    element('kept'),
    kept ? 'This browser has agreed not to clear it by itself.' : 'This browser has not agreed to keep it, and may clear it by itself.',
  );
}

/** Looks after the stored key, whatever the ledger does: its copies, and its end in this tab or another. */
export class Keeper {
  readonly #forgotten = new AbortController();
  /** A hidden tab's timers are slow, so it is told here that the key is forgotten. */
  readonly #tabs = new BroadcastChannel('kestrel-wallet');

  constructor(
    private readonly store: Store,
    readonly key: Key,
  ) {}

  /** It is aborted once the key is no longer stored. */
  get forgotten(): AbortSignal {
    return this.#forgotten.signal;
  }

  /** Signs only while the key is stored, even in a tab that has yet to hear that it is not. */
  get signer(): Signer {
    const sign = async (message: Uint8Array) => {
      await this.#follow();
      this.forgotten.throwIfAborted();
      return this.key.sign(message);
    };
    return { address: this.key.address, sign };
  }

  run(): Promise<void> {
    const dialog = element<HTMLDialogElement>('forgetting');
    show(element('address'), this.key.address);
    offerCopies(this.store, this.key);
    void askToKeepStorage();
    on('copy', 'click', 'key-failure', async () => {
      getSelection()?.selectAllChildren(element('address'));
      await navigator.clipboard.writeText(this.key.address);
      show(element('copy'), 'Copied');
      setTimeout(() => show(element('copy'), 'Copy'), 2000);
    });
    on('forget', 'click', 'settings-failure', () => dialog.showModal());
    on('keep', 'click', 'settings-failure', () => dialog.close());
    on('really-forget', 'click', 'settings-failure', async () => {
      dialog.close(); // There is no way back from here, so none may be offered.
      await this.store.set('key', (stored) => (stored?.secret === this.key.export() ? undefined : stored));
      this.#tabs.postMessage('forgotten');
      await this.#follow();
    });
    this.#tabs.onmessage = () => void this.#follow();
    return repeat(
      () => FOLLOW_MS,
      () => this.#follow(),
    );
  }

  // Another tab may have saved the key's file, or forgotten the key. A reload can be slow, or be stopped, so nothing waits for it.
  async #follow() {
    const stored = await this.store.get('key');
    element('unsaved').hidden = Boolean(stored?.backedUp);
    if (stored?.secret === this.key.export()) return;
    this.#forgotten.abort(new Error(FORGOTTEN));
    for (const dialog of document.querySelectorAll('dialog')) dialog.close();
    [element('wallet').hidden, element('forgotten').hidden] = [true, false];
    reload();
  }
}
