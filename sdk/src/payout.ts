// Paying many named withdrawals, each once. client/payout.go is the original.

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';

import { checkBigints } from './arguments.js';
import { MAX_BATCH } from './batch.js';
import { chooseTip, DEFAULT_MAX_TIP, goingRate, rebidMs } from './bid.js';
import type { Client } from './client.js';
import { pause, Undecided, type CallOptions } from './failover.js';
import type { Move as SavedMove, Receipt } from './gen/ledger_pb.js';
import type { Signer } from './key.js';
import { hashReference, Order, type Signed } from './move.js';

const MOST_BATCHES = 32;
const LOOKUPS_AT_ONCE = 4;

/** A withdrawal that has a name, as for `sendOnce`. */
export interface PayoutRow {
  reference: string;
  /** The height at which the row was first tried, if that is known. It is refused as `reference_forgotten` if the ledger's memory is shorter. */
  since?: bigint;
  to: string;
  amount: bigint;
  tag?: string;
  /** The most to pay for opening the recipient's account. Without it, the recipient must have one. */
  maxAccountFee?: bigint;
}

/** What has become of a row. It is empty if the row is neither saved nor refused. */
export interface PayoutResult {
  saved?: { id: string; height: bigint };
  /** A name from chain/reason.go, such as `reference_taken` for a row that has been changed. */
  refusal?: string;
  /** What `checkPayout` found under the row's reference. */
  move?: SavedMove;
}

export interface PayoutOptions extends CallOptions {
  /** The most to tip for each row, in cents. */
  maxTip?: bigint;
  /** Is told how many rows have their results. */
  onProgress?: (done: number) => void;
}

/** Makes each row's order, which has yet to be given its expiry and salt. It throws at the first row that no ledger would take. */
function draft(chain: string, sender: string, rows: PayoutRow[]): Order[] {
  const seen = new Set<string>();
  return rows.map(({ reference, to, amount, tag, maxAccountFee, since }, i) => {
    try {
      checkBigints({ since });
      if (typeof amount !== 'bigint' || amount <= 0n) throw new Error('the amount must be a bigint of cents, above zero');
      if (seen.has(reference)) throw new Error(`an earlier row has the reference ${JSON.stringify(reference)} too`);
      seen.add(reference);
      const move = { kind: 'withdraw', to, amount, tag, maxAccountFee } as const;
      return new Order({ chain, sender, expiry: 0n, salt: 0n, move, reference: hashReference(sender, reference) });
    } catch (cause) {
      throw new TypeError(`rows[${i}]: ${(cause as Error).message}`, { cause });
    }
  });
}

/** Gives `work` the places of `size` rows at a time. The first failure stops the rest. */
async function inBatches(
  count: number,
  size: number,
  atOnce: number,
  options: CallOptions,
  work: (places: number[], signal: AbortSignal) => Promise<void>,
) {
  const stop = new AbortController();
  const signal = options.signal ? AbortSignal.any([options.signal, stop.signal]) : stop.signal;
  let next = 0;
  const worker = async () => {
    while (next < count) {
      const places = Array.from({ length: Math.min(size, count - next) }, () => next++);
      await work(places, AbortSignal.any([signal]));
    }
  };
  await Promise.all(Array.from({ length: atOnce }, worker)).finally(() => stop.abort());
}

/** Says of each row whether it is saved, has been changed since it was, or names a recipient who has no account. It sends nothing. */
export async function checkPayout(client: Client, sender: string, rows: PayoutRow[], options: CallOptions = {}): Promise<PayoutResult[]> {
  const orders = draft((await client.ledger.status({}, options)).chain, sender, rows);
  const results: PayoutResult[] = rows.map(() => ({}));
  await inBatches(rows.length, MAX_BATCH, LOOKUPS_AT_ONCE, options, async (places, signal) => {
    const request = { sender, references: places.map((i) => orders[i]!.reference!), keys: places.map((i) => rows[i]!.to) };
    const { moves, unknownKeys } = await client.ledger.lookup(request, { signal });
    for (const i of places) {
      const move = moves.find((m) => m.reference === orders[i]!.reference);
      if (move?.intent === orders[i]!.intent) results[i] = { saved: { id: move.id, height: move.saved!.height }, move };
      else if (move) results[i] = { refusal: 'reference_taken', move };
      else if (unknownKeys.includes(rows[i]!.to) && !rows[i]!.maxAccountFee) results[i] = { refusal: 'unknown_account' };
    }
  });
  return results;
}

/**
 * Is `sendOnce` for many withdrawals. Any number of machines may call it with the same rows, at once or in turn, and each row is saved once.
 * A row that is refused does not stop the others, so call `checkPayout` first to pay all or nothing. It does not know Kestrel's
 * balance: a row that this does not cover is saved, and then rejected. After an error, call it again.
 */
export async function payout(client: Client, signer: Signer, rows: PayoutRow[], options: PayoutOptions = {}): Promise<PayoutResult[]> {
  checkBigints({ maxTip: options.maxTip });
  const status = await client.ledger.status({}, options);
  const constants = status.constants!;
  const orders = draft(status.chain, signer.address, rows);
  if (rows.length === 0) return [];
  const { move } = orders[0]!;
  const [patience, blockMs] = [rebidMs(constants, move), Number(constants.blockTimeNs / 1_000_000n)];
  let [tip, done, movedAt] = [0n, 0, performance.now()];

  // The batches fill blocks, and so raise the going rate themselves. The tip therefore starts at nothing, and rises only while none of them gets in.
  async function currentTip(signal?: AbortSignal): Promise<bigint> {
    if (performance.now() - movedAt <= patience) return tip;
    movedAt = performance.now();
    const [{ account: sender }, rates] = await Promise.all([
      client.ledger.account({ by: { case: 'key', value: signer.address } }, { signal }),
      client.ledger.rates({}, { signal }),
    ]);
    const next = chooseTip({ constants, rates, sender }, move, options.maxTip ?? DEFAULT_MAX_TIP);
    // It matches the best bid that waits, which is a cent below the rate. That bid may be its own, or another machine's for the same rows.
    const matched = next > 1n && next === goingRate(rates, 'withdraw') ? next - 1n : next;
    if (matched > tip) tip = matched;
    return tip;
  }

  // It gives up on a batch, and returns nothing, once the tip has risen above the batch's.
  async function submit(batch: Signed[], outer: AbortSignal): Promise<Receipt[] | void> {
    const round = new AbortController();
    const signal = AbortSignal.any([outer, round.signal]);
    const outbidden = async () => {
      do await pause(patience / 3, signal);
      while ((await currentTip(signal)) <= batch[0]!.tip);
    };
    return Promise.race([client.submitBatch(batch, { signal }), outbidden()]).finally(() => round.abort());
  }

  const results: PayoutResult[] = rows.map(() => ({}));
  const expired = new Set<number>();
  // The ledger keeps an earlier bid when the money does not cover a later one. So rows that
  // are refused for that go back through their earlier tips, and only a refusal with no tip counts.
  async function send(open: number[], signal: AbortSignal) {
    let [tips, raising] = [[0n], true];
    while (open.length > 0) {
      if (raising) tips = [...new Set([...tips, await currentTip(signal)])];
      const [bid, earlier, batch] = [tips.at(-1)!, tips.slice(0, -1), [] as Signed[]];
      const now = await client.ledger.status({}, { signal });
      for (const i of open) {
        const [last, { since }] = [orders[i]!, rows[i]!];
        if (last.expiry === 0n || expired.delete(i)) {
          const expiry = now.height + 1n + constants.moveLifetime / 2n;
          const fresh = new Order({ ...last, expiry, salt: BigInt(`0x${bytesToHex(randomBytes(8))}`) });
          orders[i] = last.expiry > 0n ? fresh.retrying(last) : since ? fresh.retrying({ ...last, expiry: since }) : fresh;
        }
        batch.push(await orders[i]!.seeing(now).sign(signer, bid));
      }
      const receipts = await (raising ? submit(batch, signal) : client.submitBatch(batch, { signal })).catch((error: unknown) => {
        if (error instanceof Undecided) return error.receipts;
        throw error;
      });
      if (!receipts) continue;
      open = open.filter((i, at) => {
        const receipt = receipts[at];
        if (!receipt) return true;
        const { id, reason, height } = receipt;
        if (reason === 'no_funds' && bid > 0n) {
          [tips, raising] = [earlier, false];
          return true;
        }
        if (reason === 'expired') expired.add(i);
        if (reason === 'expired' || reason === 'busy') return true;
        results[i] = height > 0n ? { saved: { id, height } } : { refusal: reason };
        return false;
      });
      if (open.length < batch.length) {
        [done, movedAt] = [done + batch.length - open.length, performance.now()];
        options.onProgress?.(done);
      }
      if (open.length > 0) await pause(blockMs / 2, signal);
    }
  }

  // Two blocks' worth are on their way, so that every block is full and no call waits for long.
  const size = Math.min(Number(constants.blockMoves), MAX_BATCH);
  await inBatches(rows.length, size, Math.min(Math.floor((2 * Number(constants.blockMoves)) / size), MOST_BATCHES), options, send);
  return results;
}
