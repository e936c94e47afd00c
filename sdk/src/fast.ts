// Which quotes a fast withdrawal carries, and when it gives up. It chooses as client/fast.go does.

import { ConnectError, type Client as Rpc } from '@connectrpc/connect';

import { goingRate } from './bid.js';
import { formatAmount, formatDollars, type Denominated } from './amount.js';
import { sumOf } from './asset.js';
import type { Constants, RatesResponse } from './schema.js';
import type { Provider, Quote, QuoteResponse } from './gen/provider_pb.js';
import { MAX_QUOTES, priceOf, verifyQuote } from './quote.js';

/** How often one provider may fail one withdrawal before it is asked no more. An honest one fails now and then. */
const MAX_FAILURES = 5;
/** How long the providers have to answer, unless a block takes longer. */
const PATIENCE_MS = 2000;

/** The refusals after which fresh quotes may do better. */
export const WORTH_ANOTHER_TRY = ['busy', 'bad_quote', 'stale_quote', 'provider_dry', 'uncovered'];

/** What one try at a fast withdrawal is signed with. */
export interface Terms {
  /** Best first. */
  quotes: Quote[];
  tip: bigint;
  /**
   * What arrives under the worst quote that would do, whether or not it is among these. It is the amount to show. The
   * better ones may be bait, and a user who had been shown their price could not then turn to an honest provider.
   */
  least: bigint;
  /** It takes the place of `least`, which is then 0n, if the asset is not dollars. */
  leastUnits?: bigint;
}

/**
 * No provider has bought a withdrawal so far. That is not final: until the order expires, any copy that was ever
 * sent may still be saved, so prepare no other. The same order may go the free way, with `sendOrder`.
 */
export class Unsold extends Error {
  override readonly name = 'Unsold';
  constructor(
    /** A sentence for each provider. */
    readonly why: string[],
    /** Every provider calls it an overdraft, and is not behind. A liar may choose a moment when the others are silent. */
    readonly overdraft: boolean,
    /** The last height at which the order may yet be made. It is left out if only a price was asked for. */
    readonly expiry?: bigint,
  ) {
    const pending = expiry === undefined ? '' : ` If the order was ever sent, it may yet be made up to block ${expiry}.`;
    super(`no provider bought the withdrawal: ${why.join(' ') || 'none is named.'}${pending}`);
  }
}

/** A provider, as a client knows it: by its address, since keys are free. */
export interface Known {
  address: string;
  rpc: Rpc<typeof Provider>;
}

/** A withdrawal that is to be sold. */
export interface Exit {
  chain: string;
  constants: Constants;
  /** The index of its sender. */
  seller: number;
  /** Unless it is dollars. The seller is then a purse, `amount` and `least` are its units, and the recipient gets the whole price. */
  asset?: Denominated;
  /** The sender's dollars on the ledger, which then pay the fee, the tip and any account. */
  cents?: bigint;
  amount: bigint;
  /** No quote is carried under which less would arrive. By default that is the amount, less a hundredth of it and any 25 cents. */
  least?: bigint;
  /** The most that the recipient's account may take out of the price. */
  accountFee: bigint;
  maxTip: bigint;
}

/** Gives the least that may arrive if the seller names no limit. The hundredth is rounded down. */
export const leastByDefault = ({ asset, amount, accountFee }: Pick<Exit, 'asset' | 'amount' | 'accountFee'>): bigint =>
  amount - amount / 100n - (asset ? 0n : 25n + accountFee);

/** A provider's part in one withdrawal. All but the two counts are of the latest try. */
interface Bidder {
  provider: Known;
  /** How often its quote was carried, and did not hold. */
  failures: number;
  /** Those, and how often it gave no quote that would do, or the block was full. */
  strikes: number;
  reply?: QuoteResponse;
  /** Why it has not bought. */
  why: string;
  /** The next try could go better. */
  hopeful: boolean;
}

/** What one fast withdrawal has learnt so far. */
export class Selling {
  readonly #bidders: Bidder[];
  #carried: Bidder[] = [];
  #tries = 0;
  #began = 0n; // the ledger's height at the first try
  #outbid = false;

  constructor(
    private readonly exit: Exit,
    providers: Known[],
    /** A price that is only to be shown waits for slow providers too, since they may be the only honest ones. */
    private readonly patient = false,
  ) {
    this.#bidders = providers.map((provider) => ({ provider, failures: 0, strikes: 0, why: '', hopeful: false }));
  }

  get #maxTip(): bigint {
    const { asset, cents = 0n, constants, accountFee, maxTip } = this.exit;
    const spare = cents - constants.moveFee - accountFee;
    return !asset || spare > maxTip ? maxTip : spare > 0n ? spare : 0n;
  }

  /** Says why no provider is asked, if the seller of another asset cannot pay the fee. */
  get #unaffordable(): string | undefined {
    const { asset, cents = 0n, constants } = this.exit;
    if (!asset || cents >= constants.moveFee) return undefined;
    return `A fast exit of ${asset.symbol} has a fee of ${formatDollars(constants.moveFee)}, and the ledger balance is ${formatDollars(cents)}.`;
  }

  /**
   * Asks for quotes, and picks those to carry, if any. The providers that have failed least go in, however cheap the
   * others are, so bait can waste only a few tries. It tips a cent above the going rate, since it bids for one block only.
   */
  async nextTerms(rates: RatesResponse, signal?: AbortSignal): Promise<Terms | undefined> {
    if (this.#unaffordable) return undefined;
    const going = goingRate(rates, 'withdraw', Boolean(this.exit.asset && this.exit.accountFee));
    const rate = this.#outbid && rates.urgentSlot > going ? rates.urgentSlot : going;
    const tip = rate < this.#maxTip ? rate + 1n : this.#maxTip;
    this.#began ||= rates.height;
    const asked = this.#bidders.filter((b) => b.strikes < MAX_FAILURES);
    await this.#gather(asked, signal);

    const quoting = asked.filter((b) => this.#judge(b, tip, rates.height));
    const byPrice = (a: Bidder, b: Bidder) => Number(priceOf(b.reply!.quote!) - priceOf(a.reply!.quote!));
    const worst = quoting.sort(byPrice).at(-1)?.reply!.quote;
    quoting.sort((a, b) => a.failures - b.failures);
    this.#carried = quoting.slice(0, MAX_QUOTES).sort(byPrice);
    if (!worst) return undefined;
    const [quotes, least] = [this.#carried.map((b) => b.reply!.quote!), this.#arrives(worst, tip)];
    return this.exit.asset ? { quotes, tip, least: 0n, leastUnits: least } : { quotes, tip, least };
  }

  // A provider that hangs must not hold up the withdrawal, and one that is quick with bait must not shut the others out.
  // So once any gives a quote, the rest have a quarter of a block time more, and twice as long with each try.
  async #gather(asked: Bidder[], signal?: AbortSignal) {
    const { chain, constants, seller, asset, amount } = this.exit;
    const blockMs = Number(constants.blockTimeNs / 1_000_000n);
    const graceMs = Math.max(blockMs / 4, 50) * 2 ** Math.min(this.#tries++, MAX_FAILURES);
    const slow = new AbortController();
    const options = { signal: signal ? AbortSignal.any([signal, slow.signal]) : slow.signal, timeoutMs: Math.max(blockMs, PATIENCE_MS) };
    let grace: ReturnType<typeof setTimeout> | undefined;
    const ask = async (b: Bidder) => {
      try {
        b.reply = await b.provider.rpc.quote({ chain, seller, ...sumOf(amount, asset) }, options);
        if (b.reply.quote && !this.patient) grace ??= setTimeout(() => slow.abort('it was slower than the others'), graceMs);
      } catch (error) {
        b.reply = undefined;
        b.hopeful = true; // Its answer was late or lost, and the next may not be.
        b.why = `gave no quote: ${ConnectError.from(error).rawMessage.slice(0, 200)}.`;
      }
    };
    await Promise.all(asked.map(ask));
    clearTimeout(grace);
    signal?.throwIfAborted();
  }

  // It says whether a provider's reply holds a quote that will do, and otherwise notes why not.
  #judge(b: Bidder, tip: bigint, height: bigint): boolean {
    if (b.reply?.quote) {
      b.why = this.#fault(b.reply.quote, tip);
      b.hopeful = !b.why;
      if (b.hopeful) return true;
    } else if (b.reply) {
      b.why =
        b.reply.overdraft && b.reply.height < this.#began
          ? `is behind: it has executed up to block ${b.reply.height} of ${this.#began}, and has not seen the money there.`
          : `says: ${JSON.stringify(b.reply.why.slice(0, 300))}`;
      b.hopeful = b.reply.height < height; // It may have yet to see the block that funds the seller.
    }
    b.strikes++; // A plain refusal counts too, or providers could take turns to keep the seller waiting.
    return false;
  }

  #fault(q: Quote, tip: bigint): string {
    const { chain, seller, asset, amount } = this.exit;
    const least = this.exit.least ?? leastByDefault(this.exit);
    if (q.seller !== seller || priceOf(q) > amount || !verifyQuote(q, chain, sumOf(amount, asset))) return 'gave a false quote.';
    const arrives = this.#arrives(q, tip);
    if (arrives <= 0n) return 'would leave nothing, after the fee and the tip.';
    return arrives < least
      ? `would leave ${formatAmount(arrives, asset)} after ${asset ? 'its fee' : 'the fee and the tip'}, which is less than ${formatAmount(least, asset)}.`
      : '';
  }

  #arrives(q: Quote, tip: bigint): bigint {
    if (this.exit.asset) return priceOf(q);
    return q.price - this.exit.constants.moveFee - tip - this.exit.accountFee;
  }

  /** Holds a refusal against each provider whose quote was carried. Being outbid is no fault of theirs, and does not lower their rank. */
  refused(reason: string) {
    this.#outbid ||= reason === 'busy';
    for (const b of this.#carried) {
      b.strikes++;
      b.why = `gave a quote, but the ledger answered ${reason}.`;
      if (reason !== 'busy') b.failures++;
    }
  }

  /** Says whether some provider is worth another try. */
  get hopeful(): boolean {
    return this.#bidders.some((b) => b.hopeful && b.strikes < MAX_FAILURES);
  }

  unsold(expiry?: bigint): Unsold {
    if (this.#unaffordable) return new Unsold([this.#unaffordable], false, expiry);
    const why = this.#bidders.map((b) => `${b.provider.address} ${b.why}`);
    return new Unsold(why, why.length > 0 && this.#bidders.every((b) => b.reply?.overdraft && b.reply.height >= this.#began), expiry);
  }
}
