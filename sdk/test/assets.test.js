// These tests run the package against the processes of a real devnet that has euros. They need Go and Linux.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import {
  checkPayout,
  Client,
  creditOf,
  creditUnitsOf,
  followFeed,
  formatAmount,
  gatherAlarms,
  gatherReceipt,
  heldOf,
  Key,
  Order,
  parseAmount,
  payout,
  Stage,
  sumOf,
  Unsold,
  verifyQuote,
  verifyReceipt,
} from '@kestrel-bridge/client';

import { clientOf } from './fake.js';
import { startDevnet } from './start.js';

test('takes no answer in dollars from a node that ignores the asset', async () => {
  const end = new AbortController();
  let asked = 0;
  const client = clientOf({ Account: () => (++asked === 2 && end.abort(), { account: { balance: 5n } }) });
  await assert.rejects(client.account(Key.generate().address, 'EUR', { signal: end.signal }), /another asset/);
});

test('a devnet with euros', { timeout: 600_000 }, async (t) => {
  const nodes = await startDevnet(t, 23401, '--asset', 'EUR:2');
  const [client, issuer] = [new Client(nodes), Key.import(readFileSync(nodes.key, 'utf8'))];
  const listed = await client.asset('EUR');
  const euros = listed.denomination;
  const of = (text) => sumOf(parseAmount(text, euros), euros);
  const maxAccountFee = 2_00n;

  await t.test('finds an asset by its symbol or its id, and no other', async () => {
    assert.deepEqual([(await client.asset(euros.id)).issuer, (await client.asset('USD')).number], [issuer.address, 0]);
    await assert.rejects(client.asset('EURO'), RangeError);
    await assert.rejects(client.account(issuer.address, 'EURO'), /listed/);
    assert.deepEqual((await gatherAlarms(await client.ledger.status({}), nodes, { asset: listed })).raised, []);
  });

  await t.test('credits each way of sending them in their own feed, and never as cents', async () => {
    const to = Key.generate().address;
    for (const kind of ['pay', 'deposit', 'transfer', 'withdraw', 'mint'])
      await client.sendOnce(issuer, `${kind}-1`, { kind, to, ...of('1.01') });
    let credited = 0n;
    for await (const { events } of followFeed(client, { key: to, asset: euros.id })) {
      assert.ok(events.every((event) => creditOf(event, to) === 0n));
      credited += events.reduce((sum, event) => sum + creditUnitsOf(event, to), 0n);
      if (credited >= 5_05n) break;
    }
    assert.equal(formatAmount(credited, euros), '5.05 EUR');
    assert.deepEqual((await client.feed({ key: to })).events, []);
    await assert.rejects(client.sendOnce(issuer, 'pay-1', { kind: 'pay', to, amount: 1_01n }), { reason: 'reference_taken' });
  });

  await t.test('lets a key with no dollars withdraw a stored order, and proves it', async () => {
    const key = Key.generate();
    await client.sendOnce(issuer, 'gift', { kind: 'transfer', to: key.address, ...of('9'), maxAccountFee });
    const order = Order.parse(JSON.stringify(await client.prepare(key.address, { kind: 'withdraw', to: key.address, ...of('4') })));
    await assert.rejects(client.sell(key, order), /has a fee of \$0\.01/);
    const { id } = await client.sendOrder(key, order);
    assert.equal((await client.awaitWithdrawal(id)).stage, Stage.PAID);
    const purse = await client.account(key.address, 'EUR');
    assert.deepEqual([purse.balance, heldOf(purse)], [0n, 4_00n]);

    const { fact, paid_amount, paid_dollars } = verifyReceipt(await gatherReceipt(nodes, { id }), nodes.chain);
    assert.deepEqual([fact, paid_amount, paid_dollars], ['asset_paid', '4.00', undefined]);
    const receipt = await gatherReceipt(nodes, { account: issuer.address, asset: euros.id });
    assert.deepEqual([receipt.statement.fact, receipt.statement.symbol, receipt.statement.dollars], ['asset_balance', 'EUR', undefined]);
    assert.throws(() => verifyReceipt({ ...receipt, proof: undefined }, nodes.chain), { reason: 'proof' });
  });

  await t.test('sells them once, for no less than was shown', async () => {
    const [to, sum] = [issuer.address, of('100')];
    let terms;
    for (; !terms; await sleep(100)) terms = await client.quote(to, sum).catch(() => undefined); // The provider may not yet be buying.
    assert.ok(terms.least === 0n && terms.leastUnits >= 99_00n && terms.quotes[0].price === 0n);
    assert.deepEqual(
      [sum, 100_00n].map((sold) => verifyQuote(terms.quotes[0], nodes.chain, sold)),
      [true, false],
    );
    await assert.rejects(client.sellOnce(issuer, 'soon', to, sum, { least: 99_00n }), /leastUnits/);
    await assert.rejects(client.sellOnce(issuer, 'soon', to, sum, { leastUnits: 100_00n }), /less than 100.00 EUR/);
    const sell = () => client.sellOnce(issuer, 'soon', to, sum, { leastUnits: terms.leastUnits });
    let sold;
    for (; !sold; await sleep(100)) sold = await sell().catch((error) => assert.ok(error instanceof Unsold, error)); // A quote can grow stale.
    assert.deepEqual([sold.arrived, sold.arrivedUnits, await sell()], [undefined, terms.leastUnits, sold]);
  });

  await t.test('pays rows once, in one asset, and burns', async () => {
    const rows = ['a', 'b'].map((reference) => ({ reference, to: Key.generate().address, ...of('2') }));
    await client.sendOnce(issuer, 'dollars', { kind: 'pay', to: rows[0].to, amount: 1n });
    assert.deepEqual(await checkPayout(client, issuer.address, rows), Array(2).fill({ refusal: 'unknown_account' }));
    await assert.rejects(payout(client, issuer, [rows[0], { reference: 'c', to: rows[0].to, amount: 1n }]), /another asset/);
    const opening = rows.map((row) => ({ ...row, maxAccountFee }));
    const results = await payout(client, issuer, opening);
    assert.ok(results.every(({ saved }) => saved));
    assert.deepEqual(await payout(client, issuer, opening), results);
    assert.equal(
      (await checkPayout(client, issuer.address, [{ reference: 'a', to: rows[0].to, amount: 2_00n }]))[0].refusal,
      'reference_taken',
    );

    const { supply } = await client.asset('EUR');
    await client.sendOnce(issuer, 'redeemed', { kind: 'burn', ...of('3'), tag: 'r-1' });
    assert.equal((await client.asset('EUR')).supply, supply - 3_00n);
  });
});
