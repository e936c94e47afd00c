// Gathering all that the ledger and some watchers say is wrong with a chain, as client/alarms.go does.

import { ConnectError } from '@connectrpc/connect';

import { dial, naming, withoutPassword, type CallOptions } from './failover.js';
import { Watcher } from './gen/watcher_pb.js';

/** How long a watcher has to say whether it has an alarm. */
const PATIENCE_MS = 4000;
/** Anyone can run a watcher. This is far more than a status takes. */
const MAX_ANSWER_BYTES = 16 << 10;
const MAX_TEXT = 1000;

/** What one node says is wrong. The source is "the ledger", or a watcher's address. */
export interface Alarm {
  source: string;
  text: string;
}

export interface Alarms {
  /** While there is one, money that is deposited may be lost. */
  raised: Alarm[];
  /** The watchers that see a false claim ahead of the true one. That is no alarm yet, and is usual early in a dispute. */
  threats: Alarm[];
  /** The watchers that have no alarm and yet do not vouch, or that gave no answer, and why. */
  unheard: Alarm[];
  /** No watcher vouches or has an alarm, though some were named or the guest is not a trusted one. Deposit nothing. */
  unknown: boolean;
}

/** Whom to ask. A `ClientOptions` will do. */
export interface AlarmSources {
  watchers?: string[];
  providers?: string[];
  chain?: string;
  fetch?: typeof globalThis.fetch;
}

/**
 * Takes the ledger's alarm from its status, if there is one, and asks all the watchers and providers for theirs at once.
 * The ledger cannot tell that a lie has won, or that a guest has lost money; only they can.
 * Before a deposit of another asset, pass what `client.asset` has just given, to add the alarms that concern only that.
 */
export async function gatherAlarms(
  status: { alarm: string; trustedGuest?: boolean } | undefined,
  { watchers = [], providers = [], chain, fetch }: AlarmSources,
  { signal, asset }: CallOptions & { asset?: { number: number; alarm: string } } = {},
): Promise<Alarms> {
  if (asset !== undefined && typeof asset?.number !== 'number')
    throw new TypeError('the asset must be what client.asset gives; for dollars, leave it out');
  const sources = [...new Set([...watchers, ...providers])];
  const send = naming(() => chain, fetch);
  const answers = await Promise.allSettled(
    sources.map(async (source) => dial(Watcher, source, send, MAX_ANSWER_BYTES).status({}, { signal, timeoutMs: PATIENCE_MS })),
  );
  signal?.throwIfAborted();
  const fromLedger = status?.alarm || asset?.alarm;
  const all: Alarms = {
    raised: fromLedger ? [{ source: 'the ledger', text: fromLedger }] : [],
    threats: [],
    unheard: [],
    unknown: false,
  };
  answers.forEach((answer, i) => {
    const add = (list: Alarm[], text: string) => list.push({ source: withoutPassword(sources[i]!), text: text.slice(0, MAX_TEXT) });
    if (answer.status === 'rejected') return add(all.unheard, ConnectError.from(answer.reason).rawMessage || 'it does not answer');
    const alarm = answer.value.alarm || (asset && answer.value.assetAlarms[asset.number]);
    const { vouches, vouchesForKept, doubt, why, agrees, falseClaims, epoch, ticksLeft } = answer.value;
    if (alarm) return add(all.raised, alarm);
    if (!vouches && !(vouchesForKept && status?.trustedGuest))
      add(all.unheard, doubt || why || 'it gives no reason, so it may need an upgrade');
    if (!agrees && falseClaims > 0)
      add(
        all.threats,
        `a false claim about epoch ${epoch} is ahead, and can win in ${ticksLeft} ticks unless an honest validator answers it`,
      );
  });
  return { ...all, unknown: (sources.length > 0 || !status?.trustedGuest) && all.unheard.length === sources.length };
}
