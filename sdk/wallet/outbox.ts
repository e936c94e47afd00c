// Sending the user's moves, and following each to its end.
//
// An order is stored before it is first signed. Any tab may then sign and send it, since the ledger applies it once.
// Only the user ever makes a new order. If one has expired they are told, and decide.

import { Order, Refusal, Unsold, type Client, type Key, type Withdrawal } from '../src/index.js';
import { sameMove, type Entry, type Payment, type Store } from './store.js';

/** How many finished moves are shown. Unfinished ones always are. */
const SHOWN = 8;
/** How long the ledger has to give its height, before the user is told that nothing was signed. */
const PREPARE_MS = 15_000;
/** How often a verdict that is already known is asked for again, until it is confirmed. */
const RECHECK_MS = 10_000;

/** An entry, and what the ledger last said of it if it is a saved withdrawal. */
export type Followed = Entry & { withdrawal?: Withdrawal };

export class Outbox {
  // These are by the entry's serial.
  readonly #sending = new Set<number>();
  readonly #asking = new Set<number>();
  readonly #askedAt = new Map<number, number>();
  readonly #withdrawals = new Map<number, Withdrawal>();

  constructor(
    private readonly client: Client,
    private readonly store: Store,
    private readonly owner: string,
    /** The owner's key, and the one that gives play money. */
    private readonly keys: Key[],
    private readonly changed: () => void,
  ) {}

  /**
   * Returns once the order is stored, and goes on sending it. If it throws, nothing was sent. The same move
   * may have been refused, and could then still be made. That order is used again, on the new terms.
   */
  async start(sender: string, move: Payment, terms: Pick<Entry, 'maxTip' | 'least'>) {
    const order = await this.client.prepare(sender, move, { signal: AbortSignal.timeout(PREPARE_MS) });
    const entries = await this.store.list(order.chain, this.owner);
    const refused = entries.find((e) => e.state === 'refused' && e.order.sender === sender && sameMove(e.order.move, move));
    if (refused) return this.retry(refused, terms);
    void this.#send(await this.store.add({ owner: this.owner, time: Date.now(), order: { ...order, move }, ...terms, state: 'sending' }));
  }

  /** Sends a refused order again. Without `least`, a withdrawal goes the free way. */
  async retry(entry: Entry, { maxTip, least }: Pick<Entry, 'maxTip' | 'least'>) {
    const changes = { maxTip, least, state: 'sending', refusal: undefined, unsold: undefined } as const;
    await this.store.change(entry, changes);
    void this.#send({ ...entry, ...changes });
  }

  // After any error but a refusal the entry stays as it is, and so is sent again.
  async #send(entry: Entry) {
    const { serial, order, maxTip, least } = entry;
    const key = this.keys.find(({ address }) => address === order.sender);
    if (!key || this.#sending.has(serial)) return;
    this.#sending.add(serial);
    try {
      if (least === undefined) await this.client.sendOrder(key, new Order(order), { maxTip });
      else await this.client.sell(key, new Order(order), { maxTip, least });
      await this.store.change(entry, { state: 'saved' });
    } catch (error) {
      if (error instanceof Unsold) await this.store.change(entry, { state: 'refused', unsold: error.why });
      if (!(error instanceof Refusal)) return;
      await this.store.change(entry, error.reason === 'expired' ? { state: 'expired' } : { state: 'refused', refusal: error.reason });
    } finally {
      this.#sending.delete(serial);
      this.changed();
    }
  }

  /** Lists the moves to show, newest first, without waiting for the network. */
  async list(chain: string): Promise<Followed[]> {
    const entries = await this.store.list(chain, this.owner);
    return entries
      .map((entry) => ({ ...entry, withdrawal: this.#withdrawals.get(entry.serial) }))
      .filter((e, i) => i < SHOWN || e.state === 'sending' || e.state === 'refused' || awaited(e));
  }

  /** Starts whatever is to be sent or asked for each entry, unless that is already under way. */
  follow(entries: Followed[]) {
    for (const entry of entries) {
      if (entry.state === 'sending') void this.#send(entry);
      if (this.#asking.has(entry.serial) || !this.#due(entry)) continue;
      this.#asking.add(entry.serial);
      this.#askedAt.set(entry.serial, Date.now());
      void this.#ask(entry)
        .catch(() => {}) // the next round asks again
        .finally(() => this.#asking.delete(entry.serial));
    }
  }

  #due({ serial, state, order, verdict, withdrawal }: Followed): boolean {
    if (state !== 'saved' || order.move.kind === 'pay') return state === 'refused';
    if (order.move.kind === 'withdraw') return !withdrawal || !ended(withdrawal);
    const since = Date.now() - (this.#askedAt.get(serial) ?? 0);
    return !verdict || (!verdict.confirmed && since > RECHECK_MS);
  }

  async #ask(entry: Entry) {
    const { move, height } = await this.client.ledger.move({ id: entry.order.id, expiry: entry.order.expiry });
    if (!move) {
      if (height >= entry.order.expiry) await this.store.change(entry, { state: 'expired' });
      return;
    }
    if (entry.state !== 'saved') await this.store.change(entry, { state: 'saved' });
    if (move.withdrawal) {
      this.#withdrawals.set(entry.serial, move.withdrawal);
      if (ended(move.withdrawal)) await this.store.change(entry, { ended: true });
      this.changed();
    }
    if (move.message && !(move.withdrawal && (entry.verdict || ended(move.withdrawal)))) {
      const { accepted, confirmed, why } = await this.client.verdict(move.message);
      await this.store.change(entry, { verdict: { accepted, confirmed, why } });
      this.changed();
    }
  }
}

const ended = (w: Withdrawal) => Boolean(w.sale ?? w.settled);
const awaited = (e: Entry) => e.state === 'saved' && e.order.move.kind === 'withdraw' && !e.ended;
