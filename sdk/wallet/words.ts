// Putting times, addresses and errors into words.

import { ConnectError } from '@connectrpc/connect';

import type { Constants } from '../src/index.js';

export const NOUNS = { pay: 'Payment', deposit: 'Deposit', transfer: 'Transfer', withdraw: 'Withdrawal' };

export const blockMs = (c: Constants) => Number(c.blockTimeNs / 1_000_000n);

/** Says how long some blocks take, such as "4 minutes". */
export function duration(blocks: bigint, c: Constants): string {
  const seconds = Math.max(1, Math.round((Number(blocks) * blockMs(c)) / 1000));
  if (seconds < 100) return seconds === 1 ? 'a second' : `${seconds} seconds`;
  return seconds < 100 * 60 ? `${Math.round(seconds / 60)} minutes` : `${(seconds / 3600).toFixed(1)} hours`;
}

/** The page that is about an asset, or about dollars. */
export const addressFor = (symbol?: string) => (symbol ? `wallet?asset=${encodeURIComponent(symbol)}` : 'wallet');

export const short = (address: string) => `${address.slice(0, 10)}…${address.slice(-6)}`;

export function sentence(error: unknown): string {
  const text = error instanceof ConnectError ? error.rawMessage : error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith('.') ? '' : '.');
}

/** How long the ledger may be silent before the user is told. */
export const SILENCE_MS = 6000;

export const silence = (turnedAway?: Error) =>
  `The ledger does not answer, so this page may be out of date. It keeps trying, and pays nothing twice. ${turnedAway ? sentence(turnedAway) : ''}`;
