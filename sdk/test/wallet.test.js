// Parts of the wallet page, with stand-ins for the browser. The tests in cmd/kestrel drive the whole page.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as settle } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';

import { Code, ConnectError } from '@connectrpc/connect';
import { build } from 'esbuild';

import { table } from './fake.js';

const dom = 'export const h = (...parts) => parts, tag = h, meter = h, capital = String, clock = String, number = String;';
const { outputFiles } = await build({
  stdin: {
    contents: ['../src/index', './activity', './audit', './history', './outbox', './preview', './store']
      .map((name) => `export * from '${name}.js';`)
      .join(''),
    resolveDir: fileURLToPath(new URL('../wallet', import.meta.url)),
  },
  bundle: true,
  format: 'esm',
  write: false,
  plugins: [
    {
      name: 'dom',
      setup(b) {
        b.onResolve({ filter: /^\.\/dom\.js$/ }, () => ({ path: `data:text/javascript,${encodeURIComponent(dom)}`, external: true }));
      },
    },
  ],
});
const page = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);
const { activity, Audit, Key, Order, Outbox, preview, Pruned, Refusal, Store, storedActivity, Unsold } = page;

const key = Key.generate();
const move = { kind: 'withdraw', to: key.address, amount: 25_00n };
const order = { ...new Order({ chain: '11'.repeat(32), sender: key.address, expiry: 500n, salt: 1n, move }) };
const fast = { serial: 1, owner: key.address, time: 0, order, maxTip: 1_00n, least: 24_00n, state: 'sending' };

const DAY_MS = 24 * 3_600_000;

function warningsAbout(entries) {
  const standing = { status: {}, constants: { moveFee: 1n }, rates: { slot: 0n, withdrawalSlot: 0n }, account: { balance: 100_00n } };
  return preview(move, { standing, recipientExists: true, entries, maxTip: 0n }).warnings;
}

// It stands in for IndexedDB, and holds one entry.
function database(entry) {
  const db = {
    entry,
    transaction() {
      const request = { result: db.entry };
      const index = () => ({ getAll: () => Object.assign(request, { result: [db.entry] }) });
      const transaction = { objectStore: () => ({ get: () => request, put: (changed) => (db.entry = changed), index }) };
      queueMicrotask(() => (request.onsuccess(), transaction.oncomplete?.()));
      return transaction;
    },
  };
  return db;
}

test("a tab's late failure to sell does not overwrite what the user has asked for since", async () => {
  const db = database(fast);
  const tab = (client) => new Outbox(client, new Store(db), key.address, [key], () => {});
  let giveUp;
  tab({ sell: () => new Promise((_, reject) => (giveUp = reject)) }).follow([fast]);
  await settle();
  await tab({ sendOrder: () => Promise.reject(new Refusal('no_funds', order)) }).retry(fast, { maxTip: 1_00n });
  await settle();
  const refused = db.entry;
  assert.equal(refused.refusal, 'no_funds');
  giveUp(Object.assign(Object.create(Unsold.prototype), { why: ['It did not answer.'] }));
  await settle();
  assert.deepEqual(db.entry, refused);
});

test('an equal move is a new payment once the one that was not made is too old to retry (bug 2365)', async () => {
  const expired = { ...fast, state: 'expired', order: { ...order, reference: '22'.repeat(16) } };
  for (const age of [900n, 901n]) {
    let entered;
    const prepare = async () => new Order({ ...order, expiry: order.expiry + age, reference: '33'.repeat(16) });
    const enter = async (_, __, make) => ({ ...(entered = make([expired])), state: 'saved' });
    const outbox = new Outbox({ prepare }, { enter }, key.address, [key], () => {});
    outbox.hear({ height: 1n, constants: { moveLifetime: 100n }, referenceBlocks: 1000n });
    await outbox.start(key.address, { move, terms: {}, seen: [] });
    assert.equal(entered.order.reference === expired.order.reference, age === 900n);
  }
});

// Each case with no name is played on the page's own entries. Its forms can ask the user, and its outbox cannot.
for (const { case: title, facts, decision } of table('client/testdata/once.json').clients) {
  if (facts.named || (facts.forgotten && !facts.canAsk)) continue; // The form has always asked about a forgotten move.
  test(`the page decides for ${title} (bug 4000)`, async () => {
    const kept = '22'.repeat(16);
    const entries = [
      facts.forgotten && { state: 'forgotten' },
      facts.kept && { state: 'refused', order: { ...order, reference: kept } },
      facts.saved && { state: 'saved', time: Date.now() - 29 * DAY_MS },
    ].flatMap((entry, serial) => (entry ? { ...fast, ...entry, serial } : []));
    if (facts.canAsk) assert.equal(warningsAbout(entries).length > 0, decision.action === 'confirm');

    let entered;
    const prepare = async () => new Order({ ...order, reference: '33'.repeat(16) });
    const enter = async (_, __, make) => ({ ...(entered = make(entries)), state: 'saved' });
    const started = new Outbox({ prepare }, { enter }, key.address, [key], () => {}).start(key.address, {
      move,
      terms: {},
      seen: facts.canAsk ? entries : [],
    });
    if (!decision.order) return assert.rejects(started, page.SentAlready);
    await started;
    assert.equal(entered.order.reference === kept ? 'again' : 'next', decision.order);
  });
}

test('does not ask about an equal move that is older than the command would find, or that the user has passed since', () => {
  const made = { ...fast, state: 'saved' };
  assert.deepEqual(warningsAbout([{ ...made, time: Date.now() - 31 * DAY_MS }]), []);
  assert.deepEqual(
    warningsAbout([
      { ...made, time: Date.now(), tab: page.THIS_TAB },
      { ...fast, state: 'forgotten' },
    ]),
    [],
  );
});

test('draws an entry that an older page left unsold, with no price', () => {
  for (const state of ['refused', 'expired']) {
    for (const refusal of ['no_funds', undefined]) {
      const entry = { ...fast, least: undefined, unsold: ['It did not answer.'], state, refusal };
      const drawn = JSON.stringify(
        activity(key.address, undefined, {
          entries: [entry],
          maxTip: 0n,
          standing: { status: { height: 1n }, unsaved: new Set(), constants: { moveFee: 1n }, rates: { slot: 0n, withdrawalSlot: 0n } },
        }),
      );
      assert.match(drawn, refusal ? /The ledger refused it/ : /No provider bought it\. It did not answer/);
    }
  }
});

test('calls an order too old only once it is, whatever the replicas within reach keep (bug 2544)', async () => {
  for (const state of ['sending', 'refused']) {
    for (const height of [450n, 1399n, 1400n]) {
      const [db, pruned] = [database({ ...fast, state }), () => Promise.reject(new Pruned({}))];
      const status = async () => ({ height, constants: { moveLifetime: 100n }, referenceBlocks: 1000n });
      new Outbox({ sell: pruned, ledger: { move: pruned, status } }, new Store(db), key.address, [key], () => {}).follow([db.entry]);
      await settle();
      assert.equal(db.entry.state, height === 1400n ? 'forgotten' : state);
    }
  }
});

test('asks again after a saved move if no replica within reach could tell (bug 2544)', async () => {
  const revised = [];
  const ledger = { history: async () => ({ cursor: 'c', height: 480n }), status: async () => ({ height: 480n, referenceBlocks: 400n }) };
  const audit = new Audit({ ledger }, { revise: async (_, news) => revised.push(news.refusal) });
  for (ledger.move of [() => Promise.reject(new Pruned({})), async () => ({})])
    await audit.check([{ ...fast, state: 'saved', height: 470n }]);
  assert.deepEqual(revised, ['undone']);
});

test('shows the going tip for a payment of all that the balance allows', () => {
  const constants = { moveFee: 1n, accountFee: 1_00n };
  const standing = { status: { accountPrice: 1_00n }, constants, rates: { slot: 6n }, account: { balance: 10_00n } };
  for (const recipientExists of [true, false]) {
    const pay = { kind: 'pay', to: key.address, amount: recipientExists ? 9_93n : 8_93n };
    const { tip, problem } = preview(pay, { standing, recipientExists, entries: [], maxTip: 1_00n });
    assert.deepEqual([tip, problem], [6n, undefined]);
  }
});

test('lists an order that was not made, however many came after it', async () => {
  const entries = [...Array(20).fill('saved'), ...Array(10).fill('expired'), 'forgotten'].map((state) => ({ ...fast, state }));
  const listed = await new Outbox({}, { list: async () => entries }, key.address, [key], () => {}).list(order.chain);
  const words = JSON.stringify(storedActivity(listed)).match(/(?<=")(saved|not made|too old to tell)(?=")/g);
  assert.deepEqual(words, [...Array(8).fill('saved'), ...Array(10).fill('not made'), 'too old to tell']);
});

test('stores no move under a higher fee than was shown (bug 2011)', async () => {
  const outbox = new Outbox({ prepare: async () => new Order({ ...order, moveFee: 1_00n }) }, {}, key.address, [key], () => {});
  await assert.rejects(outbox.start(key.address, { move, terms: { maxTip: 0n, moveFee: 1n }, seen: [] }), /fee has just risen/);
});

test("counts as away once it has missed more than half of a move's lifetime (bug 2230)", () => {
  const outbox = new Outbox({}, {}, key.address, [key], () => {});
  const since = [10n, 60n, 110n, 161n, 162n].map((height) => outbox.hear({ height, constants: { moveLifetime: 100n } }));
  assert.deepEqual(since, [10n, 10n, 10n, 161n, 161n]);
});

test('drops a renewal once another tab has said that the move was not made (bug 2232)', async () => {
  const expired = { ...fast, state: 'expired' };
  const db = database(expired);
  await new Store(db).note(fast, { order: { ...new Order({ ...order, expiry: 600n }) } });
  assert.deepEqual(db.entry, expired);
});

test('says that it keeps trying only a move that it orders again (bug 2234)', () => {
  const standing = { status: {}, constants: { moveFee: 1n }, rates: { slot: 6n, withdrawalSlot: 6n }, account: { balance: 100_00n } };
  const said = (kind) => preview({ ...move, kind }, { standing, recipientExists: true, entries: [], maxTip: 0n }).notes.join();
  assert.match(said('withdraw'), /keeps trying while it is open/);
  for (const kind of ['pay', 'deposit', 'transfer']) assert.match(said(kind), /until its order expires/);
});

test('gives no sum for an unstake of the whole stake (bug 2423)', () => {
  const saved = { time: { seconds: 0n, nanos: 0 } };
  const title = (amount) => {
    const items = [{ move: { id: '22', kind: 'unstake', sender: key.address, to: '', amount, saved } }];
    return JSON.stringify(activity(key.address, { items }, { entries: [] })).match(/"b\.grow","(.*?)"/)[1];
  };
  assert.deepEqual([2n ** 64n - 1n, 25_00n].map(title), ['unstake of the whole stake', 'unstake of $25.00']);
});

test('leaves an older page that a restore has undone (bug 2644)', async () => {
  const event = (id) => ({ move: { id, kind: 'pay' } });
  const client = { feed: async ({ cursor }) => ({ events: [event(cursor ? 'lost' : 'newest')], more: true, cursor: '50-0' }) };
  client.ledger = { withdrawals: async () => ({ withdrawals: [] }), feed: (query) => client.feed(query) };
  const history = new page.History(client, key.address);
  const shownAt = async (head) => (await history.refresh(head), history.page?.items[0].move.id);
  await shownAt('a');
  history.turn(true);
  assert.equal(await shownAt('a'), 'lost');
  const aboveTheHead = new ConnectError('no such cursor', Code.InvalidArgument);
  client.feed = async ({ cursor }) => (cursor ? Promise.reject(aboveTheHead) : { events: [event('kept')] });
  assert.deepEqual([await shownAt('b'), await shownAt('b')], [undefined, 'kept']);
});

test('says so if its history lacks what applications did (bug 5041)', async () => {
  const feed = { events: [{ move: { id: 'saved', kind: 'pay' } }], customGuest: true };
  const client = { feed: () => Promise.reject(new Error('a watcher is down')), ledger: { feed: async () => feed } };
  const history = new page.History(client, key.address);
  await history.refresh('a');
  assert.deepEqual([history.page.items.length, history.page.partial], [1, true]);
  const shown = (state) => JSON.stringify(page.activity(key.address, { items: [], ...state }, { entries: [] }));
  assert.match(shown({ partial: true }), /may be missing/);
  assert.match(shown({ older: '5' }), /Older/);
  client.feed = client.ledger.feed;
  await history.refresh('b');
  assert.equal(history.page.partial, false);
});
