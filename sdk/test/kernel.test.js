// This test runs the package against the processes of a real devnet with the kernel, which it builds and starts. It needs Go and Linux.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client, dataOf, Key, wordsOf } from '@kestrel-bridge/client';

import { startDevnet } from './start.js';

const root = new URL('..', import.meta.url);

test('deploys the swap once, buys it room, and calls it within a limit', { timeout: 300_000 }, async (t) => {
  const { replicas, watchers, key: keyFile } = await startDevnet(t, 22401, '--providers', 0);
  const [client, key] = [new Client({ replicas, watchers }), Key.import(readFileSync(keyFile, 'utf8'))];
  const deployment = { kind: 'deploy', image: readFileSync(new URL('../guest/samples/swap.app', root), 'hex'), cells: 100n };
  const { id: app } = await client.sendOnce(key, 'swap-1', deployment);
  assert.equal((await client.sendOnce(key, 'swap-1', deployment)).id, app);
  await client.send(key, { kind: 'room', app, cells: 10n });

  const words = (...numbers) => Buffer.from(BigUint64Array.from(numbers).buffer).toString('hex');
  const buy = { kind: 'call', app, allowance: 30_000n, data: words(1n, 10_00n, 0n) };
  async function call(move) {
    const saved = (await client.ledger.move({ id: (await client.send(key, move)).id })).move;
    assert.deepEqual([saved.app, saved.limit], [app, move.limit]);
    for (; ; await sleep(50)) {
      const answer = await client.result(saved.message).catch(() => undefined);
      if (answer) return answer;
    }
  }
  assert.equal((await call({ ...buy, limit: 9_99n })).verdict.accepted, false);
  assert.equal(Buffer.from((await call({ ...buy, limit: 10_00n, cells: 1n })).result).toString('hex'), words(999n));
  assert.equal((await client.ledger.application({ by: { case: 'id', value: app } })).application.room, 111n);
  await assert.rejects(client.send(key, { ...buy, app: '1'.repeat(64) }), { reason: 'unknown_application' });
  await assert.rejects(client.send(key, { kind: 'room', app, cells: 10n, maxRoomFee: 9n }), { reason: 'room_too_dear' });

  await t.test('and with `apps`, tries an application, calls it once, reads it, and follows its events', async () => {
    const { apps } = client;
    const tickets = await apps.deploy(key, 'tickets-1', readFileSync(new URL('../guest/samples/tickets.app', root)), { cells: 0n });
    const three = { app: tickets, data: dataOf(3n), limit: 6_00n };
    assert.equal((await apps.dryRun(key.address, { ...three, limit: 0n })).rejection, 'over_limit');
    const [{ allowance: least }, { allowance }] = [await apps.dryRun(key.address, three), await apps.estimate(key.address, three)];
    assert.ok(allowance >= least + least / 4n && allowance < least + least / 2n, `${allowance} for ${least}`);
    const bought = await apps.call(key, 'three', three);
    assert.deepEqual([bought.verdict.accepted, wordsOf(bought.result), bought.report.events[0].words[1]], [true, [3n], 3n]);
    assert.equal((await apps.call(key, 'three', three)).id, bought.id);
    assert.equal((await apps.read(tickets, 0, 8)).holds, 6_00n);
    assert.equal((await apps.call(key, 'greedy', { ...three, limit: 1n })).verdict.rejection, 'over_limit'); // bug 3324
    await assert.rejects(apps.call(key, 'nobody', { ...three, app: '1'.repeat(64) }), /no application/);

    const emitted = [];
    for await (const page of apps.followEvents({ app: tickets })) {
      if (emitted.push(...page.events.map((e) => e.appCall.events[0].words[1])) === 1 && page.events.length > 0)
        await apps.call(key, 'two', { ...three, data: dataOf(2n) });
      if (emitted.length > 1) break;
    }
    assert.deepEqual(emitted, [3n, 2n]);
    const { events } = await client.feed({ key: key.address, newestFirst: true });
    assert.deepEqual(
      events.flatMap((e) => e.appCall?.events ?? []).map((e) => e.words[1]),
      [2n, 3n],
    );
  });
});
