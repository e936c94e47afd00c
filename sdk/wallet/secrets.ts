// Telling a secret key from an id before it leaves the browser. Both are 64 hexadecimal digits. The explorer uses this file too.

import { Key } from '../src/key.js';
import { holdsPiece } from '../src/secrets.js';

export { storedSecret } from './store.js';

/** So many digits in a row are never shared with a key by chance. */
const PIECE = 16;

/** Drops the spaces, quotation marks and unseen characters that come with a paste. */
const bare = (text: string) =>
  text
    .normalize('NFKC')
    .toLowerCase()
    .replace(/[^0-9a-z]/g, '');

/** Says whether a text has a piece of a key in it. */
export const reveals = (text: string, secret: string) => holdsPiece(bare(text), bare(secret), PIECE);

/** Says whether a text could be half of some key, or more. */
export const mayBeKey = (text: string) => /[0-9a-f]{32}/.test(bare(text));

/** Gives the address that a text would have as a secret key. The ledger can be asked about that, and learns no secret. */
export const addressAsKey = (text: string) => (/^[0-9a-f]{64}$/i.test(text) ? Key.import(text).address : undefined);

/** Anyone can open the account of a public id, so only the user knows which it is. */
export const keyWarning = (address: string) =>
  `Those digits are the secret key of the account ${address}, and whoever sees them can take its money.`;
