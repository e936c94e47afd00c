// What a move would cost and do, and why it should not be signed. Nothing here calls the network or touches the page.

import { accountFeeLimit, chooseTip, ESCROW, goingRate, formatDollars as dollars } from '../src/index.js';
import type { Account, BalanceResponse, Constants, RatesResponse, StatusResponse } from '../src/index.js';
import { mostCost } from '../src/bid.js';
import { mayUseFreeWithdrawal, sameMove, THIS_TAB, type Entry, type PageMove, type Payment, type Terms } from './store.js';

/** What the page last heard from the ledger. */
export interface Standing {
  status: StatusResponse;
  constants: Constants;
  rates: RatesResponse;
  account?: Account;
  /** The block as of which the account was read. */
  accountHeight: bigint;
  /** The serials of the entries that no block up to then holds, by the ledger's word. */
  unsaved: Set<number>;
}

/** All that the page knows. */
export interface Facts {
  standing: Standing;
  inKestrel?: BalanceResponse;
  entries: Entry[];
  /** Whether they have accounts, for the recipients of entries that may be sent again. */
  recipients: Map<string, boolean>;
  maxTip: bigint;
  alarmed: boolean;
  /** A watcher's word is needed, and none vouches. */
  unwatched: boolean;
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
      warnings: warnings(move, known, 0n),
      notes: [],
    };
  const { status, constants, rates, account } = known.standing;
  const opens = !known.recipientExists && (move.kind === 'pay' || Boolean(constants.rules));
  const accountFee = opens ? status.accountPrice : 0n;
  const rises = opens && status.accountPrice > constants.accountFee;
  const maxAccountFee = rises || (opens && accountFee === 0n) ? accountFeeLimit(accountFee) : accountFee;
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
        'The move may wait long for its turn. This page keeps trying ' +
        (move.kind === 'withdraw' ? 'while it is open and online.' : 'until its order expires, and then says that it was not made.'),
  ];
  return {
    fee,
    tip,
    terms: { maxTip: tip > 0n ? known.maxTip : 0n, free, moveFee: free ? undefined : constants.moveFee },
    maxAccountFee,
    problem: problem(move, known, fee + tip, opens),
    warnings: warnings(move, known, fee + tip),
    notes: notes.filter(isText),
  };
}

/** Says why no deposit is taken now, if the move is one. */
export function depositBar(kind: PageMove['kind'], { alarmed, unwatched }: Facts): string | undefined {
  if (kind !== 'deposit' || !(alarmed || unwatched)) return undefined;
  const cause = alarmed ? 'an alarm stands' : 'no watcher vouches for the chain';
  return `No deposit is taken while ${cause}, since the money could be lost. The top of this page says why.`;
}

const isText = (text: unknown) => typeof text === 'string';
const fromKestrel = (move: Payment) => move.kind === 'withdraw' || move.kind === 'transfer';

function problem(move: Payment, known: Known, charges: bigint, opens: boolean): string | undefined {
  const [{ recipientExists }, { account, constants }, bar] = [known, known.standing, depositBar(move.kind, known)];
  if (bar) return bar;
  if (move.to === ESCROW)
    return 'That is the escrow’s address. Money that is sent there is credited to nobody, and never comes back. To put money into Kestrel, deposit it to yourself.';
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

/**
 * The account's own moves that a balance as of some block does not count. The page looks up each move that is under way
 * before it takes a new balance, so one that is still `sending` is in no block that the balance counts.
 */
const uncounted = (entries: Entry[], height?: bigint) =>
  entries.filter(
    (e) => e.order.sender === e.owner && (e.state === 'sending' || (e.state === 'saved' && e.height! > (height ?? e.height!))),
  );

const sum = (amounts: bigint[]) => amounts.reduce((a, b) => a + b, 0n);

function leavingKestrel({ entries, inKestrel }: Facts): bigint {
  return sum(
    uncounted(entries, inKestrel?.unconfirmed?.height).map(({ order: { move } }) =>
      move.kind === 'call' ? (move.limit ?? 0n) : fromKestrel(move) ? move.amount : 0n,
    ),
  );
}

/** The most that the moves under way may take from the ledger balance. */
function leavingLedger({ entries, standing: { accountHeight, constants } }: Facts): bigint {
  const charged = uncounted(entries, accountHeight).filter((e) => !e.free && e.least === undefined);
  return sum(charged.map(({ order: { move }, maxTip }) => mostCost(constants, move) + maxTip));
}

/** Gives the largest amount for a kind of move, after its fee and the moves under way. It throws if that is not known. */
export function largestAmount(kind: Payment['kind'], facts: Facts, recipientExists?: boolean): bigint {
  const move = { kind, to: '', amount: 1n };
  let left;
  if (fromKestrel(move)) {
    if (facts.standing.account && !facts.inKestrel?.unconfirmed)
      throw new Error('no watcher says how much you hold in Kestrel now, so type the amount');
    left = (facts.inKestrel?.unconfirmed?.balance ?? 0n) - leavingKestrel(facts);
  } else {
    if (recipientExists === undefined) throw new Error('type the recipient’s address first, since the fee depends on it');
    const { fee, tip } = preview(move, { ...facts, recipientExists });
    left = (facts.standing.account?.balance ?? 0n) - leavingLedger(facts) - fee - tip;
  }
  return left > 0n ? left : 0n;
}

/** For how long an equal move that this tab did not make draws a warning. */
const RECENT_MS = 24 * 3_600_000;

function warnings(move: Payment, known: Known, charges: bigint): string[] {
  const { inKestrel, entries } = known;
  const equal = entries.filter((e) => e.order.sender === e.owner && sameMove(e.order.move, move));
  const leaving = leavingKestrel(known);
  const held = inKestrel?.unconfirmed?.balance ?? inKestrel?.balance;
  const [cost, balance] = [charges + (fromKestrel(move) ? 0n : move.amount), known.standing.account?.balance ?? 0n];
  const spokenFor = leavingLedger(known);
  const elsewhere = equal.filter((e) => e.state === 'saved' && e.tab !== THIS_TAB);
  return [
    cost > 0n &&
      cost + spokenFor > balance &&
      `This takes ${dollars(cost)} from your ledger balance. That is ${dollars(balance)}, but up to ${dollars(spokenFor)} of it ` +
        'is already being sent, so the ledger may refuse one of the moves.',
    fromKestrel(move) &&
      held !== undefined &&
      move.amount + leaving > held &&
      `This is an overdraft. You hold ${dollars(held)} in Kestrel${inKestrel?.unconfirmed ? '' : ' as of the last confirmed epoch'}` +
        `${leaving > 0n ? `, of which ${dollars(leaving)} is already being sent` : ''}, so Kestrel would reject it and no money would move.`,
    equal.some((e) => e.state === 'sending') &&
      'You have signed the same move already, and it could still be made. Signing another could pay twice.',
    elsewhere.some((e) => e.time > performance.timeOrigin)
      ? 'Another tab has made the same move since this one was opened. Signing another would pay twice.'
      : elsewhere.some((e) => e.time > Date.now() - RECENT_MS) &&
        'You have made the same move within the last day, as the history shows. Signing another would pay twice.',
    equal[0]?.state === 'saved' &&
      (equal[0].refusal || equal[0].unsold) &&
      'The last such move was said to have failed, but was made after all. Signing another would pay twice.',
  ].filter(isText);
}
