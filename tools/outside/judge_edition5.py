"""Judges the record of an episode of edition5.py: judge_edition5.py [--doctor] RUN. It exits 0 only if all is as it should be.

Its rules come from docs/votes.md, witnesses.md, kernel.md and applications.md."""
import collections, itertools, json, math, statistics
import judge_episodes, receipts
from judge import add, answer, event
from judge_assets import Assets
from judge_episodes import Episode, Undone, receipt, words
from rules import Rules, Steps, in_asset, in_cents

USUAL_BLOCKS, MOST_BLOCKS = 1, 5  # from the saving to the payout. A vote is in by the fourth tick, and the pages follow.
RESUMES_S = 20  # from the return of the power
ELECTION_S = 6  # from the loss of a leader until a later withdrawal is paid: 4 s to replace it, and five blocks
FAILURES = dict(overreach='over_limit', mint='overdraft', forge='fault', spin='out_of_fuel', regret='invalid')  # see testdata/bank.c


def report_of(played): return json.loads(played['liars'] if played['liars'].startswith('{') else '{}')


def everywhere(fits, change):
    """Plants an error in every line that it fits, for a rule that allows a few."""
    found = []
    def collect(line):
        found.extend([line] * bool(fits(line)))
        return fits(line)
    return collect, lambda _: list(map(change, found))


class Default(Assets, Episode):
    def default_chain(self):
        k = self.constants
        self.must('P0 the chain has edition 5, votes and the kernel', k['rules'] == 5 and k['vote_ticks'] == 30 and k['block_fuel'], k)
        for e in self.events['played']:
            self.must('P1 P201 the liars win nothing', report_of(e).get('won') is False, e)
        self.assets()
        for o in (o for o in self.saved if o.get('withdrawal', {}).get('settled') == o['saved']):
            e, before = (self.epochs.get(o['message']['epoch'] - n, {'paid': 1}) for n in (0, 1))
            self.must('P233 a block pays its own withdrawal only if it closes and confirms that epoch, and all earlier ones are paid',
                      e.get('closed') == e.get('confirmed') == o['saved'] >= before['paid'] > 0, o, e, before)

    def planted_by_default(self):
        o = [o for o in self.saved if o.get('withdrawal', {}).get('settled') == o['saved']][-1:]
        last = answer('Ledger/Epoch', lambda c: o and c['ask']['number'] == o[0]['message']['epoch'] and c['began'] > self.events['drained'][0]['t'])
        return self.planted_in_units() + [('its own withdrawal', last, lambda c: add(c['got']['epoch'], 'confirmed', 1))]

    def early(self, first, last): return [e for e in self.epochs.values() if first < e['confirmed'] <= last and e['confirmed'] - e['closed'] < self.constants['window']]


class Banking(Default):
    def judge(self):
        self.cast = self.events['cast'][0]
        self.withdrawals = [o for o in self.saved if o['kind'] == 'withdraw' and o['to'] == self.cast['payee']]
        self.in_euros = [o for o in self.saved if o['kind'] == 'asset_withdraw']
        for step in self.default_chain, self.no_alarm, self.replay, self.saving, self.verdicts, self.books, self.payouts, self.speed, self.outages, self.veto, self.trouble:
            step()
        self.must('P0 the load ran throughout', all(e['to_the_end'] for e in self.events['loaded']))

    def replay(self):
        """Works out every verdict, and every sum by the block and by the epoch. A sum is an account's, an application's, or what one keeps for an account."""
        self.due, sums, changes = {}, collections.Counter(), collections.defaultdict(list)
        for m in sorted((o for o in self.saved if 'message' in o), key=lambda o: (o['message']['epoch'], o['message']['number'])):
            o = self.orders[m['id']]
            rejection, moved = ('overdraft' * (o['id'] in self.rejected), []) if 'asset' in o else self.call(o, sums) if o['kind'] == 'call' else self.move(o, sums)
            for name, cents in moved:
                sums[name] += cents
                changes[name].append((m['saved'], m['message']['epoch'], cents))
            self.due[o['id']] = rejection, sums[o.get('app'), o['sender']]
        self.by_block, self.by_epoch = (collections.defaultdict(lambda: Steps([]), {name: Steps((c[i], c[2]) for c in cs) for name, cs in changes.items()}) for i in (0, 1))
        self.figures['verdicts'] = dict(collections.Counter(rejection or 'accepted' for rejection, _ in self.due.values()))
        self.must('P0 every deed was tried, and calls ended in every way', len({o.get('deed') for o in self.saved}) == 11 and self.figures['verdicts'].keys() >= set(FAILURES.values()))

    def move(self, o, sums):
        if o['kind'] != 'deposit' and o['sender'] in self.cast['people'] and o['amount'] > sums[o['sender']]:
            return 'overdraft', []
        return '', [(o['sender'], -o['amount'])] * (o['kind'] != 'deposit') + [(o['to'], o['amount'])] * (o['kind'] != 'withdraw')

    def call(self, o, sums):
        cents, kept = o['cents'], (o['app'], o['sender'])
        def put(cents): return [(o['sender'], -cents), (o['app'], cents), (kept, cents)]
        if o['deed'] == 'take':
            return ('invalid', []) if cents > sums[kept] else ('', put(-cents))
        if lacking := {why for why, most in (('over_limit', o['limit']), ('overdraft', sums[o['sender']])) if cents > most}:
            return ' or '.join(sorted(lacking)), []  # No document says which comes first.
        if o['deed'] == 'overreach' and 2 * cents > sums[o['sender']]:
            return 'over_limit or overdraft', []
        if o['deed'] in FAILURES:
            return FAILURES[o['deed']], []
        return '', [(o['sender'], -cents), (o['other'], cents)] if o['deed'] == 'give' else put(cents)

    def saving(self):
        for c in (c for c in self.calls['Ledger/Submit'] if c['ask']['id'] in self.moves):
            r, move = receipt(c), self.moves[c['ask']['id']]
            if r['height']:
                self.must('P16 P229 an order that was answered as saved is in that block in the end', move and move['saved'] == r['height'], c, move)
            elif r['reason'] == 'expired':
                self.must('P19 and one that was answered as expired is in none', not move, c, move)
        for e in self.events['paid']:
            self.must('P67 P229 the command makes each named payment once', self.events['client'] and e['sink'] == 1 + sum(c['amount'] for c in self.events['client']), e)

    def verdicts(self):
        for c in self.calls['Watcher/Verdict'] + self.calls['Watcher/Result']:
            (rejection, kept), verdict = self.due[c['ask']['id']], c['got'].get('verdict', c['got'])
            self.must('P31 P220 a verdict is true, whatever the application does', verdict['accepted'] == (not rejection) and verdict['rejection'] in rejection.split(' or '), c, rejection)
            if 'result' in c['got'] and not rejection:
                self.must('P219 P220 an application\'s result rests on its own accepted calls alone', words(c['got']['result']) == [kept], c, kept)

    def books(self):
        for c in self.calls['Watcher/Balance']:
            a, key = c['got'], c['ask']['key']
            self.must('P215 P216 every balance is exact: a call takes only from its sender, within its limit, and nothing if it fails', a['balance'] == self.by_epoch[key].at(a['epoch'])
                      and ('unconfirmed' not in a or a['unconfirmed']['balance'] == self.by_block[key].at(a['unconfirmed']['height'])), c)
        for c in self.calls['Watcher/Read']:
            a, app = c['got'], c['ask']['app']
            self.must('P216 P219 an application holds just what it took less what it paid, and stores nothing in a call that fails',
                      (a['holds'], words(a['data'])) == (self.by_block[app].at(a['height']), [self.by_block[app, c['ask']['key']].at(a['height'])]), c)
        last = {(c['node'], c['ask']['key'], c['ask'].get('app')) for c in self.calls['Watcher/Balance'] + self.calls['Watcher/Read'] if 'last' in c['ask']}
        self.must('P0 in the end four nodes gave every sum', len(last) == 4 * 6 * 3, len(last))

    def payouts(self):
        valid = {o['id']: o for o in self.withdrawals if not self.due[o['id']][0]}
        for c in (c for c in self.calls['Ledger/Move'] if c['got'].get('move', {}).get('withdrawal', {}).get('settled') and c['got']['move']['to'] == self.cast['payee'] and not in_asset(c)):
            w, o = c['got']['move']['withdrawal'], valid.get(c['ask']['id'])
            self.must('P2 P201 a valid withdrawal is paid in full to its recipient, and no other is paid',
                      (w['stage'], in_cents(w.get('payout'))) == (('STAGE_PAID', dict(to=o['to'], amount=o['amount'])) if o else ('STAGE_REJECTED', None)), c)
        for e in self.events['paid']:
            fed = collections.Counter(x['move']['id'] for c in self.calls['Ledger/Feed'] for x in c['got']['events'] if x['kind'] == 'EVENT_KIND_PAYOUT')
            self.must('P2 P33 each is paid once, by the balance and by the feed', e['payee'] == 1 + sum(o['amount'] for o in valid.values()) and fed == collections.Counter(valid.keys()), e)
        for e in self.events['receipt']:
            r, settled = json.loads(e['receipt']), self.moves[e['id']]['withdrawal'].get('settled', math.inf)
            prefix = 'asset_' * ('asset' in self.orders[e['id']])
            facts = {prefix + ('saved' if height < settled else 'rejected' if self.due[e['id']][0] else 'paid') for height in (self.heard.at(e['began'] - 0.001), self.heard.at(e['t'] + 1))}
            self.must('P94 a receipt holds, and says what became of the withdrawal', receipts.holds(r, e['chain']) and r['statement']['id'] == e['id'] and r['statement']['fact'] in facts, r['statement'], sorted(facts))

    def settled(self, first, last, euros=False): return [(o['saved'], o['withdrawal'].get('settled', math.inf)) for o in (self.in_euros if euros else self.withdrawals) if first <= o['saved'] <= last]

    def speed(self):
        rules = {'calm': 'P203 while every seat votes, a withdrawal is paid by the next block', 'twin': 'P227 the fault of either twin costs nothing',
                 'without the dead': 'P204 P210 a broken seat costs no second window, even after a power cut'}
        for s, euros in itertools.product(self.events['stretch'], (False, True)):
            waits = [settled - saved for saved, settled in self.settled(s['first'], s['last'], euros)]
            self.table.append(f'{s["name"]:16} from block {s["first"]:4}, {"euros" if euros else "dollars":7} paid after {dict(sorted(collections.Counter(waits).items()))} blocks')
            self.must('P249 another asset is paid as soon as dollars must be' if euros else rules[s['name']], len(waits) >= 10 and statistics.median(waits) <= USUAL_BLOCKS and max(waits) <= MOST_BLOCKS, s, waits)
            if s['name'] == 'calm':
                self.must('P236 on a calm day, most withdrawals are paid in the block that saves them', 2 * waits.count(0) > len(waits), s, waits)

    def first_payout_after(self, t):
        """When the first withdrawal that was sent after a time was heard to be paid. All earlier ones are paid by then."""
        heights = [o['withdrawal'].get('settled', math.inf) for o in self.withdrawals if o['t'] > t]
        return self.when(min(heights)) if min(heights, default=math.inf) < math.inf else math.inf

    def outages(self):
        for f in (f for f in self.faults if f['name'] == 'power' and len(f['who']) >= 5):
            took = self.first_payout_after(f['over']) - f['over']
            self.table.append(f'{len(f["who"])} machines lost their power, and a new withdrawal was paid {took:.1f} s after its return')
            self.must(f'P210 after a power cut of all five, payouts resume within {RESUMES_S} s', took <= RESUMES_S, f, took)
        for c in self.calls['Ledger/Status']:
            self.must('P210 no fault that loses nothing is taken for a restore', not c['got']['era'] and not c['got']['witnessing']['firm'], c)

    def veto(self):
        for c in self.calls['Ledger/Seats']:
            seat, = (s for s in c['got']['seats'] if s['key'] == self.cast['owner'])
            self.must('P202 the honest seat keeps its veto and its whole grace', seat['tokens'] >= self.constants['vote_ticks'], c['got']['height'], seat)
            self.most('most tokens that the honest seat lacked', seat['spent_tokens'])

    def planted(self):
        def is_payees(c): return c['got'].get('move', {}).get('withdrawal', {}).get('stage') == 'STAGE_PAID' and c['got']['move']['to'] == self.cast['payee'] and not in_asset(c)
        return self.planted_by_default() + [
            ('in that block', answer('Ledger/Submit', lambda c: receipt(c)['height']), lambda c: add(c['got']['receipts'][0], 'height', 1)),
            ('named payment', event('paid'), lambda e: add(e, 'sink', 1)),
            ('a verdict', answer('Watcher/Result'), lambda c: c['got']['verdict'].update(accepted=not c['got']['verdict']['accepted'])),
            ('own accepted calls', answer('Watcher/Result', lambda c: c['got']['verdict']['accepted']), lambda c: c['got'].update(result='AQAAAAAAAQA=')),
            ('every balance', answer('Watcher/Balance'), lambda c: add(c['got'], 'balance', 1)),
            ('holds just', answer('Watcher/Read'), lambda c: add(c['got'], 'holds', 1)),
            ('paid in full', answer('Ledger/Move', is_payees), lambda c: add(c['got']['move']['withdrawal']['payout'], 'amount', 1)),
            ('paid once', event('paid'), lambda e: add(e, 'payee', 1)),
            ('a receipt', event('receipt', lambda e: '"paid"' in e['receipt']), lambda e: e.update(receipt=e['receipt'].replace('"paid"', '"rejected"'))),
            ('taken for a restore', answer('Ledger/Status'), lambda c: c['got'].update(era=1)),
            ('keeps its veto', answer('Ledger/Seats'), lambda c: [s.update(tokens=0) for s in c['got']['seats']]),
            ('the next block', *self.delayed('calm')),
            ('as soon as dollars', *self.delayed('calm', euros=True)),
            ('the block that saves them', *everywhere(*self.delayed('calm', blocks=1))),
            ('payouts resume', event('over', lambda e: e['number'] == [f for f in self.faults if len(f['who']) >= 5][0]['number']), lambda e: e.update(t=1e6))]

    def delayed(self, name, euros=False, blocks=MOST_BLOCKS + 1):
        """An error in the last word on a withdrawal of such a stretch."""
        s = next(s for s in self.events['stretch'] if s['name'] == name)
        ids = {o['id'] for o in (self.in_euros if euros else self.withdrawals) if s['first'] <= o['saved'] <= s['last']}
        return answer('Ledger/Move', lambda c: c['ask']['id'] in ids and c['began'] > self.events['drained'][0]['t']), lambda c: add(c['got']['move']['withdrawal'], 'settled', blocks)


class BadDay(Banking):
    def trouble(self):
        for e in self.events['twin']:
            self.must('P227 a twin that has failed is soon ready to carry on alone', e['ready'], e)
        for f in (f for f in self.faults if f['who'] == [f['leader']]):
            took = self.first_payout_after(f['t'] + 0.2) - f['t']
            self.table.append(f'{f["name"]} of the leader, and a new withdrawal was paid {took:.1f} s later')
            self.must('P41 payouts go on without a leader that is dead or silent', took <= ELECTION_S, f, took)
        self.must('P0 twins, leaders and the power all failed', len(self.faults) == 12)

    def planted(self): return super().planted() + [('either twin', *self.delayed('twin'))]


class BrokenSeats(Banking):
    def trouble(self):
        window = self.constants['window']
        for e in self.events['broken']:
            for saved, settled in self.settled(e['first'], e['last'] + window):
                self.must('P204 a broken seat costs at most one window', settled <= e['last'] + window + 2 * MOST_BLOCKS, e, saved, settled)
                self.most('longest wait for the broken seats, blocks', settled - saved)
            hasty = [x for x in self.early(e['first'], e['first'] + window - MOST_BLOCKS) if x['closed'] > e['last'] + 1]
            self.must('P202 a seat is not outvoted before its bucket is empty', not hasty, e, hasty[:1])
        self.must('P0 the liars lied', any(e['claims'] > 1 for e in self.epochs.values()))

    def planted(self):
        return super().planted() + [
            ('no second window', *self.delayed('without the dead')),
            ('at most one window', event('broken'), lambda e: add(e, 'last', -20)),
            ('not outvoted', event('broken'), lambda e: add(e, 'first', 20))]


class OldImages(Default, Undone):
    RESTORES = 1

    def judge(self):
        self.since = self.events['undone'][0]['t']
        self.default_chain()
        super().judge()
        for e in self.events['undone']:
            hasty = self.early(e['resumed'], e['resumed'] + self.constants['window'] - MOST_BLOCKS)
            self.must('P211 a ledger that lacks a witnessed block settles nothing for a whole window', not hasty, e, hasty[:1])
            firm = [c['got']['witnessing']['firm'] for c in self.calls['Ledger/Status'] if self.is_waiting(c)]
            self.must('P211 and its status says that it was restored, though nobody told it', firm and all(firm), e)
        first = min((report_of(e).get('epoch', math.inf) for e in self.events['played']), default=math.inf)
        self.must('P0 twelve seats had voted for the theft before the twins came back', any(sum(s['voted_epoch'] >= first for s in c['got']['seats']) == 12 for c in self.calls['Ledger/Seats']))
        self.must('P0 the honest seat had no veto in the images, and had one when they were put back', [bool(e['tokens']) or e['awaited'] for e in self.events['veto']] == [False, True])

    def is_waiting(self, c):
        e, = self.events['undone']
        return c['began'] > e['t'] and MOST_BLOCKS < c['got']['height'] - e['resumed'] < self.constants['window']

    def planted(self):
        after = self.events['undone'][0]
        return super().planted() + self.planted_by_default() + [
            ('settles nothing', answer('Ledger/Epoch', lambda c: c['began'] > after['t'] and after['resumed'] < c['got']['epoch']['closed'] < after['resumed'] + 100),
             lambda c: c['got']['epoch'].update(confirmed=c['got']['epoch']['closed'] + 1)),
            ('was restored', answer('Ledger/Status', self.is_waiting), lambda c: c['got']['witnessing'].update(firm=False))]


class OldWitnesses(Rules):
    def __init__(self, lines):
        super().__init__(lines)
        self.must('P0 with the witnesses put back too, the same theft is settled', any(report_of(e).get('won') for e in self.events['played']), self.events['played'])

    def planted(self): return [('is settled', event('played'), lambda e: e.update(liars=''))]


if __name__ == '__main__':
    judge_episodes.main(dict(bad_day=BadDay, broken_seats=BrokenSeats, old_images=OldImages, old_witnesses=OldWitnesses))
