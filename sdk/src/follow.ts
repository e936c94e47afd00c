// An account's feed as a stream. client/feed.go is the original.

import { Code, ConnectError } from '@connectrpc/connect';

import { checkKeys } from './arguments.js';
import type { Client } from './client.js';
import { GatewayError, OtherChain, pause, Pruned, type CallOptions } from './failover.js';
import { NoVerdict } from './feed.js';
import type { FeedResponse } from './schema.js';
import { UndoneError, UnplacedError } from './history.js';

const PAUSE_MS = 500;

export interface FollowOptions extends CallOptions {
  /** Is told of each failure after which the feed is asked for again, as when a watcher is down or behind. */
  onError?: (error: unknown) => void;
}

/** The last four come from a watcher that has lost a verdict for good, or from something else at its address. */
const LASTING_CODES = [
  Code.InvalidArgument,
  Code.FailedPrecondition,
  Code.DataLoss,
  Code.OutOfRange,
  Code.NotFound,
  Code.Unimplemented,
  Code.Unauthenticated,
  Code.PermissionDenied,
];

function endsFeed(error: unknown): boolean {
  if (error instanceof Pruned) return !error.unheard;
  if (error instanceof ConnectError) return LASTING_CODES.includes(error.code) || error.cause instanceof GatewayError;
  return [OtherChain, GatewayError, NoVerdict, UndoneError, UnplacedError].some((kind) => error instanceof kind);
}

/**
 * Yields the pages of `client.feed` after a cursor, and then each new one. Store a page's `cursor` together with what its events
 * have done. A page may have no events. It throws only if the signal ends it, or if asking again would meet the same error.
 * Each `asset` has a feed of its own, so keep a cursor for each.
 */
export async function* followFeed(
  client: Pick<Client, 'feed'>,
  query: { key: string; asset?: string; cursor?: string },
  options: FollowOptions = {},
): AsyncGenerator<FeedResponse, never> {
  checkKeys('the query', query, ['key', 'asset', 'cursor']);
  const { key, asset, cursor = '' } = query;
  if (typeof key !== 'string' || typeof cursor !== 'string') throw new TypeError('the key and the cursor must be strings');
  return yield* followPages(
    (cursor, signal) => client.feed({ key, ...(asset !== undefined && { asset }), cursor }, { signal }),
    cursor,
    options,
  );
}

/** Is `followFeed` for any source of pages. */
export async function* followPages(
  ask: (cursor: string, signal?: AbortSignal) => Promise<FeedResponse>,
  cursor: string,
  { signal, onError }: FollowOptions,
): AsyncGenerator<FeedResponse, never> {
  for (;;) {
    const page: FeedResponse | void = await ask(cursor, signal).catch((error) => {
      if (signal?.aborted || endsFeed(error)) throw error;
      onError?.(error);
    });
    if (page && page.cursor !== cursor) {
      cursor = page.cursor;
      yield page;
      if (page.more) continue;
    }
    await pause(PAUSE_MS, signal);
  }
}
