import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Failover } from '../dist/failover.js';
import { nodes } from './fake.js';

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// Every replica fails a move at once. On a clock of its own, this gives the time that a read beside it takes.
async function readBesideAFailingMove(t, takes) {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(performance, 'now', () => Date.now());
  const fetch = nodes({
    Replica: (_, port) => takes(port).then(() => ({ serving: true, blockTimeMs: 2000n })),
    Rates: (_, port) => takes(port).then(() => ({})),
    Submit: () => Promise.reject(new Error('cut')),
  });
  const replicas = new Failover(['127.0.0.1:1', '127.0.0.1:2', '127.0.0.1:3'], fetch, true);
  const [end, calls] = [new AbortController(), []];
  let ms = Infinity;
  calls.push(replicas.retry((replica, o) => replica.rates({}, o), end).then(() => (ms = Date.now())));
  calls.push(replicas.retry((replica, o) => replica.submit({}, o), end));
  const ended = Promise.allSettled(calls);
  while (ms === Infinity && Date.now() < 10_000) {
    await new Promise(setImmediate);
    t.mock.timers.tick(2);
  }
  end.abort();
  t.mock.timers.tick(1000);
  await ended;
  return ms;
}

// Bug 3500.
test('ends no other call because one fails', async (t) => {
  const ms = await readBesideAFailingMove(t, () => pause(300));
  assert.ok(ms <= 350, `it took ${ms} ms`);
});

test('still takes a call from a silent replica that another call has left', async (t) => {
  const ms = await readBesideAFailingMove(t, (port) => (port === 1 ? new Promise(() => {}) : pause(0)));
  assert.ok(ms <= 7000, `it took ${ms} ms`);
});
