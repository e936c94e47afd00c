import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, EventKind, FeedResponseSchema } from '@kestrel-bridge/client';
import { addChanges } from '../dist/feed.js';
import { chain, clientOf, constants, failure } from './fake.js';

const payment = { cursor: '3-0', kind: EventKind.PAYMENT, move: {}, received: 5n, sent: 0n };
const call = { cursor: '4-0', kind: EventKind.OTHER, move: { message: { epoch: 1n } }, received: 0n, sent: 0n };
const spent = { ...call, sent: 100n, verdict: { accepted: true, confirmed: true } };
const gift = { cursor: '4-2147483650-40-7', resume: '4-2147483650-40-7', kind: EventKind.ADJUSTMENT, received: 7n, sent: 0n };
const page = (cursor, ...events) => ({ cursor, events, more: false });
const ledger = page('9', payment, call);
const sums = ({ events }) => events.map((e) => e.received - e.sent);

test('a custom guest’s feed takes only amounts and adjustments from the watchers', () => {
  const forged = { ...payment, received: 1000n };
  const feed = addChanges(ledger, { cursor: '' }, [
    page('9', forged, spent, gift),
    page('12', payment, spent, gift, { ...gift, cursor: '11-0' }),
  ]);
  assert.deepEqual([sums(feed), feed.cursor, feed.more], [[5n, -100n, 7n], '9', false]);
  const backwards = addChanges(page('0', call, payment), { cursor: '9', newestFirst: true }, [page('0', gift, spent, payment)]);
  assert.deepEqual(sums(backwards), [7n, -100n, 5n]);
});

test('it ends where the shortest watcher’s page does', () => {
  const feed = addChanges(ledger, { cursor: '' }, [page('9', payment, spent, gift), page('3', payment)]);
  assert.deepEqual([sums(feed), feed.cursor, feed.more], [[5n], '3', true]);
});

test('it passes nothing that a watcher disputes or leaves out', () => {
  assert.throws(() => addChanges(ledger, { cursor: '' }, [page('9', spent, gift), page('9', spent)]), /disagree/);
  assert.throws(() => addChanges(ledger, { cursor: '' }, [page('9', gift)]), /no verdict/);
  assert.throws(() => addChanges(ledger, { cursor: '2' }, [page('2')]), /does not go on/);
});

test('it reads a watcher’s full page, and not one without end (bug 765)', async () => {
  const read = (why) => {
    const events = Array.from({ length: 100 }, (_, i) => ({ ...spent, cursor: `4-${i}`, verdict: { accepted: true, why } }));
    const body = toBinary(FeedResponseSchema, create(FeedResponseSchema, { cursor: '9', customGuest: true, events }));
    const fetch = async () => new Response(body, { headers: { 'content-type': 'application/proto' } });
    return new Client({ replicas: ['127.0.0.1:1'], watchers: ['127.0.0.1:2'], fetch }).feed({ key: '' });
  };
  assert.equal((await read('x'.repeat(1000))).events.length, 100);
  await assert.rejects(read('x'.repeat(11_000)), /too long/);
});

test('the watchers must agree on the cursor of an adjustment', () => {
  const honest = page('9', spent, gift);
  assert.equal(addChanges(ledger, { cursor: '' }, [honest, honest]).events[2].cursor, gift.cursor);
  assert.throws(() => addChanges(ledger, { cursor: '' }, [honest, page('9', spent, { ...gift, resume: '8-0-80-7' })]), /disagree/);
});

test('it gives no page without what applications paid, in either direction (bug 5041)', async () => {
  const Feed = (_, port) => (port === 3 ? failure('unavailable', 503) : { height: 9n, cursor: '9', customGuest: true });
  const client = clientOf({ Feed }, { watchers: ['127.0.0.1:2', '127.0.0.1:3'] });
  for (const newestFirst of [false, true]) await assert.rejects(client.feed({ key: '', newestFirst }), /unavailable/);
});

test('a page that ends below a watcher’s floor goes on from that floor (bug 5360)', async () => {
  const Feed = (_, port) =>
    port === 1
      ? { height: 1000n, floor: 300n, cursor: '305-0-7-0', more: true, customGuest: true, events: [{ ...payment, cursor: '305-0-7-0' }] }
      : { height: 1000n, floor: 400n, cursor: '1000' };
  const Status = () => ({ chain, head: chain, constants, height: 1000n, referenceBlocks: 100n });
  const History = ({ at }) => ({ cursor: `${at}-4294967295-8-0` });
  const { events, floor, cursor, more } = await clientOf({ Feed, Status, History }, { watchers: ['127.0.0.1:2'] }).feed({ key: '' });
  assert.deepEqual([events, floor, cursor, more], [[], 400n, '399-4294967295-8-0', true]);
});
