"""The clients. They only send, ask and write down; judge.py decides what was right."""
import base64, concurrent.futures, contextlib, http.client, itertools, json, os, random, re, shutil, signal, struct, subprocess, sys, tempfile, threading, time, traceback
from cluster import HERE, listed
from sign import Key, Order, sha, sign_quote, u32, u64

CROWD_TIP = 5
HOLDS = {1: 'pause', 2: 'restart', 3: 'upgrade'}
STOPPING_AMOUNT = 666_666  # see testdata/picky.c


def spawn(f, *args):
    def run():
        try:
            f(*args)
        except Exception:
            spawn.failures.append(traceback.format_exc())
            print(spawn.failures[-1], flush=True)
    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


spawn.failures = []


def begin(*arguments):
    """Starts one try of a command, in a home that no other try has."""
    home = os.path.abspath(f'homes/{random.getrandbits(64)}')
    return subprocess.Popen(['bin/kestrel', *arguments], env=os.environ | dict(HOME=home, XDG_STATE_HOME=home + '/state'),
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def outcome(said, code=None):
    """What a try has told its caller, or None if he must try again. Exit 3 names an equal payment, or says that there may be one."""
    if code == 0 or 'An equal move is saved already' in said:
        return 'saved'
    return 'expired' if 'expired unsaved' in said else 'unknown' if code == 3 or 'pruned' in said else None


def holds_in(block):
    """The height and the action of a block's hold. That entry has no sender, expiry, salt or tip, is of kind 17, and repeats its block's height."""
    at = block.find(bytes(56) + b'\x11' + block[1:9])
    action = HOLDS.get(block[at + 65]) if 0 <= at < len(block) - 65 else None
    return [[int.from_bytes(block[1:9], 'little'), action]] if action else []


class Client:
    """What the check's users and the crowd both do."""

    def __init__(self, record, replicas):
        self.record, self.call, self.replicas = record, record.call, replicas
        self.status, self.views = {'height': 0}, {}  # the newest of each that was heard; views are by node
        self.memory = 0  # the most reference_blocks that was heard

    @property
    def height(self): return self.status['height']

    def some_replica(self):
        return random.choice([r for r in self.replicas if self.views.get(r.name, {}).get('serving') or random.random() < 0.15] or self.replicas)

    def submit(self, o, tip=0, quotes=(), node=None, envelope=None, **about):
        about |= {'quotes': [[q['provider'], q['price'], q['height'], q.get('is', 'honest')] for q in quotes]} if quotes else {}
        request = {'envelope': base64.b64encode(envelope or o.envelope(tip, quotes)).decode()}
        a = self.call(node or self.some_replica(), 'Ledger/Submit', request, id=o.id, tip=tip, **about)
        return (a.get('receipts') or [{'reason': a.get('refusal') or a['error'], 'height': 0}])[0]


class Users(Client):
    def __init__(self, cluster):
        super().__init__(cluster.record, cluster.replicas)
        self.c, self.chain = cluster, cluster.genesis['chain']
        self.sending, self.reading, self.game = True, True, {}
        self.saved, self.unsettled, self.expired, self.senders, self.named = [], [], [], [], []
        self.treasury, self.owner = Key('cluster/treasury.key'), Key('cluster/owner1.key')
        self.people, self.crowd, self.customers = [Key() for _ in range(6)], [Key() for _ in range(16)], [Key(), Key()]
        self.rival, self.penniless, self.bidder, self.staker = Key(), Key(), Key(), Key()
        self.payers, self.sinks = ({name: Key() for name in ('command', 'sdk', 'exchange', 'script', 'page', 'reference', 'link', 'box', 'named_box', 'after')} for _ in range(2))
        self.provider = Key('cluster/provider2/provider.key')  # Only these users sell to it, so its balance can be worked out.
        self.modelled = self.people + self.customers + [self.rival, self.penniless, self.bidder, self.staker, self.provider]
        self.copies = concurrent.futures.ThreadPoolExecutor(48)

    def leader(self):
        views = [self.views.get(r.name, {}) for r in self.c.replicas]
        return self.c.replicas[max(((v['term'], v['leader']) for v in views if v.get('leader')), default=(0, 1))[1] - 1]

    def ask(self, method, request=None, **about):
        """Asks one replica after another, until one answers or all may have pruned the answer."""
        pruned = set()
        while True:
            node = self.some_replica()
            a = self.call(node, method, request, **about)
            pruned |= {node} if a.get('error') == 'out_of_range' else set()
            if 'error' not in a or len(pruned) == 5:
                return a
            time.sleep(0.05)

    def repeat(self, flag, pause, f, *args):
        def loop():
            while getattr(self, flag):
                f(*args)
                time.sleep(random.uniform(0.5, 1.5) * pause)
        thread = spawn(loop)
        self.senders += [thread] if flag == 'sending' else []

    # Sending

    def order(self, key, kind, to, amount, life=50, name=None, **extras):
        o = Order(self.chain, key, self.height + life, kind, to, amount, name, **extras)
        self.record.event('order', id=o.id, sender=key.address, kind=kind, to=to, amount=amount, expiry=o.expiry, **o.named, **extras)
        return o

    def deliver(self, o, first=lambda: [], tips=(0, 0, 1, 2)):
        """Races copies of an order at several replicas and tips, until it is saved or has expired."""
        receipts = first()
        while not any(r['height'] or r['reason'] in ('expired', 'out_of_range') for r in receipts):
            time.sleep(0.2 if receipts else 0)
            receipts = list(self.copies.map(lambda tip: self.submit(o, tip), random.choices(tips, k=2)))
        return self.file(o)

    def file(self, o):
        o.found = self.find(o).get('move')
        (self.saved if o.found else self.expired).append(o)
        if o.found and (o.kind == 'withdraw' or o.kind == 'deposit' and self.c.picky):
            self.unsettled.append(o)
        return o.found

    def find(self, o): return self.ask('Ledger/Move', {'id': o.id, 'expiry': o.expiry})

    def fund(self):
        def fund(key, ledger, kestrel):
            for kind, amount in ('pay', ledger), ('transfer', kestrel):
                while amount and not self.deliver(self.order(self.treasury, kind, key.address, amount)):
                    pass
            key.index = self.ask('Ledger/Account', {'key': key.address})['account']['index']
        plan = [(k, 10**7, 200_000) for k in self.people + [self.bidder]] + [(k, 10**8, 10**6 * (k is self.payers['script'])) for k in self.crowd + list(self.payers.values())]
        plan += [(k, 1, 0) for k in self.customers + list(self.sinks.values())] + [(self.rival, 10**7, 0), (self.staker, 10**9, 0), (self.penniless, 1, 10**6)]
        for thread in [spawn(fund, *p) for p in plan]:
            thread.join()
        while not self.deliver(self.order(self.penniless, 'transfer', self.people[0].address, 1), tips=[0]):  # Its last cent pays the fee.
            pass

    def person(self, key):
        """Money goes round among a few people, so whether a move is an overdraft depends on the order of them all."""
        kind = random.choice(['withdraw'] * 5 + ['transfer'] * 3 + ['deposit'] * 3 + ['pay'])
        to = random.choice(self.people * 3 + self.customers).address
        amount = random.randint(100, 400_000 if kind in ('withdraw', 'transfer') and random.random() < 0.15 else 20_000)
        amount = amount if kind in ('withdraw', 'transfer') else amount // 2
        o = self.order(key, kind, to, amount, life=random.choice([2, 3, 10, 50, 50, 50]))
        self.deliver(o, lambda: self.sell(o) if kind == 'withdraw' and random.random() < 0.6 else [])

    def sell(self, o):
        """Offers a withdrawal on the quotes of rival providers, among them a cheat's. A plain copy may race it."""
        request = {'chain': self.chain, 'seller': o.key.index, 'amount': o.amount}
        quotes = [q for p in random.sample(self.c.providers, 2) if (q := self.call(p, 'Provider/Quote', request).get('quote'))]
        s = self.status
        good = dict(provider=self.rival.address, seller=o.key.index, price=50, height=s['height'], block=s['head'], expiry=s['height'] + 25, cover=10**15, floor=0)
        flaws = [dict(floor=10**15), dict(cover=o.amount - 1), dict(expiry=s['height']), dict(block='ab' * 32), dict(seller=o.key.index + 1), dict(price=o.amount + 1)]
        for flaw in random.sample(flaws + [{}], 2):
            quote = good | {'price': 60, 'is': 'dead'} | flaw if flaw else good | {'is': 'sure'}
            quotes.insert(random.randint(0, len(quotes)), sign_quote(self.rival, self.chain, o.amount, quote))
        return list(self.copies.map(lambda q: self.submit(o, random.randint(0, 2), q), [quotes, random.choice([quotes, quotes, ()])]))

    def pay_by_name(self, numbers):
        """Machines that share nothing sign one payment anew: at once, beside a different payment, after its success, and long afterwards.
        Some withdrawals are sold, and some are overdrafts. A move that is sure to be refused has the name first."""
        key, name, tried = random.choice(self.people), random.choice(['row %d', ' é %d ', 'ROW\0%d']) % next(numbers), []
        payment = random.choice(['pay', 'withdraw', 'withdraw', 'transfer', 'deposit']), random.choice(self.people).address, random.randint(100, 20_000)
        payment = payment[:2] + (10**9,) if payment[0] == 'withdraw' and random.random() < 0.2 else payment
        def other(kind, to, amount): return random.choice([(kind, to, amount + 1), (kind, self.customers[0].address, amount), ('withdraw' if kind == 'transfer' else 'transfer', to, amount)])
        def attempt(key, name, payment):
            o = self.order(key, *payment, life=random.choice([3, 15]), name=name)
            tried.append(o)
            receipts = self.sell(o) if o.kind == 'withdraw' and random.random() < 0.4 else []
            while not any(r['height'] or r['reason'] in ('expired', 'reference_taken') for r in receipts) and self.height <= o.expiry + 5:
                time.sleep(0.2 if receipts else 0)
                receipts = [self.submit(o, random.randint(0, 3))]
                self.look_up(key, o)
        self.submit(Order(self.chain, key, self.height + 3, 'pay', key.address, 10**15, name), flaw='no_funds')
        rounds = [[(key, name, p) for p in ps] for ps in ([payment, payment, other(*payment)], [payment, other(*payment)])]
        self.named.append((key, name, payment))
        for tries in rounds + [[random.choice(self.named[-random.choice([20, 60, 10**6]):])]]:
            for thread in [spawn(attempt, *t) for t in tries]:
                thread.join()
        while self.height < max(o.expiry for o in tried):  # Until then a try that was not answered may still be saved.
            time.sleep(0.2)
        for o in tried:
            self.file(o)

    def look_up(self, key, o): self.call(self.some_replica(), 'Ledger/Move', {'sender': key.address, 'reference': o.named['reference']})

    def stop_the_guest(self):
        """Sends the transfer at which the picky guest stops, early in an epoch, and then money that the guest never reaches."""
        key, epoch = self.people[0], self.status['open_epoch']
        while self.status['open_epoch'] == epoch and self.height > self.ask('Ledger/Epoch', {'number': epoch})['epoch']['opened'] + 80:
            self.deliver(self.order(key, 'transfer', key.address, 1))
        for kind, amount in ('transfer', STOPPING_AMOUNT), ('deposit', 701), ('withdraw', 3), ('transfer', 4), ('deposit', 702):
            while not self.deliver(self.order(key, kind, self.people[1].address, amount)):
                pass
        time.sleep(2)
        def run(*command): return subprocess.run(['bin/kestrel', *command, '--watchers', self.c.watchers[0].address], stdin=subprocess.DEVNULL, capture_output=True, text=True)
        shown, refused = run('status'), run('deposit', '1.01', '--key', 'command.key', '--yes')
        self.record.event('alarm', said=self.call(self.c.watchers[0], 'Watcher/Status').get('alarm'), shown=shown.stdout, code=refused.returncode, refusal=refused.stderr[-300:])

    def bid(self):
        rate = self.ask('Ledger/Rates')['slot']
        o = self.order(self.bidder, 'pay', self.people[0].address, 1)
        self.deliver(o, lambda: [self.submit(o, rate, bid=True)], tips=[CROWD_TIP + 2])

    def withdraw_for_free(self):
        if self.ask('Ledger/Account', {'key': self.penniless.address})['account']['free_withdrawal'] and self.game.get('ticks', 0) > 15:
            o = self.order(self.penniless, 'withdraw', self.people[0].address, 777)
            self.deliver(o, lambda: [self.submit(o, free=True)], tips=[0])

    def take_a_seat_and_leave(self):
        for kind in 'stake', 'unstake':
            while not self.deliver(self.order(self.staker, kind, '', self.c.genesis['constants']['bond'])):
                pass
        while self.ask('Ledger/Account', {'key': self.staker.address})['account']['unbonding']:
            time.sleep(0.3)

    @contextlib.contextmanager
    def crowding(self):
        """More bids than the blocks hold, at a tip that the people do not pay. See crowd.py."""
        p = subprocess.Popen([sys.executable, '-B', f'{HERE}/crowd.py'], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        def tell(**news): print(json.dumps(news), file=p.stdin, flush=True)
        def keep_telling():
            while not over.is_set():
                tell(height=self.height, views={r.name: {'serving': self.views.get(r.name, {}).get('serving')} for r in self.replicas})
                over.wait(0.05)
        def keep_lines():
            for line in p.stdout:
                self.record.lines.put(line)
        r, seeds, over = self.record, [key.seed.hex() for key in self.crowd * 12], threading.Event()
        tell(chain=self.chain, ca=r.ca, network=r.network, zero=r.zero, seeds=seeds, hosts=[next(r.hosts) for _ in seeds],
             replicas=[dict(name=n.name, host=n.host, port=n.port) for n in self.replicas])
        teller, keeper = spawn(keep_telling), spawn(keep_lines)
        with p:
            try:
                yield
            finally:
                over.set()
                teller.join()
                p.stdin.close()
                keeper.join()
        if p.returncode:
            raise RuntimeError('the crowd failed')

    def misbehave(self):
        key, epoch = random.choice(self.people), self.status['confirmed_epoch']
        def withdrawal(chain=self.chain, life=50): return Order(chain, key, self.height + life, 'withdraw', key.address, 7)
        def raw(signer, move): return Order(self.chain, signer, self.height + 50, 'raw', move)
        def node(epoch): return u64(epoch) + u64(0) + b'\1' + os.urandom(64)
        def game_move(epoch): return random.choice([b'\x09' + u64(epoch) + os.urandom(32) + u32(64) + os.urandom(64 * 32 + 32) + u32(18) + os.urandom(18 * 32),
                                                    b'\x0a' + node(epoch) + u32(2) + os.urandom(64), b'\x0b' + node(epoch) + u32(8) + bytes(8)])
        bad = dict(expired=withdrawal(life=-1), far_expiry=withdrawal(life=10**6), wrong_chain=withdrawal('ab' * 32), unbonded=raw(key, game_move(epoch + 1)))
        if epoch:
            bad['late'] = raw(self.owner, game_move(epoch))
            page = self.call(random.choice(self.c.executors), 'Watcher/Page', {'epoch': epoch, 'number': 0})
            if 'page' in page and self.ask('Ledger/Epoch', {'number': epoch}).get('epoch', {}).get('paid'):
                move = b'\x0c' + u64(epoch) + u32(0) + base64.b64decode(page['page']) + bytes.fromhex(''.join(page['path']))
                bad['paid_page'] = raw(key, move)
                bad['forged_page'] = raw(key, b'\x0c' + u64(epoch + 1) + move[9:])
        for flaw, o in bad.items():
            self.submit(o, flaw=flaw, **dict(epoch=epoch + 1) if flaw == 'forged_page' else {})
        o = withdrawal()
        self.submit(o, envelope=o.envelope()[:-64] + Key().sign(b''), flaw='bad_signature')
        self.submit(o, envelope=o.envelope()[:-70], flaw='malformed')
        for orders in self.saved[-200:], self.saved, self.expired[-20:]:
            if orders:
                self.submit(random.choice(orders), random.randint(0, 9))

    # Reading

    def look_at(self, node):
        self.views[node.name] = self.call(node, 'Ledger/Replica' if node.kind == 'replica' else 'Watcher/Status') if node.wanted else {}

    def note_load(self):
        """How busy the chain's cores are, and the longest that a thread of the leader waited for one. That excuses nothing, but helps whoever traces a late block."""
        def times():
            rows = [[int(n) for n in line.split()[1:9]] for line in open('/proc/stat') if line.split()[0] in {f'cpu{n}' for n in os.sched_getaffinity(0)}]
            return sum(r[3] + r[4] for r in rows), sum(map(sum, rows))
        leader = self.leader()
        before, waits = times(), leader.waits_for_a_core()
        time.sleep(1)
        idle, whole = (b - a for a, b in zip(before, times()))
        waited = max((wait - waits.get(thread, wait) for thread, wait in leader.waits_for_a_core().items()), default=0)
        self.record.event('load', busy=round(1 - idle / whole, 2), waited=round(waited, 2))

    def follow_game(self):
        node = self.some_replica()
        s = self.call(node, 'Ledger/Status')
        if 'error' not in s:
            fresh, self.status = s['height'] > self.height, max(self.status, s, key=lambda s: s['height'])
            self.memory = max(self.memory, int(s.get('reference_blocks', 0)))
            if fresh:
                self.game = self.call(node, 'Ledger/Game').get('game', {})

    def read_replica(self, node):
        key = random.choice(self.modelled)
        reads = [('Ledger/Status', {}), ('Ledger/Rates', {}), ('Ledger/Account', {'key': key.address}), ('Ledger/Account', {'key': self.owner.address}),
                 ('Ledger/Epoch', {'number': max(1, self.status.get('open_epoch', 1) - random.randint(0, 3))}), ('Ledger/Withdrawals', {'key': key.address, 'limit': 3})]
        for orders in self.saved[-1:], self.saved[-1:], self.saved, self.saved, self.expired:
            if orders:
                o = random.choice(orders)
                reads.append(('Ledger/Move', {'id': o.id, 'expiry': o.expiry}))
        self.call(node, *random.choice(reads))

    def read_executor(self, node):
        key = random.choice(self.people)
        self.call(node, 'Watcher/Balance', {'chain': self.chain, 'account': key.index, 'unconfirmed': True}, key=key.address)
        o = random.choice(self.saved[-random.choice([1, 300, 10**6]):])
        if 'message' in o.found:
            self.call(node, 'Watcher/Verdict', o.found['message'], id=o.id)

    def read_readyz(self, node):
        began, c = self.record.now(), self.record.connection(node)
        try:
            c.request('GET', '/readyz')
            response = c.getresponse()
            self.record.event('readyz', node=node.name, began=began, status=response.status, said=response.read().decode()[:100])
        except (OSError, http.client.HTTPException):
            c.close()

    def read_stream(self):
        """Follows any replica for up to ten seconds. Of each block it keeps the height, the parent, a hash and any hold, and of each heartbeat the time and the head."""
        node, start, began = random.choice(self.replicas), max(1, self.height - 3), self.record.now()
        c, request, blocks, beats, block = self.record.connection(node), json.dumps({'from': start}).encode(), [], [], b''
        holds = []
        with contextlib.suppress(OSError, http.client.HTTPException, struct.error, json.JSONDecodeError):
            c.request('POST', '/kestrel.v1.Ledger/Follow', struct.pack('>BI', 0, len(request)) + request, {'Content-Type': 'application/connect+json'})
            response = c.getresponse()
            while response.status == 200 and self.record.now() < began + 10:
                last, size = struct.unpack('>BI', response.read(5))
                if last:
                    break
                message = json.loads(response.read(size))
                block += base64.b64decode(message.get('block', ''))
                if not block:
                    beats.append([self.record.now(), int(message.get('head', 0))])
                elif not message.get('rest'):
                    blocks.append([int.from_bytes(block[1:9], 'little'), block[17:49].hex(), sha(block).hex()[:16]])
                    holds += holds_in(block)
                    block = b''
        c.close()
        self.record.event('stream', node=node.name, start=start, blocks=blocks, beats=beats, holds=holds)

    def see_settled(self):
        while self.unsettled and (epoch := self.unsettled[0].found['message']['epoch']) <= self.status['confirmed_epoch']:
            if self.unsettled[0].kind == 'deposit' and self.status['recorded_epoch'] < epoch:  # Its refund may be still to come.
                return
            if self.find(self.unsettled[0]).get('move', {}).get('withdrawal', {'settled': 1}).get('settled', 0) == 0:
                return
            self.unsettled.pop(0)

    def look_again(self, places):
        """Looks each saved order up once more, shortly before a replica may prune it. The last lookups come too late for that."""
        while places[0] < len(self.saved) and (o := self.saved[places[0]]).found['saved'] + 110 <= self.height:
            self.ask('Ledger/Move', {'id': o.id, 'expiry': o.expiry}, again=True)
            places[0] += 1

    def read_status(self):
        """What `kestrel status` prints, of the chain or of a withdrawal that waits."""
        o, began = random.choice([None, *self.unsettled[:1], *self.unsettled[-1:]]), self.record.now()
        p = begin('status', '--timeout=5s', *[o.id] if o else [])
        said = p.communicate()[0]
        if p.returncode == 0:
            self.record.event('shown', began=began, id=o and o.id, said=said)

    def read_feeds(self, method, nodes, cursors):
        """Takes each page of each feed from another node. It goes on from either cursor of a page, and past a gap from that of the status or from its height.
        If that height is refused, it takes the cursor that the refusal names."""
        for key, (cursor, failed) in cursors.items():
            node = random.choice(nodes)
            a = self.call(node, method, {'key': key, 'cursor': cursor, 'limit': random.choice([2, 20, 100])})
            if 'unplaced' in a and not a['unplaced']['cursor']:  # This node has pruned that block.
                a = dict(error='out_of_range')
            if 'error' not in a:
                cursors[key] = a[random.choice(['cursor', 'resume'])], set()
            elif a['error'] in ('data_loss', 'out_of_range') and len(failed | {node}) == len(nodes):
                cursor = self.status['cursor']
                cursors[key] = random.choice([cursor, cursor.split('-')[0]]), set()
            elif 'unplaced' in a:
                cursors[key] = a['unplaced']['cursor'], set()
            elif a['error'] in ('data_loss', 'out_of_range'):
                failed.add(node)

    def read_from_a_height(self):
        """Begins a feed at a bare height, which must be taken unless a majority has been down before it."""
        node, height = random.choice(self.c.replicas + self.c.executors), random.randint(max(1, self.height - 100), self.height)
        self.call(node, 'Ledger/Feed' if node.kind == 'replica' else 'Watcher/Feed', {'key': self.people[0].address, 'cursor': str(height), 'limit': 1}, probe=True)

    def read_history(self):
        """Takes a few pages of a feed newest first, from now or from any old block, each from another node. Then it asks a replica for the next withdrawals before some old one."""
        key, cursor = random.choice(self.people).address, random.choice(['', str(random.randint(1, self.height)), str(max(1, self.height - random.randint(100, 600)))])
        for _ in range(3):
            node = random.choice(self.c.replicas * 2 + self.c.executors)
            a = self.call(node, 'Ledger/Feed' if node.kind == 'replica' else 'Watcher/Feed', {'key': key, 'cursor': cursor, 'limit': random.choice([1, 7, 30]), 'newest_first': True})
            cursor = a.get('cursor', cursor)
            time.sleep(0.3)
        o = random.choice(self.saved[-random.choice([300, 10**6]):])
        if o.kind == 'withdraw':
            self.call(self.some_replica(), 'Ledger/Withdrawals', {'key': o.key.address, 'limit': random.choice([1, 7]), 'before': o.id})

    def try_weak_tls(self):
        def refused(*options): return subprocess.run(['openssl', 's_client', '-connect', self.c.replicas[0].address, *options], input=b'', capture_output=True).returncode != 0
        def fails(*flags): return subprocess.run(['bin/kestrel', 'status', '--timeout=2s', *flags], capture_output=True).returncode != 0
        self.record.event('tls', sound=not refused('-tls1_3') and not fails(), refused=[
            refused('-tls1_2'), fails('--replicas', 'http://' + self.c.replicas[0].address), fails('--ca', 'cluster/provider3/tls.crt')])

    # The project's own clients. Each pays amounts that never repeat, to an account that nothing else pays.

    def pay_by_command(self, amounts):
        amount, since = next(amounts), self.height
        command = ['pay', self.sinks['command'].address, f'{amount / 100:.2f}', '--key', 'command.key', '--yes']
        while True:
            began, p = self.record.now(), begin(*command)
            with contextlib.suppress(subprocess.TimeoutExpired):
                p.wait(random.choice([random.uniform(0.02, 0.6)] * 3 + [20]))
            p.kill()
            said = p.communicate()[0]
            if result := 'saved' if 'Saved in block' in said else outcome(said, p.returncode):
                return self.record.event('client', name='command', amount=amount, result=result, since=since, **dict(made_by=began) if p.returncode == 0 else {})

    def pay_by_script(self, amounts, stops=(1, 3)):
        """Stops a transfer as `timeout` does, or gives up on it while it lives, and runs it again until a try succeeds.
        The tries that are given up on have a watcher that is down, so none is stopped in the instant in which it ends by itself."""
        amount, tries, starts, since = next(amounts), [], [], self.height
        def attempt(watcher):
            starts.append(self.record.now())
            tries.append(begin('transfer', self.sinks['script'].address, f'{amount / 100:.2f}', '--key', 'script.key', '--yes', '--timeout=15s', '--watchers', watcher))
            return tries[-1]
        how, said = random.choices(['SIGTERM', 'SIGTERM', 'SIGINT', 'SIGHUP', 'SIGKILL', 'lives', 'lives'], k=random.randint(*stops)), ''
        for end in how:
            p = attempt('127.0.0.1:9')
            time.sleep(random.uniform(0.3 if end == 'lives' else 0.02, 1.5))
            if p.poll() == 0:
                break
            if end != 'lives':
                p.send_signal(getattr(signal, end))
                p.wait()
        else:
            while True:
                p = attempt(self.c.watchers[0].address)
                said = p.communicate()[0]
                if outcome(said, p.returncode):
                    break
        result = outcome(said, p.returncode)
        time.sleep(random.random())
        for p in tries:
            p.terminate()
            p.wait()
            p.stdout.close()
        self.record.event('client', name='script', amount=amount, result=result, since=since, how=how, codes=[p.returncode for p in tries], said=said[-300:],
                          **{'made_by': t for t, p in zip(starts, tries) if p.returncode == 0})

    def pay_by_reference(self, amounts, name='reference', key=lambda: 'reference.key'):
        """A caller that never hears: it repeats a named payment after kills, beside itself, after a success, and long afterwards."""
        def attempt(amount):
            return begin('pay', self.sinks[name].address, f'{amount / 100:.2f}', '--key', key(), '--yes', '--timeout=15s', '--reference', f'invoice {amount}')
        amount, heard, since = next(amounts), [], self.height
        def hear(*tries): heard.extend((p.communicate()[0], p.returncode) for p in tries)
        doomed, twin = attempt(amount), attempt(amount)
        time.sleep(random.uniform(0.02, 0.6))
        doomed.kill()
        hear(doomed, twin)
        while not any(outcome(said, code) for said, code in heard):
            time.sleep(0.2)
            hear(attempt(amount))
        hear(attempt(amount))
        # A run that exits 3 has sent nothing, so what the run before it said stands.
        last = next((outcome(said, code) for said, code in reversed(heard) if code != 3), None)
        result = 'saved' if any(code == 0 for _, code in heard) else last or 'unknown'
        self.record.event('client', name=name, amount=amount, result=result, since=since, codes=[code for _, code in heard], said=heard[-1][0][-300:])
        old = random.randint(2, amount)
        p = attempt(old)
        said = p.communicate()[0]
        if 'It is signed again' in said:  # Its order had expired, and this run may have made the payment.
            self.record.event('client', name=name, amount=old, result=outcome(said, p.returncode) or 'unknown', renewed=True)

    def pay_from_boxes(self, amounts, name):
        """A worker that keeps nothing: each try has a new home and a new copy of the key. It is killed, runs beside itself, and
        runs again after a success. It gives up before the ledger may have forgotten its first try, as the documents say that it must."""
        amount, heard, until = next(amounts), [], self.height + int(self.status['reference_blocks']) - 50
        with tempfile.TemporaryDirectory(dir='.') as boxes:
            def attempt():
                key = shutil.copy(name + '.key', tempfile.mkdtemp(dir=boxes))
                return begin('pay', self.sinks[name].address, f'{amount / 100:.2f}', '--key', key, '--yes', '--timeout=15s', *['--reference', f'row {amount}'] * (name == 'named_box'))
            def hear(*tries): heard.extend((p.communicate()[0], p.returncode) for p in tries)
            def saved(): return sum(outcome(*h) == 'saved' for h in heard)
            doomed, twin, triplet = attempt(), attempt(), attempt()
            time.sleep(random.uniform(0.02, 0.6))
            doomed.kill()
            hear(doomed, twin, triplet)
            for wanted in 1, saved() + 1:
                while saved() < wanted and self.height < until and self.sending:
                    time.sleep(0.2)
                    hear(attempt())
        self.record.event('client', name=name, amount=amount, result='saved' if saved() else 'unknown', codes=[code for _, code in heard], said=heard[-1][0][-300:])

    def pay_twice_on_purpose(self, amounts):
        """Runs a command until it exits 3, and then runs it with the `--after` that it names until that exits 3 too. So it pays twice, and no more."""
        amount, after, codes, until = next(amounts), [], [], self.height + int(self.status['reference_blocks']) - 50
        since = self.height
        while codes.count(3) < 2 and self.height < until and self.sending:
            p = begin('pay', self.sinks['after'].address, f'{amount / 100:.2f}', '--key', 'after.key', '--yes', '--timeout=15s', *after)
            with contextlib.suppress(subprocess.TimeoutExpired):
                p.wait(random.choice([random.uniform(0.02, 0.6), 20]))
            p.kill()
            said = p.communicate()[0]
            if p.returncode == 3 and outcome(said, 3) == 'unknown':
                self.record.event('client', name='after', amount=amount, result='unknown', since=since)
                break
            codes.append(p.returncode)
            if p.returncode == 3:
                after = re.findall(r'(--after) (\w{64})', said)[-1]
        self.record.event('twice', amount=amount, codes=codes)

    def pay_through_links(self, amounts):
        """The same caller, who names his key anew for each try: by its file, a link, a link to a link, a linked directory, or the link of a release that is soon deleted."""
        def key():
            release = f'releases/{random.getrandbits(32)}'
            os.makedirs(release)
            os.symlink(random.choice(['../../link.key', os.path.abspath('links/near.key')]), release + '/key')
            return random.choice(['link.key', 'links/near.key', 'links/far.key', 'links/up/link.key'] + [release + '/key'] * 2 * used)
        used = os.path.exists('links')  # The orders lie beside the name that is used first, so that one must last.
        if not used:
            os.mkdir('links')
            for name, target in ('near.key', '../link.key'), ('far.key', 'near.key'), ('up', '..'):
                os.symlink(target, 'links/' + name)
        self.pay_by_reference(amounts, 'link', key)
        shutil.rmtree('releases')

    def pay_by_sdk(self):
        self.sdk = subprocess.Popen(['node', 'sdk/sdk_user.mjs', 'sdk.key', self.sinks['sdk'].address], stdout=subprocess.PIPE, text=True)
        for line in self.sdk.stdout:
            self.record.event('client', name='sdk', amount=int(line.split()[0]), result=line.split()[1])
            if not self.sending:
                self.sdk.kill()

    def run_exchange(self, requests, seconds=None):
        if seconds is None:
            amount = len(requests['Withdrawals']) + 2
            requests['Withdrawals'][str(amount)] = dict(Customer='0', To=self.sinks['exchange'].address, Amount=amount)
        with open('exchange/requests.json', 'w') as f:
            json.dump(requests, f)
        with open('logs/exchange.log', 'a') as log:
            p = subprocess.Popen(['../bin/exchange', '-key', '../exchange.key', '-chain', self.chain, '-replicas', listed(self.c.replicas),
                                  '-watcher', self.c.watchers[0].address], cwd='exchange', stdout=log, stderr=log)
        time.sleep(seconds or random.uniform(0.1, 6))
        p.kill()
        p.wait()

    def watch(self):
        for node in self.c.replicas + self.c.validators + self.c.executors:
            self.repeat('reading', 0.25, self.look_at, node)
        self.repeat('reading', 0, self.note_load)
        for _ in range(3):
            self.repeat('reading', 0.25, self.follow_game)
        self.repeat('reading', 1, lambda: [node.supervise() for node in self.c.nodes])

    def start(self):
        self.try_weak_tls()
        self.record.event('cast', modelled=[k.address for k in self.modelled], treasury=self.treasury.address, owner=self.owner.address, rival=self.rival.address,
                          provider=self.provider.address, staker=self.staker.address, sinks={k.address: name for name, k in self.sinks.items()})
        for key in self.people:
            self.repeat('sending', 0.2, self.person, key)
        for f in self.bid, self.withdraw_for_free, self.take_a_seat_and_leave, self.misbehave:
            self.repeat('sending', 1, f)
        for node in self.c.replicas:
            self.repeat('reading', 0.05, self.read_replica, node)
            self.repeat('reading', 1, self.read_readyz, node)
        for _ in range(2):
            self.repeat('reading', 0.5, self.read_stream)
        for node in self.c.executors:
            self.repeat('reading', 0.2, self.read_executor, node)
        for n in range(2):
            self.repeat('sending', 0.2, self.pay_by_name, itertools.count(n, 2))
        self.repeat('reading', 0.5, self.see_settled)
        self.repeat('reading', 0.5, self.look_again, [0])
        self.repeat('reading', 2, self.read_status)
        self.repeat('reading', 0.3, self.read_history)
        self.repeat('reading', 1, self.read_from_a_height)
        for method, nodes, keys in ('Ledger/Feed', self.c.replicas, self.modelled + list(self.sinks.values())), ('Watcher/Feed', self.c.executors, self.people + self.customers):
            for key in keys:
                self.repeat('reading', 1, self.read_feeds, method, nodes, {key.address: ('0', set())})
        for name, key in self.payers.items():
            key.save(name + '.key')
        os.mkdir('exchange')
        self.requests = dict(Addresses={str(i): k.address for i, k in enumerate(self.customers)}, Withdrawals={})
        self.repeat('sending', 0.1, self.run_exchange, self.requests)
        self.repeat('sending', 0.5, self.pay_by_command, iter(range(2, 10**6)))
        self.repeat('sending', 0.5, self.pay_by_script, iter(range(2, 10**6)))
        # A stopped try nearly always pays, so few of those exit 0. Of a multiple of 7, the picky guest would give a cent to someone whom the judge follows.
        self.repeat('sending', 6, self.pay_by_script, (cents for cents in range(1001, 10**6) if cents % 7), (0, 0))
        self.repeat('sending', 2, self.pay_by_reference, iter(range(2, 10**6)))
        self.repeat('sending', 4, self.pay_through_links, iter(range(2, 10**6)))
        for name in 'box', 'named_box':
            self.repeat('sending', 4, self.pay_from_boxes, iter(range(2, 10**6)), name)
        self.repeat('sending', 4, self.pay_twice_on_purpose, iter(range(2, 10**6)))
        if os.path.isdir('sdk/dist'):
            self.senders.append(spawn(self.pay_by_sdk))

    def audit(self):
        """With every fault over: asks some replica about each order, and after "pruned" those that keep everything. Then it has the exchange finish its books."""
        def look(o):
            first = random.choice(self.c.replicas)
            for node in [first] + [n for n in self.c.replicas if n not in self.c.pruning and n is not first]:
                if self.call(node, 'Ledger/Move', {'id': o.id, 'expiry': o.expiry}, audit=True).get('error') != 'out_of_range':
                    break
        list(concurrent.futures.ThreadPoolExecutor(4).map(look, self.saved + self.expired))
        self.run_exchange(self.requests, 8)
        books = json.load(open('exchange/books.json'))
        self.record.event('books', credited={a: books['Credited'].get(c, 0) for c, a in self.requests['Addresses'].items()},
                          paid=sum(books['Paid'].values()), requested=len(self.requests['Withdrawals']))
        for amount in (a for a, paid in books['Paid'].items() if paid):
            self.record.event('client', name='exchange', amount=int(amount), result='saved')
        for key in self.modelled + [self.owner]:
            self.ask('Ledger/Account', {'key': key.address})
        time.sleep(6)  # for the last pages of the feeds
