"""Users who send batches, and callers of an application. Each envelope of a batch is written down as a call of its own, so every rule for single calls reads it."""
import base64, random, time
from record import LEFT_OUT, tidy
from sign import Order, sha, u32, u64
from users import spawn

KINDS = 'pay', 'deposit', 'transfer', 'withdraw'


class Gateway:
    def __init__(self, users): self.u, self.record = users, users.record

    @property
    def lifetime(self): return self.u.status['constants']['move_lifetime']

    def send(self, node, items):
        """Each item is an order, its envelope, and what the judge is to know of it. It returns the orders that were said to be saved."""
        began = self.record.now()
        a = self.u.call(node, 'Ledger/SubmitBatch', {'envelopes': [base64.b64encode(e).decode() for _, e, _ in items]}, count=len(items))
        ended, saved = self.record.now(), []
        for (o, _, about), got in zip(items, a.get('answers') or [a] * len(items)):
            got = dict(error='out_of_range') if got.get('pruned') else got
            self.record.write(dict(call='Ledger/Submit', node=node.name, began=began, t=ended, ask=dict(id=o.id, tip=0, batch=True) | about, got=tidy(got, LEFT_OUT)))
            saved += [o for r in got.get('receipts', []) if r['height']]
        return saved

    def plain(self, orders): return [(o, o.envelope(), {}) for o in orders]

    def deliver(self, orders, saved=()):
        left = set(orders) - set(saved)
        while left := {o for o in left if self.u.height <= o.expiry}:
            left -= set(self.send(self.u.some_replica(), self.plain(left)))
            time.sleep(0.2 * bool(left))
        for o in orders:
            self.u.file(o)

    def orders(self, count, keys):
        def some(): return random.choices(keys, [1 / (rank + 1) ** 1.1 for rank in range(len(keys))])[0]
        return [self.u.order(some(), random.choice(KINDS), some().address, random.randint(100, 3000), life=random.choice([50, self.lifetime])) for _ in range(count)]

    def flawed(self, good):
        """Among them are forgeries of a good order, which have its id."""
        u, key, whole = self.u, self.u.crowd[0], good.envelope()
        def pay(chain=u.chain, life=20, amount=1): return Order(chain, key, u.height + life, 'pay', key.address, amount)
        bad = dict(expired=pay(life=-1), far_expiry=pay(life=self.lifetime + 40), wrong_chain=pay('ab' * 32), no_funds=pay(amount=10**15))
        forged = [('bad_signature', whole[:-64] + good.key.sign(b'')), ('bad_signature', whole[:-32] + bytes([whole[-32] ^ 1]) + whole[-31:]), ('malformed', whole[:-70]), ('malformed', b'')]
        return [(o, o.envelope(), dict(flaw=flaw)) for flaw, o in bad.items()] + [(good, e, dict(flaw=flaw)) for flaw, e in forged]

    def mixed_batch(self):
        """New orders, a copy, old ones and bad ones. The replica that answers is asked about them at once, before it can have written its index."""
        u, node, new = self.u, self.u.some_replica(), self.orders(4, self.u.people)
        old = [o for o in random.sample(u.saved[-1500:], 8) if not o.named]
        items = self.plain(new + new[:1] + old) + random.sample(self.flawed(new[0]), random.randint(0, 5))
        saved = self.send(node, random.sample(items, len(items)))
        u.call(node, 'Ledger/Move', {'id': new[0].id, 'expiry': new[0].expiry}, at_once=new[0] in saved)
        u.call(node, 'Ledger/Withdrawals', {'key': new[1].key.address, 'limit': 3})
        self.deliver(new, saved + self.send(node, self.plain(new)))

    def oversized_batch(self):
        key = self.u.crowd[0]
        envelope = Order(self.u.chain, key, self.u.height + 3, 'pay', key.address, 1).envelope()
        self.u.call(self.u.some_replica(), 'Ledger/SubmitBatch', {'envelopes': [base64.b64encode(envelope).decode()] * 257}, count=257)

    def rush(self, batches, answered):
        """Full batches at once, from an exempt address. It calls `answered` as each is answered, and returns the threads that see them through."""
        def one(orders, items):
            node = self.u.some_replica()
            self.record.local.open, self.record.local.host = {}, '10.77.1.1'
            saved = self.send(node, items)
            answered()
            self.deliver(orders, saved)
            self.send(self.u.some_replica(), items)
        signed = [(orders, self.plain(orders)) for orders in (self.orders(256, self.u.crowd) for _ in range(batches))]
        return [spawn(one, *batch) for batch in signed]

    def call_the_application(self, calls):
        """See testdata/tally.c. Then it asks for the result of this call and of an older one, and for the tally."""
        u, number, allowance = self.u, random.getrandbits(48), 10_000
        move = u32(allowance) + u64(0) + u64(0) + b'\x40' + u32(8) + u64(number)
        o = Order(u.chain, random.choice(u.crowd), u.height + 30, 'raw', b'\x87' + move)
        o.id = sha(o.head + b'\x07' + move).hex()
        while not u.submit(o, tally=True)['height'] and u.height <= o.expiry:
            time.sleep(0.2)
        if found := u.ask('Ledger/Move', {'id': o.id, 'expiry': o.expiry}, tally=True).get('move'):
            self.record.event('called', id=o.id, number=number, allowance=allowance, height=found['saved'], message=found['message'])
            calls.append(found)
        for found in calls[-1:] + random.sample(calls, min(1, len(calls))):
            u.call(random.choice(u.c.executors), 'Watcher/Result', found['message'], id=found['id'])
        u.call(random.choice(u.c.executors), 'Watcher/Read', {'chain': u.chain, 'offset': 0, 'length': 8})

    def start(self):
        self.u.repeat('sending', 0.5, self.mixed_batch)
        self.u.repeat('sending', 10, self.oversized_batch)
        for _ in range(2 * (self.u.c.guest == 'tally')):
            self.u.repeat('sending', 0.5, self.call_the_application, [])
