// A restore gives a move's place, and an account's index, to others (bug 5013).

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { EventKind, Key, Order } from '@kestrel-bridge/client';

import { chain, clientOf, constants, failure, patience } from './fake.js';

const id = 'cd'.repeat(32);
const key = Key.generate().address;
const watchers = ['127.0.0.1:2'];
const callAt = (number) => ({ id, kind: 'call', app: id, message: { chain, epoch: 1n, number, move: id } });

/** Its ledger has the call until the watcher is asked, which tells of whichever move has the place. */
function restoredUnder(afterwards, answer) {
  let restored = false;
  const tell = (usual) => () => ((restored = true), answer?.() ?? usual);
  const verdict = { accepted: true };
  const Feed = () => ({ cursor: '9', events: [{ cursor: '4-0', kind: EventKind.TRANSFER, move: callAt(0) }] });
  const Move = () => (restored ? afterwards() : { move: callAt(0) });
  return clientOf({ Feed, Move, Verdict: tell(verdict), Result: tell({ verdict, report: {} }) }, { watchers });
}

const fates = {
  lost: () => ({}),
  'saved again': () => ({ move: callAt(1) }),
  'lost by a ledger that prunes': () => failure('out_of_range', 400),
};
const questions = {
  outcome: (client) => client.apps.outcome(id, patience()),
  verdict: (client) => client.verdict(callAt(0).message, patience()),
  result: (client) => client.result(callAt(0).message, patience()),
  feed: (client) => client.feed({ key }, patience()),
};

for (const [name, ask] of Object.entries(questions)) {
  for (const [fate, afterwards] of Object.entries(fates))
    test(`the ${name} of a move that is ${fate} is not that of the move in its place`, () =>
      assert.rejects(ask(restoredUnder(afterwards)), { name: 'Restored' }));

  test(`the ${name} of a move that stands is given`, () => ask(restoredUnder(() => ({ move: callAt(0) }))));
}

test('a move whose block may be pruned is not called lost (bugs 5480 and 5551)', async () => {
  const verdictIf = (Epoch) => {
    const Status = () => ({ chain, head: chain, constants, height: 5000n, referenceBlocks: 10_000n }); // The other replicas keep more.
    const pruned = () => failure('out_of_range', 400);
    const History = ({ at }) => (at > 4000n ? { height: 5000n } : pruned());
    const client = clientOf({ Status, Epoch, History, Move: pruned, Verdict: () => ({ accepted: true }) }, { watchers });
    return questions.verdict(client);
  };
  const epoch = (opened, closed) => () => ({ height: 5000n, epoch: { opened, closed } });
  for (const old of [() => failure('out_of_range', 400), epoch(3900n, 4100n)]) await assert.rejects(verdictIf(old), { name: 'Pruned' });
  for (const kept of [epoch(4100n, 4200n), epoch(3900n, 0n)]) await assert.rejects(verdictIf(kept), { name: 'Restored' });
});

test('the wait for a lost call ends though no other takes its place', () =>
  assert.rejects(questions.outcome(restoredUnder(fates.lost, () => failure('unavailable', 503))), { name: 'Restored' }));

test("an account's balance is not that of the one which has its index after a restore", async () => {
  const balanceIf = (now) => clientOf({ Account: () => ({ account: now }), Balance: () => ({ balance: 5n }) }, { watchers }).balance(own);
  const own = { key, index: 7 };
  assert.equal((await balanceIf(own)).balance, 5n);
  for (const now of [{ key, index: 8 }, undefined]) await assert.rejects(balanceIf(now), { name: 'Restored' });
});

test('a retry of a try that a restore lost spans every block since the restore (bug 5015)', async () => {
  const signer = Key.generate();
  const move = { kind: 'withdraw', to: key, amount: 1n };
  const at = (height, cursor) =>
    new Order({ chain, sender: signer.address, expiry: height + 51n, salt: 1n, move, reference: '01'.repeat(16), cursor });
  const [fresh, lost, later] = [at(5000n, '5000-0-9000000-1'), at(5000n, '5000-0-9-0'), at(4900n, '4900-0-8000000-1')];
  const client = clientOf({
    Status: () => ({ chain, head: chain, constants, height: 5000n, cursor: fresh.cursor }),
    History: ({ cursor }) => ({ undone: cursor === lost.cursor ? { height: 800n } : undefined }),
  });
  client.deliver = async ({ order }) => Number(order.conditions.retrySpan ?? 0n);
  const orders = [fresh, fresh.retrying(later), lost, fresh.retrying(lost).retrying(later), fresh.retrying(later).retrying(lost)];
  const sinceRestore = 5051 - 100 - 800;
  assert.deepEqual(await Promise.all(orders.map((order) => client.sendOrder(signer, order))), [0, 100, ...Array(3).fill(sinceRestore)]);
});

test('after a restore a retry still spans the tries that stand (bug 5328)', async () => {
  const [signer, cursor] = [Key.generate(), '5000-0-9-0'];
  const move = { kind: 'withdraw', to: key, amount: 1n };
  const conditions = { retrySpan: 3000n };
  const order = new Order({ chain, sender: signer.address, expiry: 5051n, salt: 1n, move, reference: '01'.repeat(16), cursor, conditions });
  for (const height of [4000n, 4998n]) {
    const client = clientOf({
      Status: () => ({ chain, head: chain, constants, height: 5000n, cursor: '5000-0-9000000-1' }),
      History: () => ({ undone: { height } }),
    });
    client.deliver = async ({ order }) => Number(order.conditions.retrySpan);
    assert.equal(await client.sendOrder(signer, order), 3000);
  }
  // The restored ledger is 900 blocks lower, and a new try must still reach the one at height 2000.
  const status = { chain, head: chain, constants, height: 4100n, cursor: '4100-0-9000000-1' };
  const client = clientOf({ Status: () => status, History: () => ({ undone: { height: 4000n } }) });
  client.deliver = async ({ order }) => Number(order.conditions.retrySpan);
  const fresh = new Order({ ...order, expiry: 4151n, cursor: status.cursor, conditions: undefined });
  assert.equal(await client.sendOrder(signer, fresh.retrying(order)), 2100);
});
