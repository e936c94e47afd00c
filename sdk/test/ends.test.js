// Calls that cannot succeed end, and say why.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { describe, test } from 'node:test';
import { setImmediate as yieldTurn } from 'node:timers/promises';
import { setFlagsFromString } from 'node:v8';
import { runInNewContext } from 'node:vm';

import { Client, EventKind, followFeed, gatherAlarms, Key } from '@kestrel-bridge/client';

import { chain, clientOf, failure, nodes, patience } from './fake.js';

const key = Key.generate();

test(
  'an answer that stalls after its headers is ended by its signal, and its connection closed (bug 2058)',
  { timeout: 20_000 },
  async (t) => {
    const server = createServer((_, answer) => answer.writeHead(200, { 'content-type': 'application/proto' }).write('\b'));
    t.after(() => server.close().closeAllConnections());
    await once(server.listen(0, '127.0.0.1'), 'listening');
    const [stop, connected] = [new AbortController(), once(server, 'connection')];
    setFlagsFromString('--expose-gc');
    const collectAndStop = async () => {
      for (let turn = 0; turn < 5; turn++) await yieldTurn().then(runInNewContext('gc'));
      stop.abort();
    };
    const noting = (url, init) => fetch(url, init).then((answer) => (collectAndStop(), answer));
    const call = new Client({ replicas: [`127.0.0.1:${server.address().port}`], fetch: noting }).ledger.rates({}, stop);
    await Promise.all([assert.rejects(call, { name: 'AbortError' }), connected.then(([socket]) => once(socket, 'close'))]);
  },
);

test('a fetch that ignores its signal does not hold up the caller (bug 2058)', { timeout: 20_000 }, async () => {
  const stop = new AbortController();
  const client = clientOf({ Rates: () => new Promise(() => stop.abort()) });
  await assert.rejects(client.ledger.rates({}, stop), { name: 'AbortError' });
});

describe('followFeed (bug 2056)', { concurrency: true }, () => {
  const move = { to: key.address, amount: 1n, message: { chain, epoch: 1n } };
  const Feed = () => ({ cursor: '9', events: [{ cursor: '4-0', kind: EventKind.TRANSFER, move }] });
  const follow = (Verdict, watchers = ['127.0.0.1:2', '127.0.0.1:3']) =>
    followFeed(clientOf({ Feed, Verdict }, { watchers }), { key: key.address }, patience()).next();

  test('ends if no watcher is named', () => assert.rejects(follow(undefined, []), /no watcher/));
  for (const [trouble, answer, said] of [
    ['has lost the verdict', () => failure('not_found', 404), /not_found/],
    ['disagrees', () => ({ rejection: 'overdraft' }), /disagree/],
    ['is behind a portal', () => new Response('Log in'), /gateway/],
    ['is behind a login', () => new Response('Log in', { status: 401 }), /401/],
    ['is some other server', () => new Response('', { status: 404 }), /404/],
  ]) {
    test(`ends if a watcher ${trouble}`, () =>
      assert.rejects(
        follow((_, port) => (port === 2 ? { accepted: true } : answer())),
        said,
      ));
  }
  test('waits for a watcher that is down', async () => {
    let calls = 0;
    const { value } = await follow(() => (calls++ === 0 ? failure('unavailable', 503) : { accepted: true }));
    assert.equal(value.events[0].received, 1n);
  });
  test('waits for the replica that keeps most', async () => {
    let [back, told] = [false, 0];
    const Feed = (_, port) =>
      port === 1
        ? failure('out_of_range', 400, [{ type: 'kestrel.v1.OlderElsewhere', value: '' }])
        : back
          ? { cursor: '9' }
          : failure('unavailable', 503);
    const client = clientOf({ Feed }, { replicas: ['127.0.0.1:1', '127.0.0.1:2'] });
    const onError = () => ([back, told] = [true, told + 1]);
    const { value } = await followFeed(client, { key: key.address, cursor: '3' }, { ...patience(), onError }).next();
    assert.deepEqual([value.cursor, told], ['9', 1]);
  });
});

describe('a large request (bug 2057)', { concurrency: true }, () => {
  const SubmitBatch = ({ envelopes }) => ({ answers: envelopes.map(([id]) => ({ receipts: [{ id: `${id}`, height: 1n }] })) });
  const batch = (...sizes) => sizes.map((size, id) => ({ order: { id: `${id}`, chain }, envelope: new Uint8Array(size).fill(id) }));
  const submit = (...sizes) => clientOf({ SubmitBatch }).submitBatch(batch(...sizes), patience());

  test('is split if it is a batch of up to 256 moves', async () => {
    const receipts = await submit(...Array(256).fill(900));
    assert.deepEqual(
      receipts.map((r) => r.height && Number(r.id)),
      [...Array(256).keys()],
    );
  });
  test('refuses only the move that no ledger would take', async () => {
    assert.deepEqual(
      (await submit(200, 100_000, 200)).map((r) => r.height || r.reason),
      [1n, 'oversized', 1n],
    );
  });
  test('otherwise ends at once', async () => {
    const references = Array(3000).fill('ab'.repeat(16));
    await assert.rejects(submit(...Array(500).fill(250)), /invalid_argument/);
    await assert.rejects(clientOf({}).ledger.lookup({ references }, patience()), /invalid_argument/);
  });
});

test('only a watcher that vouches shows that all is well (bugs 2007, 2501 and 2890)', async () => {
  const fetch = nodes({
    Status: (_, port) => ({ ready: true, vouches: port === 1, agrees: true, alarm: port === 3 ? 'a lie won' : '' }),
  });
  const ask = async (...ports) => {
    const watchers = ports.map((port) => `127.0.0.1:${port}`);
    const { raised, unheard, unknown } = await gatherAlarms({ alarm: '', trustedGuest: true }, { watchers, fetch });
    return [raised.length, unheard.length, unknown];
  };
  assert.deepEqual(await ask(2), [0, 1, true]);
  assert.deepEqual(await ask(1, 2), [0, 1, false]);
  assert.deepEqual(await ask(2, 3), [1, 1, false]);
  assert.deepEqual(await ask(), [0, 0, false]);
});

test('a guest that is not trusted with the money needs a watcher (bug 3000)', async () => {
  assert.equal((await gatherAlarms({ alarm: '', trustedGuest: false }, {})).unknown, true);
  assert.equal((await gatherAlarms(undefined, {})).unknown, true);
});

test('a new watcher of a pruned chain is enough only under a trusted guest (bug 3150)', async () => {
  const fetch = nodes({ Status: () => ({ ready: true, agrees: true, vouchesForKept: true }) });
  for (const trustedGuest of [true, false])
    assert.equal((await gatherAlarms({ alarm: '', trustedGuest }, { watchers: ['127.0.0.1:1'], fetch })).unknown, !trustedGuest);
});
