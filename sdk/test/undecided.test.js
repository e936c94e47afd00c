import assert from 'node:assert/strict';
import { test } from 'node:test';

import { create, toBinary } from '@bufbuild/protobuf';
import { Client, Pruned, SubmitBatchResponseSchema, Undecided } from '@kestrel-bridge/client';

// Bug 1722. No replica has the blocks that the first envelope needs.
test("gives a batch's other receipts when one move has no answer", async () => {
  for (const [code, status, kind] of [
    ['unavailable', 503, Undecided],
    ['out_of_range', 400, Pruned],
  ]) {
    const answers = [{ pruned: true }, { receipts: [{ id: 'good', height: 9n }] }];
    const body = toBinary(SubmitBatchResponseSchema, create(SubmitBatchResponseSchema, { answers }));
    const first = new Response(body, { headers: { 'content-type': 'application/proto' } });
    let calls = 0;
    const fetch = async (url) => (String(url).endsWith('SubmitBatch') && calls++ === 0 ? first : Response.json({ code }, { status }));
    const batch = ['stale', 'good'].map((id) => ({ order: { id, chain: '01'.repeat(32) }, envelope: new Uint8Array(1) }));
    const error = await new Client({ replicas: ['127.0.0.1:1'], fetch }).submitBatch(batch).catch((error) => error);
    assert.ok(error instanceof kind, String(error));
    assert.deepEqual(
      error.receipts.map((receipt) => receipt?.height),
      [undefined, 9n],
    );
  }
});
