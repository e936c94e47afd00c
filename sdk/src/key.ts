import * as ed25519 from '@noble/ed25519';
import { sha512 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from '@noble/hashes/utils.js';

import { formatAddress, parseAddress } from './address.js';

// A browser gives its own hashes only to pages that came by TLS or from the same machine.
ed25519.hashes.sha512 = sha512;

/** Says whether anyone can sign for an address, though nobody holds its secret. The ledger opens no account for such a key. */
export function hasSmallOrder(address: string): boolean {
  const key = parseAddress(address);
  try {
    return ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    return false; // It is no point of the curve.
  }
}

/** Whatever signs for an account. The key itself may stay in a hardware module, or on another machine. */
export interface Signer {
  readonly address: string;
  /** Signs bytes with plain Ed25519. It is called once for each bid, and may take its time. */
  sign(message: Uint8Array): Promise<Uint8Array>;
}

/** Says whether an address's key made a signature. */
export function verify(signature: Uint8Array, message: Uint8Array, address: string): boolean {
  return signature.length === 64 && ed25519.verify(signature, message, parseAddress(address));
}

/** It is what signing needs of Node's own module. */
interface NodeCrypto {
  createPrivateKey(from: { key: Uint8Array; format: 'der'; type: 'pkcs8' }): object;
  sign(algorithm: null, message: Uint8Array, key: object): Uint8Array;
}

const PKCS8_BEFORE_SEED = hexToBytes('302e020100300506032b657004220420');

/** Node makes the same signatures in a tenth of the time, which a payout needs. */
function signerOf(seed: Uint8Array): (message: Uint8Array) => Uint8Array {
  const node = (globalThis as { process?: { getBuiltinModule?(name: string): NodeCrypto } }).process?.getBuiltinModule?.('node:crypto');
  if (!node) return (message) => ed25519.sign(message, seed);
  const key = node.createPrivateKey({ key: concatBytes(PKCS8_BEFORE_SEED, seed), format: 'der', type: 'pkcs8' });
  return (message) => new Uint8Array(node.sign(null, message, key));
}

/** An account's secret key, in memory. Logging it, or turning it into JSON, shows only its address. */
export class Key implements Signer {
  readonly address: string;
  readonly #seed: Uint8Array;
  #sign?: (message: Uint8Array) => Uint8Array;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.address = formatAddress(ed25519.getPublicKey(seed));
  }

  /** Draws a new key. It has no account until somebody pays it. */
  static generate(): Key {
    return new Key(randomBytes(32));
  }

  /** Reads the text of a key file, as `kestrel key new` and `export` write it. */
  static import(text: string): Key {
    const digits = text.trim();
    if (!/^[0-9a-fA-F]{64}$/.test(digits)) throw new Error('that is not a secret key, which is 64 hexadecimal digits');
    return new Key(hexToBytes(digits));
  }

  /** Gives the text of a key file. Whoever reads it can spend the account's money. */
  export(): string {
    return `${bytesToHex(this.#seed)}\n`;
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    return (this.#sign ??= signerOf(this.#seed))(message);
  }
}
