// client.mjs SDK PAYEE has a release's TypeScript client pay by a stored order, and keep the order, a receipt and a cursor.
import { readFileSync, writeFileSync } from 'node:fs';

const [sdk, to] = process.argv.slice(2);
const { Client, formatReceipt, gatherReceipt, Key } = await import(`${sdk}/dist/index.js`);

const replicas = process.env.KESTREL_REPLICAS.split(',');
const client = new Client({ replicas, watchers: [process.env.KESTREL_WATCHERS] });
const key = Key.import(readFileSync('user/user.key', 'utf8'));

const order = await client.prepare(key.address, { kind: 'withdraw', to, amount: 13_00n }, { reference: 'typescript' });
writeFileSync('user/typescript.order', JSON.stringify(order));
await client.sendOrder(key, order);
await client.awaitWithdrawal(order.id);

const { chain } = await client.ledger.status({});
writeFileSync('user/typescript.receipt', formatReceipt(await gatherReceipt({ replicas, chain }, { id: order.id })));
writeFileSync('user/typescript.cursor', (await client.feed({ key: to })).cursor);
