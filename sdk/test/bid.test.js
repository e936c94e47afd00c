import assert from 'node:assert/strict';
import { once } from 'node:events';
import { test } from 'node:test';

import { create } from '@bufbuild/protobuf';
import { AccountSchema, chooseTip, Client, ConstantsSchema, Key, payout, RatesResponseSchema } from '@kestrel-bridge/client';

// Bug 5051.
test('a move that opens a purse bids as a transfer does', () => {
  const market = {
    constants: create(ConstantsSchema, { moveFee: 1n }),
    rates: create(RatesResponseSchema, { slot: 1n, withdrawalSlot: 2n, transferSlot: 7n }),
    sender: create(AccountSchema, { balance: 1000n }),
  };
  const euros = '01'.repeat(32);
  for (const [kind, asset, accountFee, tip] of [
    ['pay', euros, 100n, 7n],
    ['withdraw', euros, 100n, 7n],
    ['mint', euros, 100n, 7n],
    ['withdraw', euros, 0n, 2n],
    ['pay', undefined, 100n, 1n],
  ])
    assert.equal(chooseTip({ ...market, accountFee }, { kind, asset, amount: 1n, maxAccountFee: 100n }, 100n), tip, kind);
});

// It gives a client's own methods a ledger with fixed rates, on which one key has no purse.
function ledgerWith(rates, stranger) {
  const [hash, constants] = [
    '01'.repeat(32),
    create(ConstantsSchema, { blockTimeNs: 10_000_000n, blockMoves: 16n, moveLifetime: 1000n, moveFee: 1n }),
  ];
  return {
    status: async () => ({ chain: hash, head: hash, height: 1n, referenceBlocks: 10_000n, accountPrice: 100n, constants }),
    lookup: async () => ({ moves: [], unknownKeys: [], keysWithoutPurse: [stranger] }),
    account: async () => ({ account: create(AccountSchema, { balance: 1000n }) }),
    rates: async () => create(RatesResponseSchema, rates),
  };
}

// Bug 5460. With a rate for slots, withdrawals may be waiting for the inbox.
test('only a sale pays the price of sales', async () => {
  for (const [slot, want] of [
    [0n, 0n],
    [1n, 40n],
  ]) {
    const [key, client] = [Key.generate(), new Client({ replicas: ['127.0.0.1:1'] })];
    Object.assign(client, { ledger: ledgerWith({ slot, withdrawalSlot: 40n }), deliver: async ({ tip }) => ({ tip }) });
    const order = await client.prepare(key.address, { kind: 'withdraw', to: key.address, amount: 1n });
    assert.deepEqual(await client.sendOrder(key, order), { tip: want });
  }
});

// Bug 5464.
test('each row of a payout bids for what it needs', async () => {
  const [key, stranger, paid, stop] = [Key.generate(), Key.generate().address, new Map(), new AbortController()];
  const ledger = ledgerWith({ slot: 1n, transferSlot: 10n }, stranger);
  const client = {
    ledger,
    async submitBatch(batch, { signal }) {
      const waiting = batch.filter(({ order, tip }) => order.move.units === 2n && tip < 9n);
      for (const { order, tip } of batch.filter((signed) => !waiting.includes(signed)))
        if (!paid.has(order.move.units)) paid.set(order.move.units, tip);
      if (waiting[0]?.tip > 0n) stop.abort(new Error(`the row that opens a purse tips ${waiting[0].tip}`));
      signal.throwIfAborted();
      if (waiting.length > 0) await once(signal, 'abort');
      return batch.map(({ order }) => ({ id: order.id, height: 2n }));
    },
  };
  const row = (to, i) => ({ reference: `row-${i}`, to, asset: '01'.repeat(32), units: BigInt(i + 1), maxAccountFee: 100n });
  await payout(client, key, [key.address, stranger, stranger].map(row), { signal: stop.signal });
  assert.deepEqual([paid.get(2n), paid.get(3n)], [9n, 1n]);
});
