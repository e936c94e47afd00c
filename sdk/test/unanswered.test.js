// A watcher that does not answer, in each way that a connection can fail.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Code } from '@connectrpc/connect';
import { Client, gatherAlarms, NoVerdict } from '@kestrel-bridge/client';

import { chain, failure, nodes, patience } from './fake.js';

const id = 'cd'.repeat(32);
const message = { chain, epoch: 1n, number: 0 };
const sound = nodes({
  Move: () => ({ move: { id, kind: 'call', app: id, message } }),
  Result: () => ({ verdict: { accepted: true }, report: {} }),
});

const drops = {
  'a failed fetch': () => Promise.reject(new TypeError('fetch failed')),
  'an answer that breaks off': () =>
    new Response(new ReadableStream({ pull: (body) => body.error(new TypeError('terminated')) }), {
      headers: { 'content-type': 'application/proto' },
    }),
  'a cancelled call': () => failure('canceled', 499),
};

/** Its watcher drops so many calls. */
const clientWith = (drop, times) =>
  new Client({
    replicas: ['127.0.0.1:1'],
    watchers: ['127.0.0.1:2'],
    fetch: async (url, init) => (url.includes('Watcher') && times-- > 0 ? drop() : sound(url, init)),
  });

for (const [name, drop] of Object.entries(drops)) {
  test(`the outcome of a call is waited for through ${name}`, async () => {
    assert.ok((await clientWith(drop, 2).apps.outcome(id, patience())).verdict.accepted);
  });

  test(`${name} has the code unavailable`, async () => {
    await assert.rejects(clientWith(drop, 1).verdict(message), { code: Code.Unavailable });
  });
}

test('a wait for an outcome that is given up names the saved call', async () => {
  const waiting = new AbortController();
  const client = clientWith(() => (waiting.abort(), failure('unavailable', 503)), Infinity);
  await assert.rejects(client.apps.outcome(id, waiting), (error) => error instanceof NoVerdict && error.id === id);
});

test("an alarm does not show its watcher's password", async () => {
  const fetch = nodes({ Status: () => ({ alarm: 'a lie has won' }) });
  const { raised } = await gatherAlarms(undefined, { watchers: ['http://ann:secret@127.0.0.1:2'], fetch });
  assert.deepEqual(raised, [{ source: 'http://127.0.0.1:2', text: 'a lie has won' }]);
});
