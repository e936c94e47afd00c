"""The rules for a second asset, from docs/assets.md. They work out its books from the saved orders alone."""
import collections, math
from judge import add, answer
from judge_episodes import receipt
from rules import Steps, in_asset


class Assets:
    since = 0  # Answers from before this time may be of blocks that a restore has undone.

    def assets(self):
        self.listed, = self.events['listed']
        self.replay_units()
        for step in self.supply, self.purses, self.payouts_in_units, self.no_dollars:
            step()

    def read(self, method, fits=lambda c: True): return [c for c in self.calls[method + ' in an asset'] if c['began'] > self.since and fits(c)]

    def replay_units(self):
        """Each key has a sum on the ledger and one in Kestrel, and the asset has a supply and an escrow."""
        self.units = [(self.orders[m['id']], m) for m in self.saved if 'asset' in m]
        self.rejected, sums, changes = set(), collections.Counter(), collections.defaultdict(list)
        for o, m in sorted(self.units, key=lambda pair: (pair[1]['saved'], pair[1].get('message', {}).get('number', 0))):
            if o['kind'] in ('transfer', 'withdraw') and o['amount'] > sums['kestrel', o['sender']]:
                self.rejected.add(o['id'])
                continue
            ledger, kestrel = ({end: (book, o[end]) for end in ('sender', 'to')} for book in ('ledger', 'kestrel'))
            at_once = dict(mint={'supply': 1, ledger['to']: 1}, burn={'supply': -1, ledger['sender']: -1}, withdraw={kestrel['sender']: -1},
                           deposit={ledger['sender']: -1, 'escrow': 1, kestrel['to']: 1})
            book = ledger if o['kind'] == 'pay' else kestrel
            steps = [(m['saved'], *step) for step in (at_once[o['kind']].items() if o['kind'] in at_once else [(book['sender'], -1), (book['to'], 1)])]
            if o['kind'] == 'withdraw':
                steps += [(m['withdrawal'].get('settled', math.inf), *step) for step in (('escrow', -1), (ledger['to'], 1))]
            for height, name, sign in steps:
                sums[name] += sign * o['amount']
                changes[name].append((height, m.get('message', {}).get('epoch', 0), sign * o['amount']))
        self.units_by_block, self.units_by_epoch = (collections.defaultdict(lambda: Steps([]), {name: Steps((c[i], c[2]) for c in cs) for name, cs in changes.items()}) for i in (0, 1))
        self.figures['moves in euros'] = kinds = dict(collections.Counter('overdraft' if o['id'] in self.rejected else o['kind'] for o, _ in self.units))
        self.must('P0 euros were moved in every way', len(kinds) == 7 and min(kinds.values()) >= 5, kinds)

    def supply(self):
        for c in self.read('Ledger/Assets'):
            a, = c['got']['assets']
            due = [self.units_by_block[name].at(c['got']['height']) for name in ('supply', 'escrow')]
            self.must('P242 an asset\'s supply and escrow are exact at every height', [a['supply'], a['escrow']] == due and not a['debts'] and not a['alarm'], c, due)
        for c in (c for c in self.calls['Ledger/Submit'] if 'flaw' in c['ask']):
            self.must('P244 only the issuer mints and burns, and never above the cap', not receipt(c)['height'] and receipt(c)['reason'] in (c['ask']['flaw'], 'busy', 'expired'), c)
        self.must('P0 false mints were refused for both reasons', {receipt(c)['reason'] for c in self.calls['Ledger/Submit']} >= {'not_issuer', 'over_supply'})

    def purses(self):
        for c in self.read('Ledger/Account', lambda c: 'account' in c['got']):
            due = self.units_by_block['ledger', c['ask']['key']].at(c['got']['height'])
            self.must('P242 P243 a purse\'s ledger balance is exact', c['got']['account']['units'] == due, c, due)
        for c in self.read('Watcher/Balance'):
            a, name = c['got'], ('kestrel', c['ask']['purse'])
            self.must('P242 P243 a purse\'s balance in Kestrel is exact', a['units'] == self.units_by_epoch[name].at(a['epoch'])
                      and ('unconfirmed' not in a or a['unconfirmed']['units'] == self.units_by_block[name].at(a['unconfirmed']['height'])), c)
        last = {(c['node'], c['ask'].get('key') or c['ask']['purse']) for method in ('Ledger/Account', 'Watcher/Balance') for c in self.read(method) if 'closing' in c['ask']}
        self.must('P0 in the end nine nodes gave every purse', len(last) == 9 * len(self.listed['holders']), len(last))

    def is_settled_in_units(self, c): return in_asset(c) and c['began'] > self.since and c['got']['move'].get('withdrawal', {}).get('settled')

    def payouts_in_units(self):
        for c in filter(self.is_settled_in_units, self.calls['Ledger/Move']):
            o, w = self.orders[c['ask']['id']], c['got']['move']['withdrawal']
            paid = (p := w.get('payout')) and (p['to'], p['asset']['id'], p['units'])
            self.must('P2 P243 a valid withdrawal is paid whole in its own asset, and no other is paid',
                      (w['stage'], paid) == (('STAGE_REJECTED', None) if o['id'] in self.rejected else ('STAGE_PAID', (o['to'], o['asset'], o['amount']))), c)
        fed = collections.Counter((x['move']['id'], x['ledger_in_units']) for c in self.read('Ledger/Feed') for x in c['got']['events'] if x['kind'] == 'EVENT_KIND_PAYOUT')
        due = collections.Counter((o['id'], o['amount']) for o, _ in self.units if o['kind'] == 'withdraw' and o['id'] not in self.rejected)
        self.must('P33 P242 the purse\'s feed has each payout once', fed == due, dict(lacks=list(due - fed)[:3], extra=list(fed - due)[:3]))
        (o, m), = (pair for pair in self.units if pair[0]['sender'] == self.listed['foreigner'])
        dollars = [c['got']['account']['balance'] for c in self.calls['Ledger/Account'] if c['ask']['key'] == o['sender']]
        self.must('P247 a key with no dollars withdraws its euros', dollars == [0] and (m['fee'], m['tip'], m['withdrawal']['stage']) == (0, 0, 'STAGE_PAID'), m, dollars)

    def no_dollars(self):
        def sound(cents, c): self.must('P248 a field of cents never holds another asset', not any(cents), c)
        for c in filter(in_asset, self.calls['Ledger/Move']):
            m = c['got']['move']
            sound([m['amount'], m.get('withdrawal', {}).get('payout', {}).get('amount'), not m['kind'].startswith('asset_')], c)
        for c in self.read('Ledger/Account'):
            sound([c['got'].get('account', {}).get('balance')], c)
        for c in self.read('Watcher/Balance'):
            sound([c['got']['balance'], c['got'].get('unconfirmed', {}).get('balance')], c)
        for c in self.read('Ledger/Feed'):
            sound([x[field] for x in c['got']['events'] for field in ('received', 'sent', 'ledger_in', 'ledger_out')], c)

    def planted_in_units(self):
        def read(method, fits=lambda c: True): return answer(method + ' in an asset', lambda c: c['began'] > self.since and fits(c))
        def is_paid(c): return self.is_settled_in_units(c) and 'payout' in c['got']['move']['withdrawal']
        def has_a_payout(c): return c['got']['events'] and c['got']['events'][-1]['kind'] == 'EVENT_KIND_PAYOUT'
        return [
            ('supply and escrow', read('Ledger/Assets'), lambda c: add(c['got']['assets'][0], 'supply', 1)),
            ('supply and escrow', read('Ledger/Assets'), lambda c: add(c['got']['assets'][0], 'escrow', -1)),
            ('only the issuer', answer('Ledger/Submit', lambda c: 'flaw' in c['ask']), lambda c: c['got'].update(receipts=[dict(reason='ok', height=9)])),
            ('ledger balance is exact', read('Ledger/Account'), lambda c: add(c['got']['account'], 'units', 1)),
            ('in Kestrel is exact', read('Watcher/Balance'), lambda c: add(c['got'], 'units', 1)),
            ('its own asset', answer('Ledger/Move', is_paid), lambda c: c['got']['move']['withdrawal']['payout']['asset'].update(id='')),
            ('each payout once', read('Ledger/Feed', has_a_payout), lambda c: c['got']['events'].pop()),
            ('no dollars', answer('Ledger/Account', lambda c: c['ask']['key'] == self.listed['foreigner']), lambda c: add(c['got']['account'], 'balance', 1)),
            ('field of cents', answer('Ledger/Move', in_asset), lambda c: add(c['got']['move'], 'amount', 1))]
