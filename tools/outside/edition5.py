"""The episodes on the chain that `kestrel init` founds by default: edition 5, with votes, witnesses, twins and the kernel.

They only play and write down; judge_edition5.py decides what was right."""
import itertools, json, random, time
import episodes
from assets import Euros
from check import tool
from cluster import ACCOUNTS, HERE, LIARS, Node, sh, succeeds
from episodes import OVERDRAFT
from faults import until
from sign import Call, Key
from spells import NEVER
from users import begin, spawn

WINDOW = 170  # The check's budgets then leave votes their whole grace.
DEEDS = 'put take give take_twice overreach rob mint forge spin regret'.split()  # see testdata/bank.c
ALLOWANCE = 32_000
THEFT = dict(members=LIARS, claims=1, lies=1, lie_at='last', lie_kind='steal', cores=1)


class Default(episodes.Episode):
    """Three witnesses, an honest seat with two validators, and twelve more seats, which vote for the truth until they are told otherwise."""
    CHAIN, CHANGES = 'default', (f'window={WINDOW}', 'trace_bits=28', 'block_moves=256')
    FLAGS = f'--accounts {ACCOUNTS} --dishonest {LIARS} --witnesses ' + ','.join(f'10.77.2{n}.2:7702' for n in (1, 2, 3))

    def run(self, name):
        self.witnesses = [Node(self.c, f'witness{n}', 20 + n, 7702) for n in (1, 2, 3)]
        for node in *self.witnesses, self.c.validators[1]:
            node.start()
        self.c.nodes += self.witnesses
        super().run(name)

    def fund(self):
        """The other seats must vote from the first epoch on."""
        self.vote_for_the_truth()
        super().fund()
        self.await_witnesses()

    def vote_for_the_truth(self): self.set_on(dict(NEVER, members=LIARS, cores=1))

    def await_witnesses(self):
        u, height = self.users, self.users.ask('Ledger/Status')['height']
        if not until(lambda: u.status['witnessing']['witnessed'] >= height, 30):
            raise RuntimeError(f'block {height} was not witnessed: {u.status["witnessing"]}')

    def hear_the_liars(self):
        self.dismiss()
        self.record.event('played', liars=''.join(self.liars.communicate()[0].split()))


class Banking(Default):
    """Six people move dollars and euros among themselves and through two copies of a hostile application, beside `kestrel load`."""

    def story(self):
        u = self.users
        self.payee, self.sink = u.customers
        sh(f'bin/kestrel app build {HERE}/testdata/bank.c -o bank.app')
        self.apps = [json.loads(sh(f'bin/kestrel app deploy bank.app --key cluster/treasury.key --reference {n} --json'))['id'] for n in (1, 2)]
        self.record.event('cast', payee=self.payee.address, sink=self.sink.address, owner=u.owner.address, apps=self.apps, people={k.address: k.index for k in u.people})
        self.euros = Euros(self, self.payee)
        self.euros.start()
        load = tool('load', 'bin/kestrel', 'load', '--genesis=cluster/genesis', '--record=lab', f'--seed={self.c.seed}', f'--accounts={ACCOUNTS}',
                    '--for=1h', '--per-s=50', '--app=swap', '--calls-per-s=10', '--zipf=1.1', '--overdraft=0.1', '--replay=0.05')
        for key in u.people:
            u.repeat('sending', 0.1, self.move_money, key)
            u.repeat('sending', 0.1, self.call_the_bank, key)
        u.repeat('sending', 0.3, self.withdraw_meanwhile)
        u.repeat('sending', 0.5, self.pay_by_command, itertools.count(1), u.payers['command'].save('command.key'))
        u.repeat('reading', 0.3, lambda: u.call(u.some_replica(), 'Ledger/Seats'))
        u.repeat('reading', 1, self.gather_receipt)
        for node in self.c.executors:
            u.repeat('reading', 0.2, self.read_books, node)
        self.for_blocks(20)
        self.stretch('calm')
        self.trouble()
        self.record.event('loaded', to_the_end=load.poll() is None)
        load.kill()

    def move_money(self, key):
        u, kind = self.users, random.choice(['withdraw'] * 4 + ['transfer', 'deposit'])
        amount = OVERDRAFT if kind != 'deposit' and random.random() < 0.1 else random.randint(1, 60_000 if kind == 'transfer' else 16_000 if kind == 'deposit' else 4_000)
        u.deliver(u.order(key, kind, (self.payee if kind == 'withdraw' else random.choice(u.people)).address, amount, life=random.choice([3, 50, 50])))

    def withdraw_meanwhile(self):
        """It waits for no answer, since all the other senders may be waiting for a replica that is silent."""
        u = self.users
        u.senders.append(spawn(u.deliver, u.order(random.choice(u.people), 'withdraw', self.payee.address, 1)))

    def call_the_bank(self, key):
        u, app, deed = self.users, random.choice(self.apps), random.choice(DEEDS + ['take'] * 2)
        other, amount = random.choice([k for k in u.people if k is not key]), OVERDRAFT if random.random() < 0.05 else random.randint(1, 5_000)
        limit = amount * 2 if deed == 'rob' else amount - (random.random() < 0.05)  # Only the kernel's rule on whose money it is can then stop a robbery.
        o = Call(u.chain, key, u.height + 50, app, ALLOWANCE, DEEDS.index(deed) | other.index << 8 | amount << 32, limit)
        self.record.event('order', id=o.id, sender=key.address, kind='call', app=app, deed=deed, other=other.address, cents=amount, limit=limit, expiry=o.expiry)
        u.deliver(o)

    def pay_by_command(self, numbers, key):
        """Runs the command until it succeeds, each time in a new home."""
        number = next(numbers)
        while (p := begin('pay', self.sink.address, f'{number / 100:.2f}', '--key', key, '--yes', '--reference', f'invoice {number}')).communicate() and p.returncode:
            time.sleep(0.2)
        self.record.event('client', name='command', amount=number)

    def read_books(self, node):
        u, key = self.users, random.choice(self.users.people)
        self.read_balance(node, key)
        self.read_kept(node, random.choice(self.apps), key)
        o = random.choice(u.saved[-random.choice([20, 10**6]):])
        if 'message' in o.found:
            u.call(node, 'Watcher/Result' if o.kind == 'raw' else 'Watcher/Verdict', o.found['message'], id=o.id)

    def read_balance(self, node, key, **about):
        return self.users.call(node, 'Watcher/Balance', {'chain': self.users.chain, 'account': key.index, 'unconfirmed': True}, key=key.address, **about).get('unconfirmed')

    def read_kept(self, node, app, key, **about):
        return self.users.call(node, 'Watcher/Read', {'chain': self.users.chain, 'app': app, 'offset': 8 * key.index, 'length': 8}, key=key.address, **about).get('height')

    def gather_receipt(self):
        u, began = self.users, self.record.now()
        for o in [o for o in u.saved[-100:] if o.kind == 'withdraw'][-random.randint(1, 10):][:1]:
            if receipt := u.call(u.some_replica(), 'Ledger/Attest', {'id': o.id, 'majority': True}).get('receipt'):
                self.record.event('receipt', began=began, id=o.id, chain=u.chain, receipt=json.dumps(receipt))

    def stretch(self, name, blocks=20):
        """Marks blocks whose withdrawals nothing may delay."""
        first = self.users.height
        self.for_blocks(blocks)
        self.record.event('stretch', name=name, first=first, last=self.users.height - 5)

    def cut_the_power(self, nodes):
        self.hold('power', nodes, 1)
        self.mend()
        back = self.users.height
        until(lambda: self.users.status['confirmed_epoch'] >= self.users.status['open_epoch'] - 2 and self.users.height > back + 5, 30)

    def audit(self):
        u, cursor, more = self.users, '0', True
        for o in u.saved + u.expired:
            u.find(o)
        for node, key in itertools.product(self.c.executors, u.people):
            until(lambda: self.read_balance(node, key, last=True) and all(self.read_kept(node, app, key, last=True) for app in self.apps), 20)
        self.euros.audit()
        while more:
            page = u.ask('Ledger/Feed', {'key': self.payee.address, 'cursor': cursor})
            cursor, more = page['cursor'], page['more']
        self.record.event('paid', **{name: u.ask('Ledger/Account', {'key': key.address})['account']['balance'] for name, key in (('payee', self.payee), ('sink', self.sink))})


class BadDay(Banking):
    """Each twin fails in turn. The leader dies or falls silent. The five replicas lose their power, and then every machine does."""

    def trouble(self):
        twins = self.c.validators
        for turn, way in enumerate(self.rng.sample(['kill', 'pause', 'cut_off', 'wipe', 'power', 'mute'], 6)):
            node, twin = twins[turn % 2], twins[1 - turn % 2]
            self.record.event('twin', node=twin.name, ready=bool(until(lambda: succeeds('safe-to-stop', node.address, '--twin', twin.address), 60)))
            first = self.users.height
            with self.fault(way, node):
                self.for_blocks(15)
            self.record.event('stretch', name='twin', first=first - 2, last=self.users.height)
        self.for_blocks(10)
        for way in self.rng.sample(['kill', 'pause', 'cut_off', 'mute'], 4):
            self.hold(way, self.users.leader(), 8)
            self.mend()
        for nodes in self.c.replicas, [n for n in self.c.nodes if n.wanted]:
            self.cut_the_power(nodes)
            self.for_blocks(15)
        self.stretch('calm')


class BrokenSeats(Banking):
    """Twelve seats die. The replicas then lose their power. At last the twelve come back, vote for thefts and claim them."""

    def trouble(self):
        u, first = self.users, self.users.height
        self.dismiss()
        self.record.event('broken', first=first, last=u.height)
        self.for_blocks(WINDOW + 15)
        self.stretch('without the dead', 30)
        self.cut_the_power(self.c.replicas)
        self.for_blocks(10)
        self.stretch('without the dead')
        self.set_on(THEFT | dict(at='6s', claims=3, lies=3, epochs=3, lie_at='last,failed_call,withdrawal', tactics='endorse,build_on_false'))
        until(lambda: self.liars.poll() is not None, 240)
        self.hear_the_liars()


class OldImages(Default, episodes.Undone):
    """The images are from a time when the honest seat had no veto. It has one again when they are put back, with no flag.
    The twelve then vote for a theft while both twins are away, and only the witnesses stand in their way."""

    def restores(self):
        u = self.users
        def seat(): return next(s for s in u.ask('Ledger/Seats')['seats'] if s['key'] == u.owner.address)
        def tokens(): return seat()['tokens']
        def note_veto(imaged): self.record.event('veto', imaged=imaged, tokens=tokens(), awaited=bool(seat().get('awaited')))
        def restore():
            self.dismiss()
            for node in self.c.validators:
                node.stop()
            self.put_back_images(told=False)
            self.set_on(THEFT | dict(tactics='vote_only', at='2s'))
            thefts.append(spawn(self.come_back))
        self.euros = Euros(self, Key())
        self.euros.start()
        self.pay_for(10)
        with self.fault('kill', self.c.validators[0]), self.fault('kill', self.c.validators[1]):
            self.take_receipt(self.send(u.people[2], 'pay', u.people[3].address, 1))
            self.dismiss()  # Only a game passes a seat over, so one of the twelve claims the truth.
            self.set_on(dict(members=LIARS, claims=0, tactics='claim_abandon', epoch=u.ask('Ledger/Status')['confirmed_epoch'] + 1, cores=1))
            until(lambda: not tokens() and not seat().get('awaited'), 120)
            self.dismiss()
            self.vote_for_the_truth()
            self.for_blocks(10)
            note_veto(imaged=True)
            kept, thefts = self.take_images(), []
        until(tokens, 30)
        note_veto(imaged=False)
        self.await_witnesses()
        self.lose_blocks('images, untold', kept, restore)
        for o in u.unsettled[:]:  # The epoch of a lost withdrawal may never come, so each is looked up at once.
            o.found['message']['epoch'] = 0
        thefts[0].join()
        until(lambda: self.liars.poll() is not None, 150)
        self.hear_the_liars()

    def audit(self):
        super().audit()
        self.euros.audit()

    def come_back(self):
        """Well within the honest side's budget."""
        u = self.users
        u.ask('Ledger/Status')
        self.verify_receipts()
        for _ in range(30):
            u.call(u.some_replica(), 'Ledger/Seats')
            time.sleep(0.4)
        for node in self.c.validators:
            node.start()


class OldWitnesses(OldImages):
    """The control: the witnesses are put back too, which the runbook forbids, and the theft must then be settled."""

    @property
    def imaged(self): return self.witnesses + self.c.replicas

    def put_back_images(self, told):
        for node in self.witnesses:
            node.stop()
        super().put_back_images(told)

    def lose_blocks(self, how, kept, restore):
        self.pay_for(20)
        for node in self.c.replicas:
            node.stop()
        time.sleep(1)
        self.users.status = self.users.status | dict(height=kept)
        restore()

    def drain(self): self.users.sending = False


if __name__ == '__main__':
    episodes.main(dict(bad_day=BadDay, broken_seats=BrokenSeats, old_images=OldImages, old_witnesses=OldWitnesses))
