// The form that makes a move. What is signed is the move that was reviewed, and never for less than was shown with it.

import {
  formatAmount,
  formatDollars as dollars,
  parseAddress,
  parseTag,
  plainAmount,
  sumOf,
  unitsOf,
  Unsold,
  type Client,
  type Denomination,
  type Key,
} from '../src/index.js';
import { facts, h, show } from './dom.js';
import { Elsewhere } from './elsewhere.js';
import { PublicField, typedAmount } from './fields.js';
import { SentAlready, sentSince, type Request } from './outbox.js';
import { askBeforeLeaving, element, on } from './page.js';
import { depositBar, fastFeeLack, largestAmount, preview, sourceOf, type Facts, type Known } from './preview.js';
import { review, Tick, type Proposal } from './review.js';
import { givesAccount, mayRetry, sameMove, type Entry, type Payment } from './store.js';
import { duration, sentence } from './words.js';

const KINDS = {
  withdraw: { verb: 'Withdraw', about: 'From Kestrel to the ledger.', toSelf: true },
  deposit: { verb: 'Deposit', about: 'From the ledger into Kestrel.', toSelf: true },
  transfer: { verb: 'Transfer', about: 'To someone else, within Kestrel.', toSelf: false },
  pay: { verb: 'Pay', about: 'To someone else, on the ledger.', toSelf: false },
};

/** How old a quote may grow before it is asked for again. */
const QUOTE_MS = 3000;
/** The button rests this long after a price rises, so that nobody signs one that they have not seen. */
const NOTICE_MS = 1500;

export class Form {
  readonly #fields = element<HTMLFormElement>('move').elements as unknown as Record<
    'kind' | 'amount' | 'to' | 'tag' | 'speed' | 'anyway',
    HTMLInputElement
  >;
  readonly #tick = new Tick(this.#fields.anyway);
  #facts?: Facts;
  #quote?: { amount: bigint; least?: bigint; whyNot?: string }; // It has one of the last two.
  #recipient?: { address: string; accountsToOpen: bigint };
  #asked = { about: '', at: 0, pending: false };
  #drawn?: Proposal; // set only while it may be signed
  #last?: { amount: bigint; arrives: bigint };
  #again?: Entry; // The form was filled in from this, and the user has typed no other move since.
  #restUntil = 0;
  #signing = false;
  #unsent?: Proposal; // The form says that this was not sent.
  readonly #elsewhere: Elsewhere;
  readonly #tagField: PublicField;
  private readonly me: string;

  constructor(
    private readonly client: Client,
    chain: string,
    key: Key,
    private readonly sign: (request: Request) => Promise<void>,
    private readonly asset?: Denomination,
  ) {
    this.me = key.address;
    this.#elsewhere = new Elsewhere(client, chain, this.me);
    this.#tagField = new PublicField(client, key, () => this.#draw());
    if (asset) this.#fields.speed.value = 'free'; // Its holder may have no dollars for a fee, and no provider need buy it.
    on('move', 'input', 'move-failure', ({ target }) => {
      const { name } = target as HTMLInputElement;
      if (name !== 'anyway') this.#tick.clear();
      if (name !== 'anyway' && name !== 'speed') this.#again = undefined;
      if (name === 'kind') this.#fields.to.value = this.#fields.tag.value = '';
      this.#last = this.#unsent = undefined;
      this.#draw();
    });
    element('move').addEventListener('focusout', () => setTimeout(() => this.#draw()));
    // Until it is stored, a move would be lost with the page, and leave no row in the history.
    askBeforeLeaving(() => this.#signing);
    on('all', 'click', 'move-failure', () => this.#takeAll());
    on('move', 'submit', 'move-failure', () => this.#submit());
  }

  update(facts: Facts) {
    this.#facts = facts;
    if (this.#unsent && sentSince(this.#unsent, facts.entries).length > 0)
      show(element('move-failure'), h('p.alert.bad', sentence(new SentAlready())));
    if (this.#again && !facts.entries.some((e) => e.serial === this.#again!.serial && mayRetry(e))) this.#empty();
    this.#draw();
  }

  choose(kind: Payment['kind']) {
    this.#fields.kind.value = kind;
    this.#draw();
  }

  /** Types a fast withdrawal in, so that its price is shown afresh. Signing it then makes no second order. */
  fill(entry: Entry) {
    if (entry.order.move.kind !== 'withdraw' || entry.order.move.asset !== this.asset?.id) return;
    const { kind, to, tag = '' } = entry.order.move;
    this.#again = entry;
    const fields = this.#fields;
    [fields.kind.value, fields.speed.value, fields.to.value, fields.amount.value] = [
      kind,
      'fast',
      to,
      this.#typed(unitsOf(entry.order.move)),
    ];
    fields.tag.value = tag;
    fields.amount.focus();
    this.#draw();
  }

  #typed(units: bigint): string {
    return this.asset ? plainAmount(units, this.asset) : dollars(units).slice(1);
  }

  get #kind() {
    return this.#fields.kind.value as keyof typeof KINDS;
  }

  async #takeAll() {
    const [kind, { to }, typed] = [this.#kind, this.#read(), this.#fields.amount.value];
    if (to !== undefined && to !== this.me) await this.#lookUp(to);
    if (!this.#facts || kind !== this.#kind || to !== this.#read().to || typed !== this.#fields.amount.value) return;
    this.#fields.amount.value = this.#typed(largestAmount(kind, this.#facts, this.#hasAccount(to)));
    this.#fields.amount.dispatchEvent(new Event('input', { bubbles: true }));
  }

  async #submit() {
    const drawn = this.#drawn;
    this.#unsent = undefined;
    if (!drawn || !(await review(drawn))) return;
    this.#signing = true;
    this.#draw();
    try {
      await this.sign(drawn);
      this.#empty();
    } catch (error) {
      this.#tick.clear();
      this.#unsent = drawn;
      throw error instanceof SentAlready ? error : new Error(`Nothing was sent. ${sentence(error)}`);
    } finally {
      this.#signing = false;
      this.#draw();
    }
  }

  #empty() {
    this.#quote = this.#again = undefined;
    this.#asked.about = '';
    this.#fields.amount.value = this.#fields.to.value = this.#fields.tag.value = '';
    this.#tick.clear();
  }

  // read takes the typed fields, and shows at once what is wrong with each. That is not in red while more typing could mend it.
  #read(): { amount?: bigint; to?: string; tag?: string } {
    const field = <T>(input: HTMLInputElement, typing: boolean, parse: (text: string) => T): T | undefined => {
      let value, mistake;
      try {
        value = parse(input.value.trim());
      } catch (error) {
        if (input.value.trim()) mistake = sentence(error);
      }
      const mild = typing && input === document.activeElement;
      input.setAttribute('aria-invalid', String(Boolean(mistake) && !mild));
      element(`${input.name}-mistake`).className = `mistake ${mild ? 'plain' : 'bad'}`;
      show(element(`${input.name}-mistake`), mistake);
      return value;
    };
    const { amount, to, tag } = this.#fields;
    return {
      amount: field(amount, /^\$?[\d,]*\.?$/.test(amount.value), (text) => typedAmount(text, this.asset)),
      to: field(to, to.value.length < this.me.length, (text) => {
        if (!text && KINDS[this.#kind].toSelf) return this.me;
        parseAddress(text);
        return text.toLowerCase();
      }),
      tag: field(tag, false, (text) => {
        this.#tagField.refuseOwnKey(text);
        return text && parseTag(text);
      }),
    };
  }

  // ask keeps the quote and the recipient's account current, with one question out at a time.
  async #ask(amount?: bigint, address?: string) {
    const about = `${amount} ${address}`;
    if (this.#asked.pending || (about === this.#asked.about && Date.now() - this.#asked.at < QUOTE_MS)) return;
    this.#asked = { about, at: Date.now(), pending: true };
    await Promise.allSettled([
      amount &&
        this.client.quote(this.me, sumOf(amount, this.asset), { maxTip: this.#facts?.maxTip }).then(
          ({ least, leastUnits }) => (this.#quote = { amount, least: leastUnits ?? least }),
          (error) => (this.#quote = { amount, whyNot: whyNotFast(error) }),
        ),
      address && this.#lookUp(address),
    ]);
    this.#asked.pending = false;
    this.#draw();
  }

  async #lookUp(address: string) {
    this.#recipient = { address, accountsToOpen: await this.client.accountsToOpen(address, this.asset?.id) };
  }

  /** Says whether an address has an account, or gets one by an earlier move from here. It is undefined until the ledger has said. */
  #hasAccount(to?: string): boolean | undefined {
    const opensIt = (e: Entry) => e.order.move.to === to && e.order.move.asset === this.asset?.id && givesAccount(e);
    if (to === this.me || this.#facts?.entries.some(opensIt)) return true;
    return this.#recipient && this.#recipient.address === to ? this.#recipient.accountsToOpen === 0n : undefined;
  }

  #draw() {
    const kind = this.#kind;
    const { amount, to, tag } = this.#read();
    show(element('about'), KINDS[kind].about);
    this.#fields.to.placeholder = KINDS[kind].toSelf ? 'Yourself, or an address' : 'An address: kes1…';
    element('speeds').hidden = kind !== 'withdraw';
    if (!this.#facts) return show(element('awaited'), 'Waiting for the ledger…');
    element('tagging').hidden = !this.#facts.standing.constants.rules;
    void this.#ask(kind === 'withdraw' ? amount : undefined, to === this.me ? undefined : to);

    const fast = kind === 'withdraw' && this.#fields.speed.value === 'fast';
    const { least, whyNot } = (amount && this.#quote?.amount === amount && this.#quote) || {};
    const arrives = fast ? least : amount;
    const recipientExists = this.#hasAccount(to);
    const known = { ...this.#facts, recipientExists: recipientExists ?? true, recipientHasDollars: this.#recipient?.accountsToOpen === 1n };
    if (kind === 'withdraw') drawFast(known, amount, least, whyNot);
    if (kind === 'withdraw') drawUsual(known, amount);
    const move: Payment | undefined =
      amount !== undefined && to !== undefined && tag !== undefined && recipientExists !== undefined
        ? { kind, to, ...sumOf(amount, this.asset), ...(tag && { tag }) }
        : undefined;
    const madeElsewhere = move ? this.#elsewhere.known(move, known.entries) : [];
    const p = move && preview(move, { ...known, madeElsewhere }, fast);
    const tagIsKey = this.#tagField.warning(tag ?? '');
    const problem = p?.problem ?? depositBar(kind, this.#facts);
    const warnings = p && !problem ? p.warnings.concat(tagIsKey ? `A tag is public. ${tagIsKey}` : []) : [];
    const priced = p && arrives !== undefined;
    const costs = () => [
      priced &&
        facts([
          fast && ['Fees, from the amount', `at most ${formatAmount(amount! - arrives, this.asset)}`],
          (!fast || p.fee > 0n) && ['Fee, from your ledger balance', p.fee > 0n ? dollars(p.fee) : 'None'],
          p.tip > 0n && ['Tip, from your ledger balance', dollars(p.tip)],
          [to === this.me ? 'You get' : 'They get', `${fast ? 'at least ' : ''}${formatAmount(arrives, this.asset)}`],
        ]),
      p?.notes.map((note) => h('p.note', note)),
      warnings.map((warning) => h('p.alert.warn', warning)),
    ];
    show(element('preview'), problem ? h('p.alert.bad', problem) : costs());
    const unticked = this.#tick.draw(warnings, Boolean(priced));

    if (priced && this.#last && this.#last.amount === amount && arrives < this.#last.arrives) this.#restUntil = Date.now() + NOTICE_MS;
    if (priced) this.#last = { amount: amount!, arrives };
    // The button is never dead without a reason: the first of these that is a text.
    const awaited = [
      problem && 'It cannot be signed, as it says above.',
      amount === undefined && (this.#fields.amount.value.trim() ? 'Correct the amount.' : 'Type an amount.'),
      to === undefined && (this.#fields.to.value.trim() ? 'Correct the address.' : 'Type the recipient’s address.'),
      tag === undefined && 'Correct the tag.',
      this.#facts.silent && 'Waiting for the ledger…',
      !p && 'Looking up that address…',
      tagIsKey === undefined && 'Checking that the tag is no secret key…',
      !priced && (whyNot ? 'It cannot be sold now, as it says under Fast.' : 'Asking the providers for a price…'),
      unticked,
      Date.now() < this.#restUntil && 'The price has just risen.',
    ].find(Boolean);
    show(element('awaited'), awaited);
    this.#drawn =
      p && !awaited && !this.#signing
        ? {
            move: move.kind === 'pay' || p.maxAccountFee ? { ...move, maxAccountFee: p.maxAccountFee } : move,
            asset: this.asset,
            terms: { ...p.terms, least: fast ? least : undefined },
            seen: this.#facts.entries,
            again: this.#again && sameMove(this.#again.order.move, move) ? this.#again : undefined,
            elsewhere: { find: (signal) => this.#elsewhere.find(move, signal), told: madeElsewhere.map(({ id }) => id) },
            about: KINDS[kind].about,
            toSelf: to === this.me,
            chain: this.#facts.standing.status.name,
            costs,
          }
        : undefined;
    const button = element<HTMLButtonElement>('sign');
    button.disabled = !this.#drawn;
    show(
      button,
      this.#signing ? 'Signing…' : [KINDS[kind].verb, amount && ` ${formatAmount(amount, this.asset)}`, amount && fast && ' fast'],
    );
  }
}

const option = (id: string, cost: string, time: string | false, note: string) =>
  show(element(id), h('span.price', cost), time && h('span', time), h('span.note', note));

function drawFast(facts: Known, amount?: bigint, least?: bigint, whyNot?: string) {
  const { constants } = facts.standing;
  if (!facts.recipientExists) whyNot = `That address has no account ${facts.asset ? `in ${facts.asset.symbol} ` : ''}yet.`;
  whyNot = fastFeeLack(facts) || whyNot;
  if (facts.silent || whyNot) option('fast', 'Not now', false, facts.silent ? 'The ledger does not answer.' : whyNot!);
  else {
    const cost = amount ? (least ? formatAmount(amount - least, facts.asset) : '…') : 'Small fee';
    option(
      'fast',
      cost,
      `In about ${duration(1n, constants)}`,
      'A provider pays at once. If none will, you are told why, and lose nothing.',
    );
  }
}

function drawUsual(facts: Known, amount = 1n) {
  const { status, constants } = facts.standing;
  const { fee, tip } = preview({ kind: 'withdraw', to: '', ...sumOf(amount, facts.asset) }, facts);
  const cost = sourceOf(facts) ? fee + tip : 0n;
  const { expected, latest, delayed, why } = status.forecast!;
  const until = (height: bigint) => duration(height - status.height, constants);
  const doubt = facts.silent ? 'The ledger does not answer.' : facts.alarmed ? 'An alarm stands, so it may never be paid.' : delayed && why;
  const charged =
    fee > constants.moveFee
      ? ' The price includes opening the recipient’s account.'
      : cost > 0n && tip === 0n && facts.recipientExists
        ? ` Only one in each ${status.constants!.closeBlocks ? duration(constants.epochBlocks, constants) : 'epoch'} is free.`
        : '';
  show(element('usual'), cost > 0n ? 'Standard' : 'Free');
  if (doubt) option('free', dollars(cost), 'No time can be promised', doubt);
  else
    option('free', dollars(cost), `In about ${until(expected)}`, `The bridge pays in full, in ${until(latest)} at the latest.${charged}`);
}

function whyNotFast(error: unknown): string {
  if (!(error instanceof Unsold)) return sentence(error);
  if (error.overdraft) return 'This is an overdraft, say the providers.';
  return `No provider will buy it. ${error.why.slice(0, 3).join(' ')} Choose the slower way, or wait.`;
}
