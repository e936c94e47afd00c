// A tip is signed, so a higher bid is another move with another id, and the ledger would apply both.
// A move is therefore signed again only once the last copy has expired unsaved. To make that quick, a
// bid that could still be raised expires within seconds. The Go client's test vectors hold this file
// to the choices of client/bid.go.

import type { Account, Constants, RatesResponse } from './gen/ledger_pb.js';
import type { Move } from './move.js';

/** The most that a client tips for one move, in cents, unless it is told otherwise. */
export const DEFAULT_MAX_TIP = 100n;

// A bid that could still be raised lasts this many blocks after the next, and at least this long.
// While blocks have room it is seldom outbid, so it lasts longer, and outlives a change of leader.
const BRIEF_BLOCKS = 2n;
const BRIEF_NS = 4_000_000_000n;
const CALM_NS = 30_000_000_000n;

const UNIT_STEPS = 1n << 20n; // of a call's allowance, for one fee
const EPOCH_OVERHEAD = 256n; // the steps of an epoch that no message can have

/** A tip, and for how many blocks after the next it holds. */
export interface Bid {
  tip: bigint;
  blocks: bigint;
}

/** What a bid depends on. The sender is left out if it has no account. */
export interface Market {
  constants: Constants;
  rates: RatesResponse;
  sender?: Account;
}

/**
 * Bids the going rate, as far as `maxTip` and the sender's ledger balance allow. A withdrawal that cannot
 * meet the rate goes as the account's free one, if it has one. `expired` counts the copies that expired unsaved.
 */
export function chooseBid({ constants: c, rates, sender }: Market, move: Move, maxTip: bigint, expired = 0): Bid {
  const call = move.kind === 'call';
  const rate = call ? rates.callUnit : rates.slot;
  const units = call ? max(1n, (move.allowance + UNIT_STEPS - 1n) / UNIT_STEPS) : 1n;
  const untilReleased = call ? move.allowance / max(stepsPerBlock(c), 1n) : 0n;
  const blocks = untilReleased + max(BRIEF_BLOCKS, (rate === 0n ? CALM_NS : BRIEF_NS) / max(c.blockTimeNs, 1n));
  const longest = c.moveLifetime / 2n;

  const most = min(maxTip, max((sender?.balance ?? 0n) - mostCost(c, move, units), 0n));
  if (rate * units > most) return { tip: move.kind === 'withdraw' && sender?.freeWithdrawal ? 0n : most, blocks: longest };
  if (most === 0n) return { tip: 0n, blocks: longest }; // it will never be raised, so it may as well keep its place

  // A copy expires because others raised their bids, or because this client is slow.
  // So each one after the second bids twice as much, and lasts twice as long.
  const doublings = BigInt(Math.min(Math.max(expired - 1, 0), 16));
  return { tip: min((rate * units) << doublings, most), blocks: min(blocks << doublings, longest) };
}

// mostCost is the most that a move takes from its sender's ledger balance, besides its tip.
function mostCost(c: Constants, move: Move, units: bigint): bigint {
  const fee = c.moveFee * units;
  if (move.kind === 'pay') return move.amount + fee + c.accountFee;
  return move.kind === 'deposit' || move.kind === 'stake' ? move.amount + fee : fee;
}

// Of every 64 leaves of a history, 63 are steps.
const stepsPerBlock = (c: Constants) => ((63n << BigInt(c.traceBits - 6)) - EPOCH_OVERHEAD) / c.epochBlocks;
const min = (a: bigint, b: bigint) => (a < b ? a : b);
const max = (a: bigint, b: bigint) => (a > b ? a : b);
