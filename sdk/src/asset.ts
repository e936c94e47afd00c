// A field that holds cents never holds anything else, in a move or in an answer. Another asset has `asset` beside fields that end in
// "units". This file chooses between the two, as api/asset.go does.

import { Code, ConnectError } from '@connectrpc/connect';

import { assetId, type Denominated } from './amount.js';
import type { Event, Sale } from './schema.js';

/** The money of a move: so many cents, or so many units of the asset with an id. */
export type Sum = { amount: bigint; asset?: undefined; units?: undefined } | { amount?: undefined; asset: string; units: bigint };

/** Gives the fields of a move for some units of an asset, or of dollars: `{ kind: 'pay', to, ...sumOf(units, euros) }`. */
export const sumOf = (units: bigint, asset: Pick<Denominated, 'id'> | undefined): Sum =>
  assetId(asset) ? { asset: asset!.id, units } : { amount: units };

/** Takes anything but an object for cents. */
export const asSum = (sum: bigint | Sum): Sum => (typeof sum === 'object' && sum ? sum : { amount: sum });

/** Gives what the recipient of a sold withdrawal got, in its own asset. */
export const arrivedOf = (sale: Sale): bigint => (sale.asset ? sale.arrivedUnits : sale.arrived);

/** Gives the money of a move, a withdrawal or a payout, in its own asset. */
export const unitsOf = (of: { asset?: unknown; amount?: bigint; units?: bigint }): bigint => (of.asset ? of.units : of.amount) ?? 0n;

/** Gives the balance of an account, or one that a watcher gave, in the account's own asset. */
export const heldOf = (of: { balance: bigint; units?: bigint }): bigint => of.balance + (of.units ?? 0n);

type Flow = Pick<Event, 'asset' | 'received' | 'sent' | 'receivedUnits' | 'sentUnits'>;

/** Gives what an event, or a payment of a dry run, gave the account, in its own asset. */
export const receivedOf = (e: Flow): bigint => (e.asset ? e.receivedUnits : e.received);

/** Is `receivedOf` for what was taken. */
export const sentOf = (e: Flow): bigint => (e.asset ? e.sentUnits : e.sent);

/** Gives the fields of an event for what it moved of an asset. */
export const flowOf = (asset: Event['asset'], received: bigint, sent: bigint) =>
  asset ? { receivedUnits: received, sentUnits: sent } : { received, sent };

/** Gives a saved move's kind or a receipt's fact, whatever its asset. For any but dollars, those start with `asset_`. */
export const plainKind = (kind = ''): string => kind.replace(/^asset_/, '');

/** Says whether a name, which is a symbol or an id, is that of an asset. No name and no asset are both dollars. */
export const isNamed = (asset: Denominated | undefined, name = ''): boolean =>
  (asset?.id ? [asset.id, asset.symbol.toLowerCase()] : ['', 'usd', '0'.repeat(64)]).includes(name.toLowerCase());

/** Throws for the answer of a node that has ignored the asset of a request, and so has answered in dollars. */
export function checkAsset(request: { asset?: string }, answer: { asset?: Denominated }) {
  if (!isNamed(answer.asset, request.asset))
    throw new ConnectError('the answer is in another asset than was asked for; the node may be too old to know assets', Code.Unimplemented);
}
