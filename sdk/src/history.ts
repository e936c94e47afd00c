// A restore from a backup undoes blocks, and their heights are then used again. A cursor names a block of one history.

import { ConnectError } from '@connectrpc/connect';

import type { Client } from './client.js';
import { Pruned, type CallOptions } from './failover.js';
import { UndoneSchema, type Undone } from './gen/ledger_pb.js';

/** A restore has undone the block of a cursor. Take back what you had from the events after `backTo`, and go on from that. */
export class UndoneError extends Error {
  override readonly name = 'UndoneError';
  readonly backTo: string;
  /** That of `backTo`. Later blocks may stand too, and a feed then lists their events again. */
  readonly height: bigint;
  /** The cursor was a bare height, and may be of either history. */
  readonly doubtful: boolean;

  constructor(said: ConnectError, { backTo, height, doubtful }: Undone) {
    super(said.rawMessage, { cause: said });
    [this.backTo, this.height, this.doubtful] = [backTo, height, doubtful];
  }
}

/** Makes an UndoneError of an answer that says so, and returns any other error as it is. */
export function explainUndone(error: unknown): unknown {
  const undone = error instanceof ConnectError && error.findDetails(UndoneSchema)[0];
  return undone ? new UndoneError(error, undone) : error;
}

/** Says whether the ledger has lost a block. A replica answers History only once it has every block that was committed before. */
export async function isRestoredBelow(replica: Pick<Client['ledger'], 'history'>, height: bigint, options: CallOptions): Promise<boolean> {
  const answer = await replica.history({}, options).catch(() => undefined);
  return answer !== undefined && answer.height < height;
}

/**
 * Gives the height to which the ledger went back, if a restore has undone the block at which a payment was tried. Another
 * machine may have made it at any height since. With no cursor it goes by the try's height, which may be of either history.
 */
export async function undoneTo(
  ledger: Client['ledger'],
  since: bigint,
  cursor: string | undefined,
  options: CallOptions,
): Promise<bigint | undefined> {
  try {
    const { undone } = await ledger.history({ cursor: cursor || String(since > 0n ? since : 0n) }, options);
    return undone && (undone.notBefore > undone.height ? undone.notBefore : undone.height);
  } catch (error) {
    if (!(error instanceof Pruned)) throw error;
    return undefined;
  }
}
