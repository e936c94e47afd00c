// The decision to pay once. The Go client passes the same table.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { decide } from '../dist/once.js';
import { table } from './fake.js';

const { clients, command } = table('client/testdata/once.json');

for (const { case: title, facts, decision } of clients) test(`decides for ${title}`, () => assert.deepEqual(decide(facts), decision));

test('leaves to the command only the cases that have a fact of its own', () => {
  const isCommands = ({ saved = [], kept = 'due', goal, lastTry, oldAmount, anew }) =>
    goal || lastTry || oldAmount || anew || kept !== 'due' || saved.some(({ fate, maker }) => fate !== 'stands' || maker);
  assert.deepEqual(
    command.filter(({ facts }) => !isCommands(facts)),
    [],
  );
});
