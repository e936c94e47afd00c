// Asking the watchers, which know Kestrel's balances and verdicts. Client has each of these calls, and describes it.

import type { Client as Rpc } from '@connectrpc/connect';
import { bytesToHex } from '@noble/hashes/utils.js';

import { checkRequest } from './arguments.js';
import { checkAsset } from './asset.js';
import type { Client } from './client.js';
import { dial, type CallOptions } from './failover.js';
import { addChanges, agreedVerdict, DISAGREE, END_OF_BLOCK, judge, NoVerdict, placeOf, shareFloor } from './feed.js';
import { Watcher, type BalanceResponse, type ReadResponse } from './gen/watcher_pb.js';
import { askAbout, explainUndone } from './history.js';
import type { FeedResponse, MessageID, VerdictResponse } from './schema.js';

/** How long a watcher has to answer. */
const PATIENCE_MS = 4000;
/** Anyone can run a watcher or a provider. This is far more bytes than a quote, a balance or a verdict takes. */
export const MAX_STRANGERS_ANSWER = 16 << 10;
/** This is far more than a watcher's feed of 100 events takes. */
const MAX_FEED_ANSWER = 1 << 20;

const KEPT_VERDICTS = 1000;

const NO_WATCHER = "no watcher's address was given";

type FeedQuery = Parameters<Client['ledger']['feed']>[0];

export class Watchers {
  /** The same watchers, for answers as large as a feed's. */
  readonly feeds: Rpc<typeof Watcher>[];

  readonly #client: Pick<Client, 'ledger'>;
  readonly #chainId: (options: CallOptions) => Promise<string>;
  readonly #watchers: Rpc<typeof Watcher>[];
  readonly #confirmed = new Map<string, VerdictResponse>(); // so that a page that is read again costs the watchers little

  constructor(
    client: Pick<Client, 'ledger'>,
    addresses: string[],
    fetch: typeof globalThis.fetch,
    chainId: (options: CallOptions) => Promise<string>,
  ) {
    [this.#client, this.#chainId] = [client, chainId];
    this.#watchers = addresses.map((address) => dial(Watcher, address, fetch, MAX_STRANGERS_ANSWER));
    this.feeds = addresses.map((address) => dial(Watcher, address, fetch, MAX_FEED_ANSWER));
  }

  async balance(account: number, options: CallOptions): Promise<BalanceResponse> {
    const request = { chain: await this.#chainId(options), account, unconfirmed: true };
    checkRequest(Watcher.method.balance, request);
    let partial: BalanceResponse | undefined;
    let failure: unknown = new Error(NO_WATCHER);
    for (const watcher of [...this.#watchers]) {
      try {
        const answer = await watcher.balance(request, { signal: options.signal, timeoutMs: PATIENCE_MS });
        partial ??= answer;
        if (!answer.unconfirmed) continue;
        this.#watchers.unshift(...this.#watchers.splice(this.#watchers.indexOf(watcher), 1));
        return answer;
      } catch (error) {
        options.signal?.throwIfAborted();
        failure = error;
      }
    }
    if (partial === undefined) throw failure;
    return partial;
  }

  async feed(query: FeedQuery, options: CallOptions): Promise<FeedResponse> {
    const feed = await this.#client.ledger.feed(query, options);
    if (feed.customGuest && this.#watchers.length > 0) {
      const given = feed.cursor;
      const same = { ...query, cursor: query.cursor || (query.newestFirst ? String(feed.height) : '') };
      const asked = this.feeds.map((watcher) => watcher.feed(same, { signal: options.signal, timeoutMs: PATIENCE_MS }));
      try {
        const pages = await Promise.all(asked);
        for (const page of pages) checkAsset(query, page);
        if (!same.cursor) await shareFloor(feed, pages, () => this.#client.ledger.status({}, options));
        const page = addChanges(feed, same, pages);
        if (query.newestFirst || page.cursor === given) return page;
        const cursor = await this.#vouchFor(page.cursor, given, options);
        return { ...page, cursor, resume: cursor };
      } catch (error) {
        throw explainUndone(error); // The ledger's page lacks what applications did, so it cannot stand in.
      }
    }
    return judge(feed, query, async (move) => {
      const name = placeOf(move);
      const verdict = this.#confirmed.get(name) ?? (await this.verdict(move.message!, options));
      if (this.#confirmed.size === KEPT_VERDICTS) this.#confirmed.clear();
      if (verdict.confirmed) this.#confirmed.set(name, verdict);
      return verdict;
    });
  }

  // A watcher may say where a page ends, but only the ledger says of which history that block is.
  async #vouchFor(end: string, later: string, options: CallOptions): Promise<string> {
    const [height, index = END_OF_BLOCK] = end.split('-');
    const { undone, cursor } = await this.#client.ledger.history({ cursor: later, at: BigInt(height!) }, options);
    if (undone) throw new Error('the ledger was restored while the page was read');
    return height === '0' ? height : [height, index, ...cursor.split('-').slice(2)].join('-');
  }

  async #askAbout<T>(message: MessageID, ask: (watcher: Rpc<typeof Watcher>, place: MessageID) => Promise<T>, options: CallOptions) {
    checkRequest(Watcher.method.verdict, message);
    if (this.#watchers.length === 0) throw new NoVerdict(NO_WATCHER);
    return askAbout(this.#client.ledger, message, (place) => Promise.all(this.#watchers.map((watcher) => ask(watcher, place))), options);
  }

  async verdict(message: MessageID, { signal }: CallOptions): Promise<VerdictResponse> {
    const how = { signal, timeoutMs: PATIENCE_MS };
    return agreedVerdict(message, await this.#askAbout(message, (watcher, place) => watcher.verdict(place, how), { signal }));
  }

  async result(message: MessageID, { signal }: CallOptions): Promise<{ verdict: VerdictResponse; result: Uint8Array }> {
    const how = { signal, timeoutMs: PATIENCE_MS };
    const answers = await this.#askAbout(message, (watcher, place) => watcher.result(place, how), { signal });
    if (new Set(answers.map((a) => bytesToHex(a.result))).size > 1) throw new NoVerdict(DISAGREE);
    const verdicts = answers.map((a) => a.verdict!);
    return { verdict: agreedVerdict(message, verdicts), result: answers[0]!.result };
  }

  async read(offset: number, length: number, options: CallOptions): Promise<ReadResponse> {
    const request = { chain: await this.#chainId(options), offset, length };
    checkRequest(Watcher.method.read, request);
    let failure: unknown = new Error(NO_WATCHER);
    for (const watcher of this.#watchers) {
      try {
        return await watcher.read(request, { signal: options.signal, timeoutMs: PATIENCE_MS });
      } catch (error) {
        failure = error;
      }
    }
    throw failure;
  }
}
