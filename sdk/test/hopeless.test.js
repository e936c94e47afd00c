// A call that no replica could ever answer must fail, and not try for ever (bug 611).

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, GatewayError, OtherChain, RatesResponseSchema, StatusResponseSchema } from '@kestrel-bridge/client';

const chain = 'ab'.repeat(32);
const proto = (schema, value) =>
  new Response(toBinary(schema, create(schema, value)), { headers: { 'content-type': 'application/proto' } });

async function replica(url, { headers }) {
  if (url.endsWith('/Status')) return proto(StatusResponseSchema, { chain, constants: { blockTimeNs: 100_000_000n } });
  if ((headers.get('Kestrel-Chain') ?? chain) !== chain)
    return Response.json({ code: 'failed_precondition', message: 'it serves another chain' }, { status: 400 });
  return proto(RatesResponseSchema, { slot: 7n });
}

// Its caller gives up after ten calls, so a client that would go on for ever fails the test.
function ask(options, call, fetch = replica) {
  const patience = new AbortController();
  let calls = 0;
  const counting = (url, init) => (++calls === 10 && patience.abort(), fetch(url, init));
  const client = new Client({ replicas: ['127.0.0.1:1', '127.0.0.1:2'], inOrder: true, fetch: counting, ...options });
  return call(client.ledger, { signal: AbortSignal.any([patience.signal, AbortSignal.timeout(20_000)]) });
}
const rates = (ledger, options) => ledger.rates({}, options);
const status = (ledger, options) => ledger.status({}, options);

test('refuses a request that cannot be encoded', async () => {
  for (const value of [0n, NaN, -1])
    await assert.rejects(
      ask({}, (ledger, options) => ledger.account({ by: { case: 'index', value } }, options)),
      TypeError,
    );
});

test("takes a chain's id in either case, and refuses what is none", async () => {
  assert.equal((await ask({ chain: chain.toUpperCase() }, status)).chain, chain);
  for (const bad of ['', 'ab', 'xy'.repeat(32)]) assert.throws(() => ask({ chain: bad }, status), /64 hexadecimal digits/);
});

test('ends once every replica is of another chain', async () => {
  for (const call of [status, rates]) await assert.rejects(ask({ chain: 'cd'.repeat(32) }, call), OtherChain);
});

test("does not take a gateway's error for the ledger's", async () => {
  for (const [code, body] of [
    [400, '<html>Bad Request</html>'],
    [401, '{"code":"unauthenticated"}'],
    [403, '{"message":"Forbidden"}'],
    [404, ''],
    [429, '{"code":"resource_exhausted"}'],
    [502, ''],
  ]) {
    const gateway = (times) => async (url, init) =>
      times-- > 0 ? new Response(body, { status: code, headers: { 'content-type': 'application/json' } }) : replica(url, init);
    assert.equal((await ask({}, rates, gateway(1))).slot, 7n);
    if (code < 429) await assert.rejects(ask({}, rates, gateway(3)), (error) => error instanceof GatewayError && error.status === code);
    else assert.equal((await ask({}, rates, gateway(3))).slot, 7n);
  }
});
