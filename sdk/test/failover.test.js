import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Failover } from '../dist/failover.js';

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
