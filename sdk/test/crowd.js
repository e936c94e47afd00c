// This worker is a crowd of 200 that pay a cent each, with no tip, again and again through one client, until it is sent a message.

import assert from 'node:assert/strict';
import { parentPort, workerData } from 'node:worker_threads';

import { Client, Key } from '@kestrel-bridge/client';

const [client, payer] = [new Client(workerData.options), Key.import(workerData.payer)];
let done = false;
parentPort.once('message', () => (done = true));

const send = () => client.send(payer, workerData.move, { maxTip: 0n }).catch((error) => assert.equal(error.reason, 'expired'));
const first = Array.from({ length: 200 }, send);
const queues = first.map(async (sent) => {
  for (await sent; !done;) await send();
});
await Promise.all(first);
parentPort.postMessage('each has had an answer');
await Promise.all(queues);
