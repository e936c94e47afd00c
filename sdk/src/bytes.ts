// The fields of what is signed.

import { hexToBytes } from '@noble/hashes/utils.js';

/** Writes a little-endian integer. DataView would wrap one that does not fit, and so sign another amount. */
export function uint(size: number, value: bigint): Uint8Array {
  if (typeof value !== 'bigint' || BigInt.asUintN(8 * size, value) !== value) {
    throw new RangeError(`${value} is not a bigint that fits in ${size} bytes without a sign`);
  }
  const bytes = new Uint8Array(size);
  for (let i = 0; value > 0n; value >>= 8n) bytes[i++] = Number(value & 0xffn);
  return bytes;
}

/** Writes a hash, or a chain's id. */
export const hash = (digits: string): Uint8Array => hexToBytes(hashText(digits));

/** Checks a hash or a chain's id, and returns it in small letters, as the ledger writes it. */
export function hashText(digits: string): string {
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error('a hash, or the id of a chain, is 64 hexadecimal digits');
  return digits.toLowerCase();
}
