// Holding the stored entries against the ledger. A restore from a backup can lose a move that was saved, and revive one that had expired.
//
// Each is looked up once after the page has taken a cursor. It then stands for as long as that cursor does.

import type { Client } from '../src/index.js';
import { findSaved, unlessPruned } from './outbox.js';
import { idOf, outcomeOf, type Entry, type Store } from './store.js';

export class Audit {
  #cursor = '';
  /** The outcomes that hold as of the cursor. */
  readonly #standing = new Set<string>();

  constructor(
    private readonly client: Client,
    private readonly store: Store,
  ) {}

  /** Corrects each entry whose outcome is not that of the ledger's present history. */
  async check(entries: Entry[]) {
    const height = await this.#advance();
    const doubtful = entries.filter((e) => (e.state === 'saved' || e.state === 'expired') && !this.#standing.has(outcomeOf(e)));
    if (doubtful.length === 0) return;
    const before = await this.#oldestRemembered();
    for (const entry of doubtful) {
      const news = dateOf(entry) > before ? await this.#lookUp(entry, height, entries) : undefined;
      if (news) await this.store.revise(entry, news);
      else if (news !== null) this.#standing.add(outcomeOf(entry));
    }
  }

  /** Moves the cursor to the newest block, and gives its height. */
  async #advance(): Promise<bigint> {
    const answer = await this.client.ledger.history({ cursor: this.#cursor }).catch(unlessPruned);
    if (!answer || answer.undone) this.#standing.clear();
    const { cursor, height } = answer ?? (await this.client.ledger.history({}));
    this.#cursor = cursor;
    return height;
  }

  async #oldestRemembered(): Promise<bigint> {
    const { height, referenceBlocks } = await this.client.ledger.status({});
    return height - referenceBlocks;
  }

  /** Gives null if no replica within reach can tell. */
  async #lookUp(entry: Entry, height: bigint, entries: Entry[]): Promise<Partial<Entry> | undefined | null> {
    const saved = await findSaved(this.client, entry).catch(unlessPruned);
    // An equal payment may have been given the reference of one that expired long before it.
    if (saved && entry.state === 'expired' && entries.some((e) => e !== entry && idOf(e) === saved.id)) return undefined;
    if (saved) return saved.height === entry.height && saved.id === idOf(entry) ? undefined : saved;
    if (saved === null) return null;
    if (entry.state === 'expired' && height >= entry.order.expiry) return undefined;
    if (dateOf(entry) <= (await this.#oldestRemembered())) return undefined; // It was forgotten meanwhile.
    return { state: 'refused', refusal: 'undone', unsold: undefined, id: undefined, height: undefined };
  }
}

const dateOf = (entry: Entry) => entry.height ?? entry.order.expiry;
