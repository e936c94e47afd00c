// What a move would cost and do, and why it should not be signed. Nothing here calls the network or touches the page.

import { chooseTip, formatDollars as dollars, limitAccountFee } from '../src/index.js';
import type { Account, BalanceResponse, Constants, Epoch, Game, RatesResponse, StatusResponse } from '../src/index.js';
import { sameMove, type Entry, type Payment } from './store.js';
import { duration } from './words.js';

/** What the page last heard from the ledger. */
export interface Standing {
  status: StatusResponse;
  constants: Constants;
  rates: RatesResponse;
  open: Epoch;
  game?: Game;
  account?: Account;
}

/** All that a preview depends on, besides the move. */
export interface Known {
  standing: Standing;
  inKestrel?: BalanceResponse;
  recipientExists: boolean;
  entries: Entry[];
  maxTip: bigint;
}

export interface Preview {
  /** From the ledger balance. */
  fee: bigint;
  tip: bigint;
  /** Why the ledger would refuse the move. */
  problem?: string;
  /** The user must agree to these. They do not forbid, since no watcher's word should keep anyone from their money. */
  warnings: string[];
  notes: string[];
}

/** A fast withdrawal's fee and tip come out of its price, so it takes nothing from the ledger balance. */
export function preview(move: Payment, known: Known, fast = false): Preview {
  if (fast) return { fee: 0n, tip: 0n, problem: problem(move, known, 0n), warnings: warnings(move, known), notes: [] };
  const { status, constants, rates, account } = known.standing;
  const opens = move.kind === 'pay' && !known.recipientExists;
  const accountFee = opens ? status.accountPrice : 0n;
  const tip = chooseTip({ constants, rates, sender: account, accountFee }, limitAccountFee(move, status.accountPrice), known.maxTip);
  const free = move.kind === 'withdraw' && tip === 0n && account?.freeWithdrawal;
  const fee = free ? 0n : constants.moveFee + accountFee;
  const notes = [
    opens && `Nobody has paid this address before, so the fee includes ${dollars(status.accountPrice)} to open its account.`,
    opens && status.accountPrice > constants.accountFee && 'That price rises with each new account. You will pay at most a quarter more.',
    tip > 0n && `Blocks are crowded. If others outbid it, the tip may rise as far as your limit of ${dollars(known.maxTip)}.`,
    tip < rates.slot &&
      `Blocks are crowded, and the going tip of ${dollars(rates.slot)} is more than your limit or your ledger balance allows. ` +
        'The move may wait long for its turn. This page keeps trying while it is open.',
  ];
  return { fee, tip, problem: problem(move, known, fee + tip), warnings: warnings(move, known), notes: notes.filter(isText) };
}

const isText = (text: unknown) => typeof text === 'string';
const fromKestrel = (move: Payment) => move.kind === 'withdraw' || move.kind === 'transfer';

function problem(move: Payment, { standing: { account }, recipientExists }: Known, charges: bigint): string | undefined {
  if (!account) return 'You have no account yet. It opens when somebody pays your address.';
  if (move.amount === 0n) return 'The amount must be at least $0.01.';
  if (!recipientExists && move.kind !== 'pay') return 'That address has no account yet. Open one for it with a payment, under Pay.';
  const cost = charges + (fromKestrel(move) ? 0n : move.amount);
  if (cost <= account.balance) return undefined;
  const lack = `takes ${dollars(cost)} from your ledger balance, which is ${dollars(account.balance)}.`;
  return move.kind === 'withdraw'
    ? `You have used this epoch’s free withdrawal, and another ${lack} The next epoch brings a new one.`
    : `With its fee, this ${lack}`;
}

function warnings(move: Payment, { inKestrel, entries }: Known): string[] {
  const sending = entries.filter((e) => e.order.sender === e.owner && e.state === 'sending').map((e) => e.order.move);
  const leaving = sending.filter(fromKestrel).reduce((sum, m) => sum + m.amount, 0n);
  const held = inKestrel?.unconfirmed?.balance ?? inKestrel?.balance;
  return [
    fromKestrel(move) &&
      held !== undefined &&
      move.amount + leaving > held &&
      `This is an overdraft. You hold ${dollars(held)} in Kestrel${inKestrel?.unconfirmed ? '' : ' as of the last confirmed epoch'}` +
        `${leaving > 0n ? `, of which ${dollars(leaving)} is already being sent` : ''}, so Kestrel would reject it and no money would move.`,
    sending.some((m) => sameMove(m, move)) &&
      'You have signed the same move already, and it could still be made. Signing another could pay twice.',
  ].filter(isText);
}

/** Says how long a free withdrawal would take from now, reckoned as the replicas do for one that is saved. */
export function usualWait({ status: { height, disputeBound }, constants: c, open, game }: Standing): { expected: string; latest: string } {
  const max = (...values: bigint[]) => values.reduce((a, b) => (a > b ? a : b));
  const promised = c.window + disputeBound;
  const untilDue = max(open.opened + c.epochBlocks - 1n - height, 1n);
  // An epoch stays open until the one before it, which closed as it opened, is confirmed.
  const untilConfirmed = game ? c.window - max(0n, ...game.claims.map((claim) => claim.total)) : 0n;
  const untilPromised = game ? open.opened + promised - height : 0n;
  return {
    expected: duration(max(untilDue, untilConfirmed) + c.window + 2n, c),
    latest: duration(max(untilDue, untilPromised) + promised, c),
  };
}
