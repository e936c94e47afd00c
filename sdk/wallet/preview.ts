// What a move would cost and do, and why it should not be signed. Nothing here calls the network or touches the page.

import { chooseTip, goingRate, formatDollars as dollars } from '../src/index.js';
import type { Account, BalanceResponse, Constants, RatesResponse, StatusResponse } from '../src/index.js';
import { mayUseFreeWithdrawal, sameMove, type Entry, type Payment, type Terms } from './store.js';

/** What the page last heard from the ledger. */
export interface Standing {
  status: StatusResponse;
  constants: Constants;
  rates: RatesResponse;
  account?: Account;
}

/** All that the page knows. */
export interface Facts {
  standing: Standing;
  inKestrel?: BalanceResponse;
  entries: Entry[];
  maxTip: bigint;
  alarmed: boolean;
  /** The ledger has stopped answering. */
  silent: boolean;
}

/** All that a preview depends on, besides the move. */
export type Known = Facts & { recipientExists: boolean };

export interface Preview {
  /** From the ledger balance. */
  fee: bigint;
  tip: bigint;
  /** What keeps the move from costing more than is shown. */
  terms: Terms;
  maxAccountFee?: bigint;
  /** Why the ledger would refuse the move. */
  problem?: string;
  /** The user must agree to these. They do not forbid, since no watcher's word should keep anyone from their money. */
  warnings: string[];
  notes: string[];
}

/** A fast withdrawal's fee and tip come out of its price, so it takes nothing from the ledger balance. */
export function preview(move: Payment, known: Known, fast = false): Preview {
  if (fast)
    return {
      fee: 0n,
      tip: 0n,
      terms: { maxTip: known.maxTip },
      problem: problem(move, known, 0n, false),
      warnings: warnings(move, known),
      notes: [],
    };
  const { status, constants, rates, account } = known.standing;
  const opens = !known.recipientExists && (move.kind === 'pay' || Boolean(constants.rules));
  const accountFee = opens ? status.accountPrice : 0n;
  const rises = opens && status.accountPrice > constants.accountFee;
  const maxAccountFee = rises ? accountFee + accountFee / 4n : accountFee;
  const tip = chooseTip({ constants, rates, sender: account, accountFee }, { ...move, maxAccountFee }, known.maxTip);
  const free =
    move.kind === 'withdraw' && !opens && tip === 0n && Boolean(account?.freeWithdrawal) && !known.entries.some(mayUseFreeWithdrawal);
  const fee = free ? 0n : constants.moveFee + accountFee;
  const going = goingRate(rates, move.kind);
  const notes = [
    opens && `Nobody has paid this address before, so the fee includes ${dollars(status.accountPrice)} to open its account.`,
    rises && 'That price rises with each new account. You will pay at most a quarter more.',
    tip > 0n && `Blocks are crowded. If others outbid it, the tip may rise as far as your limit of ${dollars(known.maxTip)}.`,
    tip < going &&
      `Blocks are crowded, and the going tip of ${dollars(going)} is more than your limit or your ledger balance allows. ` +
        'The move may wait long for its turn. This page keeps trying while it is open.',
  ];
  return {
    fee,
    tip,
    terms: { maxTip: tip > 0n ? known.maxTip : 0n, free },
    maxAccountFee,
    problem: problem(move, known, fee + tip, opens),
    warnings: warnings(move, known),
    notes: notes.filter(isText),
  };
}

export const NO_DEPOSITS = 'No deposit is taken while an alarm stands, since the money could be lost. The top of this page says why.';

const isText = (text: unknown) => typeof text === 'string';
const fromKestrel = (move: Payment) => move.kind === 'withdraw' || move.kind === 'transfer';

function problem(
  move: Payment,
  { standing: { account, constants }, recipientExists, alarmed }: Known,
  charges: bigint,
  opens: boolean,
): string | undefined {
  if (alarmed && move.kind === 'deposit') return NO_DEPOSITS;
  if (!account) return 'You have no account yet. It opens when somebody pays your address.';
  if (move.amount === 0n) return 'The amount must be at least $0.01.';
  if (!recipientExists && !opens)
    return `That address has no account yet. ${constants.rules ? 'Choose the slower way, which opens one.' : 'Open one for it with a payment, under Pay.'}`;
  const cost = charges + (fromKestrel(move) ? 0n : move.amount);
  if (cost <= account.balance) return undefined;
  const period = constants.closeBlocks ? 'period' : 'epoch';
  const lack = `takes ${dollars(cost)} from your ledger balance, which is ${dollars(account.balance)}.`;
  if (move.kind === 'withdraw' && !opens)
    return `You have used this ${period}’s free withdrawal, and another ${lack} The next ${period} brings a new one.`;
  return `With its fee, this ${lack}${fromKestrel(move) ? ' First withdraw that much to yourself.' : ''}`;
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
