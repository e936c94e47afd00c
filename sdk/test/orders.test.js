// What an order is signed with, and when another is made.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { checkPayout, formatAddress, Key, limitAccountFee, Order, payout, Refusal, Stage, UnplacedSchema } from '@kestrel-bridge/client';

import { chain, clientOf, constants } from './fake.js';

const key = Key.generate();
const withdraw = { kind: 'withdraw', to: key.address, amount: 7_00n };
const head = (height) => height.toString(16).padStart(64, '0');
const statusAt = (height, moveFee = 1n) => ({
  chain,
  height,
  head: head(height),
  cursor: `${height}-0-1-0`,
  referenceBlocks: 1000n,
  constants: { ...constants, moveFee },
});

// Its `answer` is given each order that is signed, and says why that is refused, if it is.
function sender(methods, answer = () => undefined) {
  const [client, signed] = [clientOf(methods), []];
  const receipt = ({ order }) => {
    const reason = answer(order, signed.push(order));
    return { id: order.id, reason, height: reason ? 0n : 1n };
  };
  client.submitBatch = async (batch) => batch.map(receipt);
  client.deliver = async (move) => {
    const { reason, ...saved } = receipt(move);
    if (reason) throw new Refusal(reason, move.order);
    return saved;
  };
  return { client, signed };
}

test('an order with no name is good in one history only, and a changed copy is another payment (bug 2004)', async () => {
  const order = await clientOf({ Status: () => statusAt(7n) }).prepare(key.address, withdraw);
  const stored = Order.parse(JSON.stringify(order));
  assert.deepEqual([stored, stored.conditions], [order, { seenHeight: 7n, seenHash: head(7n) }]);
  assert.notEqual(new Order({ ...stored, salt: stored.salt ^ 1n }).reference, order.reference);
  assert.throws(() => new Order({ ...stored, expiry: 99n }).retrying(stored), RangeError);
});

test('a withdrawal that waits for longer than its order lasts is ordered again (bug 2068)', async () => {
  const { client, signed } = sender({}, (_, count) => count !== 3 && 'expired');
  assert.equal((await client.send(key, withdraw)).id, signed[2].id);
  await assert.rejects(client.send(key, { ...withdraw, kind: 'pay' }), { reason: 'expired' });
});

test('nothing is signed anew under a higher fee (bug 2011)', async () => {
  let status = statusAt(7n);
  const { client, signed } = sender(
    { Status: () => status },
    () => ((status = statusAt(status.height + 1n, status.constants.moveFee + 1n)), signed.length < 9 && 'expired'),
  );
  const stored = JSON.stringify(await client.prepare(key.address, withdraw, { reference: 'rent' }));
  await assert.rejects(client.sendOnce(key, 'rent', withdraw), { reason: 'fee_raised' });
  assert.deepEqual(await payout(client, key, [{ reference: 'rent', ...withdraw }]), [{ refusal: 'fee_raised' }]);
  await assert.rejects(client.sendOrder(key, Order.parse(stored)));
  assert.deepEqual(
    signed.map((order) => order.conditions.seenHeight),
    [7n, 8n, 7n],
  );
});

test('an expired order names the newest block, whatever the fee (bug 2640)', async () => {
  const order = await sender({ Status: () => statusAt(7n) }).client.prepare(key.address, withdraw);
  const seenAt = (height) => order.seeing(statusAt(height, order.moveFee + 1n)).conditions.seenHeight;
  assert.deepEqual([order.expiry - 1n, order.expiry].map(seenAt), [7n, order.expiry]);
});

test('a payment may open an account that costs nothing (bug 2073)', () => {
  assert.equal(limitAccountFee({ ...withdraw, kind: 'pay' }, 0n).maxAccountFee, 1n);
});

test('a retry after a restore spans the blocks since that restore (bugs 2030 and 2059)', async () => {
  const lost = await clientOf({ Status: () => statusAt(5000n) }).prepare(key.address, withdraw, { reference: 'rent' });
  for (const [height, span] of [
    [210n, undefined],
    [5000n, 5051n - 100n - 200n],
  ]) {
    const History = ({ cursor }) => ({ height, undone: cursor === '5000-0-1-0' ? { height: 200n } : undefined });
    const at = () => ({ height });
    const { client, signed } = sender({
      Status: () => ({ ...statusAt(height), cursor: `${height}-0-2-1` }),
      History,
      Lookup: at,
      Account: at,
      Rates: at,
    });
    await client.sendOrder(key, (await client.prepare(key.address, withdraw, { reference: 'rent' })).retrying(lost));
    assert.equal(signed[0].conditions.retrySpan, span);
  }
});

test('a row that the ledger may have forgotten is neither sent nor called refused (bug 2040)', async () => {
  const History = ({ cursor }) => ({ height: 5000n, undone: cursor === 'undone' ? { height: 200n } : undefined });
  const { client, signed } = sender({ Status: () => statusAt(5000n), History, Lookup: () => ({ height: 5000n }) });
  const rows = [{ since: 4050n }, { since: 4900n, cursor: 'undone' }, { since: 4051n }].map((row, i) => ({
    ...row,
    ...withdraw,
    reference: `${i}`,
  }));
  assert.deepEqual(await checkPayout(client, key.address, rows), [{ forgotten: true }, { forgotten: true }, {}]);
  assert.deepEqual((await payout(client, key, rows)).map(Object.keys), [['forgotten'], ['forgotten'], ['saved']]);
  assert.deepEqual(
    signed.map((order) => order.conditions.retrySpan),
    [1000n - 100n],
  );
});

test('a row that was first tried at height 0 can be forgotten too (bug 4002)', async () => {
  const { client, signed } = sender({
    Status: () => statusAt(5000n),
    History: () => ({ height: 5000n }),
    Lookup: () => ({ height: 5000n }),
  });
  const rows = [{ since: 0n, cursor: 'first' }, { cursor: 'first' }, { since: 0n }].map((row, i) => ({
    ...row,
    ...withdraw,
    reference: `${i}`,
  }));
  assert.deepEqual((await payout(client, key, rows)).map(Object.keys), [['forgotten'], ['forgotten'], ['saved']]);
  assert.equal(signed.length, 1);
});

test('a row that has a height and no cursor counts from the first outage before it', async () => {
  const check = (height) => {
    const value = Buffer.from(toBinary(UnplacedSchema, create(UnplacedSchema, { height }))).toString('base64');
    const History = () => Response.json({ code: 'invalid_argument', details: [{ type: 'kestrel.v1.Unplaced', value }] }, { status: 400 });
    const { client } = sender({ Status: () => statusAt(5000n), History, Lookup: () => ({ height: 5000n }) });
    return checkPayout(client, key.address, [{ since: 4900n, ...withdraw, reference: 'a' }]);
  };
  assert.deepEqual([await check(4050n), await check(4051n)], [[{ forgotten: true }], [{}]]);
});

test('the check of a payout refuses an address that can have no account (bug 5327)', async () => {
  const ys = [
    '00'.repeat(32),
    '01' + '00'.repeat(31),
    ...['ec', 'ed', 'ee'].map((low) => low + 'ff'.repeat(30) + '7f'),
    '26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05',
    'c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a',
  ].map((hex) => Buffer.from(hex, 'hex'));
  const unsafe = ys.flatMap((y) => [y, y.map((byte, i) => (i === 31 ? byte | 0x80 : byte))]).map(formatAddress);
  const noPoint = formatAddress(Uint8Array.of(2, ...new Uint8Array(31))); // The ledger opens an account for it.
  const client = clientOf({ Lookup: ({ keys }) => ({ unknownKeys: keys }) });
  const rows = [key.address, noPoint, ...unsafe].map((to, i) => ({ ...withdraw, reference: `row-${i}`, to, maxAccountFee: 1_00n }));
  assert.deepEqual(await checkPayout(client, key.address, rows), [{}, {}, ...unsafe.map(() => ({ refusal: 'unsafe_key' }))]);
});

test('a payout opens a new account with one row, and tells of its results though it then fails (bug 2074)', async () => {
  const client = clientOf({ Lookup: ({ keys }) => ({ unknownKeys: keys }) });
  const [sizes, rows] = [[], ['a', 'b', 'c'].map((reference) => ({ reference, ...withdraw, maxAccountFee: 1_00n }))];
  client.submitBatch = async (batch) =>
    sizes.push(batch.length) === 1 ? batch.map(() => ({ id: 'a', height: 1n })) : Promise.reject(new Error('down'));
  let known;
  await assert.rejects(payout(client, key, rows, { onProgress: (_, results) => (known = results) }), /down/);
  assert.deepEqual(
    [sizes, known],
    [
      [1, 2],
      [{ saved: { id: 'a', height: 1n } }, {}, {}],
    ],
  );
});

test("coverFees waits for another call's refill that came first (bug 2080)", async () => {
  let [refused, paid] = [false, false];
  const methods = {
    Withdrawals: () => ({ withdrawals: refused ? [{ id: 'theirs', to: key.address, stage: Stage.SAVED }] : [] }),
    Withdrawal: () => ((paid = true), { withdrawal: { stage: Stage.PAID } }),
    Account: () => ({ account: { balance: paid ? 11n : 0n } }),
  };
  await sender(methods, () => ((refused = true), 'no_funds')).client.coverFees(key, { ...withdraw, kind: 'transfer' });
  assert.ok(paid);
});
