// Paying many named withdrawals, each once. client/payout.go is the original.

import { checkBigints, checkKeys, checkOptions } from './arguments.js';
import { unitsOf, type Sum } from './asset.js';
import { MAX_BATCH } from './batch.js';
import { chooseTip, DEFAULT_MAX_TIP, goingRate, payerOf, rebidMs, unsoldRates } from './bid.js';
import type { Client } from './client.js';
import { pause, Undecided, type CallOptions } from './failover.js';
import type { Move as SavedMove, Receipt, StatusResponse } from './schema.js';
import { undoneTo } from './history.js';
import { hasSmallOrder, type Signer } from './key.js';
import { Order, parseTag, type Move, type Signed } from './move.js';
import { findPayments, isPlainName, referencesOf } from './names.js';
import { decide } from './once.js';
import { checkNoSecret } from './secrets.js';

/** They fill a default chain's block. */
const MOST_BATCHES = 96;
const MOST_SIGNATURES_AT_ONCE = 32;
/** After this part of an order's lifetime, the rows that are signed are sent without the others. */
const SIGNING_SHARE = 8;
const LOOKUPS_AT_ONCE = 4;

/** The tips of a payout's rows. One that opens a purse has another rate to meet than the rest. */
interface Bid {
  usual: bigint;
  opening: bigint;
}

const NO_TIPS: Bid = { usual: 0n, opening: 0n };

/** A withdrawal that has a name, as for `sendOnce`. All the rows of one call must be of the same asset. */
export type PayoutRow = Sum & NamedRow;

interface NamedRow {
  reference: string;
  /** The height at which the row was first tried, if that is known. It is `forgotten` if the ledger's memory is shorter. */
  since?: bigint;
  /** The status's cursor at that height, which tells whether a restore has undone it. */
  cursor?: string;
  to: string;
  tag?: string;
  /** The most to pay for opening the recipient's account. Without it, the recipient must have one. */
  maxAccountFee?: bigint;
}

/** What has become of a row. It is empty if the row is still to be paid. */
export interface PayoutResult {
  saved?: { id: string; height: bigint };
  /** A name from chain/reason.go, such as `reference_taken` for a row that has been changed, or `malformed` for an odd name. */
  refusal?: string;
  /** The ledger no longer knows whether the row was paid, so it is not sent. That is no refusal: go by your own records. */
  forgotten?: true;
  /** What `checkPayout` found under the row's reference. */
  move?: SavedMove;
}

export interface PayoutOptions extends CallOptions {
  /** The most to tip for each row, in cents. */
  maxTip?: bigint;
  /** Is told how many rows have their results, and all the results so far. Those stay true if the call then fails. */
  onProgress?: (done: number, results: PayoutResult[]) => void;
}

/** Gives what each row asks for, and the references of its name. It throws at the first row that no ledger would take. */
function draft(chain: string, sender: string, rows: PayoutRow[], signer?: Signer): { order: Order; references: string[] }[] {
  const seen = new Set<string>();
  return rows.map((row, i) => {
    try {
      const { reference, kind = 'withdraw', to, amount, asset, units, tag, maxAccountFee, since } = row as PayoutRow & { kind?: string };
      checkKeys('a row', row, ['reference', 'kind', 'to', 'amount', 'asset', 'units', 'tag', 'maxAccountFee', 'since', 'cursor']);
      if (kind !== 'withdraw') throw new Error('a payout makes only withdrawals');
      if (tag) checkNoSecret(signer ?? sender, { tag: parseTag(tag) });
      checkBigints({ since });
      if (asset !== rows[0]!.asset) throw new Error('it is of another asset than the first row; pay each asset in a call of its own');
      if (typeof unitsOf(row) !== 'bigint' || unitsOf(row) <= 0n)
        throw new Error(asset ? 'the units must be a bigint, above zero' : 'the amount must be a bigint of cents, above zero');
      const references = referencesOf(sender, reference);
      if (seen.has(references[0]!)) throw new Error(`an earlier row has the reference ${JSON.stringify(reference)} too`);
      seen.add(references[0]!);
      const move = { kind, to, amount, asset, units, tag, maxAccountFee } as Move;
      return { order: new Order({ chain, sender, expiry: 0n, salt: 0n, move }), references };
    } catch (cause) {
      throw new TypeError(`rows[${i}]: ${(cause as Error).message}`, { cause });
    }
  });
}

/** Gives `work` so many of some rows' places at a time. The first failure stops the rest. */
async function inBatches(
  places: number[],
  size: number,
  atOnce: number,
  options: CallOptions,
  work: (places: number[], signal: AbortSignal) => Promise<void>,
) {
  const stop = new AbortController();
  const signal = options.signal ? AbortSignal.any([options.signal, stop.signal]) : stop.signal;
  let next = 0;
  const worker = async () => {
    const own = AbortSignal.any([signal]);
    while (next < places.length) {
      signal.throwIfAborted();
      await work(places.slice(next, (next += size)), own);
    }
  };
  await Promise.all(Array.from({ length: atOnce }, worker)).finally(() => stop.abort());
}

const isOpen = ({ saved, refusal, forgotten }: PayoutResult) => !saved && refusal === undefined && !forgotten;

/** Gives the results that the ledger has already, the height from which each other row may have been paid, and the recipients with no account. */
async function lookUp(
  { ledger }: Client,
  status: StatusResponse,
  rows: PayoutRow[],
  drafts: ReturnType<typeof draft>,
  options: CallOptions,
) {
  const found = { results: rows.map((): PayoutResult => ({})), since: [] as (bigint | undefined)[], unopened: new Set<string>() };
  const remembered = status.height + 1n + status.constants!.moveLifetime / 2n - status.referenceBlocks;
  const restores = new Map<string | bigint, Promise<bigint | undefined>>(); // Most rows share their first try.
  const firstTry = async ({ since = 0n, cursor }: PayoutRow, signal: AbortSignal) => {
    if (!status.cursor) return since;
    if (!restores.has(cursor || since)) restores.set(cursor || since, undoneTo(ledger, since, cursor, { signal }));
    const back = await restores.get(cursor || since);
    return back !== undefined && back < since ? back : since;
  };
  await inBatches([...rows.keys()], MAX_BATCH, LOOKUPS_AT_ONCE, options, async (places, signal) => {
    const { sender } = drafts[0]!.order;
    const keys = places.map((i) => rows[i]!.to.toLowerCase());
    const { unknownKeys, keysWithoutPurse = [] } = await ledger.lookup({ sender, keys, asset: rows[0]!.asset }, { signal });
    for (const key of [...unknownKeys, ...keysWithoutPurse]) found.unopened.add(key);
    const moves = await findPayments(
      ledger,
      sender,
      places.map((i) => drafts[i]!.references),
      { signal },
    );
    for (const [at, i] of places.entries()) {
      const [move, row] = [moves[at], rows[i]!];
      const tried = Boolean(row.since || row.cursor); // A try at height 0 has only its cursor.
      const since = tried && !move ? await firstTry(row, signal) : undefined;
      const { action, why } = decide({
        named: true,
        saved: move && [{ differs: move.intent !== drafts[i]!.order.intent }],
        tried,
        forgotten: since !== undefined && since < remembered,
        oddName: !isPlainName(row.reference),
      });
      if (action === 'send') found.since[i] = since;
      else if (action === 'report') found.results[i] = { saved: { id: move!.id, height: move!.saved!.height }, move };
      else if (why === 'taken') found.results[i] = { refusal: 'reference_taken', move };
      else found.results[i] = why === 'odd' ? { refusal: 'malformed' } : { forgotten: true };
    }
  });
  return found;
}

/** Says of each row whether it is saved or forgotten, has been changed since it was saved, or names a recipient who gets no account. It sends nothing. */
export async function checkPayout(client: Client, sender: string, rows: PayoutRow[], options: CallOptions = {}): Promise<PayoutResult[]> {
  const status = await client.ledger.status({}, options);
  const { results, unopened } = await lookUp(client, status, rows, draft(status.chain, sender, rows), options);
  return results.map((result, i) => {
    const { to, maxAccountFee } = rows[i]!;
    if (!isOpen(result) || !unopened.has(to.toLowerCase())) return result;
    if (hasSmallOrder(to)) return { refusal: 'unsafe_key' };
    return maxAccountFee ? result : { refusal: 'unknown_account' };
  });
}

/**
 * Is `sendOnce` for many withdrawals. Any number of machines may call it with the same rows, at once or in turn, and each row is saved once.
 * A row that is refused does not stop the others, so call `checkPayout` first to pay all or nothing. It does not know Kestrel's
 * balance: a row that this does not cover is saved, and then rejected. After an error, call it again.
 */
export async function payout(client: Client, signer: Signer, rows: PayoutRow[], options: PayoutOptions = {}): Promise<PayoutResult[]> {
  checkOptions(options);
  checkBigints({ maxTip: options.maxTip });
  const status = await client.ledger.status({}, options);
  const constants = status.constants!;
  const drafts = draft(status.chain, signer.address, rows, signer);
  if (rows.length === 0) return [];
  const found = await lookUp(client, status, rows, drafts, options);
  const { move } = drafts[0]!.order;
  const [patience, blockMs] = [rebidMs(constants, move), Number(constants.blockTimeNs / 1_000_000n)];
  const lifetimeMs = Number((constants.moveLifetime / 2n + 1n) * constants.blockTimeNs) / 1e6;
  let [current, done, movedAt] = [NO_TIPS, 0, performance.now()];
  let signedLate = false; // Rows have expired after slow signing, and none has had a result since.

  // The batches fill blocks, and so raise the going rate themselves. The tip therefore starts at nothing, and rises only while none of them gets in.
  async function currentBid(signal?: AbortSignal): Promise<Bid> {
    if (performance.now() - movedAt <= patience) return current;
    movedAt = performance.now();
    const [sender, stated] = await Promise.all([payerOf(client, signer.address, move, { signal }), client.ledger.rates({}, { signal })]);
    const rates = unsoldRates(stated);
    // It matches the best bid that waits, which is a cent below the rate. That bid may be its own, or another machine's for the same rows.
    const raised = (tip: bigint, accountFee: bigint) => {
      const row = { ...move, maxAccountFee: accountFee } as Move;
      const next = chooseTip({ constants, rates, sender, accountFee }, row, options.maxTip ?? DEFAULT_MAX_TIP);
      const matched = next > 1n && next === goingRate(rates, 'withdraw', Boolean(accountFee && rows[0]!.asset)) ? next - 1n : next;
      return matched > tip ? matched : tip;
    };
    const [usual, opening] = [raised(current.usual, 0n), raised(current.opening, status.accountPrice || 1n)];
    if (usual > current.usual || opening > current.opening) current = { usual, opening };
    return current;
  }

  // It gives up on a batch, and returns nothing, once the tip has risen above the batch's.
  async function submit(batch: Signed[], bid: Bid, outer: AbortSignal): Promise<Receipt[] | void> {
    const round = new AbortController();
    const signal = AbortSignal.any([outer, round.signal]);
    const outbidden = async () => {
      do await pause(patience / 3, signal);
      while ((await currentBid(signal)) === bid);
    };
    return Promise.race([client.submitBatch(batch, { signal }), outbidden()]).finally(() => round.abort());
  }

  const results = found.results.map(({ move, ...result }): PayoutResult => result);
  const [orders, expired] = [new Map<number, Order>(), new Set<number>()];
  function orderOf(i: number, now: StatusResponse): Order {
    const [last, { order, references }, since] = [orders.get(i), drafts[i]!, found.since[i]];
    if (last && !expired.delete(i)) return last.seeing(now);
    let fresh = Order.at(now, signer.address, order.move, references[0]);
    if (last) fresh = fresh.retrying(last);
    else if (since !== undefined && since + constants.moveLifetime < fresh.expiry)
      fresh = fresh.retrying({ expiry: since + constants.moveLifetime });
    orders.set(i, fresh);
    return fresh;
  }
  const opensPurse = ({ asset, to }: PayoutRow) => asset && found.unopened.has(to.toLowerCase());
  function settle(i: number, result: PayoutResult) {
    [results[i], done, movedAt, signedLate] = [result, done + 1, performance.now(), false];
    if (result.saved) found.unopened.delete(rows[i]!.to.toLowerCase());
  }

  // Batches are signed in turn, each for a part of an order's lifetime. So the batch may be only of the first rows. After a failure no turn comes.
  let turn = Promise.resolve({ batch: [] as Signed[], tookMs: 0 });
  let signaturesAtOnce = Math.min(Math.ceil(rows.length / MAX_BATCH), MOST_SIGNATURES_AT_ONCE);
  async function sign(open: number[], bid: Bid, signal: AbortSignal): typeof turn {
    let [now, asked] = [await client.ledger.status({}, { signal }), performance.now()];
    return (turn = turn.then(async () => {
      if (performance.now() - asked > Math.min(patience, lifetimeMs / SIGNING_SHARE)) now = await client.ledger.status({}, { signal });
      if (now.constants!.moveFee > constants.moveFee) {
        for (const i of open) if (!orders.has(i) || expired.has(i)) settle(i, { refusal: 'fee_raised' });
        options.onProgress?.(done, results);
        open = open.filter((i) => isOpen(results[i]!));
      }
      const [batch, began] = [[] as Signed[], performance.now()];
      await inBatches([...open.keys()], 1, signaturesAtOnce, { signal }, async ([at]) => {
        if (at === 0 || performance.now() - began <= lifetimeMs / SIGNING_SHARE)
          batch[at!] = await orderOf(open[at!]!, now).sign(signer, opensPurse(rows[open[at!]!]!) ? bid.opening : bid.usual);
      });
      const tookMs = performance.now() - began;
      if (tookMs > lifetimeMs / 2) signaturesAtOnce = 1; // The signer may be making them one after another.
      return { batch, tookMs };
    }));
  }

  // It is for rows that have expired, and throws if their signing took most of their lifetime, for the second time in a row.
  // The first may have been a wait for somebody's PIN.
  function blameSigner(tookMs: number) {
    if (tookMs <= lifetimeMs / 2) return;
    const [took, lifetime] = [tookMs, lifetimeMs].map((ms) => Math.round(ms) / 1000);
    if (signedLate)
      throw new Error(
        `the signer is too slow: it took ${took} s, and an order on this chain must be signed and saved within ${lifetime} s`,
      );
    signedLate = true;
  }

  // The ledger keeps an earlier bid when the money does not cover a later one. So rows that
  // are refused for that go back through their earlier tips, and only a refusal with no tip counts.
  async function send(open: number[], signal: AbortSignal) {
    let [bids, raising] = [[NO_TIPS], true];
    while (open.length > 0) {
      if (raising) bids = [...new Set([...bids, await currentBid(signal)])];
      const [bid, earlier] = [bids.at(-1)!, bids.slice(0, -1)];
      const { batch, tookMs } = await sign(open, bid, signal);
      open = open.filter((i) => isOpen(results[i]!));
      const receipts = await (raising ? submit(batch, bid, signal) : client.submitBatch(batch, { signal })).catch((error: unknown) => {
        if (error instanceof Undecided) return error.receipts;
        throw error;
      });
      if (!receipts) continue;
      const unsigned = open.slice(batch.length);
      const again = open.slice(0, batch.length).filter((i, at) => {
        const receipt = receipts[at];
        if (!receipt) return true;
        const { id, reason, height } = receipt;
        if (reason === 'no_funds' && earlier.length > 0) {
          [bids, raising] = [earlier, false];
          return true;
        }
        if (reason === 'expired') expired.add(i);
        if (reason === 'expired' || reason === 'busy') return true;
        settle(i, height > 0n ? { saved: { id, height } } : reason === 'reference_forgotten' ? { forgotten: true } : { refusal: reason });
        return false;
      });
      if (again.length < batch.length) options.onProgress?.(done, results);
      if (receipts.some((receipt) => receipt?.reason === 'expired')) blameSigner(tookMs);
      if (again.length > 0) await pause(blockMs / 2, signal);
      open = [...again, ...unsigned];
    }
  }

  // Two blocks' worth are on their way, so that every block is full and no call waits for long.
  const size = Math.min(Number(constants.blockMoves), MAX_BATCH);
  const unsettled = () => [...rows.keys()].filter((i) => isOpen(results[i]!));
  done = rows.length - unsettled().length;
  if (done > 0) options.onProgress?.(done, results);
  while (done < rows.length) {
    const ready = readyRows(rows, unsettled(), found.unopened);
    await inBatches(ready, size, Math.min(Math.floor((2 * Number(constants.blockMoves)) / size), MOST_BATCHES), options, send);
  }
  return results;
}

/** The ledger sets an account's price aside for each waiting row that could open it. So one such row goes first, and its recipient's others wait. */
function readyRows(rows: PayoutRow[], open: number[], unopened: Set<string>): number[] {
  const recipient = (i: number) => rows[i]!.to.toLowerCase();
  const openers = new Map<string, number>();
  for (const i of open)
    if (rows[i]!.maxAccountFee && unopened.has(recipient(i)) && !openers.has(recipient(i))) openers.set(recipient(i), i);
  return open.filter((i) => (openers.get(recipient(i)) ?? i) === i);
}
