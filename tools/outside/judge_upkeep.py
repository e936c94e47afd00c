"""The rules for other releases, calls, defenders, batches, filling disks and backups: P65, P97, P98, and P99 and those after it."""
import base64, collections, math, re

NOTICE_S = 6  # for a replica to measure its disk, and for its peers to ask
SERVED_S = 8  # what "served" is taken to mean, for a batch that is sent again until it is saved
PLACES = 4096  # of a public port


class Upkeep:
    def upkeep(self):
        for step in self.batches, self.room, self.backups, self.releases, self.application, self.defenders, self.port, self.rolling:
            step()

    def played(self, name): return any(t['name'] == name for t in self.events['theme'])

    def batches(self):
        for c in self.calls['Ledger/SubmitBatch']:
            self.must('P99 a batch of up to 256 has an answer for each envelope, and a larger one has none', len(c['got']['answers']) == c['ask']['count'] <= 256, c)
        for c in self.failed['Ledger/SubmitBatch']:
            self.must('P99 a bad envelope does not fail its batch', c['got']['error'] not in ('invalid_argument', 'internal', 'unknown') or c['ask']['count'] > 256, c)
        for o in self.orders.values():
            answered = [c for c in o['copies'] if 'receipt' in c and 'flaw' not in c['ask']]
            first = min((c['t'] for c in answered if c['receipt']['height'] and c['receipt']['id'] == o['id']), default=math.inf)
            for c in answered:
                if 'batch' in c['ask']:
                    self.must('P99 nor keep a good one from its own receipt', c['receipt']['reason'] in ('ok', 'duplicate', 'busy', 'expired') and c['receipt'].get('id', o['id']) == o['id'], c)
                if c['began'] > first and 'reference' not in o:
                    self.must('P101 once an order is acknowledged, every copy is told its block', c['receipt']['height'] == o['height'], c)
        for c in (c for c in self.calls['Ledger/Move'] if c['ask'].get('at_once')):
            self.must('P100 the replica that gives a receipt finds the move at once', 'move' in c['got'], c)
        for o in self.saved:
            self.must('P102 no order is saved more than a lifetime before its expiry', o['expiry'] - o['height'] <= self.constants['move_lifetime'], o['move'])
        if self.played('rush'):
            self.most('most orders in a block', max(collections.Counter(o['height'] for o in self.saved).values()))
            self.must('P0 P102 some block took several full batches', self.figures['most orders in a block'] >= 512)

    def port(self):
        floods = [f for f in self.faults if f['name'] == 'stranger' and f['detail'].startswith('few')]
        self.flooded = {o['id']: o for f in floods for o in self.orders.values() if f['t'] < o['t'] < f['over'] and any('batch' in c['ask'] and c['began'] < o['t'] + 1 for c in o['copies'])}
        for o in self.flooded.values():
            tries = [c for c in o['copies'] if 'batch' in c['ask']]
            answered = min((c['t'] for c in tries if c.get('receipt', {}).get('height')), default=math.inf)
            self.must('P108 a batch is served beside a flood from a few hosts', answered - min(c['began'] for c in tries) <= SERVED_S, tries)
        if floods:
            self.must('P0 some batches met the flood', len(self.flooded) >= 20)
        for e in (e for e in self.events['stranger'] if e['how'] == 'wait'):
            self.must('P108 more callers than there are places wait for a block at once, and each is answered', e['done'].get('answered') == e['done'].get('waiting', 0) > PLACES, e)
        for e in self.events['other_chain']:
            self.must('P111 a node refuses a call that names another chain', e['code'] == 'failed_precondition', e)

    def rolling(self):
        for e in self.events['rolled']:
            heard = [t for t in self.heard.keys if e['began'] - 1 <= t <= e['t'] + 5]
            self.must('P109 in a rolling restart no gap between blocks passes 4 s', max(b - a for a, b in zip(heard, heard[1:])) <= 4, e)
            for o in self.orders.values():  # Some users give their orders only a few blocks, or race them under one reference.
                if e['began'] < o['t'] < e['t'] and 'reference' not in o and o['expiry'] > self.heard.at(o['t']) + 40:
                    self.must('P109 and no order fails', o['height'], o['id'], o['copies'][-1:])
        for e in self.events['payout']:
            paid = [c['got']['account']['balance'] - e['before'] for c in self.calls['Ledger/Account'] if c['ask']['key'] == e['to']]
            self.must('P110 a payout that is killed and run again pays each row once', e['codes'][-2:] == [0, 0] and max(paid) == e['total'], e, max(paid))

    def room(self):
        spells = [f for f in self.faults if f['name'] == 'nearly_full']
        for c in (c for c in self.calls['Ledger/Replica'] if 'disk' in c['got']):
            if any(f['t'] + NOTICE_S < c['began'] and c['t'] < f['over'] - 1 for f in spells):
                self.must('P103 replicas that are short of room say so', c['got']['disk']['refusing'], c)
            elif c['got']['disk']['refusing']:
                self.must('P103 and only then', any(f['name'] in ('nearly_full', 'fill_disk') and f['t'] < c['t'] and c['began'] < f['over'] + 10 + NOTICE_S for f in self.faults), c)
        for f in spells:
            for o in (o for o in self.orders.values() if f['t'] + NOTICE_S < o['t'] < f['over'] - 1 and o['kind'] != 'stake'):
                taken = 0 < o['height'] <= self.heard.at(f['over'] - 1)
                self.must('P103 they take no paid move, and at last no free one', not taken or f['detail'] == 'free withdrawals' and o['kind'] == 'withdraw' and o['move']['fee'] + o['move']['tip'] == 0, f, o.get('move'))
            self.must('P103 and meanwhile a game is won and paid', any(self.heard.at(f['t']) < e['paid'] <= self.heard.at(f['over']) for e in self.epochs.values()), f)
        for o in (o for o in self.orders.values() if any('leaving' in c['ask'] for c in o['copies'])):
            self.must('P103 a free withdrawal is saved while paid moves are refused', o['height'], o['copies'])

    def backups(self):
        for e in self.events['backups']:
            runs = [re.search(r'holds blocks 1 to (\d+), of which (\d+) are new', said) for said in e['said']]
            self.must('P104 a further backup adds just the blocks that are new, and the one that has rotted', all(runs) and all(int(b[2]) - 1 == int(b[1]) - int(a[1]) > 0 for a, b in zip(runs, runs[1:])), e)
            self.must('P104 and mends what has rotted in it', all(e['mended']), e)

    def releases(self):
        for e in self.events['other_version']:
            self.must('P65 a release that meets another version says so, and changes nothing', e['code'] and e['what'] in e['said'] and 'version' in e['said'] and not e['changed'], e)
        for e in self.events['upgraded']:
            old = {o['id'] for o in self.saved if o['t'] < e['t']}
            found = {c['ask']['id'] for c in self.calls['Ledger/Move'] if 'move' in c['got']}
            self.must('P65 P105 every order that the old release saved is found by the new one', len(old) >= 100 and old <= found, len(old), len(old - found))

    def application(self):
        tally, results, tallies = 0, {}, {0: 0}
        for e in sorted(self.events['called'], key=lambda e: (e['height'], e['message']['number'])):
            accepted = e['number'] % 4 != 0
            tallies[e['height']] = tally = (31 * tally + e['number']) % 2**64 if accepted else tally
            results[e['id']] = accepted, tally.to_bytes(8, 'little') if accepted else b'no multiples of 4'
        for c in self.calls['Watcher/Result']:
            self.must('P97 a call\'s result is true', (c['got']['verdict']['accepted'], base64.b64decode(c['got']['result'])) == results[c['ask']['id']], c)
        for c in self.calls['Watcher/Read']:
            height = c['got']['height']
            self.must('P97 the application\'s state is true', int.from_bytes(base64.b64decode(c['got']['data']), 'little') == tallies[max(h for h in tallies if h <= height)], c)
            self.must('P97 and counts every call that was saved before it was asked for', all(e['height'] <= height for e in self.events['called'] if e['t'] < c['began']), c)
        if self.chain.get('guest') == 'tally':
            self.must('P0 some results and states were read', min(len(self.calls['Watcher/' + m]) for m in ('Result', 'Read')) >= 50)

    def defenders(self):
        k = self.constants
        for e in self.events['defended']:
            stakes = sorted({c['got']['height']: {s['key']: s['stake'] for s in c['got']['seats']} for c in self.calls['Ledger/Seats'] if e['first'] <= c['got']['height'] <= e['last']}.items())
            for (a, before), (b, after) in zip(stakes, stakes[1:]):
                self.must('P98 a defender earns the stipend in every block, and no other seat does', after == {key: stake + (b - a) * e['stipend'] * (key in e['defenders']) for key, stake in before.items()}, a, b, before, after)
            for key in e['sleepers']:
                sat = next(o['height'] for o in self.saved if o['sender'] == key)
                seen = sorted({c['got']['height']: c['got']['account'] for c in self.calls['Ledger/Account'] if c['ask']['key'] == key}.items())
                seated, gone = [a for _, a in seen if 'seat' in a], [(h, a) for h, a in seen if 'seat' not in a]
                self.must('P98 a seat that stays away lapses, and no sooner than it may', gone and gone[0][0] > sat + k['lapse_ticks'] and not gone[-1][1]['unbonding'], key, sat, gone[:1])
                self.must('P98 it earns nothing in the last third of that absence', len({a['seat']['stake'] for a in seated[len(seated) * 2 // 3:]}) == 1, key)
                for _, a in gone:
                    self.must('P98 and its stake returns whole', a['balance'] + a['unbonding'] == seated[-1]['balance'] + seated[-1]['seat']['stake'], a, seated[-1])
