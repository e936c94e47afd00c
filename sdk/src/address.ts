// An address is a public key as people see it: the prefix, then in bech32m (BIP 350) a version
// and the key. The checksum matters, because a payment to a mistyped key opens an account that nobody owns.

import { bech32m } from '@scure/base';

const PREFIX = 'kes';
const VERSION = 0;
const LENGTH = 63;

/** A payment to this address tops up the escrow. It is credited to nobody, and is never refunded. */
export const ESCROW = 'kes1qym5ftr7zkgnmq3wr7jyl9muc7r2altq960rrxwd38qpgsm2nlszs3dp9ug';

/** Writes a public key of 32 bytes as an address. */
export function formatAddress(key: Uint8Array): string {
  if (key.length !== 32) throw new Error(`a public key has 32 bytes, not ${key.length}`);
  return bech32m.encode(PREFIX, [VERSION, ...bech32m.toWords(key)]);
}

/** Reads an address, in lower case or in capitals. It never suggests a correction, since a guess could be someone else's. */
export function parseAddress(text: string): Uint8Array {
  const key = parsed.get(text) ?? decode(text);
  if (parsed.size === KEPT_ADDRESSES) parsed.clear();
  parsed.set(text, key);
  return key.slice();
}

/** Each order of a payout reads its sender and its recipient many times over. */
const parsed = new Map<string, Uint8Array>();
const KEPT_ADDRESSES = 1000;

function decode(text: string): Uint8Array {
  if (text.length !== LENGTH) {
    throw new Error(`not an address: one starts with ${PREFIX}1 and has ${LENGTH} characters, but this has ${text.length}`);
  }
  const foreign = () => new Error(`not an address of this bridge, whose addresses start with ${PREFIX}1`);
  if (!text.toLowerCase().startsWith(`${PREFIX}1`)) throw foreign();
  if (/[a-z]/.test(text) && /[A-Z]/.test(text))
    throw new Error('not an address: it mixes capitals and small letters; write it all in small ones');
  const decoded = /^[0-9a-zA-Z]+$/.test(text) && bech32m.decodeUnsafe(text);
  if (!decoded) throw new Error('not an address: its checksum fails, so a character is wrong; copy it again');
  const [version, ...words] = decoded.words;
  if (decoded.prefix !== PREFIX) throw foreign();
  if (version !== VERSION) throw new Error(`not an address that this program knows: it is of version ${version}`);
  const key = bech32m.fromWordsUnsafe(words);
  if (!key) throw new Error('not an address: it has bits to spare after the key');
  return key;
}
