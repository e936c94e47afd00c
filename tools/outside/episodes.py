"""Short continuous chains, each for one event that judge.py's model cannot follow. `run` starts this in namespaces of its own.

They only play and write down; judge_episodes.py decides what was right."""
import argparse, http.client, itertools, json, os, random, re, subprocess, time
from check import begin, end, in_namespaces
from cluster import LIARS, Cluster, Node, compile_guest, listed, sh
from faults import until
from sign import Order, u32, u64
from spells import NEVER, Spells
from users import Users

ESCROW = 'kes1qym5ftr7zkgnmq3wr7jyl9muc7r2altq960rrxwd38qpgsm2nlszs3dp9ug'
OVERDRAFT = 10**9  # Every smaller amount that these users send is covered.


class Episode(Spells):
    CHAIN, GUEST, FLAGS, CHANGES = 'continuous', None, '', ()  # for kestrel init

    def __init__(self, cluster):
        super().__init__(cluster, Users(cluster))
        self.rng, self.validator = random.Random(cluster.seed), cluster.validators[0]

    def run(self, name):
        u = self.users
        begin(self.c, u, self.c.replicas + self.c.executors + [self.validator])
        self.record.event('chain', seed=self.c.seed, kind=name, constants=u.status['constants'])
        self.fund()
        u.repeat('reading', 0.5, u.see_settled)
        self.story()
        self.drain()
        end(self.c, u)

    def drain(self):
        u = self.users
        u.sending = False
        sent = until(lambda: not any(t.is_alive() for t in u.senders), 60)
        self.send(u.people[0], 'withdraw', u.people[0].address, 100)
        self.record.event('drained', ok=sent and until(lambda: not u.unsettled, 150))
        self.audit()
        for number in range(1, u.status['open_epoch']):
            u.ask('Ledger/Epoch', {'number': number})

    def fund(self): self.users.fund()

    def audit(self):
        """Asks what can be asked only once every withdrawal is settled."""

    def send(self, key, kind, to, amount):
        while not (move := self.users.deliver(self.users.order(key, kind, to, amount), tips=[0])):
            pass
        return move

    def call_guest(self, key, allowance, argument, seed, **about):
        u = self.users
        o = Order(u.chain, key, u.height + 50, 'raw', b'\x07' + u32(allowance) + u64(argument) + u64(seed))
        self.record.event('order', id=o.id, kind='call', allowance=allowance, argument=argument, seed=seed, **about)
        return u.deliver(o, tips=[0])


class Reader:
    """Books a feed as docs/api/feed.md says. It keeps a page's `resume` or `cursor`, or those of its last event."""

    def __init__(self, users, key, method, of, field, sleeps):
        self.u, self.key, self.method, self.of, self.field, self.sleeps = users, key, method, of, field, sleeps
        self.name = f'{method} by the {field} of each {of}' + ', asleep' * sleeps
        self.cursor, self.since, self.height, self.awake = '0', 0, 0, True

    def read(self):
        if not self.awake:
            return
        node = random.choice(self.u.c.replicas if self.method == 'Ledger/Feed' else self.u.c.executors)
        a = self.u.call(node, self.method, {'key': self.key, 'cursor': self.cursor, 'limit': random.choice([3, 100, 100])}, reader=self.name, since=self.since)
        if 'undone' in a:
            self.keep(a['undone']['cursor'])
        elif 'error' not in a:
            for last in [a] if self.of == 'page' else a['events'][-1:]:
                self.keep(last.get(self.field) or last['cursor'])
            self.height = 0 if a['more'] else a['height']

    def keep(self, cursor): self.cursor, self.since = cursor, self.u.record.now()


class Exchange:
    """The example, which books the deposits to one shared address."""

    def __init__(self, users, shared, sleeps):
        self.dir, self.sleeps = 'exchange' + '-asleep' * sleeps, sleeps
        os.mkdir(self.dir)
        self.command = ['../bin/exchange', '-key', os.path.abspath(users.crowd[sleeps].save(self.dir + '/key')), '-chain', users.chain, '-shared', shared,
                        '-replicas', listed(users.c.replicas), '-watcher', users.c.watchers[0].address]
        self.start()

    def start(self):
        with open(f'logs/{self.dir}.log', 'a') as log:
            self.process = subprocess.Popen(self.command, cwd=self.dir, stdout=log, stderr=log)

    def stop(self):
        self.process.kill()
        self.process.wait()

    def credited(self):
        with open(self.dir + '/books.json') as books:
            return json.load(books)['Credited'].get('alice', 0)


class Undone(Episode):
    """Four restores that lose blocks. Half of the readers sleep through each, until the chain has grown past their cursors again."""

    def story(self):
        u, self.orders, self.receipts, self.paying = self.users, [], [], True
        self.shop, self.payee = u.customers
        self.record.event('cast', shop=self.shop.address, payee=self.payee.address)
        self.readers = [Reader(u, self.shop.address, *how) for how in itertools.product(['Ledger/Feed', 'Watcher/Feed'], ['page', 'event'], ['resume', 'cursor'], [False, True])]
        self.exchanges = [Exchange(u, self.shop.address, sleeps) for sleeps in (False, True)]
        for reader in self.readers:
            u.repeat('reading', 0.5, reader.read)
        for key in u.people[:2]:
            u.repeat('sending', 0.2, self.pay, key)
        self.restores()

    def restores(self):
        for step in self.rng.sample([self.twice_from_one_backup, self.from_images], 2):
            step()
        self.from_images(told=False)

    def pay(self, key):
        """Sends one order, and now and then an old one again, which a restore may have undone."""
        u = self.users
        if not self.paying:
            return
        kind, amount = random.choice(['pay', 'pay', 'transfer', 'transfer', 'withdraw']), random.randint(1, 200)
        amount = OVERDRAFT if kind == 'transfer' and random.random() < 0.2 else amount
        o = u.order(key, kind, (self.payee if kind == 'withdraw' else self.shop).address, amount, life=8, tag='alice')
        self.orders.append(o)
        u.submit(o)
        if random.random() < 0.2:
            u.submit(random.choice(self.orders[-100:]))

    def twice_from_one_backup(self):
        def restore():
            heir = self.rng.choice(self.c.replicas)
            sh(f'rm -r {" ".join(n.data for n in self.c.replicas)} && cp -a ram/backup {heir.data}')
            for node in self.c.replicas:
                node.start()
            if not until(lambda: 'run kestrel recover' in self.users.call(heir, 'Ledger/Replica').get('why', ''), 30):
                raise RuntimeError('the gate does not ask for the authority')
            sh('bin/kestrel recover --yes --authority-key cluster/authority.key')
        self.pay_for(10)
        if not self.back_up(self.rng.choice(self.c.replicas).data, 'ram/backup'):
            raise RuntimeError('the backup failed')
        kept = int(re.search(r'holds blocks \d+ to (\d+)', self.record.events[-1]['said'])[1])
        for _ in range(2):
            self.lose_blocks('backup', kept, restore)

    def from_images(self, told=True):
        self.pay_for(10)
        self.lose_blocks('images' + ', untold' * (not told), self.take_images(), lambda: self.put_back_images(told))

    @property
    def imaged(self): return self.c.replicas

    def take_images(self):
        """Returns a height that they have."""
        kept = self.users.height
        with self.fault('power', self.imaged):
            for node in self.imaged:
                sh(f'cp -a {node.data} ram/{node.name}.image')
        self.mend()
        return kept

    def put_back_images(self, told):
        for node in self.imaged:
            sh(f'rm -r {node.data} && mv ram/{node.name}.image {node.data}')
            node.settings['restored'] = told
            node.start()
            del node.settings['restored']

    def pay_for(self, blocks):
        self.paying = True
        self.for_blocks(blocks)

    def lose_blocks(self, how, kept, restore):
        """No block up to `kept` may be lost."""
        u, sleepers = self.users, [r for r in self.readers if r.sleeps]
        self.pay_for(self.rng.randint(20, 30))
        self.take_receipt(self.send(u.people[2], 'pay', u.people[3].address, 1))
        for reader in sleepers:
            reader.awake = False
        self.exchanges[True].stop()
        with self.fault('note', self.c.replicas, 'restored from', how):
            for node in self.c.replicas:
                node.stop()
            time.sleep(1)  # for the answers that are on their way
            top, stopped, u.status = u.height, self.record.now(), u.status | dict(height=kept)
            restore()
            self.record.event('undone', how=how, stopped=stopped, kept=kept, resumed=u.ask('Ledger/Status')['height'], top=top)
        self.mend()
        self.pay_for(max(0, top - u.height) + 5)
        for reader in sleepers:
            reader.awake = True
        self.exchanges[True].start()
        self.reckon()
        self.verify_receipts()
        self.take_receipt(self.send(u.people[2], 'pay', u.people[3].address, 1))  # of a block that the next restore keeps

    def take_receipt(self, move):
        path = f'receipt{next(self.c.serial)}.json'
        sh(f'bin/kestrel receipt {move["id"]} --out {path}')
        self.receipts.append(dict(path=path, height=move['saved'], since=self.record.now()))

    def verify_receipts(self):
        """Checks every receipt so far against a new one."""
        sh(f'bin/kestrel receipt {self.shop.address} --out {(now := f"roster{next(self.c.serial)}.json")}')
        for r in self.receipts:
            done = subprocess.run(['bin/kestrel', 'verify', r['path'], '--chain', self.users.chain, '--roster', now], capture_output=True, text=True)
            self.record.event('verified', **r, code=done.returncode, said=done.stderr[-200:])

    def reckon(self):
        """Once no order can be saved any more, it looks each up, and lets every reader finish."""
        u, self.paying = self.users, False
        time.sleep(1)
        until(lambda: u.height > max(o.expiry for o in self.orders), 60)
        began, height = self.record.now(), u.height
        found = [o for o in u.saved + self.orders if o.to in (self.shop.address, self.payee.address) and 'move' in u.ask('Ledger/Move', {'id': o.id, 'expiry': o.expiry})]
        due = sum(o.amount for o in found if o in self.orders and o.to == self.shop.address and o.amount != OVERDRAFT)
        until(lambda: all(r.height >= height for r in self.readers) and all(x.credited() == due for x in self.exchanges), 20)
        def held(node): return u.call(node, 'Watcher/Balance', {'chain': u.chain, 'account': self.shop.index, 'unconfirmed': True}).get('unconfirmed', {}).get('balance')
        self.record.event('reckoned', began=began, readers=[r.name for r in self.readers], credited={x.dir: x.credited() for x in self.exchanges},
                          ledger=u.ask('Ledger/Account', {'key': self.shop.address})['account']['balance'], kestrel={n.name: until(lambda: held(n), 20) for n in self.c.executors})

    def audit(self): self.record.event('paid', balance=self.users.ask('Ledger/Account', {'key': self.payee.address})['account']['balance'])


def word_written(seed, sender):
    """The word of scratch that the built-in guest writes in a call with the argument 3 and the allowance 1125, if its walk meets only zeros. See docs/machine.md."""
    def add(a, b): return (a + b) % 2**64
    def turn(a, bits): return (a << bits | a >> 64 - bits) % 2**64
    a, b, c, d = seed, sender, 3, 1125
    for _ in range(3 * 8):
        a, c = add(a, b), add(c, d)
        b, d = turn(b, 13) ^ a, turn(d, 16) ^ c
        a, c = add(turn(a, 32), d), add(c, b)
        b, c, d = turn(b, 17) ^ c, turn(c, 32), turn(d, 21) ^ a
    return a % 2**22


class NewGuest(Episode):
    """While users call it, the built-in guest gives way to an application, that to its next version, and that to a guest that stores no verdicts. The fee rises each time."""

    def story(self):
        u, self.words, self.signed = self.users, [0], []
        for step in self.scribble, self.add_to_a_cell, self.transfer, self.pay_late:
            u.repeat('sending', 0.3, step)
        for node in self.c.executors:
            u.repeat('reading', 0.2, self.read, node)
        guests = [('cells1', 'cells', '-DVERSION=1', []), ('cells2', 'cells', '-DVERSION=2', ['--scratch=keep']), ('mute', 'mute', '', ['--scratch=clear', '--no-call-data'])]
        for name, source, flags, stated in guests:
            fee = u.status['constants']['move_fee'] + 1
            self.announce('--guest', compile_guest(source, name + '.elf', flags), f'--set=move_fee={fee}', *stated)
            if not until(lambda: u.status['constants']['move_fee'] == fee, 150):
                raise RuntimeError('the new terms did not take effect')
            since = u.status['amendments']['since']
            self.record.event('installed', guest=name, since=since)
            self.hold(self.rng.choice(['kill', 'power', 'wipe']), self.rng.choice([self.validator, *self.c.executors]), 1)
            until(lambda: u.status['confirmed_epoch'] >= since, 150)
        self.for_blocks(40)

    def scribble(self):
        key, seed = random.choice(self.users.crowd), random.getrandbits(48)
        word = word_written(seed, key.index)
        if self.call_guest(key, 1125, 3, seed, writes=word) and len(self.words) < 20:
            self.words.append(word)

    def add_to_a_cell(self): self.call_guest(random.choice(self.users.crowd), 10_000, random.choice(self.words), random.getrandbits(32))

    def transfer(self): self.send(random.choice(self.users.people), 'transfer', self.users.customers[0].address, random.choice([7, OVERDRAFT]))

    def pay_late(self):
        """Signs a payment that names the newest block, and sends those that were signed ten blocks ago."""
        u, s = self.users, self.users.status
        self.signed.append(u.order(u.bidder, 'pay', u.customers[0].address, 1, name=str(random.getrandbits(64)), seen=(s['height'], s['head'])))
        while self.signed and self.signed[0].expiry <= u.height + 40:
            u.copies.submit(u.submit, self.signed.pop(0))

    def read(self, node):
        u = self.users
        o = random.choice(u.saved[-random.choice([5, 10**6]):])
        if 'message' in o.found:
            u.call(node, 'Watcher/Result' if o.kind == 'raw' else 'Watcher/Verdict', o.found['message'], id=o.id)
        u.call(node, 'Watcher/Read', {'chain': u.chain, 'offset': 8 * random.choice(self.words), 'length': 8})


class Shortfall(Episode):
    """The guest makes money, its caller withdraws more than the escrow holds, the council proposes a fee, and at last the hole is covered. Nodes restart all the while."""
    GUEST, MADE = 'mint', 10**7

    def story(self):
        u, rich = self.users, self.users.treasury
        u.repeat('sending', 5, self.send, u.people[0], 'transfer', u.people[1].address, 1)
        u.repeat('reading', 0.3, self.read_alert)
        for provider in self.c.providers:
            u.repeat('reading', 0.3, u.call, provider, 'Provider/Quote', {'chain': u.chain, 'seller': u.people[2].index, 'amount': 90_000})
        self.for_blocks(15)
        made = self.call_guest(rich, 10_000, self.MADE, 0)
        self.send(rich, 'withdraw', rich.address, u.status['escrow'] + self.MADE // 10)
        self.for_blocks(10)
        self.restart_each(['restart', 'wipe'])
        until(lambda: u.status['alarm'], 120)
        self.announce('--set=move_fee=2')
        self.record.event('announced', by=u.ask('Ledger/Status')['height'], fee=2)
        u.repeat('reading', 0, u.read_stream)
        self.restart_each(['restart', 'power', 'wipe'])
        self.hold('power', self.c.replicas, 1)
        self.mend()
        self.for_blocks(20)
        self.record.event('short', made=self.MADE, first=made['saved'], epoch=made['message']['epoch'], last=self.send(rich, 'pay', ESCROW, self.MADE)['saved'] - 1)
        until(lambda: u.status['constants']['move_fee'] == 2, 120)

    def restart_each(self, ways):
        for way in self.rng.sample(ways, len(ways)):
            for node in self.validator, *self.c.executors:
                self.hold(way, node, 0)
            self.hold(way, self.users.leader(), 0)
            self.mend()
            self.for_blocks(20)

    def read_alert(self):
        """The figure behind KestrelOwesTooMuch, from a validator that has just said that it is ready, on the same connection."""
        status, c = self.users.call(self.validator, 'Watcher/Status'), self.record.connection(self.validator)
        try:
            if status.get('ready'):
                c.request('GET', '/metrics')
                cents = re.search(r'(?m)^kestrel_validator_uncovered_cents (.*)', c.getresponse().read().decode())
                self.record.event('alert', height=status['height'], cents=cents and float(cents[1]))
        except (OSError, http.client.HTTPException):
            c.close()


class Beacon(Node):
    def arguments(self): return ['beacon', '--listen', self.address]


class Beacons(Episode):
    """One beacon goes down, and then the other, while every seat signs. Then twelve seats go away too, and one beacon comes back."""
    FLAGS = f'--dishonest {LIARS} --beacons 10.77.21.2:7702,10.77.22.2:7702'

    def run(self, name):
        self.beacons = [Beacon(self.c, f'beacon{n}', 20 + n, 7702) for n in self.rng.sample([1, 2], 2)]
        with self.c.slowed(list(itertools.product(self.beacons, self.c.replicas)), 5, 1_000_000, 0):  # One that is nearer than 2 ms does not count.
            for beacon in self.beacons:
                beacon.start()
            super().run(name)

    def story(self):
        u = self.users
        self.set_on(dict(NEVER, members=LIARS - 2, cores=1))
        u.repeat('sending', 0.5, self.send, u.people[0], 'withdraw', u.people[0].address, 100)
        for node in self.c.replicas:
            u.repeat('reading', 1, u.read_readyz, node)
        if not until(lambda: not u.status['forecast']['awaited'] and 0 < u.status['confirmed_epoch'] >= u.status['open_epoch'] - 2, 90):
            raise RuntimeError('the seats did not begin to agree')
        self.beacons[0].stop()
        self.stretch(beacons=1, signing=True)
        with self.fault(self.rng.choice(['kill', 'pause']), self.beacons[1]):
            self.stretch(beacons=0, signing=True)
            self.hold('kill', u.leader(), 1)
            self.stretch(beacons=0, signing=True)
            self.dismiss()
            self.for_blocks(15)
            self.stretch(beacons=0, signing=False)
        self.stretch(beacons=1, signing=False)

    def stretch(self, **state):
        """Leaves 10 s for the replicas to notice a change, and then marks 30 blocks."""
        self.for_blocks(25)
        began, first = self.record.now(), self.users.height
        self.for_blocks(30)
        self.record.event('stretch', began=began, first=first, last=self.users.height, **state)


def main(episodes):
    parser = argparse.ArgumentParser()
    parser.add_argument('episode', choices=episodes)
    parser.add_argument('--seed', type=int, default=1)
    args = parser.parse_args()
    episode = episodes[args.episode]
    in_namespaces(Cluster(args.seed, episode.GUEST, episode.CHAIN, episode.CHANGES, flags=episode.FLAGS, prunes=False), lambda c: episode(c).run(args.episode))


if __name__ == '__main__':
    main(dict(undone=Undone, new_guest=NewGuest, shortfall=Shortfall, beacons=Beacons))
