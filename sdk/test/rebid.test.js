import assert from 'node:assert/strict';
import { once } from 'node:events';
import { test } from 'node:test';

import { create } from '@bufbuild/protobuf';
import { AccountSchema, ConstantsSchema, Key, payout, RatesResponseSchema } from '@kestrel-bridge/client';

// Bug 1720. The first bid waits in the pool, and holds the money that the second would need.
test('goes back to the first bid of a row if the money does not cover a later one', async () => {
  for (const [last, result] of [
    [{ id: 'id', reason: 'duplicate', height: 9n }, { saved: { id: 'id', height: 9n } }],
    [{ reason: 'no_funds', height: 0n }, { refusal: 'no_funds' }],
  ]) {
    const [key, tips, hash] = [Key.generate(), [], '01'.repeat(32)];
    const constants = create(ConstantsSchema, { blockTimeNs: 10_000_000n, blockMoves: 16n, moveLifetime: 100n, moveFee: 1n });
    const client = {
      ledger: {
        status: async () => ({ chain: hash, head: hash, height: 1n, referenceBlocks: 1000n, constants }),
        lookup: async () => ({ moves: [], unknownKeys: [] }),
        account: async () => ({ account: create(AccountSchema, { balance: 2n }) }),
        rates: async () => create(RatesResponseSchema, { slot: 1n }),
      },
      async submitBatch([{ tip }], { signal }) {
        if (tips.push(tip) === 1) await once(signal, 'abort');
        return [tip > 0n ? { reason: 'no_funds', height: 0n } : last];
      },
    };
    assert.deepEqual(await payout(client, key, [{ reference: 'rent', to: key.address, amount: 1n }]), [result]);
    assert.deepEqual(tips, [0n, 1n, 0n]);
  }
});
