import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, MoveResponseSchema, Pruned } from '@kestrel-bridge/client';

// Only the replica at port 3 keeps every block.
async function fetch(url) {
  if (new URL(url).port !== '3') return Response.json({ code: 'out_of_range', message: 'pruned: before block 900' }, { status: 400 });
  const answer = create(MoveResponseSchema, { height: 1000n, move: { saved: { height: 7n } } });
  return new Response(toBinary(MoveResponseSchema, answer), { headers: { 'content-type': 'application/proto' } });
}

const ask = (...ports) => askWith(fetch, ...ports);
const askWith = (fetch, ...ports) =>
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

test('does not take a replica that cannot answer for a moment to have pruned it', async (t) => {
  let [asked, now] = [0, 0];
  t.mock.method(Date, 'now', () => now); // The client waits for 4 s by this clock, which must not count a stall of this thread.
  const shaky = async (url, init) => {
    if (new URL(url).port !== '3' || ++asked > 2) return fetch(url);
    if (asked === 2) return Response.json({ code: 'unavailable', message: 'an election is under way' }, { status: 503 });
    now += 2100; // That is the silence, and the pause after it.
    await sleep(20_000, undefined, { signal: init.signal });
  };
  assert.equal((await askWith(shaky, 1, 2, 3)).move.saved.height, 7n);
});

test('says so in the end, though one replica never answers', async () => {
  const stuck = async (url) => (new URL(url).port === '3' ? Response.json({ code: 'unavailable' }, { status: 503 }) : fetch(url));
  await assert.rejects(askWith(stuck, 1, 3), Pruned);
});

test('hears a replica that keeps more though it is slower than a block', async () => {
  const slow = async (url, init) => {
    if (new URL(url).port === '3') await sleep(2500, undefined, { signal: init.signal });
    return fetch(url);
  };
  assert.equal((await askWith(slow, 1, 3)).move.saved.height, 7n);
});
