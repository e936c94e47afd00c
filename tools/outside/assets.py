"""A second asset on the default chain. This only plays and writes down; judge_assets.py decides what was right."""
import random
from cluster import sh
from episodes import OVERDRAFT
from faults import until
from sign import Key, Order, asset_id

SYMBOL, DECIMALS = 'EUR', 2
ACCOUNTS_COST = 10_000  # in cents, at most


class Euros:
    """The council lists euros. The people who move dollars move those too, and their issuer mints and burns."""

    def __init__(self, episode, payee):
        self.u, self.record, self.payee, self.orders = episode.users, episode.record, payee, []
        u = self.u
        self.issuer, self.foreigner = u.crowd[-1], Key()
        self.id, self.holders = asset_id(SYMBOL, DECIMALS, self.issuer), u.people + [self.issuer, self.foreigner, payee]
        sh(f'''set -e; bin/kestrel asset propose eur.json --list {SYMBOL}:{DECIMALS} --issuer {self.issuer.address}
            bin/kestrel asset sign eur.json --key cluster/authority.key; bin/kestrel asset announce eur.json''')
        self.record.event('listed', asset=self.id, payee=payee.address, foreigner=self.foreigner.address, holders=[k.address for k in self.holders])
        self.send_all([(self.issuer, 'mint', key, 10**7) for key in u.people + [self.issuer, payee]])
        self.send_all([(key, 'deposit', key, 100_000) for key in u.people] + [(u.people[0], 'deposit', self.foreigner, 500)])
        self.send_all([(self.foreigner, 'withdraw', payee, 300)])
        self.purses = {key: u.ask('Ledger/Account', {'key': key.address, 'asset': self.id})['account']['index'] for key in self.holders}

    def start(self):
        u = self.u
        for key in u.people:
            u.repeat('sending', 0.2, self.move, key)
        u.repeat('sending', 0.5, self.issue)
        u.repeat('sending', 1, self.counterfeit)
        u.repeat('reading', 0.2, lambda: self.read_ledger(u.some_replica(), random.choice(self.holders)))
        for node in u.c.executors:
            u.repeat('reading', 0.5, lambda node: self.read_purse(node, random.choice(self.holders)), node)

    def order(self, key, kind, to, units, **extras):
        self.orders.append(o := self.u.order(key, kind, to and to.address, units, asset=self.id, **extras))
        return o

    def send_all(self, moves):
        """They may open accounts, and pay no tip."""
        for o in [self.order(*move, most=ACCOUNTS_COST * (move[1] != 'withdraw')) for move in moves]:
            if not self.u.deliver(o, tips=[0]):
                raise RuntimeError(f'the {o.kind} {o.id} of euros was not saved')

    def move(self, key):
        kind = random.choice(['withdraw'] * 5 + ['transfer', 'deposit', 'pay'])
        units = OVERDRAFT if kind in ('withdraw', 'transfer') and random.random() < 0.1 else random.randint(1, dict(transfer=60_000, deposit=16_000).get(kind, 4_000))
        self.u.deliver(self.order(key, kind, self.payee if kind == 'withdraw' else random.choice(self.u.people), units, life=random.choice([3, 50, 50])))

    def issue(self):
        kind, to = random.choice([('burn', ''), ('mint', random.choice(self.u.people))])
        self.u.deliver(self.order(self.issuer, kind, to, random.randint(1, 5_000)))

    def counterfeit(self):
        u, thief = self.u, random.choice(self.u.people)
        flaw, key, kind, units = random.choice([('not_issuer', thief, 'mint', 7), ('not_issuer', thief, 'burn', 7), ('over_supply', self.issuer, 'mint', 2**55)])
        u.submit(Order(u.chain, key, u.height + 5, kind, thief.address * (kind == 'mint'), units, asset=self.id), flaw=flaw)

    def read_ledger(self, node, key, **about):
        self.u.call(node, 'Ledger/Assets', {'asset': self.id}, **about)
        return 'error' not in self.u.call(node, 'Ledger/Account', {'key': key.address, 'asset': self.id}, **about)

    def read_purse(self, node, key, **about):
        return self.u.call(node, 'Watcher/Balance', {'chain': self.u.chain, 'account': self.purses[key], 'unconfirmed': True}, purse=key.address, **about).get('unconfirmed')

    def audit(self):
        u, cursor, more = self.u, '0', True
        for o in self.orders:
            u.find(o)
        for key in self.holders:
            for nodes, read in (u.c.replicas, self.read_ledger), (u.c.executors, self.read_purse):
                for node in nodes:
                    until(lambda: read(node, key, closing=True), 20)
        u.ask('Ledger/Account', {'key': self.foreigner.address})
        while more:
            page = u.ask('Ledger/Feed', {'key': self.payee.address, 'cursor': cursor, 'asset': self.id})
            cursor, more = page['cursor'], page['more']
