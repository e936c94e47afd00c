"""The rules for the sentences of forecasts, and for what `kestrel status` prints: more of P76 and P77."""
import datetime, functools, math, re
import losses

MOMENT = r'(?:[\d-]+ )?([\d:]+) \(block (\d+)\)'
# A sentence, the steps of its epoch between which it is true, and how many claims it says that there are.
SENTENCES = [
    (r"Epoch (?P<epoch>\d+) has closed, and waits for a validator's claim", 'closed', 'confirmed', 0),
    (r'No validator has claimed the result of epoch (?P<epoch>\d+)', 'closed', 'confirmed', 0),
    (r'A validator has claimed the result of epoch (?P<epoch>\d+)', 'closed', 'confirmed', 1),
    (r'(?P<claims>\d+) rival claims about epoch (?P<epoch>\d+)', 'closed', 'confirmed', None),
    (r'stopped the clock of epoch (?P<epoch>\d+)', 'closed', 'confirmed', None),
    (r'Epoch (?P<epoch>\d+) is disputed', 'closed', 'confirmed', None),
    (r'cannot close until epoch (?P<epoch>\d+) is confirmed', 'closed', 'confirmed', None),
    (r'cannot be paid until epoch (?P<epoch>\d+) is', 'closed', 'paid', None),
    (r'Epoch (?P<epoch>\d+) is confirmed, ', 'confirmed', 'paid', None),
    (r'paid the pages of epoch (?P<epoch>\d+)', 'confirmed', 'paid', None)]


def seconds(duration): return sum(int(n) * dict(h=3600, m=60, s=1)[unit] for n, unit in re.findall(r'(\d+)([hms])', duration))


class Status:
    def sentences(self, why, first, last, evidence):
        for pattern, since, until, claims in SENTENCES:
            if (found := re.search(pattern, why)) and (e := self.epochs.get(int(found['epoch']))) and e[until]:
                heights, claims = range(max(first, e[since]), min(last + 1, e[until])), found.groupdict().get('claims', claims)
                self.must('P77 an epoch has come just as far as it is said to have', heights and ('disputed' not in pattern or e['claims'] > 1), evidence, e)
                games = [self.polls.get(h, {}) for h in heights]
                if claims is not None and games and all(g.get('epoch') == e['number'] for g in games):
                    self.must('P77 and has as many claims', int(claims) in [len(g['claims']) for g in games], evidence)
        if 'most of its replicas were down' in why:
            self.must('P77 an outage is blamed only for a window after one', any(t < evidence['t'] and first <= end for t, end in self.wary_spans), evidence)

    @functools.cached_property
    def wary_spans(self):
        """When each outage began, and the last block that may blame it. The window counts only ticks with an epoch pending, so it gets twice as many blocks."""
        events = sorted((e for name in ('fault', 'exit', 'safe', 'mended') for e in self.events[name]), key=lambda e: e['t'])
        def end(t): return next((self.heard.at(m['t'] + 1) + 2 * self.constants['window'] for m in self.events['mended'] if m['t'] > t), math.inf)
        return [(e['t'], end(e['t'])) for e in losses.outages(events)]

    def printed(self):
        times = {c['got']['height']: datetime.datetime.fromisoformat(c['got']['time']).timestamp() for c in self.calls['Ledger/Status'] if 'time' in c['got']}
        made_at, misses = {o['height']: o for o in self.saved if o['settled']}, []
        def miss(expected, o, e): return [self.miss(expected, o['settled'], o['move']['message']['epoch'], e['t'])] if o and o['settled'] else []
        def readings(block, heads):
            return {datetime.datetime.fromtimestamp(times[h] + (block - h) * self.block + slack).strftime('%H:%M:%S') for h in heads for slack in (-0.002, 0.002)}
        for e in self.events['shown']:
            said, o, first, last = e['said'], self.orders.get(e['id']), self.heard.at(e['began'] - 0.001), self.heard.at(e['t'] + 1)
            for time, block in ((time, int(block)) for time, block in re.findall(MOMENT, said)):
                if (heads := {min(h, block) for h in range(first, last + 1)}) <= times.keys():
                    self.must('P76 each time that status prints is that of its block', time in readings(block, heads), e)
            if found := re.search('Expected at ' + MOMENT, said):
                misses += miss(int(found[2]), o, e)
            if (found := re.search('at the latest ' + MOMENT, said)) and o['settled']:
                self.must('P3 P76 the promise that status prints is kept', o['settled'] <= int(found[2]), e, o['settled'])
            if (found := re.search('Settled at ' + MOMENT, said)) and o['settled']:
                self.must('P76 status says truly how and when it was settled', int(found[2]) == o['settled'] and re.search('^paid ' if o['valid'] else '^rejected ', said, re.M), e)
            if found := re.search(r'^Block +(\d+),.*expected in about (\w+)', said, re.M | re.S):
                misses += miss(int(found[1]) + round(seconds(found[2]) / self.block), made_at.get(int(found[1]) + 1), e)
        self.must('P0 status printed some expected times', len(misses) >= 5 or self.chain['control'])
        if misses:
            self.likely('printed', misses)
