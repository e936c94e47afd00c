// No empty or odd argument is read as something else (bug 2039).

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Client, followFeed, Key, Order, payout } from '@kestrel-bridge/client';

import { chain, clientOf, failure, nodes, patience } from './fake.js';

const key = Key.generate();
const move = { kind: 'withdraw', to: key.address, amount: 25_00n };
const order = new Order({ chain, sender: key.address, expiry: 9n, salt: 1n, move });
const ODD = [null, '', ' ', NaN, 24.5, -1, false, []];

const needed = {
  'the account of a balance': (c, odd) => c.balance(odd),
  'the offset of a read': (c, odd) => c.read(odd, 8),
  'the number of a message': (c, odd) => c.verdict({ chain, epoch: 1n, number: odd }),
  'the message of a verdict': (c, odd) => c.verdict(odd),
  'the message of a result': (c, odd) => c.result(odd),
  'the index of an account': (c, odd) => c.ledger.account({ by: { case: 'index', value: odd } }),
  'the way to find an account': (c, odd) => c.ledger.account({ by: odd }),
  'the number of an epoch': (c, odd) => c.ledger.epoch({ number: odd }),
  'the amount of a quote': (c, odd) => c.quote(key.address, odd),
};
const optional = {
  'the most to tip': (c, maxTip) => c.sendOrder(key, order, { maxTip }),
  'the most to tip for a sale': (c, maxTip) => c.sell(key, order, { maxTip }),
  'the least to arrive': (c, least) => c.sell(key, order, { least }),
  'the most to tip for a row': (c, maxTip) => payout(c, key, [], { maxTip }),
  "a row's first try": (c, since) => payout(c, key, [{ reference: 'a', ...move, since }]),
  "the limit on an account's price": async (_, maxAccountFee) => new Order({ ...order, move: { ...move, maxAccountFee } }),
};

for (const [name, call] of Object.entries({ ...needed, ...optional })) {
  test(`refuses an odd value as ${name}`, async () => {
    const methods = { Account: () => ({ account: {} }), Result: () => ({ verdict: {} }) };
    for (const odd of name in needed ? [undefined, ...ODD] : ODD)
      await assert.rejects(call(clientOf(methods, { watchers: ['127.0.0.1:2'] }), odd), TypeError, JSON.stringify(odd));
  });
}

const misplaced = {
  'a reference in a move': (c) => c.send(key, { ...move, reference: 'a' }),
  'a tag among the options of a sale': (c) => c.sellOnce(key, 'a', key.address, 1n, { tag: '7' }),
  'a tag among the options of a payment': (c) => c.send(key, move, { tag: '7' }),
  'a reference for an order that has none': (c) => c.sendOrder(key, order, { reference: 'a' }),
  'a reference for a sale that has none': (c) => c.sell(key, order, { reference: 'a' }),
  'a second reference': (c) => c.sendOnce(key, 'a', move, { reference: 'b' }),
  'a resume in place of the cursor': (c) => c.feed({ key: key.address, resume: '5-0' }),
  'a resume for following a feed': (c) => followFeed(c, { key: key.address, resume: '5-0' }).next(),
  'a currency in a row': (c) => payout(c, key, [{ reference: 'a', to: key.address, amount: 1n, currency: 'JPY' }]),
  'a transfer as a row': (c) => payout(c, key, [{ reference: 'a', ...move, kind: 'transfer' }]),
};

for (const [name, call] of Object.entries(misplaced)) {
  test(`refuses ${name}, and does not drop it (bug 3016)`, { timeout: 20_000 }, () => assert.rejects(call(clientOf({})), TypeError));
}

test('reads an order that an earlier release stored with a stray key in its move', () => {
  const stored = JSON.parse(JSON.stringify(order));
  assert.deepEqual(Order.parse(JSON.stringify({ ...stored, move: { ...stored.move, customer: '7' } })), order);
});

test("signs no tag that is the sender's secret key, whoever holds that (bug 3014)", async () => {
  const tagged = (tag) => new Order({ ...order, move: { ...move, tag } });
  const [secret, remote] = [key.export().trim(), { address: key.address, sign: (message) => key.sign(message) }];
  for (const tag of [secret, secret.toUpperCase()]) {
    await assert.rejects(tagged(tag).sign(remote, 0n), /your secret key/);
    await assert.rejects(payout(clientOf({}), key, [{ reference: 'a', ...move, tag }]), /rows\[0\].*your secret key/);
  }
  await tagged(Key.generate().export().trim()).sign(key, 0n);
});

test("signs nothing that has half of the signer's key anywhere in it (bug 5482)", async () => {
  const secret = key.export().trim();
  const mistyped = `${secret.slice(0, 31)}x${secret.slice(32)}`;
  for (const tag of [secret.slice(0, 63), secret.slice(1).toUpperCase(), mistyped]) {
    await assert.rejects(new Order({ ...order, move: { ...move, tag } }).sign(key, 0n), /your secret key/);
    await assert.rejects(payout(clientOf({}), key, [{ reference: 'a', ...move, tag }]), /rows\[0\].*your secret key/);
  }
  const call = { kind: 'call', app: '11'.repeat(32), allowance: 500n, data: `0100000000000000${secret}` };
  await assert.rejects(new Order({ ...order, move: call }).sign(key, 0n), /your secret key/);
  const Try = () => assert.fail('a watcher was sent the key');
  await assert.rejects(
    clientOf({ Try }, { watchers: ['127.0.0.1:2'] }).apps.call(key, 'a', { ...call, allowance: undefined }, patience()),
    /your secret key/,
  );
});

test("sends no id or data that is the sender's secret key (bug 5033)", async () => {
  const [secret, other, asked] = [key.export().trim(), '11'.repeat(32), []];
  const fetch = (url, init) => (asked.push(Buffer.from(init.body).toString()), nodes({ Assets: () => ({}) })(url, init));
  const client = clientOf({}, { watchers: ['127.0.0.1:2'], chain, fetch });
  const asText = Buffer.from(`key ${secret}`).toString('hex');
  for (const field of [
    { app: secret },
    { app: secret.toUpperCase() },
    { data: secret },
    { data: asText },
    { asset: secret, limitUnits: 1n },
  ]) {
    const call = { kind: 'call', app: other, allowance: 500n, ...field };
    await assert.rejects(client.apps.dryRun(key.address, call, patience()), /your secret key/);
    await assert.rejects(client.send(key, call, patience()), /your secret key/);
    await assert.rejects(new Order({ ...order, move: call }).sign(key, 0n), /your secret key/);
  }
  await assert.rejects(client.quote(key.address, { asset: secret, units: 1n }, patience()), /your secret key/);
  await assert.rejects(client.asset(secret, patience()), /is listed/);
  assert.deepEqual([...new Set(asked)], ['']); // Only the rates and the list of assets were asked for.
});

test("sends a password in a node's URL as a header, and never shows it (bug 3023)", async () => {
  const [asked, answer] = [[], nodes({ Account: () => ({ account: {} }), Quote: () => failure('unavailable', 503) })];
  const fetch = (url, init) => (asked.push([url, new Headers(init.headers).get('Authorization')]), answer(url, init));
  const address = 'http://payouts:p%40ss@127.0.0.1:1';
  const unsold = await new Client({ replicas: [address], providers: [address], fetch }).quote(key.address, 1n).catch((error) => error);
  assert.match(unsold.why.join(), /^http:\/\/127\.0\.0\.1:1 /);
  for (const [url, login] of asked) assert.deepEqual([new URL(url).password, login], ['', `Basic ${btoa('payouts:p@ss')}`]);
});
