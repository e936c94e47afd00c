import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as yieldTurn } from 'node:timers/promises';

import { create, fromBinary, toBinary } from '@bufbuild/protobuf';
import { Client, FeedRequestSchema, FeedResponseSchema, ReplicaResponseSchema, WithdrawalsResponseSchema } from '@kestrel-bridge/client';

const HUNG = 9;
const SCHEMAS = { Feed: FeedResponseSchema, Withdrawals: WithdrawalsResponseSchema, Replica: ReplicaResponseSchema };

// Each replica's port is its floor. The pages that are asked for are listed by port. Time stands still unless the test moves it.
function dial(t, ...ports) {
  t.mock.timers.reset();
  t.mock.timers.enable({ apis: ['setTimeout'] });
  const pages = [];
  const fetch = async (url, init) => {
    const [port, method] = [Number(new URL(url).port), url.split('/').at(-1)];
    if (method !== 'Replica') pages.push(port);
    if (port === HUNG) await new Promise(() => {});
    const cursor = method === 'Feed' && fromBinary(FeedRequestSchema, init.body).cursor;
    if (cursor && Number(cursor) + 1 < port) return Response.json({ code: 'out_of_range', message: 'pruned' }, { status: 400 });
    const floor = BigInt(port);
    const answer = create(SCHEMAS[method], { height: 1000n, floor, serving: true, blockTimeMs: 2000n, disk: { floor } });
    return new Response(toBinary(SCHEMAS[method], answer), { headers: { 'content-type': 'application/proto' } });
  };
  return { ledger: new Client({ replicas: ports.map((port) => `127.0.0.1:${port}`), inOrder: true, fetch }).ledger, pages };
}

test('lists go as far back as the replica that keeps most', async (t) => {
  for (const [floor, ...ports] of [
    [1n, 900, 500, 1],
    [300n, 900, 500, 300, 700],
  ]) {
    const { ledger } = dial(t, ...ports);
    for (const request of [{}, { newestFirst: true }, { newestFirst: true, cursor: '950' }]) {
      assert.equal((await ledger.feed(request)).floor, floor);
    }
    assert.equal((await ledger.withdrawals({})).floor, floor);
  }
});

test('waits only once for a replica that hangs, and asks it for no page', async (t) => {
  const { ledger, pages } = dial(t, 900, HUNG, 300);
  const first = ledger.feed({});
  for (let turn = 0; turn < 100; turn++) await yieldTurn();
  t.mock.timers.tick(1000);
  assert.equal((await first).floor, 300n);
  for (const cursor of ['', '400']) assert.equal((await ledger.feed({ cursor })).floor, 300n);
  assert.ok(!pages.includes(HUNG));
});

test('asks no page of a replica that could add nothing', async (t) => {
  for (const [cursor, other] of [
    ['', 901],
    ['950', 1],
  ]) {
    const { ledger, pages } = dial(t, 900, other);
    await ledger.feed({ cursor });
    assert.deepEqual(pages, [900]);
  }
});
