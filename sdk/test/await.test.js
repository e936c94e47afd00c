import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Ledger, Restored, Stage } from '@kestrel-bridge/client';

import { chain as id, clientOf, patience } from './fake.js';

const { output } = Ledger.method.followWithdrawal;
const frame = (flags, bytes) => Buffer.concat([Buffer.from([flags, 0, 0, bytes.length >> 8, bytes.length & 255]), bytes]);

/** Sends some messages, and then ends with an error, or else stays open. */
function stream(messages, code) {
  const start = (out) => {
    for (const m of messages) out.enqueue(frame(0, toBinary(output, create(output, m))));
    if (code) (out.enqueue(frame(2, Buffer.from(JSON.stringify({ error: { code } })))), out.close());
  };
  return new Response(new ReadableStream({ start }), { headers: { 'content-type': 'application/connect+proto' } });
}

const at = (height, stage) => ({ height, withdrawal: { stage } });
const replicas = ['127.0.0.1:1', '127.0.0.1:2'];

test('a wait polls once, and then hears each stage from a held call', async () => {
  let polls = 0;
  const client = clientOf({
    Withdrawal: () => (polls++, at(1n, Stage.SAVED)),
    FollowWithdrawal: () => stream([at(1n, Stage.SAVED), { heartbeat: true }, at(2n, Stage.CLAIMED), at(9n, Stage.PAID)]),
  });
  const stages = [];
  await client.awaitWithdrawal(id, { ...patience(), onChange: (w) => stages.push(w.stage) });
  assert.deepEqual([polls, stages], [1, [Stage.SAVED, Stage.CLAIMED, Stage.PAID]]);
});

test('a wait that a full replica refuses polls, and is held by the next', async () => {
  const asked = [];
  const methods = {
    Withdrawal: (_, port) => (asked.push(`poll ${port}`), at(1n, Stage.SAVED)),
    FollowWithdrawal: (_, port) => (
      asked.push(`hold ${port}`),
      port === 1 ? stream([], 'resource_exhausted') : stream([at(2n, Stage.PAID)])
    ),
  };
  const client = clientOf(methods, { replicas });
  await client.ledger.status({});
  assert.equal((await client.awaitWithdrawal(id, patience())).stage, Stage.PAID);
  assert.deepEqual(asked, ['poll 1', 'hold 1', ...Array(5).fill('poll 2'), 'hold 2']);
});

test('a wait leaves a replica whose heartbeats stop', async () => {
  const methods = {
    Withdrawal: (_, port) => (port === 1 ? at(1n, Stage.SAVED) : at(2n, Stage.PAID)),
    FollowWithdrawal: () => stream([at(1n, Stage.SAVED)]),
  };
  assert.equal((await clientOf(methods, { replicas }).awaitWithdrawal(id)).stage, Stage.PAID);
});

test('a held call is not believed if it is behind the poll, and ends with its signal', async () => {
  const stop = new AbortController();
  let holds = 0;
  const client = clientOf({
    Withdrawal: () => at(5n, Stage.SAVED),
    FollowWithdrawal: () => (++holds === 1 ? stream([at(4n, Stage.PAID)]) : stream([at(6n, Stage.CLAIMED)])),
  });
  const onChange = (w) => w.stage === Stage.CLAIMED && setTimeout(() => stop.abort(new Error('enough')));
  await assert.rejects(client.awaitWithdrawal(id, { signal: stop.signal, onChange }), /enough/);
});

test('a wait whose withdrawal has gone says Restored, though the ledger has regained its height', async () => {
  // bug 4021
  const answers = [at(5n, Stage.SAVED), { height: 9n }, { height: 9n }];
  const client = clientOf({ Withdrawal: () => answers.shift(), FollowWithdrawal: () => stream([], 'unavailable') });
  await assert.rejects(client.awaitWithdrawal(id, patience()), Restored);
  await assert.rejects(client.awaitWithdrawal(id, patience()), /no block up to 9 holds/);
});
