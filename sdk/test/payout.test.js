// A payout starts with no tip, and raises it only while none of its rows gets in.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import { create } from '@bufbuild/protobuf';
import { Key, payout, RatesResponseSchema, StatusResponseSchema } from '@kestrel-bridge/client';

// It pays three rows, of which a block holds one, through a ledger that saves no tip under 6 cents. So the going rate is 7.
// It gives up once the payout has looked at the rates three times while its bids wait.
async function bids({ balance = 1000n, maxTip }) {
  const [key, stop, sent] = [Key.generate(), new AbortController(), []];
  const constants = { blockTimeNs: 10_000_000n, blockMoves: 1n, moveLifetime: 1000n, moveFee: 1n };
  let looks = 0;
  const client = {
    ledger: {
      status: async () => create(StatusResponseSchema, { chain: 'ab'.repeat(32), constants }),
      lookup: async () => ({ moves: [], unknownKeys: [] }),
      account: async () => ({ account: { balance } }),
      rates: async () => (sent.at(-1)?.tip < 6n && ++looks === 3 && stop.abort(), create(RatesResponseSchema, { slot: 7n })),
    },
    submitBatch: ([{ order, tip }], { signal }) =>
      new Promise((resolve, reject) => {
        sent.push({ id: order.id, tip });
        if (tip >= 6n) resolve([{ id: order.id, height: 2n }]);
        signal.addEventListener('abort', () => reject(signal.reason));
      }),
  };
  const rows = ['a', 'b', 'c'].map((reference) => ({ reference, to: key.address, amount: 100n }));
  const results = await payout(client, key, rows, { maxTip, signal: stop.signal }).catch((error) =>
    assert.equal(error, stop.signal.reason),
  );
  return { results, ids: [...new Set(sent.map((s) => s.id))], tips: [...new Set(sent.map((s) => s.tip))] };
}

test('matches the best bid that waits, with the same orders', async () => {
  const { results, ids, tips } = await bids({});
  assert.deepEqual(tips, [0n, 6n]);
  assert.deepEqual(results.map((r) => r.saved.id).sort(), ids.sort());
});

test('tips no more than maxTip, or than the ledger balance leaves', async () => {
  const [capped, poor] = await Promise.all([bids({ maxTip: 4n }), bids({ balance: 3n })]);
  assert.deepEqual(
    [capped.tips, poor.tips],
    [
      [0n, 4n],
      [0n, 2n],
    ],
  );
});

// It pays eight batches through a signer that takes a turn of the event loop for each signature.
async function paySlowly(onSignature, signal) {
  const [key, seen] = [Key.generate(), { signed: 0, sentAfter: [] }];
  const constants = { blockTimeNs: 2_000_000_000n, blockMoves: 4096n, moveLifetime: 1000n, moveFee: 1n };
  const client = {
    ledger: {
      status: async () => create(StatusResponseSchema, { chain: 'ab'.repeat(32), constants }),
      lookup: async () => ({ moves: [], unknownKeys: [] }),
    },
    submitBatch: async (batch) => (seen.sentAfter.push(seen.signed), batch.map(({ order }) => ({ id: order.id, height: 2n }))),
  };
  const sign = key.sign.bind(key);
  key.sign = async (message) => {
    const number = ++seen.signed;
    await setImmediate();
    onSignature(number);
    return sign(message);
  };
  const rows = Array.from({ length: 8 * 256 }, (_, i) => ({ reference: `row-${i}`, to: key.address, amount: 100n }));
  seen.error = await payout(client, key, rows, { signal }).then(
    () => undefined,
    (error) => error,
  );
  for (let i = 0; i < 10; i++) await setImmediate();
  return seen;
}

test('sends a batch before it signs the others, so that a slow signer lets no order expire', async () => {
  // bug 4022
  const { error, sentAfter } = await paySlowly(() => {});
  assert.equal(error, undefined);
  assert.equal(sentAfter.length, 8);
  assert.ok(sentAfter[0] < 2 * 256, `the first batch was sent after ${sentAfter[0]} signatures`);
});

test('asks its signer no more once that has failed, or the call is aborted', async () => {
  // bug 4020
  const [stop, ended] = [new AbortController(), new Error('ended')];
  const failed = await paySlowly((number) => assert.ok(number !== 100, ended));
  const aborted = await paySlowly((number) => number === 100 && stop.abort(ended), stop.signal);
  for (const { error, signed } of [failed, aborted]) {
    assert.equal(error, ended);
    assert.ok(signed < 100 + 8, `it asked for ${signed} signatures`); // Seven others may have been under way.
  }
});

// Its clock moves only while the signer works, which makes one signature at a time. An order lasts for 172 s.
async function payByTheClock(t, count, secondsFor) {
  const [key, seen] = [Key.generate(), { signed: 0, saved: 0, ms: 0 }];
  t.mock.method(performance, 'now', () => seen.ms);
  const constants = { blockTimeNs: 2_000_000_000n, blockMoves: 4096n, moveLifetime: 170n, moveFee: 1n };
  const height = () => 1n + BigInt(Math.floor(seen.ms / 2000));
  const client = {
    ledger: {
      status: async () => create(StatusResponseSchema, { chain: 'ab'.repeat(32), head: 'ab'.repeat(32), height: height(), constants }),
      lookup: async () => ({ moves: [], unknownKeys: [] }),
      account: async () => ({ account: { balance: 1000n } }),
      rates: async () => create(RatesResponseSchema),
    },
    submitBatch: async (batch) =>
      batch.map(({ order: { id, expiry } }) =>
        height() < expiry ? (seen.saved++, { id, height: height() }) : { id, reason: 'expired', height: 0n },
      ),
  };
  const sign = key.sign.bind(key);
  let queue = Promise.resolve();
  key.sign = (message) =>
    (queue = queue.then(async () => {
      await setImmediate();
      assert.ok(++seen.signed <= count + 20, 'it signs the rows again and again');
      seen.ms += 1000 * secondsFor(seen.signed);
      return sign(message);
    }));
  const rows = Array.from({ length: count }, (_, i) => ({ reference: `row-${i}`, to: key.address, amount: 100n }));
  try {
    await payout(client, key, rows);
    return seen;
  } finally {
    t.mock.restoreAll();
  }
}

test("sends a slow signer's rows in time, or says why it cannot", async (t) => {
  // bug 5034
  for (const [count, secondsFor, signatures] of [
    [180, () => 1, 180],
    [600, () => 4, 600],
    [3, () => 160, 3],
    [20, (number) => (number === 1 ? 300 : 0), 21], // Somebody looks for the PIN.
  ]) {
    const { saved, signed } = await payByTheClock(t, count, secondsFor);
    assert.deepEqual({ saved, signed }, { saved: count, signed: signatures });
  }
  assert.equal((await payByTheClock(t, 600, () => 70)).saved, 600); // It is too slow for three at once.
  await assert.rejects(
    payByTheClock(t, 20, () => 180),
    /the signer is too slow: it took 180 s/,
  );
});
