// The form that calls an application. A watcher tries the call as it is typed, and what is signed is what was reviewed.

import { ConnectError, Code } from '@connectrpc/connect';

import { afterTrial, type AppCall, type PlannedCall } from '../src/applications.js';
import { mostCost } from '../src/bid.js';
import {
  accountFeeLimit,
  chooseTip,
  dataOf,
  formatAmount,
  formatDollars as dollars,
  receivedOf,
  sentOf,
  wordsOf,
  type Client,
  type Denomination,
  type Key,
  type TryResponse,
} from '../src/index.js';
import { facts, h, number, show } from './dom.js';
import { Elsewhere } from './elsewhere.js';
import { PublicField, typedAmount } from './fields.js';
import { SentAlready, sentSince, type Request } from './outbox.js';
import { askBeforeLeaving, element, on } from './page.js';
import { sourceOf, type Facts } from './preview.js';
import { repeatWarnings } from './repeats.js';
import { confirm, grouped, Tick } from './review.js';
import { sameMove, sumIn } from './store.js';
import { sentence } from './words.js';

/** How old a dry run may grow before it is made again. */
const TRIAL_MS = 3000;
const MOST_WORDS = 30;

/** A watcher's dry run of the call that `about` names, or why there is none. */
interface Tried {
  about: string;
  trial?: TryResponse;
  failure?: unknown;
}

export class CallForm {
  readonly #fields = element<HTMLFormElement>('call').elements as unknown as Record<
    'app' | 'words' | 'limit' | 'allowance' | 'paidIn' | 'anyway',
    HTMLInputElement
  >;
  readonly #tick = new Tick(this.#fields.anyway);
  #facts?: Facts;
  #listed: Denomination[] = [];
  #tried?: Tried;
  #asked = { about: '', at: 0, pending: false };
  #drawn?: Request & { move: AppCall; shown: () => unknown }; // set only while it may be signed
  #signing = false;
  #unsent?: Request; // The form says that this was not sent.
  #calledPublic?: string; // The user has said that this id is no secret.
  readonly #elsewhere: Elsewhere;
  readonly #appField: PublicField;
  private readonly me: string;

  constructor(
    private readonly client: Client,
    chain: string,
    key: Key,
    private readonly sign: (request: Request) => Promise<void>,
    /** That of the limit, unless it is dollars. */
    private readonly asset?: Denomination,
  ) {
    this.me = key.address;
    this.#elsewhere = new Elsewhere(client, chain, this.me);
    this.#appField = new PublicField(client, key, () => this.#draw());
    on('call-preview', 'click', 'call-failure', ({ target }) => {
      this.#calledPublic = (target as HTMLElement).dataset.public ?? this.#calledPublic;
      this.#draw();
    });
    on('call', 'input', 'call-failure', ({ target }) => {
      this.#unsent = undefined;
      if (target !== this.#fields.anyway) this.#tick.clear();
      this.#draw();
    });
    on('call', 'submit', 'call-failure', () => this.#submit());
    askBeforeLeaving(() => this.#signing);
  }

  update(facts: Facts, listed: Denomination[]) {
    [this.#facts, this.#listed] = [facts, listed];
    if (this.#unsent && sentSince(this.#unsent, facts.entries).length > 0)
      show(element('call-failure'), h('p.alert.bad', sentence(new SentAlready())));
    const paidIn = this.#fields.paidIn.value;
    element('paying').hidden = listed.length === 0;
    show(element('paid-in'), [h('option', { value: '' }, 'Dollars'), listed.map(({ id, symbol }) => h('option', { value: id }, symbol))]);
    if (this.#fields.paidIn.value !== paidIn) this.#fields.paidIn.value = paidIn; // A new listing has moved the options.
    element('calling').hidden = !facts.standing.constants.blockFuel;
    this.#draw();
  }

  async #submit() {
    const drawn = this.#drawn;
    this.#unsent = undefined;
    if (!drawn) return;
    const reviewed = [
      h('p.note', `The chain is “${this.#facts!.standing.status.name}”.`),
      h('p', 'To this application, which nobody has vetted. Check all of its id:'),
      grouped(drawn.move.app),
      h('p', drawn.move.data ? ['With the numbers ', h('b', this.#fields.words.value.trim()), '.'] : 'With no numbers.'),
      drawn.shown(),
    ];
    if (!(await confirm(`Call that may take ${formatAmount(sumIn(drawn.move), this.asset)}`, reviewed))) return;
    this.#signing = true;
    this.#draw();
    try {
      await this.sign(drawn);
      this.#fields.words.value = this.#fields.limit.value = this.#fields.allowance.value = this.#fields.app.value = '';
    } catch (error) {
      this.#unsent = drawn;
      throw error instanceof SentAlready ? error : new Error(`Nothing was sent. ${sentence(error)}`);
    } finally {
      this.#signing = false;
      this.#tick.clear();
      this.#draw();
    }
  }

  /** Throws for the first field that is wrong. */
  #read(): PlannedCall {
    const typed = (name: 'app' | 'words' | 'limit' | 'allowance') => this.#fields[name].value.trim();
    this.#appField.refuseOwnKey(typed('app'));
    if (!/^[0-9a-f]{64}$/i.test(typed('app'))) throw new Error('an application’s id is 64 hexadecimal digits');
    const words = typed('words').split(/\s+/).filter(Boolean);
    if (words.length > MOST_WORDS || words.some((word) => !/^\d+$/.test(word) || BigInt(word) >> 64n > 0n))
      throw new Error(`give up to ${MOST_WORDS} whole numbers below 2^64, with spaces between them and no commas`);
    if (!/^\d{0,9}$/.test(typed('allowance'))) throw new Error('the allowance is a whole number, with no commas');
    const [most, payeeAsset] = [typedAmount(typed('limit') || '0', this.asset), this.#fields.paidIn.value];
    return {
      app: typed('app').toLowerCase(),
      data: dataOf(...words.map(BigInt)),
      ...(this.asset ? { asset: this.asset.id, limitUnits: most } : { limit: most }),
      ...(payeeAsset && { payee: this.me, payeeAsset }),
      allowance: typed('allowance') ? BigInt(typed('allowance')) : undefined,
    };
  }

  /** Keeps the dry run current, with one out at a time. */
  async #try(call: PlannedCall, about: string) {
    if (this.#asked.pending || (about === this.#asked.about && Date.now() - this.#asked.at < TRIAL_MS)) return;
    this.#asked = { about, at: Date.now(), pending: true };
    this.#tried = await this.client.apps.dryRun(this.me, call).then(
      (trial) => ({ about, trial }),
      (failure) => ({ about, failure }),
    );
    this.#asked.pending = false;
    this.#draw();
  }

  #draw() {
    this.#drawn = undefined;
    let shown, awaited, warnings: string[] | undefined;
    try {
      [shown, awaited, warnings] = this.#fields.app.value.trim() ? this.#propose() : [undefined, 'Type an application’s id.'];
    } catch (error) {
      [shown, awaited] = [h('p.alert.bad', sentence(error)), 'It cannot be signed, as it says above.'];
    }
    const unticked = this.#tick.draw(warnings ?? []);
    if (unticked) this.#drawn = undefined;
    show(element('call-preview'), shown);
    show(element('call-awaited'), awaited ?? unticked);
    element<HTMLButtonElement>('call-sign').disabled = !this.#drawn || this.#signing;
  }

  /** Gives what to show, and what the button waits for or the user must agree to. It throws if the call cannot be signed. */
  #propose(): [shown: unknown, awaited?: string, warnings?: string[]] {
    const call = this.#read();
    if (!this.#facts || this.#facts.silent) return [undefined, 'Waiting for the ledger…'];
    const isKey = call.app !== this.#calledPublic && this.#appField.warning(call.app);
    if (isKey === undefined) return [undefined, 'Checking that the id is no secret key…'];
    if (isKey) {
      const vouch = h('button.quiet', { type: 'button', 'data-public': call.app }, 'It is a public id');
      return [[h('p.alert.warn', isKey, ' They have not left this browser.'), vouch], 'It cannot be signed, as it says above.'];
    }
    const about = [call.app, call.data, call.limit, call.limitUnits, call.payeeAsset, call.allowance].join();
    void this.#try(call, about);
    if (this.#tried?.about !== about) return [undefined, 'Asking a watcher to try it…'];
    const { trial, failure } = this.#tried;
    if (failure instanceof ConnectError && [Code.NotFound, Code.InvalidArgument].includes(failure.code)) throw failure;

    const { standing, entries, maxTip } = this.#facts;
    const { status, constants, rates, account, purses = [] } = standing;
    const paidIn = this.#listed.find(({ id }) => id === call.payeeAsset);
    const opens = paidIn && !purses.some(({ asset }) => asset!.id === paidIn.id);
    const move = afterTrial(
      opens ? { ...call, maxAccountFee: accountFeeLimit(status.accountPrice) } : call,
      trial,
      constants,
      status.cellsSold,
    );
    const own = [account, ...purses].map((a) => a?.index).concat(opens ? status.accounts : []);
    const [fee, tip] = [mostCost(constants, move), chooseTip({ constants, rates, sender: account }, move, maxTip)];
    const others = this.#elsewhere.known(move, entries);
    const warnings = repeatWarnings(move, entries, others);
    const shown = () => [
      trial ? trialStory(trial, own) : h('p.alert.warn', `No watcher could try it, so it may fail at your cost. ${sentence(failure)}`),
      facts([
        ['The most that it may take, from Kestrel', formatAmount(sumIn(move), this.asset)],
        paidIn && ['It is to pay you in', `${paidIn.symbol}${opens ? ', and the fee opens your account of that' : ''}`],
        ['Allowance of fuel', number(move.allowance)],
        Boolean(move.cells) && ['Cells of storage that you buy for it', number(move.cells!)],
        tip > 0n && ['Tip, from your ledger balance', `${dollars(tip)} to ${dollars(maxTip)}`],
        ['Fee, from your ledger balance', `${move.cells || opens ? 'at most ' : ''}${dollars(fee)}`],
      ]),
      h('p.note', 'It may act otherwise when the call is made, so only the limit protects you. The fee is paid even if it fails.'),
      warnings.map((warning) => h('p.alert.warn', warning)),
    ];
    if (!account) return [shown(), 'You have no account yet. It opens when somebody pays your address.'];
    if (!sourceOf(this.#facts)) return [shown(), `You have no account in ${this.asset!.symbol} yet.`];
    if (fee + tip > account.balance) return [shown(), `The fee is more than your ledger balance, which is ${dollars(account.balance)}.`];
    if (entries.some((e) => e.state === 'sending' && sameMove(e.order.move, move)))
      return [shown(), 'You have signed the same call already, and it could still be made.'];
    const elsewhere = { find: (signal: AbortSignal) => this.#elsewhere.find(move, signal), told: others.map(({ id }) => id) };
    this.#drawn = {
      move,
      elsewhere,
      asset: this.asset,
      terms: { maxTip: tip > 0n ? maxTip : 0n, moveFee: constants.moveFee },
      seen: entries,
      shown,
    };
    return [shown(), undefined, warnings];
  }
}

/** Whatever the application says is shown as a quotation, so that it cannot pass for the page's own words. */
function trialStory({ accepted, rejection, result, report, payments }: TryResponse, own: (number | undefined)[]) {
  if (!accepted) {
    const says = result.length > 0 && ` The application says: “${new TextDecoder().decode(result)}”`;
    return h(
      'p.alert.warn',
      `A watcher says that it would be rejected: ${rejection}.`,
      report?.fault && ` ${sentence(report.fault)}`,
      says,
    );
  }
  const changes = payments
    .filter(({ account }) => own.includes(account))
    .map((p) => (receivedOf(p) > 0n ? `get ${formatAmount(receivedOf(p), p.asset)}` : `pay ${formatAmount(sentOf(p), p.asset)}`));
  return h(
    'p.alert.good',
    'A watcher says that it would be accepted',
    result.length > 0 && `, with the result ${wordsOf(result).join(' ')}`,
    `. You would ${changes.join(' and ') || 'pay nothing'} in Kestrel.`,
  );
}
