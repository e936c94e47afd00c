import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { dial, Failover } from '../dist/failover.js';
import { Ledger } from '../dist/gen/ledger_pb.js';

// Each call takes a second, and is late after so many blocks of two seconds.
async function probesDuring(calls, blocks) {
  let probes = 0;
  const replicas = new Failover(['127.0.0.1:1'], () => (probes++, new Promise(() => {})));
  await Promise.all(Array.from({ length: calls }, () => replicas.retry(() => sleep(1000), {}, blocks)));
  return probes;
}

test('probes only a call that is late or not alone', async () => {
  assert.deepEqual(await Promise.all([probesDuring(1, 5), probesDuring(1, 1 / 4), probesDuring(2, 5)]), [0, 1, 1]);
});

// The answer to a probe takes three turns of the event loop, as on a new connection, and each turn is busy for half of the patience (bug 360).
test('does not take a replica for silent while its own thread is busy', async () => {
  let answered;
  const probed = new Promise((resolve) => (answered = resolve));
  const busy = async (url, { signal }) => {
    for (let turn = 0; turn < 3; turn++) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
      await sleep(1);
    }
    answered(signal.aborted);
    return new Promise(() => {});
  };
  const replicas = new Failover(['127.0.0.1:1'], busy);
  replicas.blockMs = 100;
  assert.equal(await replicas.retry(() => probed), false);
});

test("spreads a dead replica's callers over the others, and asks each once in a round (bug 1403)", async () => {
  const neighbours = new Set();
  for (const count of [4, 5]) {
    const addresses = Array.from({ length: count }, (_, i) => `127.0.0.1:${i + 1}`);
    for (let caller = 0; caller < 200; caller++) {
      const asked = [];
      const replicas = new Failover(addresses, (url) => (asked.push(new URL(url).port), Promise.reject(new Error('down'))));
      await replicas.retry((replica) => replica.status({}).catch((error) => asked.length === count || Promise.reject(error)));
      assert.equal(new Set(asked).size, count);
      if (count === 5) neighbours.add(asked[(asked.indexOf('1') + 1) % count]);
    }
  }
  assert.equal(neighbours.size, 4);
});

test('has the kernel send a keepalive within 3 s of silence (bug 1404)', { skip: process.platform !== 'linux' }, async (t) => {
  const server = createServer().listen(0, '127.0.0.1');
  t.after(() => server.close().closeAllConnections());
  await once(server, 'listening');
  const replica = dial(Ledger, `127.0.0.1:${server.address().port}`);
  replica.status({}).catch(() => {});
  const [{ socket }] = await once(server, 'request');

  const port = (number) => number.toString(16).padStart(4, '0');
  const keepalive = new RegExp(`:${port(socket.remotePort)} \\w+:${port(socket.localPort)} \\S+ \\S+ 02:(\\w+)`, 'i');
  let timer;
  while (!(timer = readFileSync('/proc/net/tcp', 'utf8').match(keepalive))) await sleep(10, null, { signal: t.signal });
  assert.ok(parseInt(timer[1], 16) <= 300, `it is due in ${parseInt(timer[1], 16) / 100} s`);
});
