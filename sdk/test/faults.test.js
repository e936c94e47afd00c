// The faults of devnet.test.js, on a clock of the test's own. There the machine decides how long each step takes, and here only the client.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Client, Key } from '@kestrel-bridge/client';

import { chain, failure, nodes } from './fake.js';

const BLOCK_MS = 100;
const constants = { blockTimeNs: 100_000_000n, blockMoves: 32n, moveLifetime: 60n, moveFee: 1n }; // An order lasts 30 blocks.
const [IN_USE, LEADER] = [1, 2];

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Five replicas, which make no block during an election. Each answer takes `answerMs`. */
class Cluster {
  height = 1n;
  paused = false;
  killedAt = Infinity;
  /** The fewest blocks that any order had left when it was saved. */
  leastLeft = 30n;
  /** Each order that has been prepared, by its salt. */
  orders = new Map();

  constructor(electionMs, answerMs) {
    const electing = () => this.killedAt <= Date.now() && Date.now() < this.killedAt + electionMs;
    setInterval(() => electing() || this.height++, BLOCK_MS);
    const served = (answer, whileElecting) => async (request, port) => {
      await pause(answerMs);
      const fields = await answer(request);
      if (port === IN_USE && this.paused) await new Promise(() => {});
      if (port === LEADER && this.killedAt <= Date.now()) throw new Error('the connection is refused');
      return electing() ? (whileElecting ?? failure('unavailable', 503)) : { ...fields, height: this.height };
    };
    const answering = (fields) => served(() => fields);
    this.fetch = nodes({
      Replica: served(() => ({ serving: true, blockTimeMs: 100n }), { why: 'it has no leader' }),
      Status: answering({ chain, head: chain, constants }),
      Account: answering({ account: { balance: 1000n } }),
      Rates: answering({}),
      Submit: served((request) => this.#save(request)),
    });
  }

  async #save({ envelope }) {
    await pause(BLOCK_MS - (Date.now() % BLOCK_MS));
    const { id, expiry } = this.orders.get(Buffer.from(envelope).readBigUInt64LE(72));
    if (expiry - this.height < this.leastLeft) this.leastLeft = expiry - this.height;
    return { receipts: [{ id, reason: 'ok', height: this.height }] };
  }
}

for (const electionMs of [50, 300, 1800]) {
  for (const answerMs of [2, 50]) {
    test(`saves each order in time past a paused replica, an election of ${electionMs} ms, and answers of ${answerMs} ms`, async (t) => {
      t.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
      t.mock.method(performance, 'now', () => Date.now());
      const [cluster, key] = [new Cluster(electionMs, answerMs), Key.generate()];
      const client = new Client({ replicas: [1, 2, 3, 4, 5].map((port) => `127.0.0.1:${port}`), inOrder: true, fetch: cluster.fetch });
      let saved = 0;
      const sender = async () => {
        for (let i = 0; i < 10; i++) {
          const order = await client.prepare(key.address, { kind: 'pay', to: key.address, amount: 1n });
          cluster.orders.set(order.salt, order);
          // Each fault comes at the worst moment, when orders are dated and not yet sent.
          if (cluster.orders.size === 60) cluster.paused = true;
          if (cluster.orders.size === 120) cluster.killedAt = Date.now();
          await client.sendOrder(key, order);
          saved++;
        }
      };
      const sent = Promise.all(Array.from({ length: 20 }, sender));
      while (saved < 200 && Date.now() < 60_000) {
        await new Promise(setImmediate);
        t.mock.timers.tick(2);
      }
      assert.equal(saved, 200);
      await sent;
      assert.ok(cluster.leastLeft >= 10n, `an order was saved with ${cluster.leastLeft} blocks left`);
    });
  }
}
