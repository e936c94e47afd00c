// Each folder of Go's test files is named after the verdict on its receipts.

import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';

import { formatReceipt, parseReceipt, verifyReceipt } from '@kestrel-bridge/client';

const files = new URL('../../receipt/testdata/', import.meta.url);
const read = (path) => parseReceipt(readFileSync(new URL(path, files), 'utf8'));
const { chain } = read('good/paid.json').statement;

for (const reason of readdirSync(files)) {
  for (const name of readdirSync(new URL(reason, files))) {
    test(`the receipt ${reason}/${name}`, () => {
      const check = () => verifyReceipt(parseReceipt(formatReceipt(read(`${reason}/${name}`))), chain);
      if (reason === 'good') assert.equal(check().chain, chain);
      else assert.throws(check, { name: 'BadReceipt', reason });
    });
  }
}

test("a verifier's own roster refuses replaced keys", () => {
  const { roster } = read('replaced/roster-knows-a-successor.json');
  assert.throws(() => verifyReceipt(read('good/paid.json'), chain, roster), { reason: 'replaced' });
});
