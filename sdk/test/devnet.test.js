// These tests run the package against the processes of a real devnet, which they build and start. They need Go and Linux.

import assert from 'node:assert/strict';
import { execFile, spawn } from 'node:child_process';
import { createPrivateKey, sign } from 'node:crypto';
import { once } from 'node:events';
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { request as httpRequest } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { json } from 'node:stream/consumers';
import { after, before, describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Worker } from 'node:worker_threads';

import { create, toBinary } from '@bufbuild/protobuf';
import {
  checkPayout,
  Client,
  EventKind,
  followFeed,
  formatAddress,
  formatReceipt,
  gatherReceipt,
  Key,
  Order,
  parseAddress,
  payout,
  QuoteResponseSchema,
  RatesResponseSchema,
  Stage,
  VerdictResponseSchema,
} from '@kestrel-bridge/client';

const root = new URL('..', import.meta.url);
const run = promisify(execFile); // While a program held this thread, other tests' orders would expire.
const dir = mkdtempSync(join(tmpdir(), 'kestrel-sdk-'));
let devnet, nodes, options, client, treasury;

// The ports lie below those that the system hands out. If one is taken, the devnet ends at once, and others are tried.
let port = 21401;

// An order lasts half of the lifetime, which is in blocks of 100 ms.
async function start(lifetime) {
  for (nodes = undefined; port < 21500 && !nodes; port += 10) {
    const constants = [
      '--set',
      'block_time=100ms',
      '--set',
      `move_lifetime=${lifetime}`,
      '--set',
      'block_moves=32',
      '--set',
      'lane_moves=24',
    ];
    constants.push('--set', 'rules=1');
    devnet = spawn(
      join(dir, 'kestrel'),
      ['devnet', '--json', '--preset=hourly', '--dir', join(dir, `${port}`), '--port', port, ...constants],
      {
        stdio: ['ignore', 'pipe', 'inherit'],
      },
    );
    const { value } = await createInterface(devnet.stdout)[Symbol.asyncIterator]().next();
    nodes = value && JSON.parse(value);
  }
  options = { replicas: nodes.replicas, watchers: nodes.watchers, providers: nodes.providers };
  client = new Client(options);
  treasury = Key.import(readFileSync(nodes.key, 'utf8'));
  await until(() => client.quote(treasury.address, 25_00n));
}

async function stop() {
  if (devnet?.kill('SIGINT')) await once(devnet, 'exit');
}

function pidOf(name) {
  const tasks = `/proc/${devnet.pid}/task`;
  const children = readdirSync(tasks).flatMap((task) => readFileSync(`${tasks}/${task}/children`, 'utf8').match(/\d+/g) ?? []);
  return Number(children.find((pid) => readFileSync(`/proc/${pid}/cmdline`, 'utf8').includes(`/${name}/`)));
}

const account = async (key) => (await client.ledger.account({ by: { case: 'key', value: key.address } })).account;
const pay = (key, amount) => ({ kind: 'pay', to: key.address, amount });
const withdraw = (key, amount) => ({ kind: 'withdraw', to: key.address, amount });
const isSubmit = (url) => url.endsWith('/Submit');

async function until(ask) {
  for (; ; await sleep(50)) {
    const answer = await ask().catch(() => undefined);
    if (answer) return answer;
  }
}

async function passHeight(height) {
  await until(async () => (await client.ledger.status({})).height > height);
}

async function newUser(inKestrel) {
  const key = Key.generate();
  await assert.rejects(client.send(treasury, { ...pay(key, 1_00n), maxAccountFee: 99n }), { reason: 'account_too_dear' });
  await client.send(treasury, pay(key, 1_00n));
  await client.send(treasury, { kind: 'deposit', to: key.address, amount: inKestrel });
  return key;
}

// It returns a way to pay a cent from the treasury, with no tip, for a small part of the work that Client.send does.
// With Client.send alone, a thread that has less than a whole core cannot make the 320 payments a second that fill the blocks.
// So these payments come on top of the crowd's.
async function lightPayer(to) {
  const signer = Key.import(treasury.export());
  const pkcs8 = Buffer.from(`302e020100300506032b657004220420${treasury.export().trim()}`, 'hex');
  const secret = createPrivateKey({ key: pkcs8, format: 'der', type: 'pkcs8' });
  signer.sign = async (message) => sign(null, message, secret);
  const { reference, conditions, ...first } = await client.prepare(treasury.address, pay(to, 1n));
  let { expiry, salt } = first;
  return async () => {
    const { envelope } = await new Order({ ...first, expiry, salt: (salt = BigInt.asUintN(64, salt + 1n)) }).sign(signer, 0n);
    const options = { method: 'POST', headers: { 'Content-Type': 'application/json' } };
    const call = httpRequest(`http://${nodes.replicas[0]}/kestrel.v1.Ledger/Submit`, options);
    const [response] = await once(call.end(JSON.stringify({ envelope: Buffer.from(envelope).toString('base64') })), 'response');
    if (response.statusCode === 503) return response.resume(); // There is no leader just now.
    const answer = await json(response);
    assert.match(answer.receipts?.[0]?.reason ?? JSON.stringify(answer), /^(ok|duplicate|busy|expired)$/);
    if (BigInt(answer.height) + 31n > expiry) expiry = BigInt(answer.height) + 31n;
  };
}

const PROTO = { 'Content-Type': 'application/proto' };
const fourOf = (name) => [1, 2, 3, 4].map((n) => `${name}${n}.example`);

// It gives a user, what the honest provider leaves them of $25, and a way to answer with that provider's quote, changed and signed anew.
async function newSeller() {
  const key = await newUser(100_00n);
  const { quotes, least } = await until(() => client.quote(key.address, 25_00n));
  const offer = async (signer, changes, amount = 25_00) => {
    const { chain, height, head } = await client.ledger.status({});
    const q = { ...quotes[0], provider: signer.address, height, block: head, expiry: height + 30n, ...changes };
    const u = (size, n) => Buffer.from(new BigUint64Array([BigInt(n)]).buffer, 0, size);
    const [id, block] = [Buffer.from(chain, 'hex'), Buffer.from(q.block, 'hex')];
    const terms = [
      parseAddress(q.provider),
      u(4, q.seller),
      u(8, q.price),
      u(8, q.height),
      block,
      u(8, q.expiry),
      u(8, q.cover),
      u(8, q.floor),
    ];
    q.signature = await signer.sign(Buffer.concat([Buffer.from('kestrel quote\0'), id, u(8, amount), ...terms]));
    return new Response(toBinary(QuoteResponseSchema, create(QuoteResponseSchema, { quote: q })), { headers: PROTO });
  };
  return { key, least, offer };
}

// A seller who has one quote waits only 50 ms for the others. So this holds back each until all that were asked for are ready.
function quotingTogether(send) {
  const asked = [];
  return async (url, init) => {
    if (!url.endsWith('/Quote') || url.includes('//hangs')) return send(url, init);
    const answer = send(url, init).then(async (whole) => new Response(await whole.arrayBuffer(), whole));
    asked.push(answer);
    await sleep(0); // The others are asked in this turn too.
    await Promise.allSettled(asked);
    return answer;
  };
}

describe('a devnet', { timeout: 600_000 }, () => {
  before(() => run('go', ['build', '-o', join(dir, 'kestrel'), '../cmd/kestrel'], { cwd: root }));
  after(() => rmSync(dir, { recursive: true }));

  // A test can wait for seconds for its thread or a core, so most have orders that last 25 s.
  const LIFETIME = 500n;

  // Each of these tests has one move on its way at a time. Fewer run at once than a block has slots, since a full block raises every tip.
  describe('that is well', { concurrency: 24 }, () => {
    before(() => start(LIFETIME));
    after(stop);

    test('gives receipts that the command accepts', async () => {
      const { chain } = await client.ledger.status({});
      const verified = async (subject) => {
        const file = join(dir, 'receipt.json');
        writeFileSync(file, formatReceipt(await gatherReceipt({ ...options, chain }, subject)));
        return JSON.parse((await run(join(dir, 'kestrel'), ['verify', file, '--chain', chain, '--json'])).stdout);
      };
      const key = Key.generate();
      const order = await client.prepare(treasury.address, pay(key, 9n));
      await assert.rejects(verified({ order }), /nothing to sign/);
      const { fact, paid_dollars } = await verified(await client.send(treasury, pay(key, 2_50n)));
      assert.deepEqual([fact, paid_dollars], ['paid', '2.50']);
      assert.equal((await verified({ account: key.address })).dollars, '0.00');
      await passHeight(order.expiry);
      assert.equal((await verified({ order })).fact, 'expired');
    });

    test('opens an account with a tagged transfer, whose owner then pays fees from Kestrel', async () => {
      const key = Key.generate();
      const move = { kind: 'transfer', to: key.address, amount: 5_00n, tag: '007' };
      await assert.rejects(client.send(treasury, move), { reason: 'unknown_account' });
      await assert.rejects(client.send(treasury, { ...move, tag: '' }), RangeError);
      await client.sendOnce(treasury, key.address, { ...move, maxAccountFee: 1_00n });
      await assert.rejects(client.sendOnce(treasury, key.address, { ...move, tag: '7' }), { reason: 'reference_taken' });
      const { events } = await until(() => client.feed({ key: key.address }));
      assert.deepEqual([events[0].move.tag, events[0].received], ['007', 5_00n]);

      const call = { kind: 'call', allowance: 2000n, argument: 0n, seed: 0n, data: 'ff'.repeat(25) };
      await assert.rejects(client.send(key, call), { reason: 'no_funds' });
      await client.coverFees(key, call);
      const saved = (await client.ledger.move({ id: (await client.send(key, call)).id })).move;
      const { verdict, result } = await until(() => client.result(saved.message));
      assert.deepEqual([saved.fee, verdict.accepted, result.length], [3n, true, 0]);
      await assert.rejects(client.read(0, 0), /1 to 4096 bytes/);
    });

    test('follows a feed as its events come, through a failure', async () => {
      const key = await newUser(5_00n);
      let [failed, told] = [false, 0];
      const source = { feed: (...call) => (failed ? client.feed(...call) : ((failed = true), Promise.reject(new Error('down')))) };
      const received = [];
      for await (const { events } of followFeed(source, { key: key.address }, { onError: () => told++ })) {
        received.push(...events.map((e) => e.received));
        if (received.length === 3) break;
        if (received.length === 2 && events.length > 0) await client.send(treasury, pay(key, 7n));
      }
      assert.deepEqual([received, told > 0], [[1_00n, 5_00n, 7n], true]);
      await assert.rejects(followFeed(client, { key: key.address, cursor: 'x' }).next(), /cursor/);
    });

    test('pays a fast withdrawal in the block that saves it, and once', async () => {
      const key = await newUser(100_00n);
      const { least, tip } = await until(() => client.quote(key.address, 100_00n));
      const order = await client.prepare(key.address, withdraw(key, 100_00n));
      const sold = await client.sell(key, order, { least });
      assert.deepEqual([least, tip, sold.arrived, (await account(key)).balance], [99_83n, 1n, least, 1_00n + least]);

      // The provider now calls it an overdraft, and yet the order is known to be sold.
      await until(() =>
        client.quote(key.address, 1_00n).then(
          () => false,
          (error) => error.overdraft,
        ),
      );
      assert.deepEqual(await client.sell(key, order), sold);
      await assert.rejects(client.sell(key, await client.prepare(key.address, order.move)), { name: 'Unsold', overdraft: true });
    });

    test('sells for no less than was shown, and can then go the free way under the same id', async () => {
      const key = await newUser(100_00n);
      const { least } = await until(() => client.quote(key.address, 25_00n));
      const order = await client.prepare(key.address, withdraw(key, 25_00n));
      await assert.rejects(client.sell(key, order, { least: least + 1n }), {
        name: 'Unsold',
        overdraft: false,
        message: /less than \$24\.91/,
      });
      const { id, height } = await client.sendOrder(key, order);
      assert.deepEqual(await client.sell(key, order), { id, height, arrived: undefined });
    });

    test('asks the only provider again when its answer is lost', async () => {
      const { key, least } = await newSeller();
      let asked = 0;
      const lossy = async (url, init) => (url.endsWith('/Quote') && asked++ === 0 ? Response.error() : fetch(url, init));
      const c = new Client({ ...options, providers: options.providers.slice(0, 1), fetch: lossy });
      assert.equal((await c.sell(key, await c.prepare(key.address, withdraw(key, 25_00n)))).arrived, least);
    });

    test('gets past providers that hang, forge and bait', async () => {
      const { key, least, offer } = await newSeller();
      let submitted = 0;
      const hostile = async (url, init) => {
        submitted += isSubmit(url);
        if (url.includes('//hangs')) await once(init.signal, 'abort');
        if (!url.includes('.example')) return fetch(url, init);
        return offer(Key.generate(), { price: 25_00n }, url.includes('//bait') ? 25_00 : 1); // No such key has any money.
      };
      const providers = ['hangs.example', 'forges.example', ...fourOf('bait'), ...options.providers];
      const c = new Client({ ...options, providers, fetch: quotingTogether(hostile) });
      assert.equal((await c.quote(key.address, 25_00n)).least, least);
      assert.equal((await c.sell(key, await c.prepare(key.address, withdraw(key, 25_00n)), { least })).arrived, least);
      assert.ok(submitted >= 2);
    });

    // The user was shown the bait's price, which the honest provider could then not meet.
    test('shows a price that can be had, although quick providers quote only until it is time to sign', async () => {
      const { key, least, offer } = await newSeller();
      let signing = false;
      const hostile = async (url, init) => {
        if (url.includes('.example')) return signing ? new Response('', { status: 503 }) : offer(Key.generate(), { price: 25_00n });
        if (url.endsWith('/Quote')) await sleep(150);
        return fetch(url, init);
      };
      const c = new Client({ ...options, providers: [...fourOf('bait'), ...options.providers], fetch: hostile });
      const shown = await c.quote(key.address, 25_00n);
      signing = true;
      assert.equal((await c.sell(key, await c.prepare(key.address, withdraw(key, 25_00n)), { least: shown.least })).arrived, least);
    });

    // A provider that had failed once was never carried again, and so could never make up for it.
    test('is not left to dear providers after the honest one has failed it once', async () => {
      const { key, least, offer } = await newSeller();
      let broke = true;
      const hostile = async (url, init) => {
        if (url.includes('.example')) return offer(treasury, { price: 24_55n, floor: 0n });
        if (!url.endsWith('/Quote')) return fetch(url, init);
        // The real provider would rightly give no quote, or a stale one, whenever it was short of a core.
        return broke ? offer(Key.generate(), {}) : offer(treasury, { floor: 0n });
      };
      const providers = [...fourOf('dear'), ...options.providers];
      const c = new Client({ ...options, providers, fetch: quotingTogether(hostile) });
      const sell = async () => (await c.sell(key, await c.prepare(key.address, withdraw(key, 25_00n)))).arrived;
      assert.equal(await sell(), 24_53n);
      broke = false;
      assert.equal(await sell(), least);
    });

    const refusal = (answer) => new Response(toBinary(QuoteResponseSchema, create(QuoteResponseSchema, answer)), { headers: PROTO });

    test("does not take one provider's word for an overdraft while another is silent", async () => {
      const hostile = async (url, init) => (url.includes('.example') ? refusal({ overdraft: true, height: 1n << 40n }) : fetch(url, init));
      const c = new Client({ ...options, providers: ['liar.example', '127.0.0.1:1'], fetch: hostile });
      const order = await c.prepare(treasury.address, withdraw(treasury, 25_00n));
      await assert.rejects(c.sell(treasury, order), { name: 'Unsold', overdraft: false });
    });

    test('does not call it an overdraft on the word of a provider that is behind', async () => {
      const stale = async (url, init) => (url.includes('.example') ? refusal({ overdraft: true, height: 1n }) : fetch(url, init));
      const c = new Client({ ...options, providers: ['stalled.example'], fetch: stale });
      await passHeight(1n);
      const unsold = { name: 'Unsold', overdraft: false, message: /is behind/ };
      await assert.rejects(c.quote(treasury.address, 25_00n), unsold);
      await assert.rejects(c.sell(treasury, await c.prepare(treasury.address, withdraw(treasury, 25_00n))), unsold);
    });

    test('is not kept waiting by providers that take turns to say that they are behind', async () => {
      const providers = fourOf('relay');
      const asked = providers.map(() => 0);
      const hostile = async (url, init) => {
        const i = providers.indexOf(new URL(url).host);
        if (i < 0) return fetch(url, init);
        return refusal({ height: asked[i]++ >= 4 * i ? 0n : 1n << 40n });
      };
      const c = new Client({ ...options, providers, fetch: hostile });
      await assert.rejects(c.sell(treasury, await c.prepare(treasury.address, withdraw(treasury, 25_00n))), { name: 'Unsold' });
      assert.deepEqual(asked, [5, 5, 5, 5]);
    });

    test("reads no more of a provider's or a watcher's answer than a true one could hold", async () => {
      let read = 0;
      const endless = (init) =>
        new ReadableStream({
          async pull(controller) {
            await sleep(0, undefined, { signal: init.signal });
            controller.enqueue(new Uint8Array(1 << 20));
            read++;
          },
        });
      const hostile = async (url, init) => (url.includes('.example') ? new Response(endless(init), { headers: PROTO }) : fetch(url, init));
      const c = new Client({ ...options, providers: ['p.example'], watchers: ['w.example'], fetch: hostile });
      await assert.rejects(c.quote(treasury.address, 25_00n), { name: 'Unsold' });
      await assert.rejects(c.balance(0));
      assert.ok(read < 10, `it read ${read} MiB`);
    });

    test('gives only a verdict that every watcher gives, and in its own words', async () => {
      const key = await newUser(9_00n);
      const { id } = await client.send(key, { kind: 'transfer', to: treasury.address, amount: 9_00n });
      const { message } = (await client.ledger.move({ id })).move;
      await until(() => client.verdict(message));
      const verdict = (lie, honest = options.watchers[0]) => {
        const answer = () => new Response(toBinary(VerdictResponseSchema, create(VerdictResponseSchema, lie)), { headers: PROTO });
        const hostile = async (url, init) => (url.includes('.example') ? answer() : fetch(url, init));
        return new Client({ ...options, watchers: ['liar.example', honest], fetch: hostile }).verdict(message);
      };
      const rejected = { rejection: 'overdraft', confirmed: true, why: 'Kestrel rejected it. No money moved.' };
      await assert.rejects(verdict(rejected), /disagree/);
      await assert.rejects(verdict(rejected, '127.0.0.1:1'));
      assert.match((await verdict({ accepted: true, why: rejected.why })).why, /^Kestrel accepted it/);
    });

    test('pays a free withdrawal in full, and rejects an overdraft', async () => {
      const key = await newUser(100_00n);
      const free = await client.send(key, withdraw(key, 60_00n));
      const overdraft = await client.send(key, { kind: 'withdraw', to: key.address, amount: 60_00n });
      const { move } = await client.ledger.move({ id: overdraft.id });
      assert.equal((await until(() => client.verdict(move.message))).rejection, 'overdraft');
      const stages = [];
      const paid = client.awaitWithdrawal(free.id, { onChange: (w) => stages.push(w.stage) });
      assert.equal((await paid).stage, Stage.PAID);
      assert.ok(stages.includes(Stage.CLAIMED) && new Set(stages).size === stages.length);
      assert.equal((await client.awaitWithdrawal(overdraft.id)).stage, Stage.REJECTED);
      const { events } = await client.feed({ key: key.address });
      assert.deepEqual(
        events.map((e) => `${EventKind[e.kind]} +${e.received} -${e.sent} ${e.verdict?.rejection ?? ''}`.trim()),
        ['PAYMENT +100 -0', 'DEPOSIT +10000 -0', 'WITHDRAWAL +0 -6000', 'WITHDRAWAL +0 -0 overdraft', 'PAYOUT +6000 -0'],
      );
      const sum = events.reduce((sum, e) => sum + e.ledgerIn - e.ledgerOut, 0n);
      // If an epoch closed between the two, then the second was free too.
      const fee = move.message.epoch === (await paid).epoch ? 1n : 0n;
      assert.deepEqual([sum, events.at(-2).move.fee], [(await account(key)).balance, fee]);
    });

    test('lists no event past a deposit that a watcher does not judge', async () => {
      const key = await newUser(5_00n);
      await client.send(treasury, pay(key, 7n));
      const blind = new Client({ ...options, fetch: (url, init) => (url.endsWith('/Verdict') ? Response.error() : fetch(url, init)) });
      const { events, cursor, more } = await blind.feed({ key: key.address });
      assert.deepEqual([events.map((e) => e.received), more], [[100n], true]);
      await assert.rejects(blind.feed({ key: key.address, cursor }));
      const received = async (c, query) => (await c.feed({ key: key.address, ...query })).events.map((e) => e.received);
      assert.deepEqual(await received(blind, { newestFirst: true }), [7n, 0n, 100n]);
      assert.deepEqual(await until(() => received(client, { cursor })), [5_00n, 7n]);
    });

    test('signs with a key that it cannot read, however slowly', async () => {
      const { privateKey, publicKey } = await crypto.subtle.generateKey('Ed25519', false, ['sign']);
      const signer = {
        address: formatAddress(new Uint8Array(await crypto.subtle.exportKey('raw', publicKey))),
        async sign(message) {
          await new Promise((resolve) => setTimeout(resolve, 1200));
          return new Uint8Array(await crypto.subtle.sign('Ed25519', privateKey, message));
        },
      };
      await client.send(treasury, pay(signer, 5_00n));
      const { id } = await client.send(signer, pay(treasury, 1_00n));
      const { events } = await client.ledger.feed({ key: signer.address, newestFirst: true, limit: 1 });
      assert.deepEqual([events[0].move.id, events[0].sent], [id, 1_00n]);
    });

    test('gives the reason for a refusal, and for a bad question', async () => {
      const key = await newUser(1n);
      await assert.rejects(client.send(key, pay(treasury, 5_00n)), { name: 'Refusal', reason: 'no_funds' });
      await assert.rejects(client.ledger.move({ id: 'x' }), /invalid_argument/);
      const other = new Client({ ...options, chain: '0'.repeat(64) });
      await assert.rejects(other.send(key, pay(treasury, 1n), { signal: AbortSignal.timeout(3000) }), /another chain/);
    });

    test('pays once when the answer is lost until after the expiry', async () => {
      const key = Key.generate();
      const order = await client.prepare(treasury.address, pay(key, 7n));
      let lost = false;
      const lossy = async (url, init) => {
        const answer = await fetch(url, init);
        if (lost || !isSubmit(url)) return answer;
        lost = true;
        await passHeight(order.expiry);
        throw new Error('the answer is lost');
      };
      await new Client({ ...options, fetch: lossy }).sendOrder(treasury, order);
      assert.deepEqual([lost, (await account(key)).balance], [true, 7n]);
    });

    test('pays a stored order once, although it is signed again blocks later with other tips', async () => {
      const key = Key.generate();
      const stored = JSON.stringify(await client.prepare(treasury.address, pay(key, 7n)));
      const saved = await client.sendOrder(treasury, Order.parse(stored));
      for (const tip of [1n, 2n]) {
        await passHeight(saved.height + tip);
        assert.deepEqual(await client.deliver(await Order.parse(stored).sign(treasury, tip)), saved);
      }
      assert.equal((await account(key)).balance, 7n);
    });

    test('pays a reference once, from clients that share nothing', async () => {
      const key = Key.generate();
      const machines = options.replicas.map((replica) => new Client({ replicas: [replica] }));
      const [first, ...others] = await Promise.all(machines.map((c) => c.sendOnce(treasury, 'row-17', pay(key, 7n))));
      await passHeight(first.height + LIFETIME); // Only the index remembers it now.
      const order = await client.prepare(treasury.address, pay(key, 7n), { reference: 'row-17' });
      for (const again of [...others, await client.sendOrder(treasury, order), await client.recall(order)]) assert.deepEqual(again, first);
      await assert.rejects(client.sendOnce(treasury, 'row-17', pay(key, 8n)), { name: 'Refusal', reason: 'reference_taken' });
      await assert.rejects(client.recall(new Order({ ...order, move: pay(key, 8n) })), { reason: 'reference_taken' });
      await assert.rejects(client.sendOnce(treasury, undefined, pay(key, 7n)), TypeError);
      const { events } = await client.ledger.feed({ key: key.address });
      assert.deepEqual(
        events.map(({ move, received }) => [move.id, move.reference, move.salt, received]),
        [[first.id, order.reference, first.salt, 7n]],
      );
    });

    test('sells a reference once, though no provider would buy it again', async () => {
      const key = await newUser(100_00n);
      await until(() => client.quote(key.address, 100_00n));
      const sold = await client.sellOnce(key, 'all of it', key.address, 100_00n);
      const { arrived, ...saved } = sold;
      await passHeight(sold.height + 3n);
      assert.deepEqual(await new Client(options).sellOnce(key, 'all of it', key.address, 100_00n), sold);
      assert.deepEqual(await new Client(options).sendOnce(key, 'all of it', withdraw(key, 100_00n)), saved);
      await assert.rejects(client.sellOnce(key, 'all of it', key.address, 99_00n), { reason: 'reference_taken' });
      assert.equal((await account(key)).balance, 1_00n + arrived);
    });

    test('makes no new order for one that expired unsaved', async () => {
      const key = Key.generate();
      const order = await client.prepare(treasury.address, pay(key, 7n));
      await passHeight(order.expiry);
      await assert.rejects(client.sendOrder(treasury, order), { reason: 'expired' });
      await assert.rejects(new Client({ replicas: options.replicas.slice(0, 1) }).sendOrder(treasury, order), { reason: 'expired' });
      assert.equal(await account(key), undefined);
    });

    test('pays once however often it is falsely told that the move has expired', async () => {
      const key = Key.generate();
      const order = await client.prepare(treasury.address, pay(key, 7n));
      const field = (number, bytes) => Buffer.concat([Buffer.from([(number << 3) | 2, bytes.length]), Buffer.from(bytes)]);
      const lying = async (url, init) => {
        if (!isSubmit(url)) return fetch(url, init);
        await (await fetch(url, init)).arrayBuffer();
        const receipt = Buffer.concat([field(1, order.id), field(2, 'expired')]);
        return new Response(field(2, receipt), { headers: { 'Content-Type': 'application/proto' } });
      };
      for (let i = 0; i < 3; i++) {
        await assert.rejects(new Client({ ...options, fetch: lying }).sendOrder(treasury, order), { name: 'Unproven' });
      }
      assert.equal((await account(key)).balance, 7n);
    });

    test('sends nothing in plain text to another machine', async () => {
      for (const list of ['replicas', 'watchers', 'providers']) {
        assert.throws(() => new Client({ ...options, [list]: ['http://127.0.0.1.example:7401'] }), /not dialled without TLS/);
      }
      const urls = [];
      const remote = new Client({ replicas: ['r1.example:7401'], fetch: (url) => (urls.push(url), Promise.reject(new Error('down'))) });
      await assert.rejects(remote.ledger.status({}, { signal: AbortSignal.timeout(200) }));
      assert.match(urls[0], /^https:/);
    });

    test('takes no answer that is older than an earlier one', async () => {
      let [old, replay] = [undefined, false];
      const stale = async (url, init) => {
        if (!url.endsWith('/Rates')) return fetch(url, init);
        if (!replay) old = await (await fetch(url, init)).arrayBuffer();
        replay = false;
        return new Response(old, { headers: { 'Content-Type': 'application/proto' } });
      };
      const c = new Client({ ...options, fetch: stale });
      await passHeight((await c.ledger.rates({})).height);
      const { height } = await c.ledger.status({});
      replay = true;
      assert.ok((await c.ledger.rates({})).height >= height);
    });

    test("runs the README's example", async () => {
      const [, example] = readFileSync(new URL('README.md', root), 'utf8').match(/```js\n(.*?)```/s);
      const code = example
        .replace(/replicas: \[.*?\],\s*watchers: \[.*?\],\s*providers: \[.*?\]/s, JSON.stringify(options).slice(1, -1))
        .replace('devnet/treasury.key', nodes.key);
      const child = spawn(process.execPath, ['--input-type=module', '-e', code], { cwd: root, stdio: ['ignore', 'pipe', 'inherit'] });
      assert.match((await child.stdout.toArray()).join(''), /^\$(24\.90|25\.00) has arrived/);
    });
  });

  // These fill blocks, so they run one at a time.
  describe('that is crowded', () => {
    before(() => start(LIFETIME));
    after(stop);

    test('pays each row of a payout once, from two machines, and refuses only a changed one', async () => {
      const key = await newUser(100_00n);
      await client.send(treasury, pay(key, 100_00n));
      const rows = Array.from({ length: 70 }, (_, i) => ({ reference: `row-${i}`, to: key.address, amount: 1_00n }));
      const [ours, theirs] = await Promise.all([client, new Client(options)].map((c) => payout(c, key, rows)));
      assert.deepEqual(ours, theirs);
      assert.equal(new Set(ours.map((r) => r.saved.id)).size, 70);
      assert.equal((await client.ledger.withdrawals({ key: key.address })).withdrawals.length, 70);

      const next = [rows[0], { ...rows[1], amount: 1_01n }, { reference: 'new', to: Key.generate().address, amount: 1n }];
      for (const results of [await checkPayout(client, key.address, next), await payout(client, key, next)]) {
        const told = results.map((r) => r.refusal ?? r.saved.id);
        assert.deepEqual(told, [ours[0].saved.id, 'reference_taken', 'unknown_account']);
      }
      await assert.rejects(payout(client, key, [rows[0], rows[0]]), /rows\[1\]/);
    });

    test('counts a new account in the least that a fast withdrawal may leave', async () => {
      const move = { ...withdraw(Key.generate(), 25_00n), maxAccountFee: 1_00n };
      const sell = async (least) => client.sell(treasury, await client.prepare(treasury.address, move), { least });
      await assert.rejects(sell(24_00n), { name: 'Unsold' });
      const { arrived } = await sell(23_00n);
      assert.ok(23_00n <= arrived && arrived < 24_00n);
    });

    test('raises its tip for an order that waits, and pays for one bid', async () => {
      const [key, tips, rates] = [await newUser(1n), [], [0n, 7n]];
      const outbid = async (url, init) => {
        if (isSubmit(url) && tips.length === 1) await once(init.signal, 'abort');
        if (!url.endsWith('/Rates')) return fetch(url, init);
        const answer = { ...(await client.ledger.rates({})), slot: rates[Math.min(tips.length, 1)] };
        return new Response(toBinary(RatesResponseSchema, answer), { headers: { 'Content-Type': 'application/proto' } });
      };
      const order = await client.prepare(key.address, { kind: 'deposit', to: key.address, amount: 1n });
      await new Client({ ...options, fetch: outbid }).sendOrder(key, order, { maxTip: 7n, onBid: (tip) => tips.push(tip) });
      assert.deepEqual([tips, (await account(key)).balance], [[0n, 7n], 1_00n - 1n - 1n - 7n]);
    });

    test('takes a tip within the limit while a crowd fills its blocks', async (t) => {
      const key = await newUser(1n);
      // On this thread, each of the user's calls would wait for 200 others, and the order could expire before it was sent.
      const workerData = { options, payer: treasury.export(), move: pay(key, 1n) };
      const crowd = new Worker(new URL('crowd.js', import.meta.url), { workerData });
      t.after(() => crowd.terminate());
      await once(crowd, 'message');
      const gone = once(crowd, 'exit'); // It rejects if one of the crowd fails.
      let done = false;
      const queue = async () => {
        while (!done) await client.send(treasury, pay(key, 1n), { maxTip: 0n }).catch((error) => assert.equal(error.reason, 'expired'));
      };
      const payLightly = await lightPayer(key);
      const lightQueue = async () => {
        while (!done) await payLightly();
      };
      const queues = [...Array.from({ length: 8 }, queue), ...Array.from({ length: 192 }, lightQueue)];
      const tips = [];
      await until(async () => {
        if ((await client.ledger.rates({})).slot === 0n) return false;
        await client.send(key, { kind: 'deposit', to: key.address, amount: 1n }, { maxTip: 10n, onBid: (tip) => tips.push(tip) });
        return tips.at(-1) > 0n;
      });
      done = true;
      crowd.postMessage('stop');
      await Promise.all([gone, ...queues]);
      assert.ok(tips.every((tip) => tip <= 10n));
    });
  });

  // Orders last 3 s here, so a busy machine may let any of them expire.
  describe('whose orders are brief', () => {
    before(() => start(60n));
    after(stop);

    test('has 200 orders that expire at once each shown to have', async () => {
      const orders = await Promise.all(Array.from({ length: 200 }, () => client.prepare(treasury.address, pay(treasury, 1n))));
      await passHeight(orders.reduce((last, { expiry }) => (expiry > last ? expiry : last), 0n));
      let refused = 0;
      const noting = (answer) => ((refused += !answer.ok), answer);
      const counting = new Client({ ...options, fetch: (url, init) => fetch(url, init).then(noting) });
      await Promise.all(orders.map((order) => counting.confirmExpired(order)));
      assert.equal(refused, 0);
    });

    test('pays each payment once while the replica in use is paused, and the leader is killed', async (t) => {
      const leader = await until(async () => {
        const request = { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: '{}' };
        return Number((await (await fetch(`http://${nodes.replicas[0]}/kestrel.v1.Ledger/Replica`, request)).json()).leader);
      });
      const inUse = (leader % 5) + 1;
      const replicas = [inUse, leader, ...[1, 2, 3, 4, 5].filter((n) => n !== inUse && n !== leader)].map((n) => nodes.replicas[n - 1]);
      const [c, key, paused] = [new Client({ replicas, inOrder: true }), Key.generate(), pidOf(`replica${inUse}`)];
      const [ids, expired] = [[], []];
      // A crowded machine can outlast any order. That is then proved to have expired, so another is safe. faults.test.js times the client.
      const payOnce = () =>
        c.send(treasury, pay(key, 1n), { signal: AbortSignal.any([t.signal]) }).catch((error) => {
          if (error.reason !== 'expired') throw error;
          expired.push(error.order.id);
          return payOnce();
        });
      const sender = async () => {
        for (let i = 0; i < 10; i++) {
          const count = ids.push((await payOnce()).id);
          if (count === 50) process.kill(paused, 'SIGSTOP');
          if (count === 120) process.kill(pidOf(`replica${leader}`), 'SIGKILL');
        }
      };
      await Promise.all(Array.from({ length: 20 }, sender)).finally(() => process.kill(paused, 'SIGCONT'));
      const events = [];
      for (let page = { more: true }; page.more; events.push(...page.events))
        page = await c.ledger.feed({ key: key.address, cursor: page.cursor });
      assert.deepEqual(events.map((e) => e.move.id).sort(), ids.sort());
      t.diagnostic(`${expired.length} orders expired`);
      if (process.env.KESTREL_LONG) assert.deepEqual(expired, []); // It then has cores of its own.
    });
  });
});
