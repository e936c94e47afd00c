import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, MoveResponseSchema, Pruned } from '@kestrel-bridge/client';

// Only the replica at port 3 keeps every block.
async function fetch(url) {
  if (new URL(url).port !== '3') return Response.json({ code: 'out_of_range', message: 'pruned: before block 900' }, { status: 400 });
  const answer = create(MoveResponseSchema, { height: 1000n, move: { saved: { height: 7n } } });
  return new Response(toBinary(MoveResponseSchema, answer), { headers: { 'content-type': 'application/proto' } });
}

const ask = (...ports) =>
  new Client({ replicas: ports.map((port) => `127.0.0.1:${port}`), inOrder: true, fetch }).ledger.move(
    { id: '00'.repeat(32) },
    { signal: AbortSignal.timeout(20_000) },
  );

test('asks the other replicas for what one has pruned', async () => {
  assert.equal((await ask(1, 2, 3)).move.saved.height, 7n);
});

test('says so when all have pruned it', async () => {
  await assert.rejects(ask(1, 2), (error) => error instanceof Pruned && error.message.includes('before block 900'));
});
