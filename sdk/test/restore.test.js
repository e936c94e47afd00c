// Nothing that a client keeps outlives its history (bugs 2020, 2021 and 2037).

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import * as kestrel from '@kestrel-bridge/client';

import { standingOf } from '../dist/lineage.js';
import { chain, clientOf, constants, failure, patience } from './fake.js';

const { EventKind, followFeed, Key, Order, parseAddress } = kestrel;
const key = Key.generate();
const watchers = ['127.0.0.1:2'];

test("a verdict is not taken for that of another history's move", async () => {
  let era = 0n;
  const Feed = () => {
    const move = { id: 'same', to: key.address, amount: 5n, saved: { height: 4n, time: { seconds: era } }, message: { chain, epoch: 1n } };
    return { cursor: '9', events: [{ cursor: '4-0', kind: EventKind.TRANSFER, move }] };
  };
  const client = clientOf({ Feed, Verdict: () => ({ accepted: era === 0n, confirmed: true }) }, { watchers });
  const received = async () => (await client.feed({ key: key.address })).events[0].received;
  assert.equal(await received(), 5n);
  era++;
  assert.equal(await received(), 0n);
});

test('a feed ends at a cursor that is undone, and the same client can go back', async () => {
  const Feed = ({ cursor }) => {
    if (cursor !== '90-0-1-0') return { height: cursor ? 30n : 90n, cursor: '90', resume: cursor ? '30-0-2-1' : '90-0-1-0' };
    const undone = toBinary(kestrel.UndoneSchema, create(kestrel.UndoneSchema, { backTo: '20-0-1-0', height: 20n }));
    const details = [{ type: 'kestrel.v1.Undone', value: Buffer.from(undone).toString('base64') }];
    return Response.json({ code: 'invalid_argument', details }, { status: 400 });
  };
  const client = clientOf({ Feed });
  const feed = followFeed(client, { key: key.address }, patience());
  await feed.next();
  await assert.rejects(feed.next(), { name: 'UndoneError', backTo: '20-0-1-0' });
  assert.equal((await client.feed({ key: key.address, cursor: '20-0-1-0' }, patience())).height, 30n);
});

test('a client goes on with a lower ledger once its History is lower too, and not before (bug 2191)', async () => {
  let [height, asked] = [90n, 0];
  const History = () => [failure('invalid_argument', 400), { height: 90n }, { height }][asked++];
  const { ledger } = clientOf({ Rates: () => ({ height }), History });
  await ledger.rates({});
  height = 20n;
  await assert.rejects(ledger.rates({}, patience()), { name: 'Restored' });
  assert.deepEqual([(await ledger.rates({}, patience())).height, asked], [20n, 3]);
});

test("a page that is cut short ends at a cursor that names the ledger's history", async () => {
  const events = [
    { cursor: '3-0', resume: '3-0-30-0', kind: EventKind.PAYMENT },
    { cursor: '4-0', kind: EventKind.TRANSFER, move: { message: {} } },
  ];
  const ends = (client) => client.feed({ key: key.address }).then(({ cursor, resume }) => [cursor, resume]);
  assert.deepEqual(await ends(clientOf({ Feed: () => ({ events, resume: '9-0-90-0' }) })), ['3-0-30-0', '3-0-30-0']);

  const Feed = (_, port) => (port === 1 ? { customGuest: true, cursor: '9-4294967295-90-0', events } : { cursor: '3-7-666-0' });
  const client = clientOf({ Feed, History: ({ at }) => ({ cursor: `${at}-4294967295-${at}0-0` }) }, { watchers });
  assert.deepEqual(await ends(client), ['3-7-30-0', '3-7-30-0']);
});

test('a watcher whose replica has pruned more is no liar (bug 2364)', async () => {
  const read = (floor) => {
    const events = [{ cursor: `${floor - 1n}-0`, kind: EventKind.TRANSFER, move: { message: {} } }];
    const Feed = (_, port) => ({ height: 1000n, cursor: '1000', ...(port === 1 ? { customGuest: true, floor: 300n, events } : { floor }) });
    const Status = () => ({ chain: id, constants, height: 1000n, referenceBlocks: 100n });
    return clientOf({ Feed, Status }, { watchers }).feed({ key: key.address });
  };
  assert.equal((await read(309n)).floor, 309n);
  await assert.rejects(read(990n), /no verdict/);
});

// The chain's authority is also its one replica.
const manifest = JSON.stringify({ authority: key.address });
const id = createHash('sha256').update(manifest).digest('hex');

async function receiptOf(figures) {
  const statement = { chain: id, ...figures };
  const texts = Object.entries(statement)
    .sort()
    .flat()
    .flatMap((text) => [Buffer.from(new Uint32Array([text.length]).buffer), Buffer.from(text)]);
  const certified = Buffer.concat([Buffer.from('kestrel replica\0\x01\x01\x01\0\0\0'), parseAddress(key.address)]);
  const signer = { replicas: 1, replica: 1, generation: 1, key: key.address, signature: await key.sign(certified) };
  const signature = await key.sign(Buffer.concat([Buffer.from('kestrel receipt\0'), ...texts]));
  return { statement, manifest, roster: [], signatures: [{ signer, signature }] };
}

const paidAt = (height, history = '1-0-1000-0-0') => ({ fact: 'paid', block_height: `${height}`, block_time: `${height}000`, history });

test('a receipt stands against a recent one just when the Go verifier says so', () => {
  const cases = JSON.parse(readFileSync(new URL('../../api/testdata/histories.json', import.meta.url)));
  for (const { name, statement, recent, recent_era: era, want } of cases)
    assert.equal(standingOf(statement, { history: recent, era }), want, name);
});

test('the receipt of a block that was lost with no flag is refused (bug 3002)', async () => {
  const [lost, recent] = [await receiptOf(paidAt(70)), await receiptOf(paidAt(20, '1-50-1000-50000-0 51-0-300000-0-1'))];
  assert.throws(() => kestrel.verifyReceiptAgainst(lost, id, recent), { reason: 'restored' });
  const unnamed = await receiptOf({ fact: 'paid' });
  assert.throws(() => kestrel.verifyReceiptAgainst(lost, id, unnamed), { reason: 'cannot-tell' });
});

test('a receipt from before a restore fails against a recent one', async () => {
  const [lost, recent] = [await receiptOf(paidAt(70)), await receiptOf({ ...paidAt(20), era: '1' })];
  assert.throws(() => kestrel.verifyReceiptAgainst(lost, id, recent), { name: 'BadReceipt', reason: 'restored' });
  assert.equal(kestrel.verifyReceiptAgainst(recent, id, lost).fact, 'paid');
  assert.throws(() => kestrel.verifyReceiptAgainst(recent, id, { ...lost, signatures: [] }), { reason: 'too-few' });
});

test('an expiry is not proved by a receipt of an earlier era', async () => {
  const order = new Order({ chain: id, sender: key.address, expiry: 9n, salt: 1n, move: { kind: 'stake', amount: 1n } });
  const receipt = await receiptOf({ fact: 'expired', id: order.id });
  const confirm = (era) => clientOf({ Status: () => ({ chain: id, constants, era }), Attest: () => ({ receipt }) }).confirmExpired(order);
  await confirm(0n);
  await assert.rejects(confirm(1n), { name: 'Unproven' });
});
