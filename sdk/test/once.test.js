// The decision to pay once. The Go client passes the same table.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { decide } from '../dist/once.js';
import { table } from './fake.js';

for (const { case: title, facts, decision } of table('client/testdata/once.json').clients)
  test(`decides for ${title}`, () => assert.deepEqual(decide(facts), decision));
