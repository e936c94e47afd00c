// The wallet page. It signs in the browser, and calls the replicas, watchers and providers that its node names.
// The fixed parts of the page are in internal/ui/explorer/web/wallet.html.

import {
  Client,
  DEFAULT_MAX_TIP,
  formatAmount,
  formatDollars as dollars,
  heldOf,
  parseAmount,
  sumOf,
  type Denomination,
  GatewayError,
  gatherAlarms,
  Key,
  parseDollars,
  Restored,
  type Account,
  type Alarms,
  type BalanceResponse,
  type StatusResponse,
} from '../src/index.js';
import { activity, inFlight, storedActivity } from './activity.js';
import { Assets, chosenAsset } from './assets.js';
import { Audit } from './audit.js';
import { CallForm } from './call.js';
import { h, number, show } from './dom.js';
import { Form } from './form.js';
import { History } from './history.js';
import { askForKey, Keeper } from './keys.js';
import { showNotices } from './notices.js';
import { Outbox, type Request } from './outbox.js';
import { DOUBLE_CLICK_MS, element, on, repeat, type Bell } from './page.js';
import { PayoutWatch } from './payouts.js';
import { depositBar, newestOf, sourceOf, type Standing } from './preview.js';
import { mayRetry, Store, type Entry } from './store.js';
import { blockMs, sentence, silence, SILENCE_MS } from './words.js';

/** The node's explorer.WalletConfig. */
interface Nodes {
  chain: string;
  replicas: string[];
  watchers: string[];
  providers: string[];
  faucet: string;
}

/** In whole units of any asset. */
const PLAY_MONEY = '1000';
/** How often the watchers are asked for alarms, and the ledger whether it has been restored. */
const ALARMS_MS = 2000;
/** How long the page's own node has to name the others. */
const NODES_MS = 30_000;

/** The page once it has a key. A loop each reads the storage, asks the ledger, and asks for the balance in Kestrel, the feed and the alarms. */
class Wallet {
  readonly #assets: Assets;
  readonly #outbox: Outbox;
  readonly #history: History;
  readonly #payouts: PayoutWatch;
  readonly #ledgerBell: Bell = {};
  readonly #feedBell: Bell = {};
  readonly #form: Form;
  readonly #callForm: CallForm;
  #standing?: Standing;
  #inKestrel?: BalanceResponse;
  #balanceAsOf?: string; // the hash of the newest block when that was asked for
  #alarms?: Alarms;
  #silent = false;
  #turnedAway?: GatewayError;
  #watcherFailed = false;
  #entries: Entry[] = [];
  #recipients = new Map<string, boolean>();
  #maxTip = DEFAULT_MAX_TIP;
  private readonly key: Key;

  constructor(
    private readonly nodes: Nodes,
    private readonly client: Client,
    private readonly store: Store,
    keeper: Keeper,
    /** What the page is about, unless that is dollars. */
    private readonly asset?: Denomination,
  ) {
    const key = (this.key = keeper.key);
    this.#assets = new Assets(client, asset);
    this.#outbox = new Outbox(
      this.client,
      store,
      key.address,
      nodes.faucet ? [keeper.signer, Key.import(nodes.faucet)] : [keeper.signer],
      () => {
        void this.#draw();
        this.#ledgerBell.ring?.(); // A withdrawal is usually paid in the block that saves it.
      },
      async (id) => {
        const status = await client.ledger.status({});
        return id === asset?.id ? this.#askAlarms(status) : this.#gatherAlarms(status, id);
      },
    );
    keeper.forgotten.addEventListener('abort', () => this.#outbox.stop());
    this.#history = new History(this.client, key.address, asset, nodes.watchers.length > 0);
    this.#payouts = new PayoutWatch(this.client, () => this.#ledgerBell.ring?.());
    this.#form = new Form(this.client, nodes.chain, key, (request) => this.#start(key, request), asset);
    this.#callForm = new CallForm(this.client, nodes.chain, key, (request) => this.#start(key, request), asset);
  }

  async run() {
    this.#maxTip = (await this.store.get('maxTip')) ?? DEFAULT_MAX_TIP;
    element<HTMLInputElement>('max-tip').value = dollars(this.#maxTip).slice(1);
    if (this.asset) show(element('faucet'), `Get 1,000 ${this.asset.symbol} of play money`);
    this.#listen();
    const audit = new Audit(this.client, this.store);
    const rest = () => Math.min(Math.max(this.#standing ? blockMs(this.#standing.constants) / 2 : 0, 250), 1000);
    await Promise.all([
      repeat(rest, () => this.#draw()),
      repeat(rest, () => this.#askLedger(), this.#ledgerBell),
      repeat(rest, () => this.#askWatchers()),
      repeat(rest, () => this.#askFeed(), this.#feedBell),
      repeat(
        () => ALARMS_MS,
        () => this.#askAlarms(),
      ),
      repeat(
        () => ALARMS_MS,
        () => audit.check(this.#entries).catch(() => {}),
      ), // The next round tries again.
    ]);
  }

  /** The user's account in the page's asset. */
  get #source() {
    return this.#standing && sourceOf({ standing: this.#standing, asset: this.asset });
  }

  get #danger() {
    return { alarmed: Boolean(this.#alarms?.raised.length), unwatched: Boolean(this.#alarms?.unknown) };
  }

  async #start(signer: Key, request: Request) {
    const bar = depositBar(request.move.kind, this.#danger); // The form may not have been drawn since the notice was.
    if (bar) throw new Error(bar);
    const serial = await this.#outbox.start(signer.address, request);
    this.#history.showNewest();
    await this.#draw();
    element('activity').querySelector(`[data-serial="${serial}"]`)?.scrollIntoView({ block: 'nearest', behavior: 'smooth' });
  }

  #listen() {
    on('faucet', 'click', 'key-failure', async () => {
      if (!this.#source) this.#form.choose('deposit'); // a new account has nothing in Kestrel to withdraw
      const [button, { asset }] = [element<HTMLButtonElement>('faucet'), this];
      const move = { kind: 'pay', to: this.key.address, ...sumOf(parseAmount(PLAY_MONEY, asset), asset) } as const;
      button.disabled = true;
      await this.#start(Key.import(this.nodes.faucet), { move, asset, terms: { maxTip: this.#maxTip }, seen: this.#entries }).finally(() =>
        setTimeout(() => (button.disabled = false), DOUBLE_CLICK_MS),
      );
    });
    let resent = { serial: 0, at: 0 };
    on('activity', 'click', 'move-failure', ({ target }) => {
      const { resend, requote, turn, maxTip, free, accountFee } = (target as HTMLElement).dataset;
      if (turn) return this.#history.turn(turn === 'older');
      const entry = this.#entries.find((e) => String(e.serial) === (resend ?? requote));
      if (!entry) return;
      if (requote) return this.#form.fill(entry);
      if (resent.serial === entry.serial && Date.now() < resent.at + DOUBLE_CLICK_MS) return;
      resent = { serial: entry.serial, at: Date.now() };
      const { move: old } = entry.order;
      const move = old.kind !== 'call' && accountFee ? { ...old, maxAccountFee: BigInt(accountFee) } : old;
      return this.#outbox.retry(
        entry,
        { maxTip: BigInt(maxTip!), free: Boolean(free), moveFee: free ? undefined : this.#standing?.constants.moveFee },
        move,
        this.#entries,
      );
    });
    on('max-tip', 'change', 'settings-failure', async ({ target }) => {
      this.#maxTip = parseDollars((target as HTMLInputElement).value.trim());
      await this.store.set('maxTip', () => this.#maxTip);
    });
  }

  async #askLedger() {
    const timer = setTimeout(() => this.#setSilent(true), SILENCE_MS);
    try {
      const status = await this.client.ledger.status({});
      this.#outbox.hear(status);
      if (status.head !== this.#standing?.status.head) {
        this.#standing = await this.#askStanding(status);
        this.#feedBell.ring?.();
      }
    } catch (error) {
      if (error instanceof Restored) return; // The audit corrects the entries.
      if (!(error instanceof GatewayError)) throw error;
      this.#turnedAway = error; // The moves under way must stay in sight, and a portal lets go once the user has logged in.
      return this.#setSilent(true);
    } finally {
      clearTimeout(timer);
    }
    this.#turnedAway = undefined;
    await this.#setSilent(false);
    this.#outbox.follow(this.#entries);
  }

  #setSilent(silent: boolean) {
    this.#silent = silent;
    return this.#draw();
  }

  async #askStanding(status: StatusResponse): Promise<Standing> {
    const { ledger } = this.client;
    const [rates, { account, purses, height }] = await Promise.all([
      ledger.rates({}),
      ledger.account({ by: { case: 'key', value: this.key.address }, purses: status.assets > 0 }),
      this.#assets.refresh(status),
    ]);
    const unmade = this.#entries.filter((e) => e.order.move.asset === this.asset?.id && (e.state === 'sending' || mayRetry(e)));
    const recipients = new Set(unmade.flatMap((e) => e.order.move.to ?? [])); // A restore can take an account away, so all are asked after.
    await Promise.all([...recipients].map(async (to) => this.#recipients.set(to, Boolean(await this.client.account(to, this.asset?.id)))));
    const unsaved = await this.#outbox.lookUpUnanswered(this.nodes.chain);
    return { status, constants: status.constants!, rates, account, purses, accountHeight: height, unsaved };
  }

  async #askAlarms(status = this.#standing?.status): Promise<Alarms> {
    const alarms = (this.#alarms = await this.#gatherAlarms(status, this.asset?.id));
    await this.#draw();
    return alarms;
  }

  async #gatherAlarms(status?: StatusResponse, asset?: string): Promise<Alarms> {
    if (asset === undefined) return gatherAlarms(status, this.nodes);
    const listed = await this.client.asset(asset, { signal: AbortSignal.timeout(SILENCE_MS) }).catch(() => undefined);
    const alarms = await gatherAlarms(status, this.nodes, { asset: listed });
    return { ...alarms, unknown: alarms.unknown || !listed };
  }

  async #askWatchers() {
    const [account, head] = [this.#source, this.#standing?.status.head];
    if (!account || (this.#inKestrel?.unconfirmed && head === this.#balanceAsOf)) return;
    this.#balanceAsOf = head;
    this.#inKestrel = await this.#askBalance(account).catch(() => undefined);
    this.#watcherFailed = !this.#inKestrel;
    await this.#draw();
  }

  async #askBalance(account: Account): Promise<BalanceResponse> {
    const balance = await this.client.balance(account);
    await this.#outbox.lookUpUnanswered(this.nodes.chain);
    return balance;
  }

  async #askFeed() {
    if (this.#standing && (await this.#history.refresh(this.#standing.status.head, this.#entries[0]).catch(() => false)))
      await this.#draw();
    const waiting = this.#history.page?.items.filter((item) => inFlight(this.key.address, item)) ?? [];
    this.#payouts.follow(waiting.sort((a, b) => Number(a.move.saved!.height - b.move.saved!.height))[0]?.move.id);
  }

  // A failure to draw must not end the loops, which send the stored orders, nor hide the button that saves the key.
  async #draw() {
    const notice = await this.#drawAll().catch((error) => h('p.notice.bad', 'Some of this page may be out of date. ', sentence(error)));
    if (!element('wallet').hidden) show(element('failure'), notice); // Otherwise it tells of a worse failure.
  }

  async #drawAll() {
    const trouble = this.#silent && silence(this.#turnedAway);
    showNotices({ status: this.#standing?.status, alarms: this.#alarms, trouble });
    this.#entries = await this.#outbox.list(this.nodes.chain);
    if (!this.#standing) return show(element('activity'), storedActivity(this.#entries));
    const [standing, inKestrel] = [this.#standing, this.#inKestrel];
    const [{ status, account }, source, { asset }] = [standing, this.#source, this];
    this.#assets.draw(standing.purses ?? []);
    show(element('pulse'), `${status.name} · block ${number(status.height)}`);
    const balance = (id: string, units: bigint | undefined, note: string) =>
      show(element(id), h('p.figure', units === undefined ? '…' : formatAmount(units, asset)), h('p.note', note));
    const fees = asset ? `. Fees come from your ${dollars(account?.balance ?? 0n)} on the ledger.` : ', and fees come from here.';
    balance('on-ledger', source ? heldOf(source) : 0n, `Withdrawals arrive here${fees}`);
    balance('in-kestrel', source ? newestOf(inKestrel) : 0n, this.#kestrelNote());
    element('unopened').hidden = Boolean(account);
    element('faucet').hidden = !this.nodes.faucet;
    element('faucet').classList.toggle('primary', !source);
    const facts = {
      standing,
      asset,
      inKestrel,
      entries: this.#entries,
      recipients: this.#recipients,
      maxTip: this.#maxTip,
      ...this.#danger,
      silent: this.#silent,
    };
    show(element('activity'), activity(this.key.address, this.#history.page, facts));
    this.#form.update(facts);
    this.#callForm.update(facts, this.#assets.listed);
  }

  #kestrelNote(): string {
    if (this.#watcherFailed) return 'No watcher gives this balance now, so this page cannot warn you of an overdraft.';
    if (!this.#inKestrel) return 'Deposits arrive here.';
    const [confirmed, newest] = [heldOf(this.#inKestrel), newestOf(this.#inKestrel)];
    if (!this.#inKestrel.unconfirmed) return 'As of the last confirmed epoch. Later moves are not counted.';
    if (newest === 0n && confirmed === 0n) return 'Deposits arrive here.';
    return newest === confirmed
      ? 'All of it is confirmed.'
      : `Unconfirmed. The last confirmed balance is ${formatAmount(confirmed, this.asset)}.`;
  }
}

async function main() {
  if (!isSecureContext) throw new Error('this page came from another machine without TLS, so anyone on the way could have changed it');
  const named = await (await fetch('explorer/nodes', { signal: AbortSignal.timeout(NODES_MS) })).json();
  if (!named.replicas?.length) throw new Error('this node serves no wallet, since its operator has not set wallet_replicas');
  const nodes: Nodes = { ...named, chain: named.chain.toLowerCase(), watchers: named.watchers ?? [], providers: named.providers ?? [] };
  const store = await Store.open().catch((error) => {
    throw new Error(`the wallet cannot open its storage in this browser, and has changed nothing: ${error.message}`);
  });
  const client = new Client(nodes);
  const stored = await store.get('key');
  if (!stored) {
    void client.ledger.status({}).then(async (status) => {
      const alarms = await gatherAlarms(status, nodes);
      if (!element('welcome').hidden) showNotices({ status, alarms });
    });
  }
  const keeper = new Keeper(store, stored ? Key.import(stored.secret) : await askForKey(store, client, nodes));
  [element('welcome').hidden, element('wallet').hidden] = [true, false];
  const open = async () => {
    const asset = await chosenAsset(client, () => store.list(nodes.chain, keeper.key.address));
    await new Wallet(nodes, client, store, keeper, asset).run();
  };
  await Promise.all([keeper.run(), open()]).finally(() => (element('rescue').hidden = keeper.forgotten.aborted));
}

main().catch((error) => {
  element('wallet').hidden = true;
  show(element('failure'), h('p.notice.bad', sentence(error), ' Reload the page to try again.'));
});
