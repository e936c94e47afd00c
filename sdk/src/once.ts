// Whether a named payment is sent, reported as made, or stopped. This is the part of Go's client/once that a client needs
// which replaces no payment. The cases in client/testdata/once.json hold the two to one decision.

/** What a payer knows about one name. */
export interface Facts {
  /** The move that the name means, if the ledger has one. It `differs` if it is not the payment that is asked for. */
  saved?: { differs?: boolean }[];
  /** The payer knows of an earlier try. */
  tried?: boolean;
  /** The ledger may have forgotten an earlier try. */
  forgotten?: boolean;
  /** No new payment may have the name. */
  oddName?: boolean;
}

export type Decision =
  | { action: 'send'; order: 'next'; why?: never }
  | { action: 'report'; why?: never }
  | { action: 'stop'; why: 'taken' | 'maybePaid' | 'odd' };

export function decide({ saved: [saved] = [], tried, forgotten, oddName }: Facts): Decision {
  if (saved) return saved.differs ? { action: 'stop', why: 'taken' } : { action: 'report' };
  if (forgotten) return { action: 'stop', why: 'maybePaid' };
  // A payment that was tried before may be on its way, so it keeps its name.
  if (oddName && !tried) return { action: 'stop', why: 'odd' };
  return { action: 'send', order: 'next' };
}
