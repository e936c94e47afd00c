// Prints the confirmed balance of account 0, or "refused". The TypeScript client lies beside it as client.mjs, and the arguments are the watchers.

import { Client } from './client.mjs';

const client = new Client({ replicas: process.env.KESTREL_REPLICAS.split(','), watchers: process.argv.slice(2) });
console.log(await client.balance(0).then(({ balance }) => String(balance), () => 'refused'));
