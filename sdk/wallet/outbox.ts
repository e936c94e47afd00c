// Sending the user's moves, and following each to its end.
//
// A copy is stored before it leaves. Only the tab in which the user asked for a move ever signs it again. Any other
// tab, or this one after a reload, sends the stored copy as it is. If that has expired, the user is told, and decides:
// they may have paid in another way since.

import { Refusal, type Client, type Key, type Signed, type Withdrawal } from '../src/index.js';
import type { Entry, Payment, Store } from './store.js';

/** How many finished moves are shown. Unfinished ones always are. */
const SHOWN = 8;
/** How long the ledger has to say what to bid, before the user is told that nothing was signed. */
const FIRST_BID_MS = 15_000;
/** How long the tab that made a move has to sign it again, before another declares it expired. */
const REBID_MS = 3000;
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
    private readonly changed: () => void,
  ) {}

  /** Returns once the move is signed and stored, and goes on sending it. If it throws, nothing was sent. */
  start(key: Key, move: Payment, maxTip: bigint): Promise<void> {
    return new Promise((stored, failed) => {
      const patience = new AbortController();
      const timer = setTimeout(() => patience.abort(new Error('the ledger did not answer')), FIRST_BID_MS);
      let entry: Entry | undefined;
      const keep = async (copy: Signed) => {
        clearTimeout(timer);
        const signed = { ...copy, move };
        const next = await (entry
          ? this.store.change(entry, { signed, state: 'sending' })
          : this.store.add({ owner: this.owner, time: Date.now(), signed, state: 'sending' }));
        if (!next) throw new Error('another tab has declared the move expired');
        entry = next;
        this.#sending.add(entry.serial);
        stored();
      };
      void this.client
        .send(key, move, { maxTip, keep, signal: patience.signal })
        .then(
          () => this.#record(entry!),
          (error) => (entry ? this.#record(entry, error) : failed(error)),
        )
        .finally(() => entry && this.#sending.delete(entry.serial));
    });
  }

  /** Sends a stored copy as it is, which cannot make it twice. */
  async resend(entry: Entry) {
    if (this.#sending.has(entry.serial)) return;
    this.#sending.add(entry.serial);
    try {
      await this.client.deliver(entry.signed).then(
        () => this.#record(entry),
        (error) => this.#record(entry, error),
      );
    } finally {
      this.#sending.delete(entry.serial);
    }
  }

  // After any error but a refusal the entry stays as it is, and so is sent again.
  async #record(entry: Entry, error?: unknown) {
    if (!error) {
      await this.store.change(entry, { state: 'saved' });
    } else if (error instanceof Refusal && error.reason === 'expired') {
      await new Promise((resolve) => setTimeout(resolve, REBID_MS));
      await this.store.change(entry, { state: 'expired' });
    } else if (error instanceof Refusal) {
      await this.store.change(entry, { state: 'refused', refusal: error.reason });
    }
    this.changed();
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
      if (entry.state === 'sending') void this.resend(entry);
      if (this.#asking.has(entry.serial) || !this.#due(entry)) continue;
      this.#asking.add(entry.serial);
      this.#askedAt.set(entry.serial, Date.now());
      void this.#ask(entry)
        .catch(() => {}) // the next round asks again
        .finally(() => this.#asking.delete(entry.serial));
    }
  }

  #due({ serial, state, signed, verdict, withdrawal }: Followed): boolean {
    if (state !== 'saved' || signed.move.kind === 'pay') return state === 'refused';
    if (signed.move.kind === 'withdraw') return !withdrawal || !ended(withdrawal);
    const since = Date.now() - (this.#askedAt.get(serial) ?? 0);
    return !verdict || (!verdict.confirmed && since > RECHECK_MS);
  }

  async #ask(entry: Entry) {
    const { move, height } = await this.client.ledger.move({ id: entry.signed.id });
    if (!move) {
      if (height >= entry.signed.expiry) await this.store.change(entry, { state: 'expired' });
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
const awaited = (e: Entry) => e.state === 'saved' && e.signed.move.kind === 'withdraw' && !e.ended;
