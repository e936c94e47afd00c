import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create } from '@bufbuild/protobuf';
import { AccountSchema, chooseTip, ConstantsSchema, RatesResponseSchema } from '@kestrel-bridge/client';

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
