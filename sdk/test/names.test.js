// What a name means, and what is credited. The Go client passes the same tables.

import assert from 'node:assert/strict';
import { describe, test } from 'node:test';

import { fromJson } from '@bufbuild/protobuf';
import * as kestrel from '@kestrel-bridge/client';

import { chain, clientOf, table } from './fake.js';

const { checkPayout, EventSchema, hashReference, Key, Order, payout, Stage } = kestrel;
const key = Key.generate();
const hash = (name) => hashReference(key.address, name);
const withdraw = (amount) => ({ kind: 'withdraw', to: key.address, amount: BigInt(amount) });
const intentOf = (amount) => new Order({ chain, sender: key.address, expiry: 1n, salt: 1n, move: withdraw(amount) }).intent;

// It has some moves, and takes withdrawals of $7. The id of a new one is its reference.
function ledgerWith(saved) {
  const moves = saved.map(({ name, try: tries = 0, replaces, amount, rejected }, i) => {
    let reference = hash(name ?? `\0replaces move ${replaces}`);
    while (tries-- > 0) reference = hash(`\0follows ${reference}`);
    const withdrawal = { stage: rejected ? Stage.REJECTED : Stage.PAID };
    return { id: `move ${i}`, reference, intent: intentOf(amount), saved: { height: BigInt(i + 1) }, message: {}, withdrawal };
  });
  const answer = (envelope) => {
    const reference = Buffer.from(envelope.slice(138, 154)).toString('hex');
    const move = moves.find((m) => m.reference === reference);
    return move && move.intent !== intentOf(700)
      ? { refusal: 'reference_taken' }
      : { receipts: [{ id: move?.id ?? reference, height: 1n }] };
  };
  return clientOf({
    Lookup: ({ references }) => ({ moves: moves.filter((m) => references.includes(m.reference)) }),
    Move: ({ reference }) => ({ move: moves.find((m) => m.reference === reference) }),
    Submit: ({ envelope }) => answer(envelope),
    SubmitBatch: ({ envelopes }) => ({ answers: envelopes.map(answer) }),
  });
}

describe('a name (bugs 2029 and 2031)', () => {
  for (const { case: title, name, saved, saves, is, taken, odd } of table('client/testdata/names.json').cases) {
    test(title, async () => {
      const [client, rows] = [ledgerWith(saved), [{ reference: name, ...withdraw(700) }]];
      if (odd) {
        await assert.rejects(client.sendOnce(key, name, withdraw(700)), /a new payment's name may have only/);
        for (const results of [payout(client, key, rows), checkPayout(client, key.address, rows)])
          assert.deepEqual(await results, [{ refusal: 'malformed' }]);
        return;
      }
      const want = taken ? 'reference_taken' : saves ? hash(saves) : `move ${is}`;
      const [ofCall, ofRow] = [
        (call) =>
          call.then(
            (saved) => saved?.id,
            (error) => error.reason ?? error,
          ),
        ([r]) => r.refusal ?? r.saved?.id,
      ];
      assert.equal(await ofCall(client.sendOnce(key, name, withdraw(700))), want);
      assert.equal(ofRow(await payout(client, key, rows)), want);
      assert.equal(ofRow(await checkPayout(client, key.address, rows)), saves ? undefined : want);
      assert.equal(
        await ofCall(client.recall(await client.prepare(key.address, withdraw(700), { reference: name }))),
        saves ? undefined : want,
      );
    });
  }
  test('finds the replacement that the ledger has noted for a pruned try', async () => {
    const move = { id: 'second', reference: hash('\0replaces first'), intent: intentOf(700), saved: { height: 2n } };
    const Lookup = ({ references }) =>
      references.includes(move.reference) ? { moves: [move] } : { replaced: { [hash('rent')]: move.reference } };
    const [{ saved }] = await checkPayout(clientOf({ Lookup }), key.address, [{ reference: 'rent', ...withdraw(700) }]);
    assert.equal(saved?.id, 'second');
  });
  test('in two spellings is one row twice', async () => {
    const rows = ['ren\u00e9', 'rene\u0301'].map((reference) => ({ reference, ...withdraw(700) }));
    await assert.rejects(payout(ledgerWith([]), key, rows), /rows\[1\]/);
  });
});

test('credits only what came from somebody else (bug 2028)', () => {
  for (const { name, account, own, event, credit } of table('api/testdata/credits.json'))
    assert.equal(kestrel.creditOf(fromJson(EventSchema, event), account, own), BigInt(credit), name);
});
