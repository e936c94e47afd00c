// Reading the account's feed, a page at a time. Nothing of it is stored, so every browser shows the same.

import { Code } from '@connectrpc/connect';

import { placeOf } from '../src/feed.js';
import { EventKind, plainKind, receivedOf, sentOf, UndoneError, type Client, type Denomination, type Event } from '../src/index.js';
import { idOf, type Entry } from './store.js';

/** How many events a page holds. */
const PAGE_EVENTS = 12;
/** For how long the user's last move stays on the first page, whatever has come since. */
const RESULT_MS = 3_600_000;

/** A saved move as it stands now, however many events it has led to. A stake's return and an adjustment are given the same form. */
export interface Item {
  move: Pick<Move, 'id' | 'kind' | 'sender' | 'to' | 'amount' | 'saved' | 'message' | 'withdrawal'> &
    Partial<Pick<Move, 'fee' | 'tip' | 'playingKey' | 'refund' | 'tag' | 'app' | 'asset' | 'units'>>;
  verdict?: Event['verdict'];
  /** What a call or an adjustment added to the balance in Kestrel, in the page's asset. It is negative for a loss. */
  change?: bigint;
  /** The application behind it, and the events of the account's own call. */
  appCall?: Event['appCall'];
  /** What the application answered to the account's own call. */
  result?: Uint8Array;
}
type Move = NonNullable<Event['move']>;

export interface Page {
  height: bigint;
  items: Item[];
  /** Whether there is a page before it. */
  newer: boolean;
  /** The cursor of the page after it, if there is one. */
  older?: string;
  /** Whether it lacks what applications have done to the account, which only watchers know. */
  partial: boolean;
}

export class History {
  page?: Page;
  readonly #cursors: string[] = []; // The last is that of the page to show, unless that is the newest.
  readonly #listed: string[][] = []; // the ids on each newer page, when the user left it
  #shown?: string; // the hash of the newest block when the page was read, and its cursor

  constructor(
    private readonly client: Client,
    private readonly key: string,
    private readonly asset?: Denomination,
    private readonly hasWatchers = true,
  ) {}

  turn(older: boolean) {
    if (!older) this.#cursors.pop();
    else if (this.page?.older && this.page.older !== this.#cursors.at(-1)) {
      this.#listed[this.#cursors.length] = this.page.items.map(({ move }) => move.id);
      this.#cursors.push(this.page.older);
    }
  }

  showNewest() {
    this.#cursors.length = 0;
    if (this.page?.newer) this.page = undefined;
  }

  /** Reads the page again unless the newest block's hash is the same, and says whether it did. Without a watcher, it lacks verdicts. */
  async refresh(head: string, last?: Entry): Promise<boolean> {
    const cursor = this.#cursors.at(-1);
    if (this.page && `${head} ${cursor}` === this.#shown) return false;
    const query = { key: this.key, asset: this.asset?.id, cursor, limit: PAGE_EVENTS, newestFirst: true };
    let watched = this.hasWatchers;
    const feed = await this.client
      .feed(query)
      .catch(() => {
        watched = false;
        return this.client.ledger.feed(query);
      })
      .catch((error) => {
        if (!cursor || !(error instanceof UndoneError || error?.code === Code.InvalidArgument)) throw error;
      });
    if (!feed) {
      this.showNewest(); // A restore has undone that page's cursor, or left it above the newest block.
      return true;
    }
    const items = new Map<string, Item>();
    // A crowd of other people's small payments must not push the account's own money out of sight, nor the result of its last move.
    if (feed.more && !cursor) for (const item of await this.#own(last)) items.set(item.move.id, item);
    for (const e of feed.events) {
      const kind = e.kind === EventKind.ADJUSTMENT ? 'adjustment' : 'return';
      const sum = { asset: e.asset, amount: e.received + e.sent, units: e.receivedUnits + e.sentUnits };
      const move = e.move ?? { id: e.cursor, kind, sender: this.key, to: '', ...sum, saved: e.at };
      const change = ['call', 'adjustment'].includes(plainKind(move.kind)) ? receivedOf(e) - sentOf(e) : undefined;
      items.set(move.id, { move, verdict: e.verdict ?? items.get(move.id)?.verdict, change, appCall: e.appCall });
    }
    await Promise.all([...items.values()].map(async (item) => (item.result = await this.#resultOf(item).catch(() => undefined))));
    if (cursor !== this.#cursors.at(-1)) return false;
    // A withdrawal and its payout are one item, though their events may lie on two pages.
    for (const id of this.#listed.slice(0, this.#cursors.length).flat()) items.delete(id);
    this.page = {
      height: feed.height,
      items: [...items.values()],
      newer: Boolean(cursor),
      older: feed.more ? feed.cursor : undefined,
      partial: feed.customGuest && !watched,
    };
    this.#shown = `${head} ${cursor}`;
    return true;
  }

  async #own(last?: Entry): Promise<Item[]> {
    const { ledger } = this.client;
    const [{ withdrawals }, made] = await Promise.all([
      ledger.withdrawals({ key: this.key, asset: this.asset?.id, limit: 2 * PAGE_EVENTS }),
      last && last.time > Date.now() - RESULT_MS ? ledger.move({ id: idOf(last), expiry: last.order.expiry }) : undefined,
    ]);
    const moves: Item['move'][] = withdrawals.filter((w) => !w.settled && !w.sale).map((w) => ({ ...w, kind: 'withdraw', withdrawal: w }));
    if (made?.move && made.move.asset?.id === this.asset?.id) moves.push(made.move);
    return Promise.all(moves.map(async (move) => ({ move, verdict: await this.#verdictOn(move).catch(() => undefined) })));
  }

  /** A result that the page already shows is not asked for again. */
  async #resultOf({ move, verdict }: Item): Promise<Item['result']> {
    if (plainKind(move.kind) !== 'call' || move.sender !== this.key || !move.app || !verdict) return undefined;
    return (
      this.page?.items.find((item) => placeOf(item.move) === placeOf(move))?.result ?? (await this.client.result(move.message!)).result
    );
  }

  /** A verdict that the page already shows is not asked for again. */
  async #verdictOn(move: Item['move']): Promise<Item['verdict']> {
    return (
      this.page?.items.find((item) => placeOf(item.move) === placeOf(move))?.verdict ?? (move.message && this.client.verdict(move.message))
    );
  }
}
