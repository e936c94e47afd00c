import { create } from '@bufbuild/protobuf';
import type { Client as Rpc } from '@connectrpc/connect';

import { Applications } from './applications.js';
import { checkBigints, checkOptions, checkRequest } from './arguments.js';
import { asSum, checkAsset, isNamed as isAssetNamed, plainKind, unitsOf, type Sum } from './asset.js';
import { Waits, type AwaitOptions } from './await.js';
import { submitInParts } from './batch.js';
import { chooseTip, DEFAULT_MAX_TIP, goingRate, limitFees, mostCost, payerOf, rebidMs, unsoldRates, type Market } from './bid.js';
import { hashText } from './bytes.js';
import { dial, Failover, naming, OtherChain, pause, Pruned, Restored, Undecided, withoutPassword, type CallOptions } from './failover.js';
import { Selling, WORTH_ANOTHER_TRY, type Known, type Terms } from './fast.js';
import { Ledger, ReceiptSchema, Stage } from './schema.js';
import type {
  Account,
  Asset,
  Denomination,
  FeedResponse,
  MessageID,
  Move as SavedMove,
  Receipt,
  StatusResponse,
  VerdictResponse,
  Withdrawal,
  WithdrawalsResponse,
} from './schema.js';
import { Provider } from './gen/provider_pb.js';
import type { BalanceResponse, ReadResponse } from './gen/watcher_pb.js';
import { explainUndone, isRestoredBelow, UndoneError, undoneTo } from './history.js';
import type { Signer } from './key.js';
import { Order, recipientOf, timeOf, type Move, type Signed } from './move.js';
import { findPayments, isPlainName, referencesOf, triesOf } from './names.js';
import { decide } from './once.js';
import { gatherFrom, Unproven } from './receipt.js';
import { checkNoSecret } from './secrets.js';
import { MAX_STRANGERS_ANSWER, Watchers } from './watchers.js';

/** Each address is a host:port or a URL, and any host but loopback needs TLS. The watchers are in order of preference. */
export interface ClientOptions {
  replicas: string[];
  /**
   * Tries them in their order, and not in a random one, for a caller that lists the nearest first.
   *
   * It lets calls go to the nearest replica. It is off by default so that clients spread over the replicas. The gain was not
   * measured, and no journal entry covers it.
   */
  inOrder?: boolean;
  /**
   * Watchers give balances in Kestrel, and verdicts. The gain was not measured. There are none by default because the caller must
   * choose whose word to take. Name some if you need either. See journal/verdicts.md.
   */
  watchers?: string[];
  /**
   * Providers buy withdrawals. With the Go client, the drill fast.toml had the money in 1,182 ms at the median, where the usual way
   * takes at least 604 s (docs/results.md). There are none by default because the caller must know their addresses. Name some to
   * sell a withdrawal, for a fee. See journal/quotes.md.
   */
  providers?: string[];
  /**
   * The chain's id, which every call names. Without it, the client keeps to the first chain that it meets in a status or an order.
   *
   * It protects the first call too, which a foreign node could otherwise answer. The gain was not measured. It is off by default
   * because only the caller knows the id, so give it whenever you do. See journal/bugs/bug-18-other-chain.md.
   */
  chain?: string;
  /** Stands in for the global fetch. */
  fetch?: typeof globalThis.fetch;
}

export interface PrepareOptions extends CallOptions {
  /** The payment's name. The order then need not be stored; see `sendOnce`. */
  reference?: string;
}

export interface SendOptions extends CallOptions {
  /** The most to tip for the move, in cents. With 0n it never tips. */
  maxTip?: bigint;
  /** Is told of each tip that the order is signed with. */
  onBid?: (tip: bigint) => void;
}

export interface SellOptions extends CallOptions {
  /** The least that may arrive. Pass what the user was shown. By default it is the amount, less 25 cents and a hundredth of it. */
  least?: bigint;
  /** It takes the place of `least` if the asset is not dollars. By default it is the units, less a hundredth of them. */
  leastUnits?: bigint;
  /** The most to tip, in cents. The tip comes out of the price, or for another asset out of the sender's dollars on the ledger. */
  maxTip?: bigint;
}

/** A move that is in a committed block, and so is final. */
export interface Saved {
  /** It is not the order's own if the same payment was saved under its reference with another salt or expiry. */
  id: string;
  height: bigint;
  /** The saved move's, if the payment has a name. It tells whether this order made the payment. */
  salt?: bigint;
}

/** A withdrawal that `sell` has seen saved. */
export interface Sold extends Saved {
  /** What the recipient has been paid. It is left out only if the same order was also sent the free way, and that copy came first. */
  arrived?: bigint;
  /** It takes the place of `arrived` if the asset is not dollars. */
  arrivedUnits?: bigint;
}

/**
 * The ledger refused a move, which changed nothing. `expired` is for ever, and a majority of the replicas has signed for it.
 * After a reason that can pass, such as `no_funds`, anyone who saw the move could send it again until its expiry.
 * So send the same order, and prepare no other.
 */
export class Refusal extends Error {
  override readonly name = 'Refusal';
  constructor(
    /** A name from chain/reason.go. */
    readonly reason: string,
    readonly order: Order,
  ) {
    super(`move ${order.id} was refused as ${reason}`);
  }
}

const isNamed = (order: Order) => order.reference !== order.ownReference;

const saved = (order: Order, { id, height, salt }: Required<Saved>): Saved => (isNamed(order) ? { id, height, salt } : { id, height });

function receiptFor(order: Order, receipt?: Receipt): Receipt {
  if (!receipt || (receipt.id !== order.id && !(isNamed(order) && receipt.height > 0n)))
    throw new Error(`the ledger's answer holds no receipt for move ${order.id}`);
  return receipt;
}

type Queries = Omit<Rpc<typeof Ledger>, 'submit' | 'submitBatch' | 'submitEach' | 'follow' | 'followWithdrawal' | 'replica'>;
type FeedQuery = Parameters<Queries['feed']>[0];
type Failing<F> = F extends (request: infer Request) => infer Answer ? (request: Request, options?: CallOptions) => Answer : never;

/**
 * Talks to one chain. Calls may overlap. No answer of the ledger's is older than one that was given
 * before the call began, unless the ledger has been restored since.
 */
export class Client {
  /** The ledger's queries, as in api/ledger.proto, each of which fails over between the replicas. */
  readonly ledger: { [Name in keyof Queries]: Failing<Queries[Name]> };
  /** The kernel's applications. */
  readonly apps: Applications;

  readonly #replicas: Failover;
  readonly #waits: Waits;
  readonly #addresses: number;
  readonly #watchers: Watchers;
  readonly #providers: Known[];
  #chain: string | undefined;
  #height = 0n; // the highest in any answer

  constructor({ replicas, inOrder, watchers = [], providers = [], chain, fetch }: ClientOptions) {
    fetch = naming(() => this.#chain, fetch);
    this.#replicas = new Failover(replicas, fetch, inOrder);
    this.#waits = new Waits({
      replicas: this.#replicas,
      poll: (id, options) => this.ledger.withdrawal({ id }, options),
      saw: (height) => this.#saw(height),
    });
    this.#addresses = replicas.length;
    this.#watchers = new Watchers(this, watchers, fetch, (options) => this.#chainId(options));
    this.apps = new Applications(this, this.#watchers.feeds, (options) => this.#chainId(options));
    this.#providers = providers.map((address) => ({
      address: withoutPassword(address),
      rpc: dial(Provider, address, fetch, MAX_STRANGERS_ANSWER),
    }));
    this.#chain = chain === undefined ? undefined : hashText(chain);
    const queries = Ledger.methods
      .map((method) => method.localName)
      .filter((name) => !['submit', 'submitBatch', 'submitEach', 'follow', 'followWithdrawal', 'replica'].includes(name));
    this.ledger = Object.fromEntries(
      queries.map((name) => [name, (request: object, options?: CallOptions) => this.#query(name as keyof Queries, request, options)]),
    ) as Client['ledger'];
  }

  async #query(name: keyof Queries, request: object = {}, options?: CallOptions) {
    checkRequest(Ledger.method[name], request);
    const floor = this.#height;
    const call = async (replica: Rpc<typeof Ledger>, options: CallOptions) => {
      const answer = await replica[name](request, options);
      if (answer.$typeName === 'kestrel.v1.StatusResponse') this.#learn(answer);
      if (name !== 'assets' && name !== 'attest' && (request as { asset?: string }).asset)
        checkAsset(request, answer as { asset?: Denomination });
      if (answer.$typeName === 'kestrel.v1.FeedResponse') answer.cursor = answer.resume || answer.cursor; // It then names its history.
      if (answer.$typeName === 'kestrel.v1.HistoryResponse') {
        if (answer.undone) this.#height = 0n;
      } else if (answer.height < floor) {
        // Only a restore lowers the client's height, so another call may have found that out already.
        if (floor <= this.#height && !(await isRestoredBelow(replica, floor, options)))
          throw new Error('the replica is behind an earlier answer');
        if (floor <= this.#height) this.#height = answer.height;
        throw new Restored();
      }
      this.#saw(answer.height);
      return answer;
    };
    if (name !== 'feed' && name !== 'withdrawals') return this.#replicas.retry(call, options);
    const { cursor, newestFirst } = request as FeedQuery;
    return this.#replicas
      .list(
        async (replica, options) => (await call(replica, options)) as FeedResponse | WithdrawalsResponse,
        (page) => (name === 'feed' && !newestFirst ? !cursor : !page.more),
        options,
      )
      .catch((said) => {
        const error = explainUndone(said);
        if (error instanceof UndoneError) this.#height = 0n;
        throw error;
      });
  }

  #learn(status: StatusResponse) {
    if (status.chain !== (this.#chain ??= status.chain)) throw new OtherChain(`the replica is of another chain, ${status.chain}`);
    this.#replicas.blockMs = Number(status.constants!.blockTimeNs / 1_000_000n);
  }

  // The replicas of another chain would say that no block holds an order, or that it is refused.
  #keepTo({ chain }: Order) {
    if (chain !== (this.#chain ??= chain)) throw new OtherChain(`the order is of another chain, ${chain}`);
  }

  #saw(height: bigint) {
    if (height > this.#height) this.#height = height;
  }

  async #chainId(options?: CallOptions): Promise<string> {
    return this.#chain ?? (await this.ledger.status({}, options)).chain;
  }

  /** Finds a listed asset, or dollars, by its symbol or its id. Its `denomination` serves `parseAmount`, `formatAmount` and `sumOf`. */
  async asset(name: string, options?: CallOptions): Promise<Asset & { denomination: Denomination }> {
    if (typeof name !== 'string' || name === '') throw new TypeError("an asset's name is its symbol or its id");
    // Only a symbol is sent. An id is looked for in the whole list, since its digits could be a secret key's.
    const { assets } = await this.ledger.assets(name.length < 32 ? { asset: name.toUpperCase() } : {}, options);
    const found = assets.find(({ denomination }) => denomination && isAssetNamed(denomination, name));
    if (!found) throw new RangeError(`no asset ${JSON.stringify(name)} is listed on this chain`);
    return { ...found, denomination: found.denomination! };
  }

  /** Reads an address's account on the ledger, for dollars or for an asset with a symbol or an id. It is undefined if there is none. */
  async account(key: string, asset?: string, options?: CallOptions): Promise<Account | undefined> {
    return (await this.ledger.account({ by: { case: 'key', value: key }, asset }, options)).account;
  }

  /** Says how many accounts a move must open to pay an address. That is 2n in another asset, if the address has none at all. */
  async accountsToOpen(key: string, asset?: string, options?: CallOptions): Promise<bigint> {
    if (await this.account(key, asset, options)) return 0n;
    return asset ? 1n + (await this.accountsToOpen(key, undefined, options)) : 1n;
  }

  /** Makes a new order from an address, which lasts half a move's lifetime. It sends nothing. */
  async prepare(sender: string, move: Move, options: PrepareOptions = {}): Promise<Order> {
    checkOptions(options, true);
    checkNoSecret(sender, move);
    // A name that is given as undefined is a slip, and must not turn into a payment that has none.
    const references = 'reference' in options ? referencesOf(sender, options.reference!) : [];
    const status = await this.ledger.status({}, options);
    const [made] = await findPayments(this.ledger, sender, [references], options);
    // The ledger itself answers an order whose name is paid or taken, so only an odd name stops here.
    if (references.length > 0 && decide({ named: true, saved: made && [{}], oddName: !isPlainName(options.reference!) }).why === 'odd')
      throw new RangeError(
        "a new payment's name may have only letters, digits, punctuation, symbols and inner spaces, with one alphabet to a word",
      );
    const order = Order.at(status, sender, move, made?.reference ?? references[0]);
    return made ? order.retrying({ expiry: made.expiry }) : order;
  }

  /** Finds the move that a payment's name means, for as long as the status's `referenceBlocks` says. */
  async findPayment(sender: string, name: string, options: CallOptions = {}): Promise<SavedMove | undefined> {
    return (await findPayments(this.ledger, sender, [referencesOf(sender, name)], options))[0];
  }

  /**
   * Makes the payment that has a name, unless the ledger has it already. Any number of machines may call it, at once or in turn, with
   * nothing stored. All get one move, for as long as the status's `referenceBlocks` says. It throws the Refusal `reference_taken`
   * if the sender has used the name for another move. After `reference_forgotten` the payment may have been made, and the ledger
   * cannot tell. After any other error, call it again.
   */
  async sendOnce(signer: Signer, reference: string, move: Move, options: SendOptions = {}): Promise<Saved> {
    checkOptions(options);
    return this.#sendAndRenew(signer, move, { ...options, reference });
  }

  // A majority has signed that an expired order was never saved, so another cannot pay twice.
  async #sendAndRenew(signer: Signer, move: Move, options: SendOptions & PrepareOptions): Promise<Saved> {
    for (let order = await this.prepare(signer.address, move, options); ;) {
      try {
        return await this.sendOrder(signer, order, options);
      } catch (error) {
        if (!(error instanceof Refusal && error.reason === 'expired')) throw error;
      }
      const fresh = await this.prepare(signer.address, move, options);
      if (order.isDearerAt(fresh.moveFee)) throw new Refusal('fee_raised', order);
      order = isNamed(order) ? fresh.retrying(order) : fresh;
    }
  }

  /** Is `sendOnce` for a fast withdrawal. That is the same payment as a plain one, so `sendOnce` may follow an Unsold. */
  async sellOnce(signer: Signer, reference: string, to: string, sum: bigint | Sum, options: SellOptions = {}): Promise<Sold> {
    checkOptions(options);
    return this.sell(
      signer,
      await this.prepare(signer.address, { ...asSum(sum), kind: 'withdraw', to }, { ...options, reference }),
      options,
    );
  }

  /**
   * Finds the payment that an order asks for, and sends nothing. With a reference, another order
   * may have made it, and this throws the Refusal `reference_taken` if the ledger has another move.
   */
  async recall(order: Order, options: CallOptions = {}): Promise<Saved | undefined> {
    const { move } = await this.#find(order, options);
    return move && saved(order, { ...move, height: move.saved!.height });
  }

  // If it finds nothing, no block up to the height holds the payment.
  async #find(order: Order, options: CallOptions): Promise<{ move?: SavedMove; height: bigint }> {
    this.#keepTo(order);
    const { id, expiry, sender, reference } = order;
    if (!isNamed(order)) return this.ledger.move({ id, expiry }, options);
    const { height } = await this.ledger.status({}, options);
    const [move] = await findPayments(this.ledger, sender, [triesOf(sender, reference!)], options);
    if (move && move.intent !== order.intent) throw new Refusal('reference_taken', order);
    return { move, height };
  }

  // It brings an order's conditions up to date. After a restore, it may have been paid in any block since, whatever the expiries of its lost tries.
  async #asOf(status: StatusResponse, order: Order, options: CallOptions): Promise<Order> {
    const { expiry, cursor, conditions } = order;
    const { moveLifetime, blockTimeNs } = status.constants!;
    const [signed, span] = [expiry - moveLifetime, conditions?.retrySpan ?? 0n];
    // The ledger forgets nothing within a move's lifetime, so a first try that is younger costs no question.
    const old = isNamed(order) && timeOf(cursor) > 0 && timeOf(status.cursor) > timeOf(cursor) + Number(moveLifetime * blockTimeNs) / 1e6;
    const since = (span > 0n || old) && status.cursor ? await undoneTo(this.ledger, signed - span, cursor, options) : undefined;
    if (since === undefined) return order.seeing(status);
    // A lost try that lay far above this one has widened the span, by the way up to it and back. The rest may reach a try that still stands.
    const lostAt = BigInt(cursor?.split('-')[0] || 0);
    const rest = lostAt > expiry ? span - 2n * (lostAt + 1n + moveLifetime / 2n - expiry) : span;
    const retrySpan = [rest, signed - since].reduce((most, blocks) => (blocks > most ? blocks : most), 0n);
    return new Order({ ...order, conditions: { ...conditions, retrySpan } }).seeing(status);
  }

  /**
   * Prepares a new order and sends it. After an error the move may still be saved, and a second `send` would be
   * a second payment. A program that may want to try again should use `prepare` and `sendOrder`. A withdrawal
   * can wait for its turn longer than an order lasts, and is then ordered again.
   */
  async send(signer: Signer, move: Move, options: SendOptions = {}): Promise<Saved> {
    if (move.kind === 'withdraw') return this.#sendAndRenew(signer, move, options);
    return this.sendOrder(signer, await this.prepare(signer.address, move, options), options);
  }

  /**
   * Signs an order at the going rate, and bids again while it waits, until it is saved. It throws a Refusal if
   * the ledger refuses it. It is safe to call again at any time, and however often.
   */
  async sendOrder(signer: Signer, order: Order, options: SendOptions = {}): Promise<Saved> {
    checkOptions(options, isNamed(order));
    checkBigints({ maxTip: options.maxTip });
    this.#keepTo(order);
    const status = await this.ledger.status({}, options);
    order = await this.#asOf(status, new Order({ ...order, move: limitFees(order.move, status) }), options);
    const bid = (signed: Signed, signal = options.signal) => {
      options.onBid?.(signed.tip);
      return this.deliver(signed, { signal });
    };
    const first = await order.sign(signer, (await this.#tip(status, order, 0, options)).tip);
    for (let [signed, outbid] = [first, 0]; ; outbid++) {
      const round = new AbortController();
      const signal = options.signal ? AbortSignal.any([options.signal, round.signal]) : round.signal;
      try {
        const next = await Promise.race([
          bid(signed, signal),
          this.#awaitBetterTip(status, order, signed.tip, outbid, { ...options, signal }),
        ]);
        if (typeof next !== 'bigint') return next;
        round.abort();
        signed = await order.sign(signer, next);
      } catch (error) {
        if (!(error instanceof Refusal) || signed.tip === first.tip) throw error;
        return bid(first); // The ledger keeps the earlier bid when it refuses a later one.
      } finally {
        round.abort();
      }
    }
  }

  async #tip(status: StatusResponse, order: Order, outbid: number, options: SendOptions) {
    const [sender, stated] = await Promise.all([payerOf(this, order.sender, order.move, options), this.ledger.rates({}, options)]);
    const rates = unsoldRates(stated);
    if (sender && order.conditions?.leavesFee) sender.balance -= status.constants!.moveFee;
    const market: Market = { constants: status.constants!, rates, sender };
    if (goingRate(rates, order.move.kind) > 0n) market.accountFee = await this.#accountFee(status, order.move, options);
    const maxTip = order.conditions?.free ? 0n : (options.maxTip ?? DEFAULT_MAX_TIP);
    return { tip: chooseTip(market, order.move, maxTip, outbid), rate: goingRate(rates, order.move.kind) };
  }

  async #accountFee(status: StatusResponse, move: Move, options: CallOptions): Promise<bigint> {
    const to = recipientOf(move);
    if (!(to && 'maxAccountFee' in move && move.maxAccountFee)) return 0n;
    return (await this.accountsToOpen(to.key, to.asset, options)) * status.accountPrice;
  }

  /**
   * Lets dollars in Kestrel pay for a move. Unless the ledger balance covers that and one more fee, it withdraws enough for it and ten fees
   * to the signer's own account, and waits until that is paid. With nothing on the ledger, that takes the free withdrawal, and is
   * `no_funds` while that is spent. It is safe to call again, since it first waits for such a withdrawal that is under way.
   */
  async coverFees(signer: Signer, move: Move, options: SendOptions = {}): Promise<void> {
    checkOptions(options);
    const me = signer.address;
    for (let refused = false; ;) {
      const [last] = (await this.ledger.withdrawals({ key: me, limit: 1 }, options)).withdrawals;
      const status = await this.ledger.status({}, options);
      const balance = (await this.account(me, undefined, options))?.balance ?? 0n;
      const limited = limitFees(move, status);
      const [cost, fee] = [
        mostCost(status.constants!, limited, await this.#accountFee(status, limited, options)),
        status.constants!.moveFee,
      ];
      if (balance >= cost + fee) return;
      const underWay = last?.to === me && !last.sale && last.stage < Stage.PAID;
      let id;
      try {
        ({ id } = underWay ? last : await this.send(signer, { kind: 'withdraw', to: me, amount: cost + 10n * fee - balance }, options));
      } catch (error) {
        if (refused || !(error instanceof Refusal && error.reason === 'no_funds')) throw error;
        refused = true; // Another call's refill may have come first.
        continue;
      }
      const { stage, rejection } = await this.awaitWithdrawal(id, options);
      if (stage !== Stage.PAID) throw new Error(`the withdrawal that was to pay the fees is rejected: ${rejection}`);
    }
  }

  // A higher tip is better. So is none at all for a withdrawal that can no longer meet the rate, since it then joins the free queue.
  async #awaitBetterTip(status: StatusResponse, order: Order, tip: bigint, outbid: number, options: SendOptions): Promise<bigint> {
    for (;;) {
      await pause(rebidMs(status.constants!, order.move), options.signal);
      const { tip: next, rate } = await this.#tip(status, order, outbid, options);
      const goesFree = order.move.kind === 'withdraw' && next === 0n && 0n < tip && tip < rate;
      if (next > tip || goesFree) return next;
    }
  }

  /** Sends a signed move until it is saved, or throws a Refusal. That is safe at any time, and however often. */
  async deliver(signed: Signed, options: CallOptions = {}): Promise<Saved> {
    for (; ; await pause(this.#replicas.blockMs, options.signal)) {
      const receipt = await this.#submit(signed, options);
      if (receipt.height > 0n) return saved(signed.order, receipt); // It may be a duplicate, whose first answer was lost.
      if (receipt.reason !== 'busy') throw new Refusal(receipt.reason, signed.order);
    }
  }

  /** Throws unless a majority of the replicas signs that no block holds an order, and that none ever will. */
  async confirmExpired(order: Order, options: CallOptions = {}): Promise<void> {
    this.#keepTo(order);
    const { statement } = await gatherFrom(this.#replicas, this.#addresses, order.chain, { order }, options);
    if (plainKind(statement.fact) !== 'expired')
      throw new Unproven(`a replica says that move ${order.id} can no longer be made, but it is saved`);
  }

  async #submit({ order, envelope }: Signed, options: CallOptions): Promise<Receipt> {
    this.#keepTo(order);
    checkRequest(Ledger.method.submit, { envelope });
    const { refusal, receipts, height } = await this.#replicas.retry((replica, o) => replica.submit({ envelope }, o), options, 9 / 8);
    if (refusal === 'expired' || receipts[0]?.reason === 'expired') await this.confirmExpired(order, options);
    if (refusal) throw new Refusal(refusal, order);
    const receipt = receiptFor(order, receipts[0]);
    this.#saw(height);
    return receipt;
  }

  /**
   * Sends up to MAX_BATCH signed moves together, and gives each one's receipt when all are decided. A move is
   * saved if its receipt's `height` is above 0. One that is refused has that as its `reason`, and does not affect the others.
   * If no replica has the blocks that decide some of them, it throws an Undecided or a Pruned, with the others' `receipts`.
   */
  async submitBatch(batch: Signed[], options: CallOptions = {}): Promise<Receipt[]> {
    if (batch.length === 0) return [];
    for (const { order } of batch) this.#keepTo(order);
    const submit = async (envelopes: Uint8Array[], signal: AbortSignal) => {
      checkRequest(Ledger.method.submitBatch, { envelopes });
      return (await this.#replicas.retry((replica, o) => replica.submitBatch({ envelopes }, o), { signal }, 9 / 4)).answers;
    };
    const answers = await submitInParts(
      batch.map(({ envelope }) => envelope),
      submit,
      options.signal,
    );
    // A replica fails the call if it lacks what every move needs, and the others are then asked.
    const open = batch.filter((_, i) => answers[i]?.pruned);
    const known = batch.map(({ order }, i) => {
      const { refusal, receipts = [], height = 0n, pruned } = answers[i] ?? {};
      this.#saw(height);
      if (pruned && open.length < batch.length) return undefined;
      return refusal ? create(ReceiptSchema, { id: order.id, reason: refusal }) : receiptFor(order, receipts[0]);
    });
    if (open.length === 0) return known as Receipt[];
    const patience = new AbortController();
    const timer = setTimeout(() => patience.abort(), Math.max(5 * this.#replicas.blockMs, 5000));
    try {
      const later = await this.submitBatch(open, {
        ...options,
        signal: AbortSignal.any([patience.signal, options.signal ?? patience.signal]),
      });
      return known.map((receipt) => receipt ?? later.shift()!);
    } catch (cause) {
      const partial = cause instanceof Pruned || cause instanceof Undecided;
      if (!partial && !patience.signal.aborted) throw cause;
      const error = partial ? cause : new Undecided(cause);
      error.receipts = known.map((receipt) => receipt ?? error.receipts?.shift());
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Gives the terms on which an address could sell a withdrawal now, or throws an Unsold. It sends nothing, so it serves to show a price. */
  async quote(sender: string, sum: bigint | Sum, options: SellOptions = {}): Promise<Terms> {
    const [selling, rates] = await Promise.all([this.#startSelling(sender, asSum(sum), options, true), this.ledger.rates({}, options)]);
    const terms = await selling.nextTerms(rates, options.signal);
    if (!terms) throw selling.unsold();
    return terms;
  }

  /**
   * Sells a withdrawal to a provider, who pays in the block that saves it. It asks for quotes as it signs, and tries again
   * when it is outbid or none of them holds. It throws an Unsold when nobody is left to try, and never goes the free way by
   * itself. Like `sendOrder`, it is safe to call again at any time.
   */
  async sell(signer: Signer, order: Order, options: SellOptions = {}): Promise<Sold> {
    checkOptions(options, isNamed(order));
    const { id, sender, move } = order;
    if (move.kind !== 'withdraw') throw new Error('only a withdrawal can be sold');
    this.#keepTo(order);
    const selling = await this.#startSelling(sender, move, options, false, move.maxAccountFee);
    order = await this.#asOf(await this.ledger.status({}, options), order, options);
    let sold = false;
    for (; ; await pause(this.#replicas.blockMs / 2, options.signal)) {
      const terms = await selling.nextTerms(await this.ledger.rates({}, options), options.signal);
      if (terms) {
        const { height, reason } = await this.#submit(await order.sign(signer, terms.tip, terms.quotes), options);
        sold = height > 0n;
        if (sold) break;
        if (!WORTH_ANOTHER_TRY.includes(reason)) throw new Refusal(reason, order);
        selling.refused(reason);
      }
      if (!selling.hopeful) break;
    }
    // Even if nobody would buy it now, an earlier call may have sold it.
    const { move: found, height } = await this.#find(order, options);
    if (!found && sold) throw new Error(`move ${id} is said to be saved, but no block holds it`);
    if (!found && height >= order.expiry) await this.confirmExpired(order, options);
    if (!found) throw height >= order.expiry ? new Refusal('expired', order) : selling.unsold(order.expiry);
    const [made, sale] = [saved(order, { ...found, height: found.saved!.height }), found.withdrawal?.sale];
    return move.asset ? { ...made, arrivedUnits: sale?.arrivedUnits } : { ...made, arrived: sale?.arrived };
  }

  async #startSelling(sender: string, sum: Sum, options: SellOptions, patient = false, accountFee = 0n): Promise<Selling> {
    const { least, leastUnits, maxTip = DEFAULT_MAX_TIP } = options;
    checkNoSecret(sender, sum);
    checkBigints({ amount: (sum.asset ? sum.units : sum.amount) ?? null, least, leastUnits, maxTip });
    if ((sum.asset ? least : leastUnits) !== undefined)
      throw new RangeError('least is cents, and another asset takes leastUnits in its place');
    const [{ chain, constants }, { account }] = await Promise.all([
      this.ledger.status({}, options),
      this.ledger.account({ by: { case: 'key', value: sender } }, options),
    ]);
    if (!account) throw new Error(`${sender} has no account`);
    const source = sum.asset ? await this.account(sender, sum.asset, { signal: options.signal }) : account;
    if (!source) throw new Error(`${sender} has no account in that asset`);
    const sold = { seller: source.index, asset: source.asset, amount: unitsOf(sum), least: least ?? leastUnits };
    return new Selling({ chain, constants: constants!, ...sold, cents: account.balance, accountFee, maxTip }, this.#providers, patient);
  }

  /** Waits until a saved withdrawal is paid or rejected. A replica holds the call, and answers as soon as a block has news. */
  awaitWithdrawal(id: string, options: AwaitOptions = {}): Promise<Withdrawal> {
    return this.#waits.untilSettled(id, options);
  }

  /**
   * Asks for an account's balance in Kestrel: confirmed and, if a watcher has executed that far, as of the newest block. That is
   * one watcher's word. For the index of a purse, read each with `heldOf`. It tries each once, until an answer is whole, and asks that watcher first from then on.
   * Pass the account as `account` gave it: this throws Restored if a restore has given its index to another. A bare index is whoever's has it now.
   */
  async balance(account: Account | number, options: CallOptions = {}): Promise<BalanceResponse> {
    if (typeof account !== 'object') return this.#watchers.balance(account, options);
    const answer = await this.#watchers.balance(account.index, options);
    if ((await this.account(account.key, account.asset?.id, options))?.index !== account.index) throw new Restored();
    return answer;
  }

  /**
   * Lists a page of all that has touched an account, with the verdicts that `verdict` gives. To go on, pass the answer's
   * `cursor`. Oldest first it never passes an event that lacks its verdict: the page ends before it, or the call throws.
   */
  feed(query: FeedQuery, options: CallOptions = {}): Promise<FeedResponse> {
    return this.#watchers.feed(query, options);
  }

  /**
   * Asks what Kestrel made of a saved message, which `ledger.move` names. It may have rejected it, as it does an overdraft.
   * Nothing proves a verdict, so this throws unless every watcher gives the same one, and the words are its own.
   * It throws Restored if a restore has taken the message's move from its place.
   */
  verdict(message: MessageID, options: CallOptions = {}): Promise<VerdictResponse> {
    return this.#watchers.verdict(message, options);
  }

  /** Is `verdict` for a call, with the bytes that the application answered. A call that was rejected may have some too, to say why. */
  result(message: MessageID, options: CallOptions = {}): Promise<{ verdict: VerdictResponse; result: Uint8Array }> {
    return this.#watchers.result(message, options);
  }

  /** Reads up to 4,096 bytes of a raw guest's own state as of the newest block. That is the word of the first watcher to answer. */
  read(offset: number, length: number, options: CallOptions = {}): Promise<ReadResponse> {
    return this.#watchers.read(offset, length, options);
  }
}
