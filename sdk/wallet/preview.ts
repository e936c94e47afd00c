// What a move would cost and do, and why it should not be signed. Nothing here calls the network or touches the page.

import { accountFeeLimit, chooseTip, ESCROW, formatAmount, formatDollars as dollars, goingRate, heldOf, sumOf } from '../src/index.js';
import type { Account, BalanceResponse, Constants, Denomination, RatesResponse, StatusResponse } from '../src/index.js';
import { mostCost, unsoldRates } from '../src/bid.js';
import { repeatWarnings } from './repeats.js';
import { mayUseFreeWithdrawal, sumIn, type Entry, type PageMove, type Payment, type Terms } from './store.js';

/** What the page last heard from the ledger. */
export interface Standing {
  status: StatusResponse;
  constants: Constants;
  rates: RatesResponse;
  /** That of dollars, which pays every fee. */
  account?: Account;
  /** Its accounts of other assets. */
  purses?: Account[];
  /** The block as of which the account was read. */
  accountHeight: bigint;
  /** The serials of the entries that no block up to then holds, by the ledger's word. */
  unsaved: Set<number>;
}

/** All that the page knows. */
export interface Facts {
  standing: Standing;
  /** What the page is about, unless that is dollars. Its balance in Kestrel and its previews are of this. */
  asset?: Denomination;
  inKestrel?: BalanceResponse;
  entries: Entry[];
  /** Whether they have accounts in that asset, for the recipients of entries that may be sent again. */
  recipients: Map<string, boolean>;
  maxTip: bigint;
  alarmed: boolean;
  /** A watcher's word is needed, and none vouches. */
  unwatched: boolean;
  /** The ledger has stopped answering. */
  silent: boolean;
}

/** All that a preview depends on, besides the move. */
export type Known = Facts & {
  recipientExists: boolean;
  /** In another asset, a recipient who has a dollar account needs only one more. Any other needs two. */
  recipientHasDollars?: boolean;
  /** The equal moves that the ledger has, and no entry tells of. */
  madeElsewhere?: object[];
};

/** The user's account in the page's asset. */
export const sourceOf = ({ standing, asset }: Pick<Facts, 'standing' | 'asset'>): Account | undefined =>
  asset ? standing.purses?.find((purse) => purse.asset!.id === asset.id) : standing.account;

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

/** Says why a fast exit's fee cannot be paid, if it cannot. Waiting does not help. */
export function fastFeeLack({ asset, standing: { account, constants } }: Facts): string | undefined {
  if (!asset || !account || account.balance >= constants.moveFee) return undefined;
  return `A fast exit has a fee of ${dollars(constants.moveFee)}, and your ledger balance is ${dollars(account.balance)}. Choose the slower way.`;
}

/** In dollars, the fee and the tip come out of the price, so it takes nothing from the ledger balance. In another asset it bids as a sale does. */
function previewFast(move: Payment, known: Known): Preview {
  const { constants, rates, account } = known.standing;
  const fee = known.asset ? constants.moveFee : 0n;
  const bids = [goingRate(rates, move.kind) + 1n, known.maxTip, (account?.balance ?? 0n) - fee];
  const tip = known.asset ? bids.reduce((least, bid) => (bid < 0n ? 0n : bid < least ? bid : least)) : 0n;
  return {
    fee,
    tip,
    terms: { maxTip: known.maxTip, ...(known.asset && { moveFee: fee }) },
    problem: fastFeeLack(known) || problem(move, known, fee + tip, false),
    warnings: warnings(move, known, fee + tip),
    notes: tip > 0n ? [`If others outbid it, the tip may rise as far as your limit of ${dollars(known.maxTip)}.`] : [],
  };
}

export function preview(move: Payment, known: Known, fast = false): Preview {
  if (fast) return previewFast(move, known);
  const { status, constants, account } = known.standing;
  const rates = unsoldRates(known.standing.rates);
  const opens = !known.recipientExists && (move.kind === 'pay' || Boolean(constants.rules));
  const accounts = known.asset && !known.recipientHasDollars ? 2n : 1n;
  const accountFee = opens ? accounts * status.accountPrice : 0n;
  const freeWithdrawal = Boolean(sourceOf(known)?.freeWithdrawal);
  const rises = opens && status.accountPrice > constants.accountFee;
  const maxAccountFee = rises || (opens && accountFee === 0n) ? accountFeeLimit(status.accountPrice, accounts) : accountFee;
  const tip = chooseTip(
    { constants, rates, sender: account && { ...account, freeWithdrawal }, accountFee },
    { ...move, maxAccountFee },
    known.maxTip,
  );
  const free = move.kind === 'withdraw' && !opens && tip === 0n && freeWithdrawal && !inAsset(known).some(mayUseFreeWithdrawal);
  const fee = free ? 0n : constants.moveFee + accountFee;
  const going = goingRate(rates, move.kind, Boolean(known.asset && accountFee));
  const notes = [
    opens &&
      `Nobody has paid this address ${known.asset ? `in ${known.asset.symbol} ` : ''}before, so the fee includes ${dollars(accountFee)} to open its account.`,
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
export function depositBar(kind: PageMove['kind'], { alarmed, unwatched }: Pick<Facts, 'alarmed' | 'unwatched'>): string | undefined {
  if (kind !== 'deposit' || !(alarmed || unwatched)) return undefined;
  const cause = alarmed ? 'an alarm stands' : 'no watcher vouches for the chain';
  return `No deposit is taken while ${cause}, since the money could be lost. The top of this page says why.`;
}

const inAsset = ({ entries, asset }: Facts) => entries.filter((e) => e.order.move.asset === asset?.id);
const isText = (text: unknown) => typeof text === 'string';
const fromKestrel = (move: Payment) => move.kind === 'withdraw' || move.kind === 'transfer';
const centsFromLedger = (move: Payment) => (fromKestrel(move) ? 0n : (move.amount ?? 0n));

function problem(move: Payment, known: Known, charges: bigint, opens: boolean): string | undefined {
  const [{ recipientExists }, { account, constants }, bar] = [known, known.standing, depositBar(move.kind, known)];
  if (bar) return bar;
  if (move.to === ESCROW)
    return 'That is the escrow’s address. Money that is sent there is credited to nobody, and never comes back. To put money into Kestrel, deposit it to yourself.';
  if (!account) return 'You have no account yet. It opens when somebody pays your address.';
  const [{ asset }, source] = [known, sourceOf(known)];
  if (!source) return `You have no account in ${asset!.symbol} yet. It opens when somebody sends you some.`;
  if (sumIn(move) === 0n) return `The amount must be at least ${formatAmount(1n, asset)}.`;
  if (asset && !fromKestrel(move) && sumIn(move) > source.units)
    return `This takes ${formatAmount(sumIn(move), asset)} from your ledger balance, which is ${formatAmount(source.units, asset)}.`;
  if (!recipientExists && !opens)
    return `That address has no account ${asset ? `in ${asset.symbol} ` : ''}yet. ${constants.rules ? 'Choose the slower way, which opens one.' : 'Open one for it with a payment, under Pay.'}`;
  const cost = charges + centsFromLedger(move);
  if (cost <= account.balance) return undefined;
  const period = constants.closeBlocks ? 'period' : 'epoch';
  const lack = `takes ${dollars(cost)} from your ledger balance, which is ${dollars(account.balance)}.`;
  if (move.kind === 'withdraw' && !opens)
    return `You have used this ${period}’s free withdrawal, and another ${lack} The next ${period} brings a new one.`;
  if (asset) return `Fees are dollars, and this ${lack}`;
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

function leavingKestrel(facts: Facts): bigint {
  const moves = uncounted(inAsset(facts), facts.inKestrel?.unconfirmed?.height).map((e) => e.order.move);
  return sum(moves.filter((move) => move.kind === 'call' || fromKestrel(move)).map(sumIn));
}

/** What the moves under way take from the ledger balance of another asset than dollars. */
function leavingPurse(facts: Facts): bigint {
  const moves = uncounted(inAsset(facts), facts.standing.accountHeight).map((e) => e.order.move);
  return sum(moves.filter((move) => move.kind !== 'call' && !fromKestrel(move)).map(sumIn));
}

/** The most cents that the moves under way may take from the ledger balance. */
function leavingLedger({ entries, standing: { accountHeight, constants } }: Facts): bigint {
  const charged = uncounted(entries, accountHeight).filter((e) => !e.free && (e.least === undefined || e.asset));
  return sum(charged.map(({ order: { move }, maxTip }) => mostCost(constants, move) + maxTip));
}

/** The newest balance in Kestrel that a watcher has given. */
export const newestOf = (inKestrel?: BalanceResponse) => inKestrel && heldOf(inKestrel.unconfirmed ?? inKestrel);

/** Gives the largest amount for a kind of move, after its fee and the moves under way. It throws if that is not known. */
export function largestAmount(kind: Payment['kind'], facts: Facts, recipientExists?: boolean): bigint {
  const move = { kind, to: '', ...sumOf(1n, facts.asset) };
  let left;
  if (fromKestrel(move)) {
    if (sourceOf(facts) && !facts.inKestrel?.unconfirmed)
      throw new Error('no watcher says how much you hold in Kestrel now, so type the amount');
    left = (newestOf(facts.inKestrel) ?? 0n) - leavingKestrel(facts);
  } else if (facts.asset) {
    left = (sourceOf(facts)?.units ?? 0n) - leavingPurse(facts);
  } else {
    if (recipientExists === undefined) throw new Error('type the recipient’s address first, since the fee depends on it');
    const { fee, tip } = preview(move, { ...facts, recipientExists });
    left = (facts.standing.account?.balance ?? 0n) - leavingLedger(facts) - fee - tip;
  }
  return left > 0n ? left : 0n;
}

function warnings(move: Payment, known: Known, charges: bigint): string[] {
  const { inKestrel, entries, asset } = known;
  const shown = (units: bigint) => formatAmount(units, asset);
  const leaving = leavingKestrel(known);
  const held = newestOf(inKestrel);
  const [cost, balance] = [charges + centsFromLedger(move), known.standing.account?.balance ?? 0n];
  const spokenFor = leavingLedger(known);
  return [
    cost > 0n &&
      cost + spokenFor > balance &&
      `This takes ${dollars(cost)} from your ledger balance. That is ${dollars(balance)}, but up to ${dollars(spokenFor)} of it ` +
        'is already being sent, so the ledger may refuse one of the moves.',
    asset &&
      !fromKestrel(move) &&
      sumIn(move) + leavingPurse(known) > (sourceOf(known)?.units ?? 0n) &&
      `${shown(leavingPurse(known))} of your ledger balance is already being sent, so the ledger may refuse one of the moves.`,
    fromKestrel(move) &&
      held !== undefined &&
      sumIn(move) + leaving > held &&
      `This is an overdraft. You hold ${shown(held)} in Kestrel${inKestrel?.unconfirmed ? '' : ' as of the last confirmed epoch'}` +
        `${leaving > 0n ? `, of which ${shown(leaving)} is already being sent` : ''}, so Kestrel would reject it and nothing would arrive.` +
        (charges > 0n ? ` You would still pay ${dollars(charges)} from your ledger balance.` : ''),
    ...repeatWarnings(move, entries, known.madeElsewhere),
  ].filter(isText);
}
