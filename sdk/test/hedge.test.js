import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Failover } from '../dist/failover.js';
import { nodes } from './fake.js';

const never = () => new Promise(() => {});
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// It sends some moves through one client, on a clock of its own. Each replica takes as long as the functions say of its port.
async function send(t, moves, probeTakes, saveTakes) {
  t.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  t.mock.method(performance, 'now', () => Date.now());
  const seen = { moves: 0, probesOfOthers: 0 };
  const fetch = nodes({
    Replica: (_, port) => ((seen.probesOfOthers += port > 1), probeTakes(port).then(() => ({ serving: true, blockTimeMs: 2000n }))),
    Submit: (_, port) => (seen.moves++, saveTakes(port).then(() => ({}))),
  });
  const replicas = new Failover(['127.0.0.1:1', '127.0.0.1:2', '127.0.0.1:3'], fetch, true);
  const calls = Array.from({ length: moves }, () => replicas.retry((replica, o) => replica.submit({}, o), {}, 9 / 8));
  const saved = Promise.all(calls).then(() => (seen.ms = Date.now()));
  while (seen.ms === undefined && Date.now() < 60_000) {
    await new Promise(setImmediate);
    t.mock.timers.tick(2);
  }
  assert.ok(seen.ms !== undefined, 'the moves were not saved');
  await saved;
  return seen;
}

const firstIsSilent = (port) => (port === 1 ? never() : pause(0));

for (const [moves, within] of [
  [1, 2900],
  [20, 1300],
]) {
  test(`takes ${moves} moves to a second replica soon after the first is silent`, async (t) => {
    const seen = await send(t, moves, firstIsSilent, firstIsSilent);
    assert.ok(seen.ms <= within, `it took ${seen.ms} ms`);
    assert.equal(seen.moves, 2 * moves);
  });
}

for (const probeMs of [0, 700, 1900]) {
  test(`sends no move twice to a slow cluster whose probes take ${probeMs} ms`, async (t) => {
    const [probeTakes, saveTakes] = [() => pause(probeMs), () => pause(12_000)];
    const seen = await send(t, 20, probeTakes, saveTakes);
    assert.equal(seen.moves, 20);
    assert.equal(seen.probesOfOthers, probeMs > 0 ? 1 : 0);
  });
}
