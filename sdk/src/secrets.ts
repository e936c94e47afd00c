// Keeping a sender's secret key out of what is sent. Its text is also a valid tag, and a valid id of an application or an asset.

import { Key, type Signer } from './key.js';

const DIGITS = /[0-9a-f]{64}/gi;
const HALF = 32;

/** Deriving an address is slow, and each row of a payout names the same asset. */
let lastHarmless = '';

/** Says whether a text has the secret key of an address in it. The key itself may be on another machine. */
export function holdsSecretOf(address: string, text: string): boolean {
  if (`${address} ${text}` === lastHarmless) return false;
  const runs = text.match(DIGITS) ?? [];
  if (runs.some((digits) => Key.import(digits).address === address.toLowerCase())) return true;
  if (runs.length > 0) lastHarmless = `${address} ${text}`;
  return false;
}

/** Says whether a text has so many of a key's digits in a row. What is missing from a key that is cut short or mistyped can be guessed. */
export function holdsPiece(text: string, digits: string, length: number): boolean {
  return text.length >= length && [...digits.slice(length - 1)].some((_, at) => text.includes(digits.slice(at, at + length)));
}

/**
 * Throws if a field of a move is its sender's secret key. A call's data may have the key's bytes, or its text.
 * If the sender is a Key, half of that anywhere in a field is enough.
 */
export function checkNoSecret(sender: string | Signer, move: object) {
  const address = typeof sender === 'string' ? sender : sender.address;
  const digits = sender instanceof Key ? sender.export().trim() : '';
  const { tag, app, asset, payeeAsset, data } = move as Record<string, unknown>;
  const dataAsText = typeof data === 'string' && data.replace(/[0-9a-f]{2}/gi, (byte) => String.fromCharCode(parseInt(byte, 16)));
  const fields = [...Object.entries({ tag, app, asset, payeeAsset, data }), ['data', dataAsText]];
  for (const [name, text] of fields) {
    if (typeof text === 'string' && (holdsPiece(text.toLowerCase(), digits, HALF) || holdsSecretOf(address, text)))
      throw new RangeError(`that ${name} is your secret key, and anyone who read it could take your money`);
  }
}
