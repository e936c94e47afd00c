// A page of a list that reaches a replica's floor is a true answer, but another replica may keep more. So the client then asks
// each for its floor, and puts the same request to those that keep more. If none of them answers, the first page stands.
//
// On an old chain most lists reach the floor, so a replica that hangs must not hold up each. It is waited
// for once, and from then on only asked, until it has answered in time again. All this is as in client/floors.go.

import type { Client } from '@connectrpc/connect';

import type { Ledger } from './schema.js';

/** How long a replica's word on its floor is used. */
const FLOOR_LASTS_MS = 10_000;
/** How long a list waits for that word. A later one serves later lists, until the question is given up. */
const FLOOR_PATIENCE_MS = 1000;
const GIVE_UP_MS = 10_000;
/** How long a replica is passed over that named a lower floor, and then gave no page in time. */
const SHUN_MS = 60_000;
/** That of a replica that has named none, or is not serving. */
const NO_FLOOR = 2n ** 64n - 1n;

/** What one replica last said of its floor. */
export class KnownFloor {
  height = NO_FLOOR;

  #until = 0; // It is not asked again before this.
  #asked: Promise<void> | undefined; // the question that is under way
  #overdue = false; // The last question went unanswered for FLOOR_PATIENCE_MS.

  constructor(private readonly replica: Client<typeof Ledger>) {}

  shun() {
    [this.height, this.#until] = [NO_FLOOR, performance.now() + SHUN_MS];
  }

  /** Brings the height up to date, unless that takes too long. It never throws. */
  async learn(signal?: AbortSignal): Promise<void> {
    if (performance.now() >= this.#until) this.#asked ??= this.#ask();
    const asked = this.#asked;
    if (!asked || this.#overdue || signal?.aborted) return;
    await new Promise<void>((resolve) => {
      const end = () => {
        clearTimeout(timer);
        signal?.removeEventListener('abort', end);
        resolve();
      };
      const timer = setTimeout(() => {
        this.#overdue = true;
        end();
      }, FLOOR_PATIENCE_MS);
      signal?.addEventListener('abort', end);
      void asked.then(end);
    });
  }

  async #ask() {
    const began = performance.now();
    // One that fails is not serving, and the next list asks it again.
    const status = await this.replica.replica({}, { timeoutMs: GIVE_UP_MS }).catch(() => undefined);
    [this.height, this.#overdue, this.#asked] = [NO_FLOOR, performance.now() - began >= FLOOR_PATIENCE_MS, undefined];
    if (status?.serving) [this.height, this.#until] = [status.disk?.floor || NO_FLOOR, performance.now() + FLOOR_LASTS_MS];
  }
}
