// Whether a payment is sent, reported as made, or stopped. This is the part of Go's client/once that a payer needs
// who replaces no payment. The cases in client/testdata/once.json hold the two to one decision.

/** What a payer knows about one payment. */
export interface Facts {
  /** The user has named the payment. */
  named: boolean;
  /**
   * For a name, the move that it means, which `differs` if it is not the payment that is asked for.
   * Otherwise the equal payments that the user may not know of.
   */
  saved?: { differs?: boolean }[];
  /** The payer knows of an earlier try. */
  tried?: boolean;
  /** The ledger may have forgotten an earlier try. */
  forgotten?: boolean;
  /** No new payment may have the name. */
  oddName?: boolean;
  /** The payer has an earlier try's order, and could send it again. */
  kept?: 'due';
  /** The user is there to answer a question. */
  canAsk?: boolean;
}

export interface Decision {
  /** `confirm` is to send once the user has said yes. `dropOrder` is not to send the kept order. */
  action: 'send' | 'confirm' | 'report' | 'stop' | 'dropOrder';
  why?: 'taken' | 'maybePaid' | 'odd' | 'repeat';
  /** A new order, or the kept one. It is set for `send` and `confirm`. */
  order?: 'next' | 'again';
}

export function decide({ named, saved: [saved] = [], tried, forgotten, oddName, kept, canAsk }: Facts): Decision {
  const order = kept ? 'again' : 'next';
  const ifMeant = (why: Decision['why']): Decision => (canAsk && !named ? { action: 'confirm', why, order } : { action: 'stop', why });
  if (saved && named) return saved.differs ? { action: 'stop', why: 'taken' } : { action: 'report' };
  if (saved) return kept ? { action: 'dropOrder' } : ifMeant('repeat');
  if (forgotten) return ifMeant('maybePaid');
  // A payment that was tried before may be on its way, so it keeps its name.
  if (named && oddName && !tried && !kept) return { action: 'stop', why: 'odd' };
  return { action: 'send', order };
}
