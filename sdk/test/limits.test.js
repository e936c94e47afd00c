// No asset is guessed, and no limit is lifted.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { formatAmount, gatherAlarms, Key, Order, parseAmount, plainAmount, sumOf } from '@kestrel-bridge/client';

import { leastByDefault } from '../dist/fast.js';
import { chain, clientOf } from './fake.js';

const key = Key.generate();
const weth = { id: 'ee'.repeat(32), symbol: 'WETH', decimals: 8 };
const helpers = [
  (asset) => sumOf(5n, asset),
  (asset) => formatAmount(5n, asset),
  (asset) => plainAmount(5n, asset),
  (asset) => parseAmount('5', asset),
];

test('only an asset that is left out, or that of dollars, means dollars (bug 5026)', () => {
  const dollars = { id: '', symbol: 'USD', decimals: 2 };
  const give = (asset) => helpers.map((helper) => helper(asset));
  for (const asset of [undefined, dollars]) assert.deepEqual(give(asset), [{ amount: 5n }, '$0.05', '0.05', 500n]);
  assert.deepEqual(give(weth), [{ asset: weth.id, units: 5n }, '0.00000005 WETH', '0.00000005', 500_000_000n]);
  const slips = [{ denomination: weth }, weth.id, 'WETH', '', null, 0, {}, Promise.resolve(weth), { ...weth, id: '' }, { symbol: 'WETH' }];
  for (const asset of slips) for (const helper of helpers) assert.throws(() => helper(asset), TypeError);
  for (const helper of helpers.slice(1)) assert.throws(() => helper({ id: weth.id }), TypeError);
});

test('no query takes a slip for dollars (bug 5026)', async () => {
  const client = clientOf({}, { watchers: ['127.0.0.1:2'] });
  for (const asset of [null, weth, 0]) {
    await assert.rejects(client.account(key.address, asset), TypeError);
    await assert.rejects(client.feed({ key: key.address, asset }), TypeError);
    await assert.rejects(client.apps.dryRun(key.address, { app: chain, payee: key.address, payeeAsset: asset }), TypeError);
  }
  for (const asset of [null, weth, 'WETH']) await assert.rejects(gatherAlarms(undefined, {}, { asset }), TypeError);
});

test('a limit of 0 on room is signed as it is, also after the order was stored (bug 5028)', async () => {
  const client = clientOf({});
  client.deliver = async ({ order }) => order.move;
  const signedWith = async (maxRoomFee) => {
    const order = await client.prepare(key.address, { kind: 'room', app: chain, cells: 100n, maxRoomFee });
    return (await client.sendOrder(key, Order.parse(JSON.stringify(order)))).maxRoomFee;
  };
  assert.deepEqual([await signedWith(undefined), await signedWith(1n), await signedWith(0n)], [125n, 1n, 0n]);
});

test('a fast exit gives up at most a hundredth by default, however few its units (bug 5029)', () => {
  const least = (amount) => leastByDefault({ asset: weth, amount, accountFee: 0n });
  assert.deepEqual([2n, 99n, 100n, 199n].map(least), [2n, 99n, 99n, 198n]);
});
