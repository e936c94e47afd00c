// Waiting for a withdrawal's payout. client/await.go is the original.

import { pause, Restored, type CallOptions, type Failover } from './failover.js';
import { Stage, type Withdrawal } from './schema.js';

/** A replica sends a heartbeat on a held call every 5 s. */
const HELD_PATIENCE_MS = 10_000;
/** How often a wait polls before it asks again to be held, so that replicas which are full get few new connections. */
const POLLS_AFTER_REFUSAL = 5;
/** A browser opens six connections to a host, and a held call takes one. Further waits poll. */
const MOST_HELD = 'process' in globalThis ? Infinity : 2;
/** An expected payout that is put back by more blocks is news. */
const PUT_BACK = 20n;

export interface AwaitOptions extends CallOptions {
  /** Is given the withdrawal whenever its stage changes, or it is overdue, delayed, owed or put back. */
  onChange?: (w: Withdrawal) => void;
}

/** What a wait needs of its client. */
interface Asker {
  replicas: Failover;
  poll(id: string, options: CallOptions): Promise<{ height: bigint; withdrawal?: Withdrawal }>;
  saw(height: bigint): void;
}

const isFinal = ({ stage }: Withdrawal) => stage === Stage.PAID || stage === Stage.REJECTED;

function differs(w: Withdrawal, old?: Withdrawal): boolean {
  if (w.stage !== old?.stage || w.overdue !== old.overdue || w.delayed !== old.delayed || !w.owed !== !old.owed) return true;
  return w.expected && old.expected ? w.expected.height > old.expected.height + PUT_BACK : w.expected !== old.expected;
}

/** The waits of one client. */
export class Waits {
  #held = 0;

  constructor(private readonly asker: Asker) {}

  async untilSettled(id: string, { signal, onChange }: AwaitOptions): Promise<Withdrawal> {
    const { replicas, poll, saw } = this.asker;
    let last: Withdrawal | undefined;
    const isSettled = (w: Withdrawal) => {
      if (differs(w, last)) onChange?.(w);
      return isFinal((last = w));
    };
    for (let polls = 0; ; await pause(Math.max(replicas.blockMs / 2, 20), signal)) {
      // Only a query deals with restores, pruning and silent replicas, so one comes before each held call.
      const { withdrawal, height } = await poll(id, { signal });
      if (!withdrawal) throw last ? new Restored() : new Error(`no block up to ${height} holds a withdrawal ${id}`);
      if (isSettled(withdrawal)) return withdrawal;
      if (--polls > 0 || this.#held >= MOST_HELD) continue;
      polls = POLLS_AFTER_REFUSAL;
      this.#held++;
      try {
        for await (const m of replicas.held((replica, options) => replica.followWithdrawal({ id }, options), HELD_PATIENCE_MS, signal)) {
          polls = 0;
          if (m.heartbeat) continue;
          if (!m.withdrawal || m.height < height) break; // The ledger may have been restored.
          saw(m.height);
          if (isSettled(m.withdrawal)) return m.withdrawal;
        }
      } finally {
        this.#held--;
      }
    }
  }
}
