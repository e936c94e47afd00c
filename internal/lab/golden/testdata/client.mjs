// Today's TypeScript client takes up what an earlier release's client stored (tools/golden/client.mjs). clients_test.go runs this.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';

import { Client, followFeed, Key, Order, parseReceipt, verifyReceipt } from '../../../../sdk/src/index.ts';

const stored = (name) => readFileSync(`user/${name}`, 'utf8');
const client = new Client({ replicas: process.env.KESTREL_REPLICAS.split(','), watchers: [process.env.KESTREL_WATCHERS] });
const key = Key.import(stored('user.key'));
const order = Order.parse(stored('typescript.order'));
const { id } = JSON.parse(stored('typescript.order'));

assert.equal(order.id, id);
assert.equal(Order.parse(JSON.stringify(order)).id, id);
assert.equal((await client.sendOrder(key, order)).id, id);
assert.equal((await client.sendOnce(key, 'typescript', order.move)).id, id);
verifyReceipt(parseReceipt(stored('typescript.receipt')), order.chain);

const later = await client.sendOnce(key, 'later', { kind: 'pay', to: order.move.to, amount: 2_00n });
const seen = [];
for await (const { events } of followFeed(client, { key: order.move.to, cursor: stored('typescript.cursor') })) {
  seen.push(...events.map((event) => event.move?.id));
  if (seen.includes(later.id)) break;
}
assert.deepEqual(seen, [later.id]);
