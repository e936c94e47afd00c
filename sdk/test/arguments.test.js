// No empty or odd argument is read as something else (bug 2039).

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Key, Order, payout } from '@kestrel-bridge/client';

import { chain, clientOf } from './fake.js';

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
