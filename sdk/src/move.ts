// The users' moves and their one encoding, which docs/api.md describes under "Signing without Go".

import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';

import { parseAddress } from './address.js';
import type { Key } from './key.js';

/** A user's move. `to` is an address, and money is in cents. */
export type Move =
  /** Moves money on the ledger, and opens the recipient's account if it has none. */
  | { kind: 'pay'; to: string; amount: bigint }
  /** Moves ledger money into Kestrel. */
  | { kind: 'deposit'; to: string; amount: bigint }
  /** Moves money within Kestrel. */
  | { kind: 'transfer'; to: string; amount: bigint }
  /** Takes money out of Kestrel. The offer is what the sender will give up to have it paid at once. */
  | { kind: 'withdraw'; to: string; amount: bigint; offer?: bigint }
  /** Moves ledger money into the sender's seat, or back out. */
  | { kind: 'stake' | 'unstake'; amount: bigint }
  /** Runs an application in Kestrel for at most `allowance` steps. */
  | { kind: 'call'; allowance: bigint; argument: bigint; seed: bigint };

/** What is signed along with a move. */
export interface Terms {
  /** The chain's id. */
  chain: string;
  /** The last height at which the move may be applied. */
  expiry: bigint;
  /** Tells apart moves that are otherwise the same. */
  salt: bigint;
  tip: bigint;
}

/** A signed move. It is plain data with no secret in it, which `structuredClone` and IndexedDB can copy. */
export interface Signed extends Terms {
  id: string;
  sender: string;
  move: Move;
  envelope: Uint8Array;
}

const KINDS = { pay: 1n, stake: 2n, unstake: 3n, deposit: 4n, transfer: 5n, withdraw: 6n, call: 7n };

/** Signs a move on the given terms. Most programs want `Client.send`, which chooses them. */
export function sign(key: Key, move: Move, terms: Terms): Signed {
  const chain = hexToBytes(terms.chain);
  if (chain.length !== 32) throw new Error("a chain's id is 64 hexadecimal digits");
  const head = concatBytes(chain, parseAddress(key.address), uint(8, terms.expiry), uint(8, terms.salt));
  const encoded = concatBytes(uint(1, KINDS[move.kind]), ...fields(move));
  const body = concatBytes(head, uint(8, terms.tip), uint(4, 1n), encoded);
  const signature = key.sign(concatBytes(utf8ToBytes('kestrel envelope\0'), sha256(body)));
  const id = bytesToHex(sha256(concatBytes(head, move.kind === 'withdraw' ? encoded.slice(0, 41) : encoded)));
  return { ...terms, id, sender: key.address, move: { ...move }, envelope: concatBytes(body, signature) };
}

function fields(move: Move): Uint8Array[] {
  switch (move.kind) {
    case 'pay':
    case 'deposit':
    case 'transfer':
      return [parseAddress(move.to), uint(8, move.amount)];
    case 'withdraw':
      return [parseAddress(move.to), uint(8, move.amount), uint(8, move.offer ?? 0n)];
    case 'stake':
    case 'unstake':
      return [uint(8, move.amount)];
    case 'call':
      return [uint(4, move.allowance), uint(8, move.argument), uint(8, move.seed)];
  }
}

// uint writes a little-endian integer. DataView would wrap one that does not fit, and so sign another amount.
function uint(size: number, value: bigint): Uint8Array {
  if (typeof value !== 'bigint' || BigInt.asUintN(8 * size, value) !== value) {
    throw new RangeError(`${value} is not a bigint that fits in ${size} bytes without a sign`);
  }
  return Uint8Array.from({ length: size }, (_, i) => Number((value >> BigInt(8 * i)) & 0xffn));
}
