// A provider's quote, and its bytes. chain/quote.go is the original.

import * as ed25519 from '@noble/ed25519';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';

import { parseAddress } from './address.js';
import { hash, uint } from './bytes.js';
import type { Quote } from './gen/provider_pb.js';
import './key.js'; // It gives the signatures their hash.

/** How many quotes a withdrawal may carry. */
export const MAX_QUOTES = 4;

const terms = (q: Quote) =>
  concatBytes(
    parseAddress(q.provider),
    uint(4, BigInt(q.seller)),
    uint(8, q.price),
    uint(8, q.height),
    hash(q.block),
    uint(8, q.expiry),
    uint(8, q.cover),
    uint(8, q.floor),
  );

export const encodeQuote = (q: Quote) => concatBytes(terms(q), q.signature);

/** Says whether a quote is its provider's, for a withdrawal of this amount on this chain. One false quote has a withdrawal refused whole. */
export function verifyQuote(q: Quote, chain: string, amount: bigint): boolean {
  try {
    const signed = concatBytes(utf8ToBytes('kestrel quote\0'), hash(chain), uint(8, amount), terms(q));
    return ed25519.verify(q.signature, signed, parseAddress(q.provider));
  } catch {
    return false; // A field is malformed.
  }
}
