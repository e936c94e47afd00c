// What a move to the kernel takes of a block and of the heap. The Go client's test vectors hold this file to chain/application.go.

import { hexToBytes } from '@noble/hashes/utils.js';

import type { Move } from './move.js';

/** The bytes that one message carries, of a call's data or of an image. */
const PIECE = 24;
const MAX_IMAGE = 64 << 10;
const HEAP_CELLS = (48n << 20n) / 32n - 1n;
/** A cell's price doubles each time that so many are sold. */
const TIER = 1n << 17n;
const LEAST_CELLS = 32n;

const pieces = (bytes: number) => BigInt(Math.ceil(bytes / PIECE));

/** Returns the bytes of an image that is given in hexadecimal, and throws for anything but what `kestrel app build` writes. */
export function parseImage(image: string): Uint8Array {
  if (typeof image !== 'string' || !/^4b415050[0-9a-f]{8,}$/i.test(image))
    throw new RangeError('an image is what kestrel app build writes, in hexadecimal');
  const file = hexToBytes(image);
  if (file.length > MAX_IMAGE) throw new RangeError(`the image has ${file.length} bytes, and may have ${MAX_IMAGE}`);
  if (codeSize(file) === 0 || codeSize(file) > file.length - 8) throw new RangeError('the image has no code, or is cut short');
  return file;
}

const codeSize = (file: Uint8Array) => 8 * new DataView(file.buffer, file.byteOffset).getUint32(4, true);

/** How many of a block's places a move takes. */
export function slotsOf(move: Move): bigint {
  if (move.kind === 'call') {
    const others = ['cells' in move && move.cells, 'payee' in move && move.payee].filter(Boolean);
    return 1n + pieces((move.data?.length ?? 0) / 2) + BigInt(others.length);
  }
  if (move.kind !== 'deploy') return 1n;
  const file = parseImage(move.image);
  return 1n + pieces(codeSize(file)) + pieces(file.length - 8 - codeSize(file));
}

/** How many cells of the heap a move buys. */
export function cellsOf(move: Move): bigint {
  const asked = ('cells' in move && move.cells) || 0n;
  if (move.kind !== 'deploy') return asked;
  const cells = asked + 1n + (BigInt(PIECE) * (slotsOf(move) - 1n) + 31n) / 32n;
  return cells > LEAST_CELLS ? cells : LEAST_CELLS;
}

/** What a move's cells cost in cents, once the status's `cellsSold` are sold. It is 0n if the move buys none, or more than are left. */
export function roomPrice(move: Move, cellsSold: bigint): bigint {
  const priceOfFirst = (cells: bigint) => ((TIER + (cells % TIER)) << (cells / TIER)) - TIER;
  const after = cellsSold + cellsOf(move);
  return after > HEAP_CELLS ? 0n : priceOfFirst(after) - priceOfFirst(cellsSold);
}

/** Gives a move that buys cells, and names no `maxRoomFee`, a quarter more than their present price, which may rise while it waits. */
export function limitRoomFee(move: Move, cellsSold: bigint): Move {
  const price = roomPrice(move, cellsSold);
  return price === 0n || ('maxRoomFee' in move && move.maxRoomFee !== undefined)
    ? move
    : ({ ...move, maxRoomFee: price + price / 4n } as Move);
}
