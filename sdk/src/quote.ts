// A provider's quote, and its bytes. chain/quote.go is the original.

import * as ed25519 from '@noble/ed25519';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';

import { parseAddress } from './address.js';
import { asSum, unitsOf, type Sum } from './asset.js';
import { hash, uint } from './bytes.js';
import type { Quote } from './gen/provider_pb.js';
import './key.js'; // It gives the signatures their hash.

/** How many quotes a withdrawal may carry. */
export const MAX_QUOTES = 4;

/** What the provider pays, in the quote's own asset. */
export const priceOf = (q: Quote): bigint => (q.assetId ? q.priceUnits : q.price);

const terms = (q: Quote) =>
  concatBytes(
    parseAddress(q.provider),
    uint(4, BigInt(q.seller)),
    uint(8, priceOf(q)),
    uint(8, q.height),
    hash(q.block),
    uint(8, q.expiry),
    uint(8, q.assetId ? q.coverUnits : q.cover),
    uint(8, q.assetId ? q.floorUnits : q.floor),
  );

export const encodeQuote = (q: Quote) => concatBytes(terms(q), q.signature);

/** Says whether a quote is its provider's, for a withdrawal of these cents or this sum on this chain. One false quote has a withdrawal refused whole. */
export function verifyQuote(q: Quote, chain: string, sold: bigint | Sum): boolean {
  try {
    const sum = asSum(sold);
    if ((q.assetId || undefined) !== sum.asset?.toLowerCase()) return false;
    const subject = sum.asset
      ? [utf8ToBytes('kestrel asset quote\0'), hash(chain), hash(sum.asset)]
      : [utf8ToBytes('kestrel quote\0'), hash(chain)];
    const signed = concatBytes(...subject, uint(8, unitsOf(sum)), terms(q));
    return ed25519.verify(q.signature, signed, parseAddress(q.provider));
  } catch {
    return false; // A field is malformed.
  }
}
