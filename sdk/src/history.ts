// A restore from a backup undoes blocks, and their heights are then used again. A cursor names a block of one history.

import { ConnectError } from '@connectrpc/connect';

import type { Client } from './client.js';
import { Pruned, Restored, type CallOptions } from './failover.js';
import { UndoneSchema, UnplacedSchema, type MessageID, type Undone, type Unplaced } from './schema.js';

/** A restore has undone the block of a cursor. Take back what you had from the events after `backTo`, and go on from that. */
export class UndoneError extends Error {
  override readonly name = 'UndoneError';
  readonly backTo: string;
  /** That of `backTo`. Later blocks may stand too, and a feed then lists their events again. */
  readonly height: bigint;

  constructor(said: ConnectError, { backTo, height }: Undone) {
    super(said.rawMessage, { cause: said });
    [this.backTo, this.height] = [backTo, height];
  }
}

/** A bare height is from after an outage of a majority, so it may be of another history. Nothing is known to be lost. */
export class UnplacedError extends Error {
  override readonly name = 'UnplacedError';
  /** The cursor of that place in the ledger as it is now, if the replica has the block. Use it if you know that nothing was lost. */
  readonly cursor: string;
  /** Otherwise check what came after this cursor. */
  readonly backTo: string;
  /** Every history is the same up to this block. */
  readonly height: bigint;

  constructor(said: ConnectError, { cursor, backTo, height }: Unplaced) {
    super(said.rawMessage, { cause: said });
    [this.cursor, this.backTo, this.height] = [cursor, backTo, height];
  }
}

/** Makes an UndoneError or an UnplacedError of an answer that says so, and returns any other error as it is. */
export function explainUndone(error: unknown): unknown {
  if (!(error instanceof ConnectError)) return error;
  const [[undone], [unplaced]] = [error.findDetails(UndoneSchema), error.findDetails(UnplacedSchema)];
  return undone ? new UndoneError(error, undone) : unplaced ? new UnplacedError(error, unplaced) : error;
}

/**
 * Asks watchers about a message's place. A restore can give that to another move, so the ledger is asked afterwards
 * whether the message's own still has it, and this throws Restored if not, or Pruned if the ledger cannot tell. client/message.go is the original.
 */
export async function askAbout<T>(
  ledger: Pick<Client['ledger'], 'move' | 'epoch' | 'history'>,
  message: MessageID,
  ask: (place: MessageID) => Promise<T>,
  options: CallOptions,
): Promise<T> {
  const [answer] = await Promise.allSettled([ask({ ...message, move: '' })]);
  if (message.move) {
    const found = await ledger.move({ id: message.move }, options).catch(async (error) => {
      // A ledger that prunes cannot say that it lacks a move. But it does lack one whose place lies in the blocks that it keeps.
      if (!(error instanceof Pruned) || error.unheard) throw error;
      await expectKept(ledger, message.epoch, options);
    });
    const now = found?.move?.message;
    if (now?.epoch !== message.epoch || now.number !== (message.number ?? 0)) throw new Restored();
  }
  if (answer.status === 'rejected') throw answer.reason;
  return answer.value;
}

/** Throws Pruned unless a replica within reach keeps every block of an epoch, as each does while that is open. */
async function expectKept(ledger: Pick<Client['ledger'], 'epoch' | 'history'>, number: bigint, options: CallOptions): Promise<void> {
  const { epoch } = await ledger.epoch({ number }, options);
  if (epoch?.closed) await ledger.history({ at: epoch.opened || 1n }, options);
}

/** Says whether the ledger has lost a block. A replica answers History only once it has every block that was committed before. */
export async function isRestoredBelow(replica: Pick<Client['ledger'], 'history'>, height: bigint, options: CallOptions): Promise<boolean> {
  const answer = await replica.history({}, options).catch(() => undefined);
  return answer !== undefined && answer.height < height;
}

/**
 * Gives the height to which the ledger went back, if a restore has undone the block at which a payment was tried. Another
 * machine may have made it at any height since. A try with no cursor may be of any history, so it counts from the first outage.
 */
export async function undoneTo(
  ledger: Client['ledger'],
  since: bigint,
  cursor: string | undefined,
  options: CallOptions,
): Promise<bigint | undefined> {
  try {
    const { undone } = await ledger.history({ cursor: cursor || String(since > 0n ? since : 0n) }, options);
    return undone?.height;
  } catch (error) {
    const explained = explainUndone(error);
    if (explained instanceof UnplacedError) return explained.height;
    if (!(error instanceof Pruned)) throw error;
    return undefined;
  }
}
