// Which answers end a call. The Go client passes the same table.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { describe, test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, ReplicaResponseSchema } from '@kestrel-bridge/client';

import { patience, table } from './fake.js';

// On a busy machine the client also probes. Those probes neither count as tries nor end one.
const SERVING = toBinary(ReplicaResponseSchema, create(ReplicaResponseSchema, { serving: true, blockTimeMs: 2000n }));

describe('every address gives the same answer (bug 2059)', { concurrency: true }, () => {
  const errors = {
    gateway: { name: 'GatewayError' },
    invalid: /invalid_argument/,
    pruned: { name: 'Pruned' },
    other_chain: { name: 'OtherChain' },
  };
  for (const { case: name, status, type, location, body, ends } of table('client/testdata/errors.json').cases) {
    test(name, async (t) => {
      let calls = 0;
      const server = createServer(({ url }, answer) => {
        const good = (bytes) => answer.writeHead(200, { 'content-type': 'application/proto' }).end(bytes);
        if (url.endsWith('/Replica')) good(SERVING);
        else if (++calls > 4) good();
        else answer.writeHead(status, { 'content-type': type, ...(location && { location }) }).end(body);
      });
      t.after(() => server.close().closeAllConnections());
      await once(server.listen(0, '127.0.0.1'), 'listening');
      const call = new Client({ replicas: Array(2).fill(`127.0.0.1:${server.address().port}`) }).ledger.rates({}, patience());
      await (ends ? assert.rejects(call, errors[ends]) : call);
    });
  }
});
