// Finding the equal payments that another browser or a program has made, of which this browser has stored nothing.
//
// A payment's reference is derived from its move, as the kestrel command derives it in internal/ui/wallet/reference.go, and that of
// the next equal payment from the id of the last. So each finds the other's, and two that are signed at once make one payment.

import { timestampMs } from '@bufbuild/protobuf/wkt';

import { hashReference, Order, type Client } from '../src/index.js';
import type { Move as SavedMove } from '../src/schema.js';
import { REMEMBERED_MS } from './repeats.js';
import { idOf, intentOf, type Entry, type PageMove } from './store.js';

/** Each equal payment takes one query, the first time. Beyond so many, the next one gets a random reference. */
const MOST_FOLLOWED = 40;
/** A payment that was given a name of its own is looked for among so many of the account's newest events, for so long. */
const [FEED_EVENTS, FEED_MS] = [100, 3000];
/** How old a form's answer may grow. It is asked for again when the move is signed. */
const FRESH_MS = 10_000;

export interface Equals {
  saved: SavedMove[];
  /** The reference that every browser would give to another. */
  next?: string;
}

/** Leaves out the moves that this browser's entries tell of. One that has expired here can only have been made elsewhere. */
export const madeElsewhere = (saved: SavedMove[], entries: Entry[]) =>
  saved.filter(
    (m) => !entries.some((e) => idOf(e) === m.id || (['sending', 'refused'].includes(e.state) && e.order.reference === m.reference)),
  );

/** What a form knows of the payments that are equal to the one that is typed in. */
export class Elsewhere {
  #known = { about: '', at: 0, saved: [] as SavedMove[] };
  #pending = false;
  /** The references that have been followed for one move. They are asked about together, or a slow link would leave no time to sign. */
  #followed = { intent: '', references: new Set<string>() };

  constructor(
    private readonly client: Client,
    private readonly chain: string,
    private readonly me: string,
  ) {}

  /** Gives those that have been found so far, and keeps looking. */
  known(move: PageMove, entries: Entry[]): SavedMove[] {
    const same = this.#known.about === intentOf(move);
    if (!this.#pending && !(same && Date.now() < this.#known.at + FRESH_MS)) {
      this.#pending = true;
      void this.find(move)
        .catch(() => {}) // Nothing is signed until a later search has succeeded.
        .finally(() => (this.#pending = false));
    }
    return same ? madeElsewhere(this.#known.saved, entries) : [];
  }

  async find(move: PageMove, signal?: AbortSignal): Promise<Equals> {
    const { intent } = new Order({ chain: this.chain, sender: this.me, expiry: 0n, salt: 0n, move });
    const [{ saved, next }, listed] = await Promise.all([this.#follow(intent, signal), this.#listed(intent, move.asset)]);
    saved.push(...listed);
    this.#known = { about: intentOf(move), at: Date.now(), saved };
    return { saved, next };
  }

  async #follow(intent: string, signal?: AbortSignal): Promise<Equals> {
    if (this.#followed.intent !== intent) this.#followed = { intent, references: new Set() };
    const [{ references }, answers, saved] = [this.#followed, new Map<string, SavedMove | undefined>(), [] as SavedMove[]];
    while (saved.length < MOST_FOLLOWED) {
      const next = hashReference(this.me, `\0unnamed ${intent} after ${saved.at(-1)?.id ?? '0'.repeat(64)}`);
      if (!answers.has(next)) {
        const asked = [...references.add(next)].filter((reference) => !answers.has(reference));
        const { moves } = await this.client.ledger.lookup({ sender: this.me, references: asked }, { signal });
        for (const reference of asked)
          answers.set(
            reference,
            moves.find((m) => m.reference === reference),
          );
      }
      const move = answers.get(next);
      if (!move) return { saved, next };
      saved.push(move);
    }
    return { saved };
  }

  /** A feed fails while the replica that keeps most is down, and that must not keep anyone from their money. */
  async #listed(intent: string, asset?: string): Promise<SavedMove[]> {
    const query = { key: this.me, asset, limit: FEED_EVENTS, newestFirst: true };
    const feed = await this.client.ledger.feed(query, { signal: AbortSignal.timeout(FEED_MS) }).catch(() => undefined);
    const moves = feed?.events.flatMap(({ move }) => move ?? []) ?? [];
    return moves.filter((m) => m.sender === this.me && m.intent === intent && timestampMs(m.saved!.time!) > Date.now() - REMEMBERED_MS);
  }
}
