// The package must do just what the Go client does. client/vectors_test.go writes the vectors.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { inspect } from 'node:util';

import {
  chooseTip,
  formatAddress,
  formatAmount,
  formatDollars,
  hashReference,
  Key,
  Order,
  parseAddress,
  parseAmount,
  parseDollars,
  plainAmount,
  roomPrice,
  verifyQuote,
} from '@kestrel-bridge/client';

const hex = (bytes) => Buffer.from(bytes).toString('hex');
const revive = (_, value) => (typeof value === 'string' && /^\d+n$/.test(value) ? BigInt(value.slice(0, -1)) : value);
const lines = readFileSync(new URL('vectors.jsonl', import.meta.url), 'utf8')
  .trim()
  .split('\n');

function vectors(of) {
  const found = lines.map((line) => JSON.parse(line, revive)).filter((v) => v.of === of);
  assert.ok(found.length > 0);
  return found;
}

test('orders, their ids and their envelopes', async () => {
  for (const v of vectors('envelope')) {
    const [key, stored] = [Key.import(v.secret), Order.parse(JSON.stringify(v.order))];
    const order = new Order({ ...stored, move: v.move });
    const quotes = v.quotes.map((q) => ({ ...q, signature: Buffer.from(q.signature, 'hex') }));
    for (const q of quotes) {
      const verdicts = [q, { ...q, floor: q.floor ^ 1n }, { ...q, block: 'x' }].map((q) => verifyQuote(q, order.chain, order.move.amount));
      assert.deepEqual(verdicts, [true, false, false]);
    }
    assert.deepEqual(
      [key.export(), hex((await order.sign(key, v.tip, quotes)).envelope), JSON.parse(JSON.stringify(order))],
      [v.secret, v.envelope, v.order],
    );
    assert.throws(() => Order.parse(JSON.stringify({ ...v.order, salt: '1' })), /does not match its id/);
    await assert.rejects(order.sign(Key.generate(), 0n), /the order is from/);
    await assert.rejects(order.sign({ address: key.address, sign: (message) => key.sign(message.slice(1)) }, 0n), /does not hold/);
  }
});

test('a retry spans every earlier try, and is stored so', () => {
  const first = Order.parse(JSON.stringify({ ...vectors('reference')[0].order, conditions: undefined }));
  const at = (blocks) => new Order({ ...first, expiry: 1000n + blocks });
  const stored = Order.parse(JSON.stringify(at(90n).retrying(at(30n).retrying(at(0n)))));
  assert.deepEqual([stored.id, stored.conditions, at(0n).retrying(at(7n)).conditions], [at(90n).id, { retrySpan: 90n }, { retrySpan: 7n }]);
  assert.throws(() => new Order({ ...stored, reference: undefined }), /only an order with a reference/);
});

test('references', () => {
  for (const { sender, name, reference, order, intent } of vectors('reference')) {
    assert.deepEqual([hashReference(sender, name), Order.parse(JSON.stringify(order)).intent], [reference, intent]);
    assert.throws(
      () => Order.parse(JSON.stringify({ ...order, format: 1, reference: undefined, conditions: undefined })),
      /does not match its id/,
    );
    for (const bad of ['', undefined, 17, '\ud83e']) assert.throws(() => hashReference(sender, bad), TypeError);
    for (const bad of ['', name, '0'.repeat(32)])
      assert.throws(() => Order.parse(JSON.stringify({ ...order, reference: bad })), RangeError);
  }
});

test('addresses', () => {
  for (const { text, key, error } of vectors('address')) {
    if (error) assert.throws(() => parseAddress(text), { message: error });
    else assert.deepEqual([hex(parseAddress(text)), formatAddress(parseAddress(text))], [key, text.toLowerCase()]);
  }
});

test('amounts', () => {
  for (const { text, cents, written } of vectors('amount')) {
    if (written) assert.deepEqual([parseDollars(text), formatDollars(cents)], [cents, written]);
    else assert.throws(() => parseDollars(text), /not an amount|more money/, text);
  }
});

test('amounts of other assets', () => {
  for (const { text, asset, units, written, plain, error } of vectors('asset amount')) {
    if (error) assert.throws(() => parseAmount(text, asset), { message: error });
    else assert.deepEqual([parseAmount(text, asset), formatAmount(units, asset), plainAmount(units, asset)], [units, written, plain]);
  }
});

test('a move that could be read as cents or as units is not signed', () => {
  const [order, asset] = [Order.parse(JSON.stringify(vectors('reference')[0].order)), '7'.repeat(64)];
  const [pay, call] = [
    { kind: 'pay', to: order.sender },
    { kind: 'call', app: asset, allowance: 2000n },
  ];
  for (const move of [
    { ...pay, asset, amount: 5n },
    { ...pay, asset, amount: 5n, units: 5n },
    { ...pay, units: 5n },
    { ...pay, asset: undefined, units: 5n },
    { ...pay, asset: 'EUR', units: 5n },
    { ...pay, asset: '', units: 5n },
    { ...pay, asset: '0'.repeat(64), units: 5n },
    { ...pay, asset },
    { ...call, asset, limit: 5n },
    { ...call, limitUnits: 5n },
    { ...call, payeeAsset: asset },
    { kind: 'stake', asset, units: 5n },
  ])
    assert.throws(() => new Order({ ...order, move }), undefined, inspect(move));
});

test('bids', () => {
  for (const v of vectors('bid')) assert.deepEqual(chooseTip(v, v.move, v.maxTip, v.outbid), v.tip, inspect(v));
});

test('an amount that does not fit is not signed', () => {
  const order = Order.parse(JSON.stringify(vectors('envelope')[0].order));
  for (const amount of [-1n, 2n ** 64n, 25, '25'])
    assert.throws(() => new Order({ ...order, move: { ...order.move, amount } }), RangeError);
});

test('a key shows only its address', () => {
  const key = Key.generate();
  assert.equal(JSON.stringify(key), `{"address":"${key.address}"}`);
  assert.doesNotMatch(inspect(key, { showHidden: true }), /Uint8Array|seed/);
});

test('the price of cells, and moves that the kernel would misread', () => {
  for (const { move, sold, price } of vectors('room')) assert.equal(roomPrice(move, sold), price);
  const [order, app] = [Order.parse(JSON.stringify(vectors('reference')[0].order)), '7'.repeat(64)];
  for (const move of [
    { kind: 'call', app: undefined, allowance: 2000n, limit: 5n },
    { kind: 'call', app, allowance: 2000n, seed: 1n },
    { kind: 'call', app, allowance: 2000n, limit: 5 },
    { kind: 'call', app },
    { kind: 'call', allowance: 2000n, argument: 0n, seed: 0n, limit: 5n },
    { kind: 'deploy', image: '7f454c4602010100' },
    { kind: 'deploy', image: '4b41505001000000' },
    { kind: 'room', app },
  ])
    assert.throws(() => new Order({ ...order, move }), undefined, inspect(move));
});
