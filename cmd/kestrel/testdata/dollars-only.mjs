// A program for the last release's TypeScript client, which lies beside it as old.mjs.
// It is given an address and the ids of moves in euros, and adds up all that it would take for cents.

import { readdirSync, readFileSync } from 'node:fs';

import { Client, creditOf, gatherReceipt, Order, parseReceipt, verifyReceipt } from './old.mjs';

const [address, ...ids] = process.argv.slice(2);
const { KESTREL_REPLICAS, KESTREL_WATCHERS, KESTREL_KEY, chain } = process.env;
const nodes = { replicas: KESTREL_REPLICAS.split(','), watchers: [KESTREL_WATCHERS], chain };
const client = new Client(nodes);

const { events } = await client.feed({ key: address });
const credited = events.reduce((sum, event) => sum + creditOf(event, address), 0n);

let [moves, receipts] = [0n, 0];
for (const id of ids) {
  const { move } = await client.ledger.move({ id });
  moves += move.amount + (move.withdrawal?.amount ?? 0n) + (move.withdrawal?.payout?.amount ?? 0n);
  const { fact, dollars, paid_dollars } = verifyReceipt(await gatherReceipt(nodes, { id }), chain);
  if (['saved', 'paid'].includes(fact) || dollars || paid_dollars) receipts++;
}

const orders = `${KESTREL_KEY}.orders/references`;
const stored = readdirSync(orders, { recursive: true }).find((name) => name.endsWith('.json'));
const attempts = [
  () => verifyReceipt(parseReceipt(readFileSync('held.json', 'utf8')), chain),
  () => Order.parse(readFileSync(`${orders}/${stored}`, 'utf8')),
  () => client.prepare(address, { kind: 'pay', to: address, asset: chain, units: 5n }),
];
const refusals = (await Promise.allSettled(attempts.map(async (attempt) => attempt()))).filter(({ status }) => status === 'rejected');
console.log(`credited ${credited}, moves ${moves}, receipts ${receipts}, refusals ${refusals.length}`);
