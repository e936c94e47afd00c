"""The users of a chain that is continuous, or will be. They also tag orders, open accounts, gather receipts, and read every epoch."""
import base64, json, random
from sign import Key, Order
from users import Users

TAGS = 'customer-17', 'Customer-17', 'a', 'x' * 64, 'a.b_c:d/e@f+g-h'
PAYING = 'pay', 'deposit', 'transfer', 'withdraw'


class Customers(Users):
    @property
    def enabled(self): return self.status['constants']['rules'] >= 1

    def order(self, key, kind, to, amount, life=50, name=None, **extras):
        if self.enabled and kind in PAYING and not name and random.random() < 0.3:
            extras['tag'] = random.choice(TAGS)
        return super().order(key, kind, to, amount, life, name, **extras)

    def take_a_seat_and_leave(self):
        """Whoever has just taken a seat holds up every agreement, so only some themes do it."""

    def visit_a_seat(self): super().take_a_seat_and_leave()

    def open_account(self):
        key, kind, to = random.choice(self.people), random.choice(PAYING), Key().address
        def order(to, **extras): return Order(self.chain, key, self.height + 3, kind, to, 150, **extras)
        if not self.enabled:
            if not self.status.get('amendments'):  # The notice outlasts the order.
                self.submit(order(key.address, tag='a'), flaw='not_enabled')
            return
        self.submit(order(key.address, tag=random.choice(['-a', 'a b', 'é', 'x' * 65, 'a\n'])), flaw='bad_tag')
        self.submit(order(to, most=self.status['account_price'] - 1), flaw='account_too_dear')
        o = self.order(key, kind, to, 150, most=self.status['account_price'])
        self.deliver(o)
        self.ask('Ledger/Account', {'key': to}, opened_by=o.id)

    def gather_receipt(self):
        o, key = random.choice(random.choice([self.saved[-20:], self.saved[-500:], self.expired[-5:]]) or self.saved), random.choice(self.people).address
        unsent = Order(self.chain, o.key, self.height + random.randint(-3, 3), 'pay', key, 1)
        o, request = random.choice([(o, {'id': o.id}), (None, {'account': key})] + [(x, {'envelope': base64.b64encode(x.envelope()).decode()}) for x in (o, unsent)])
        began = self.record.now()
        if receipt := self.call(self.some_replica(), 'Ledger/Attest', request | {'majority': True}).get('receipt'):
            self.record.event('receipt', began=began, receipt=json.dumps(receipt), **dict(id=o.id, expiry=o.expiry) if o else dict(key=key))

    def follow_epochs(self, step, numbers):
        while self.reading and numbers[0] <= self.status['recorded_epoch' if step == 'recorded' else 'confirmed_epoch']:
            if not self.ask('Ledger/Epoch', {'number': numbers[0]}).get('epoch', {step: 1})[step]:
                return
            numbers[0] += 1

    def watch(self):
        super().watch()
        self.repeat('reading', 0.3, lambda: self.call(self.some_replica(), 'Ledger/Seats'))

    def start(self):
        super().start()
        self.repeat('sending', 2, self.open_account)
        self.repeat('reading', 1, self.gather_receipt)
        for step in 'paid', 'recorded':
            self.repeat('reading', 0.5, self.follow_epochs, step, [1])
