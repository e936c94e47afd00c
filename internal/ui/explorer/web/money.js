// Showing the API's sums. A field of cents never holds another asset, which has `asset`, and a field that ends in "units".

import { formatAmount } from './amount.js';

export const amountIn = (asset, units) => formatAmount(BigInt(units), asset ?? undefined);
export const dollars = cents => amountIn(undefined, cents);

// unitsOf and sumOf take a move, a withdrawal or a payout. Given the name of a field of cents, they take an event, a sale or a call's limit.
export const unitsOf = (of, field) => BigInt((of.asset ? of[field ? `${field}_units` : 'units'] : of[field ?? 'amount']) ?? 0);
export const sumOf = (of, field) => amountIn(of.asset, unitsOf(of, field));

// heldOf takes an account, or a balance that a watcher gave. One of its two fields is 0.
export const heldOf = of => BigInt(of.balance) + BigInt(of.units);

export const plainKind = move => move.kind.replace(/^asset_/, '');
