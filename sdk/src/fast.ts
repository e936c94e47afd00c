// Which quotes a fast withdrawal carries, and when it gives up. It chooses as client/fast.go does.

import { ConnectError, type Client as Rpc } from '@connectrpc/connect';

import { goingRate } from './bid.js';
import { formatDollars as dollars } from './amount.js';
import type { Constants, RatesResponse } from './schema.js';
import type { Provider, Quote, QuoteResponse } from './gen/provider_pb.js';
import { MAX_QUOTES, verifyQuote } from './quote.js';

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
  amount: bigint;
  /** No quote is carried under which less would arrive. By default that is the amount, less 25 cents and a hundredth of it. */
  least?: bigint;
  /** The most that the recipient's account may take out of the price. */
  accountFee: bigint;
  maxTip: bigint;
}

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

  /**
   * Asks for quotes, and picks those to carry, if any. The providers that have failed least go in, however cheap the
   * others are, so bait can waste only a few tries. It tips a cent above the going rate, since it bids for one block only.
   */
  async nextTerms(rates: RatesResponse, signal?: AbortSignal): Promise<Terms | undefined> {
    const going = goingRate(rates, 'withdraw');
    const rate = this.#outbid && rates.urgentSlot > going ? rates.urgentSlot : going;
    const tip = rate < this.exit.maxTip ? rate + 1n : this.exit.maxTip;
    this.#began ||= rates.height;
    const asked = this.#bidders.filter((b) => b.strikes < MAX_FAILURES);
    await this.#gather(asked, signal);

    const quoting = asked.filter((b) => this.#judge(b, tip, rates.height));
    const byPrice = (a: Bidder, b: Bidder) => Number(b.reply!.quote!.price - a.reply!.quote!.price);
    const worst = quoting.sort(byPrice).at(-1)?.reply!.quote;
    quoting.sort((a, b) => a.failures - b.failures);
    this.#carried = quoting.slice(0, MAX_QUOTES).sort(byPrice);
    return worst && { quotes: this.#carried.map((b) => b.reply!.quote!), tip, least: this.#arrives(worst, tip) };
  }

  // A provider that hangs must not hold up the withdrawal, and one that is quick with bait must not shut the others out.
  // So once any gives a quote, the rest have a quarter of a block time more, and twice as long with each try.
  async #gather(asked: Bidder[], signal?: AbortSignal) {
    const { chain, constants, seller, amount } = this.exit;
    const blockMs = Number(constants.blockTimeNs / 1_000_000n);
    const graceMs = Math.max(blockMs / 4, 50) * 2 ** Math.min(this.#tries++, MAX_FAILURES);
    const slow = new AbortController();
    const options = { signal: signal ? AbortSignal.any([signal, slow.signal]) : slow.signal, timeoutMs: Math.max(blockMs, PATIENCE_MS) };
    let grace: ReturnType<typeof setTimeout> | undefined;
    const ask = async (b: Bidder) => {
      try {
        b.reply = await b.provider.rpc.quote({ chain, seller, amount }, options);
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
    const { chain, seller, amount, accountFee, least = amount - 25n - amount / 100n - accountFee } = this.exit;
    if (q.seller !== seller || q.price > amount || !verifyQuote(q, chain, amount)) return 'gave a false quote.';
    const arrives = this.#arrives(q, tip);
    if (arrives <= 0n) return 'would leave nothing, after the fee and the tip.';
    return arrives < least ? `would leave ${dollars(arrives)} after the fee and the tip, which is less than ${dollars(least)}.` : '';
  }

  #arrives(q: Quote, tip: bigint): bigint {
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
    const why = this.#bidders.map((b) => `${b.provider.address} ${b.why}`);
    return new Unsold(why, why.length > 0 && this.#bidders.every((b) => b.reply?.overdraft && b.reply.height >= this.#began), expiry);
  }
}
