// Hearing of a payout as soon as its block is made, and not at the page's next poll.

import type { Client } from '../src/index.js';

/** Has a replica hold a call for one withdrawal at a time. A hidden tab holds none, since all tabs share six connections to a host. */
export class PayoutWatch {
  #id?: string;
  #stop?: AbortController;

  constructor(
    private readonly client: Client,
    private readonly onNews: () => void,
  ) {}

  /** Follows another withdrawal, or none. If that fails, the page's polls still tell of it. */
  follow(id?: string) {
    if (document.hidden) id = undefined;
    if (id === this.#id) return;
    this.#stop?.abort();
    [this.#id, this.#stop] = [id, new AbortController()];
    if (id) this.client.awaitWithdrawal(id, { signal: this.#stop.signal, onChange: this.onNews }).catch(() => {});
  }
}
