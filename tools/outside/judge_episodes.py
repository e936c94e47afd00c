"""Judges the record of an episode: judge_episodes.py [--doctor] RUN. It exits 0 only if all is as it should be."""
import argparse, base64, collections, math, statistics, sys
from judge import add, answer, event
from judge_continuous import USUAL_BLOCKS
from rules import Rules, place, read_record

OVERDRAFT = 10**9
MOST_BLOCKS = 15  # from the saving to the payout while the seats agree, for every withdrawal


def words(text):
    data = base64.b64decode(text)
    return [int.from_bytes(data[i:i + 8], 'little') for i in range(0, len(data), 8)]


def receipt(c): return (c['got']['receipts'] or [dict(reason=c['got']['refusal'], height=0)])[0]


class Episode(Rules):
    def __init__(self, lines):
        super().__init__(lines)
        self.orders = {e['id']: e for e in self.events['order']}
        self.moves = {c['ask']['id']: c['got'].get('move') for c in self.calls['Ledger/Move']}  # as each was last looked up
        self.saved = [self.orders[id] | m for id, m in self.moves.items() if m]
        self.ending()
        self.must('P46 P52 no node exits unasked', not self.events['exit'], self.events['exit'])
        self.must('P3 P61 in the end every withdrawal is settled', self.events['drained'][0]['ok'])
        self.judge()

    def no_alarm(self):
        for c in self.calls['Watcher/Status']:
            self.must('P1 P60 no alarm is raised', not c['got']['alarm'], c)


class Undone(Episode):
    RESTORES = 4

    def judge(self):
        self.cast = self.events['cast'][0]
        self.no_alarm()
        self.cursors()
        self.receipts()
        for e in self.events['reckoned']:
            found = {c['ask']['id']: c['got'].get('move') for c in self.calls['Ledger/Move'] if e['began'] <= c['began'] <= e['t']}
            self.survivors(e, found)
            self.books(e, [self.orders[id] | m for id, m in found.items() if m and m['to'] == self.cast['shop']])
        for e in self.events['paid']:
            self.must('P2 P112 the restored chain pays each of its withdrawals once, and no lost one', e['balance'] == sum(o['amount'] for o in self.saved if o['to'] == self.cast['payee']), e)
        self.must('P0 each restore lost ten blocks or more', sum(e['top'] >= e['resumed'] + 10 for e in self.events['undone']) == self.RESTORES, self.events['undone'])

    def fate(self, height, since, until):
        """What the restores between two times did to a block of the first. It is None if the block lay too near where one cut."""
        restores = [e for e in self.events['undone'] if since < e['stopped'] < until]
        return 'lost' if any(height > e['resumed'] for e in restores) else 'kept' if all(height <= e['kept'] for e in restores) else None

    def pages(self, reader=None):
        calls = (c for method in ('Ledger/Feed', 'Watcher/Feed') for c in self.calls[method] + self.failed[method])
        return sorted((c for c in calls if reader in (None, c['ask']['reader'])), key=lambda c: c['t'])

    def cursors(self):
        for c in self.pages():
            height, since, error = place(c['ask']['cursor'])[0], c['ask']['since'], c['got'].get('error')
            if self.fate(height, since, c['began']) == 'lost':
                self.must('P24 P119 a cursor of a lost block is refused, however far the chain has grown', error and (error != 'invalid_argument' or 'undone' in c['got']), c)
            if self.fate(height, since, c['t']) == 'kept':
                self.must('P24 a cursor of a block that was kept is not refused', error != 'invalid_argument', c)

    def told_since(self, e): return any(e['since'] < r['stopped'] < e['t'] and 'untold' not in r['how'] for r in self.events['undone'])

    def receipts(self):
        for e in self.events['verified']:
            fate = self.fate(e['height'], e['since'], e['t'])
            if fate == 'lost' or self.told_since(e):
                self.must('P119 --roster refuses the receipt of a lost block or an earlier era, whether or not the replicas were told', e['code'] == 1, e)
            elif fate == 'kept':
                self.must('P94 and takes that of a block which was kept', e['code'] == 0, e)
        self.must('P0 both kinds of receipt met a restore that nobody was told of',
                  {self.fate(e['height'], e['since'], e['t']) for e in self.events['verified'] if not self.told_since(e)} >= {'lost', 'kept'})

    def survivors(self, reckoning, found):
        sent = collections.defaultdict(list)
        for c in self.calls['Ledger/Submit'] + self.failed['Ledger/Submit']:
            sent[c['ask']['id']].append(c['t'])
        for c in (c for c in self.calls['Ledger/Submit'] if c['ask']['id'] in found and c['t'] < reckoning['began'] and receipt(c)['height']):
            move, height = found[c['ask']['id']], receipt(c)['height']
            if self.fate(height, c['t'], reckoning['t']) == 'kept':
                self.must('P16 P112 an order that a restore need not lose is still in its block', move and move['saved'] == height, c, move)
            if all(self.fate(height, t, reckoning['t']) == 'lost' for t in sent[c['ask']['id']] if t < reckoning['t']):
                self.must('P119 an order of a lost block is gone, unless it was sent again', not move, c, move)

    def books(self, e, moves):
        def total(*kinds, tag=None): return sum(m['amount'] for m in moves if m['kind'] in kinds and m['amount'] != OVERDRAFT and tag in (None, m['tag']))
        due = collections.Counter((m['saved'], m['id']) for m in moves)
        for reader in e['readers']:
            booked = []
            for a in (c['got'] for c in self.pages(reader) if c['t'] <= e['t']):
                booked = [x for x in booked if x[0] <= a['undone']['height']] if 'undone' in a else booked + [(x['at'], x['move']['id']) for x in a.get('events', [])]
            booked = collections.Counter(booked)
            self.must('P24 P33 a reader that goes back when told has each event of the chain, once', booked == due, reader, e['t'], dict(lacks=list(due - booked)[:3], extra=list(booked - due)[:3]))
        for name, credited in e['credited'].items():
            self.must('P37 the exchange credits each deposit of the restored chain once, and no lost one', credited == total('pay', 'transfer', tag='alice'), name, e['t'], credited, total('pay', 'transfer', tag='alice'))
        self.must('P17 P119 no node\'s balance keeps anything of the lost blocks', e['ledger'] == total('pay') and set(e['kestrel'].values()) == {total('transfer')}, e, total('pay'), total('transfer'))

    def planted(self):
        def page(fate): return lambda c: 'reader' in c.get('ask', {}) and self.fate(place(c['ask']['cursor'])[0], c['ask']['since'], c['t' if fate == 'kept' else 'began']) == fate
        last = self.events['undone'][-1]
        return [
            ('a cursor of a lost block', page('lost'), lambda c: c.update(got=dict(height=1, events=[]))),
            ('a block that was kept', page('kept'), lambda c: c.update(got=dict(error='invalid_argument'))),
            ('--roster refuses', event('verified', lambda e: e['code'] and not self.told_since(e)), lambda e: e.update(code=0)),
            ('takes that of a block', event('verified', lambda e: not e['code']), lambda e: e.update(code=4)),
            ('need not lose', event('undone'), lambda e: e.update(kept=e['top'], resumed=e['top'])),
            ('is gone', event('undone'), lambda e: e.update(kept=0, resumed=0)),
            ('a reader', answer('Ledger/Feed', lambda c: c['got']['events'] and last['t'] < c['began']), lambda c: c['got']['events'].pop()),
            ('the exchange', event('reckoned'), lambda e: add(e['credited'], 'exchange', 1)),
            ('balance keeps', event('reckoned'), lambda e: add(e['kestrel'], 'watcher1', 1)),
            ('pays each', event('paid'), lambda e: add(e, 'balance', 1))]


class NewGuest(Episode):
    def judge(self):
        self.switches = {e['guest']: self.epochs.get(e['since'] - 1, {}).get('closed', 0) for e in self.events['installed']}
        self.no_alarm()
        self.replay()
        self.answers()
        self.fees()

    def guest_of(self, epoch): return ([None] + [e['guest'] for e in self.events['installed'] if e['since'] <= epoch])[-1]

    def replay(self):
        """See testdata/cells.c. Its first version must start on zeros, and its second on what the first left."""
        self.results, self.cells, cells = {}, {}, collections.Counter()
        for o in sorted((o for o in self.saved if o['kind'] == 'call'), key=lambda o: (o['saved'], o['message']['number'])):
            call, guest = self.orders[o['id']], self.guest_of(o['message']['epoch'])
            if guest not in ('cells1', 'cells2'):
                continue
            if call['allowance'] < 2000:
                self.results[o['id']] = False, words(base64.b64encode(b'allowance is low'))
            else:
                cells[call['argument']] += call['seed']
                self.results[o['id']] = True, [cells[call['argument']], int(guest[-1])]
            self.cells[o['saved']] = cells.copy()
        self.cells.pop(self.switches.get('mute'), None)  # A watcher clears scratch at some time between that block and the next.

    def answers(self):
        for c in self.calls['Watcher/Result']:
            if c['ask']['id'] in self.results:
                self.must('P97 an application\'s results rest on its own calls alone, through its versions', (c['got']['verdict']['accepted'], words(c['got']['result'])) == self.results[c['ask']['id']], c, self.results[c['ask']['id']])
        for c in (c for c in self.calls['Watcher/Read'] if c['got']['height'] in self.cells):
            self.must('P97 and so does its state', words(c['got']['data']) == [self.cells[c['got']['height']][c['ask']['offset'] // 8]], c)
        for c in self.calls['Watcher/Verdict']:
            self.must('P31 a verdict is true under every guest', c['got']['accepted'] == (self.orders[c['ask']['id']]['amount'] != OVERDRAFT), c)
        for method, promise in ('Watcher/Verdict', 'P31'), ('Watcher/Result', 'P97'):
            asked = [c for c in self.calls[method] + self.failed[method] if self.guest_of(c['ask']['epoch']) == 'mute' and c['got'].get('error') != 'no answer']
            for c in (c for c in asked if self.orders[c['ask']['id']]['kind'] != 'withdraw'):  # A withdrawal's record says what became of it.
                self.must(f'{promise} a guest that stores no {method[8:].lower()} is not given an older guest\'s', 'error' in c['got'], c)
            self.must('P0 the last guest\'s messages were asked about', len(asked) >= 20, method)
        written = {o['writes'] for o in self.saved if 'writes' in o and not self.guest_of(o['message']['epoch'])} & {self.orders[id]['argument'] for id in self.results}
        self.must('P0 callers of the built-in guest wrote ten words that the application uses', len(written) >= 10, len(written))

    def fees(self):
        rises, told = list(self.switches.values()), collections.Counter()
        for c in (c for c in self.calls['Ledger/Submit'] if 'seen' in self.orders[c['ask']['id']]):
            r, seen = receipt(c), self.orders[c['ask']['id']]['seen'][0]
            told[r['reason']] += 1
            if r['height']:
                self.must('P113 no order is saved under a fee that rose after its signer looked', not any(seen < rise < r['height'] for rise in rises), c, seen, rises)
            elif r['reason'] not in ('busy', 'expired'):
                self.must('P25 P113 and only such an order is refused, as fee_raised', r['reason'] == 'fee_raised' and any(seen < rise <= self.heard.at(c['t'] + 1) for rise in rises), c, seen, rises)
        self.figures['orders that named a block'] = dict(told)

    def planted(self):
        def of(guest): return lambda c: self.guest_of(c['ask']['epoch']) == guest
        def told(reason): return answer('Ledger/Submit', lambda c: 'seen' in self.orders[c['ask']['id']] and receipt(c)['reason'] == reason and not any(0 <= h - c['got']['height'] < 10 for h in self.switches.values()))
        def muted(method): return lambda c: c.get('call') == method and of('mute')(c) and self.orders[c['ask']['id']]['kind'] != 'withdraw'
        return [
            ('its own calls', answer('Watcher/Result', of('cells2')), lambda c: c['got'].update(result='AQAAAAAAAAA=')),
            ('its state', answer('Watcher/Read', lambda c: c['got']['height'] in self.cells), lambda c: c['got'].update(data='AQAAAAAAAAA=')),
            ('every guest', answer('Watcher/Verdict'), lambda c: c['got'].update(accepted=not c['got']['accepted'])),
            ('no verdict', muted('Watcher/Verdict'), lambda c: c.update(got=dict(accepted=True))),
            ('no result', muted('Watcher/Result'), lambda c: c.update(got=dict(result='AQAAAAAAAAA='))),
            ('signer looked', told('fee_raised'), lambda c: c['got'].update(receipts=[dict(reason='ok', height=c['got']['height'] + 5)])),
            ('only such an order', told('ok'), lambda c: c['got'].update(receipts=[dict(reason='fee_raised', height=0)]))]


class Shortfall(Episode):
    def judge(self):
        for self.short in self.events['short']:
            self.refusals()
            self.notice()

    def is_short(self, height): return self.short['first'] < height <= self.short['last']
    def is_whole(self, height): return 0 < height < self.short['first'] or height > self.short['last'] + 10

    def is_known_short(self, height):
        """A validator learns of it when it has executed the epoch."""
        return self.epochs[self.short['epoch']]['closed'] + 3 < height < self.short['last'] - 1

    def refusals(self):
        for c in (c for c in self.calls['Provider/Quote'] if self.is_short(c['got']['height'])):
            self.must('P30 P159 while the escrow is short no provider buys, whatever has restarted', 'quote' not in c['got'], c)
        for c in (c for c in self.calls['Watcher/Status'] if c['got']['ready'] and not c['node'].startswith('validator')):
            if self.is_short(c['got']['height']):
                self.must('P75 and every watcher that is ready has the alarm, and does not vouch', c['got']['alarm'] and not c['got']['vouches'], c)
            if self.is_whole(c['got']['height']):
                self.must('P75 and none has it before, or after', not c['got']['alarm'], c)
        for e in self.events['alert']:
            if self.is_known_short(e['height']):
                self.must('P159 and a validator that is ready reports what is lacking', e['cents'] == self.short['made'], e)
        for e in (e for e in self.epochs.values() if e['number'] >= self.short['epoch'] and self.is_short(e['confirmed'])):
            self.must('P159 and endorses nothing', e['confirmed'] - e['closed'] >= self.constants['window'], e)
        quoted = {(c['node'], c['got']['height'] > self.short['last']) for c in self.calls['Provider/Quote'] if 'quote' in c['got'] and self.is_whole(c['got']['height'])}
        self.must('P0 each provider bought before the shortfall, and after it', len(quoted) == 6, sorted(quoted))
        self.must('P0 every rule of the shortfall was tried', sum(rule.startswith(('P30', 'P75', 'P159')) for rule in self.tested) == 5)

    def notice(self):
        announced, = self.events['announced']
        for c in (c for c in self.calls['Ledger/Status'] if announced['by'] <= c['got']['height'] < self.short['last'] + self.constants['unbond_blocks']):
            self.must('P160 no notice runs while withdrawals cannot be paid', c['got']['amendments']['pending'], c)
        for height in {b[0] for e in self.events['stream'] for b in e['blocks']}:
            if announced['by'] < height <= self.short['last'] or self.is_whole(height):
                self.must('P160 each block of the shortfall holds the notice, and no other does', self.holds.get(height) == ('pause' if self.is_short(height) else None), height)
        self.must('P89 P90 the terms take effect once the escrow is whole', any(c['got'].get('amendments', {}).get('since') for c in self.calls['Ledger/Status']))

    def planted(self):
        def watcher(when): return answer('Watcher/Status', lambda c: c['node'] == 'watcher1' and c['got']['ready'] and when(c['got']['height']))
        return [
            ('no provider buys', answer('Provider/Quote', lambda c: self.is_short(c['got']['height'])), lambda c: c['got'].update(quote={})),
            ('has the alarm', watcher(self.is_short), lambda c: c['got'].update(alarm='')),
            ('does not vouch', watcher(self.is_short), lambda c: c['got'].update(vouches=True)),
            ('none has it', watcher(self.is_whole), lambda c: c['got'].update(alarm='short')),
            ('what is lacking', event('alert', lambda e: self.is_known_short(e['height'])), lambda e: e.update(cents=0)),
            ('endorses nothing', answer('Ledger/Epoch', lambda c: c['ask']['number'] == self.short['epoch']), lambda c: c['got']['epoch'].update(confirmed=self.short['first'] + 2)),
            ('no notice runs', answer('Ledger/Status', lambda c: 0 < c['got']['height'] - self.short['last'] < 20), lambda c: c['got']['amendments'].update(pending='')),
            ('holds the notice', event('stream', lambda e: e['blocks'] and self.is_whole(e['blocks'][0][0])), lambda e: e['holds'].append([e['blocks'][0][0], 'pause']))]


class Beacons(Episode):
    def judge(self):
        self.no_alarm()
        for s in self.events['stretch']:
            (self.payouts if s['signing'] else self.clock)(s)
            for e in (e for e in self.events['readyz'] if s['began'] < e['began'] and e['t'] < s['t'] and not s['beacons']):
                self.must('P139 with no beacon, /readyz fails', e['status'] != 200, e)
        self.must('P0 all five stretches were played', len(self.events['stretch']) == 5)

    def payouts(self, s):
        waits = [o['withdrawal'].get('settled', math.inf) - o['saved'] for o in self.saved if o['kind'] == 'withdraw' and s['first'] <= o['saved'] <= s['last'] - MOST_BLOCKS]
        self.table.append(f'with {s["beacons"]} beacons, paid after {dict(collections.Counter(waits))} blocks')
        self.must(f'P83 with {"one beacon" if s["beacons"] else "no beacon"}, a withdrawal that every seat signs for is paid in a few blocks',
                  waits and statistics.median(waits) <= USUAL_BLOCKS and max(waits) <= MOST_BLOCKS, s, waits)

    def during(self, s, method): return [c for c in self.calls[method] if s['first'] <= c['got']['height'] <= s['last']]

    def clock(self, s):
        readings = {(g['epoch'], g['ticks']) for c in self.during(s, 'Ledger/Game') if (g := c['got'].get('game'))}
        if s['beacons']:
            return self.must('P138 one beacon is enough for ticks', len(readings) > 1, s)
        self.must('P138 with no beacon, no block is a tick', len(readings) == 1, s, sorted(readings))
        for c in self.during(s, 'Ledger/Status'):
            f = c['got']['forecast']
            self.must('P77 and users are told so, and promised no time', 'stopped the clock' in f['why'] and f['delayed'] and not f['expected'], c)

    def planted(self):
        _, none, _, stopped, _ = self.events['stretch']
        def within(s): return lambda c: s['first'] <= c['got']['height'] <= s['last']
        def is_last_word(c): return (m := c['got'].get('move', {})).get('withdrawal', {}).get('settled') and 0 <= m['saved'] - none['first'] < 10
        return [
            ('in a few blocks', answer('Ledger/Move', is_last_word), lambda c: add(c['got']['move']['withdrawal'], 'settled', MOST_BLOCKS)),
            ('no block is a tick', answer('Ledger/Game', within(stopped)), lambda c: add(c['got']['game'], 'ticks', 1)),
            ('told so', answer('Ledger/Status', within(stopped)), lambda c: c['got']['forecast'].update(delayed=False)),
            ('readyz', event('readyz', lambda e: none['began'] < e['began'] and e['t'] < none['t']), lambda e: e.update(status=200))]


def judged(judges, lines): return judges[next(e for e in lines if e.get('event') == 'chain')['kind']](lines)


def catches(judge, lines, rule, fits, change):
    """An error that fits no line of the record counts as missed."""
    found = [line for line in lines if fits(line)]
    if found:
        change(found[len(found) // 2])
    return any(rule in name and len(cases) > len(judge.broken.get(name, ())) for name, cases in type(judge)(lines).broken.items())


def main(judges):
    parser = argparse.ArgumentParser()
    parser.add_argument('run')
    parser.add_argument('--doctor', action='store_true', help='also plant errors in the record, as judge.py does')
    args = parser.parse_args()
    judge, missed = judged(judges, read_record(args.run)), []
    judge.report()
    if args.doctor and judge.events['end']:
        missed = [error[0] for error in judge.planted() if not catches(judge, read_record(args.run), *error)]
        print(f'Of {len(judge.planted())} errors planted in the record, the judge missed {missed or "none"}.')
    print(f'{len(judge.tested) - len(judge.broken)} passed, {len(judge.broken) + len(missed)} failed')
    sys.exit(1 if judge.broken or missed else 0)


if __name__ == '__main__':
    main(dict(undone=Undone, new_guest=NewGuest, shortfall=Shortfall, beacons=Beacons))
