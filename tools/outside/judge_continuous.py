"""The rules for a chain that is continuous, or becomes so: P82 and those after it.

All of judge.py's rules apply too. Only those that speak of one game at a time, or of an hour's epoch, are replaced, and only for continuous epochs."""
import collections, itertools, json, math, re, statistics
import receipts

REQUEST_BOUND, MOST_PENDING = 290, 22  # for the check's constants: see kestrel params
HOLD_S = 10  # how long after its cause has ended a hold may come
USUAL_BLOCKS, QUICK_BLOCKS = 3, 5  # from the saving to the payout while the seats agree: for half of the withdrawals, and for 99%


class Continuous:
    def __init__(self, lines):
        statuses = [c['got'] for c in lines if c.get('call') == 'Ledger/Status']
        self.enacted = sorted({s['amendments']['since'] for s in statuses if 'amendments' in s} - {0})
        announced = [e for e in lines if e.get('event') == 'announced']
        self.draining = set(self.enacted) - {number for e, number in zip(announced, self.enacted) if e.get('only_fees')}  # Each waits for all epochs before it.
        born_so = next(e for e in lines if e.get('event') == 'chain')['constants']['close_blocks']
        self.since = 1 if born_so else min(self.enacted, default=math.inf)
        super().__init__(lines)
        for step in self.lies, self.payouts, self.agreements, self.backlog, self.amendments, self.extras, self.attestations:
            step()

    def is_continuous(self, epoch): return epoch >= self.since
    def early(self): return [e for e in self.epochs.values() if e['confirmed'] and e['confirmed'] - e['closed'] < self.constants['window']]

    def bound(self, epoch):
        """Unless only fees change, the first epoch of new terms waits for those before it, and for up to two windows more. Larger blocks allow more pages, and so a longer wait."""
        return max(REQUEST_BOUND, self.promised) + (self.promised + 2 * self.constants['window']) * (epoch in self.draining)

    # In place of the hourly rules

    def latest(self, o, w, c):
        if not self.is_continuous(w['epoch']):
            return super().latest(o, w, c)
        self.must('P34 P82 latest is no later than the promised block', w['latest'] <= max(w['closed'] + self.promised, o['height'] + self.bound(w['epoch'])), c)

    def closing(self, e):
        if not self.is_continuous(e['number']):
            return super().closing(e)
        before = self.epochs.get(e['number'] - 1, {})
        for step in (s for s in ('closed', 'confirmed', 'paid', 'recorded') if e[s] and before.get(s)):
            self.must('P86 epochs are closed, confirmed, paid and recorded in order', before[step] <= e[step], step, before, e)

    def fee_rose(self, height, t): return any(height < self.epochs[number - 1]['closed'] <= self.heard.at(t + 1) for number in self.enacted)  # Each amendment raises it.

    def may_hold(self, height, action):
        """The escrow is never short here, and no terms need an upgrade. A restore begins a notice again, and full disks pause it.
        Under an application, so does a guard with no room for a large call."""
        causes, t = dict(pause={'fill_disk', 'nearly_full'}, restart={'lose_all'}).get(action, ()), self.when(height)
        pending = any(e['after'] < height <= self.epochs[number - 1]['closed'] for e, number in zip(self.events['announced'], self.enacted)) or any(
            c['got'].get('amendments', {}).get('pending') and abs(c['got']['height'] - height) <= 1 for c in self.calls['Ledger/Status'])
        return pending and (action == 'pause' and bool(self.chain['guest']) and self.guard_is_full(height) or any(f['name'] in causes and f['t'] <= t <= f['over'] + HOLD_S for f in self.faults))

    def guard_is_full(self, height):
        """Whether what was unrecorded before a block may have left no room for a large call. All of the open epoch's messages count, since only calls are dated."""
        k, leaves = self.constants, 1 << self.constants['trace_bits']
        unrecorded = {n for n, e in self.epochs.items() if e['opened'] < height <= (e['recorded'] or math.inf)}
        calls = sum(e['allowance'] for e in self.events['called'] if e['message']['epoch'] in unrecorded and e['height'] < height)
        steps = leaves - leaves // 64 - 256
        return calls + 128 * sum(self.epochs[n]['messages'] for n in unrecorded) + min(k['block_steps'], steps // 4) > steps // 4 * 3

    def notice_ends(self, announced, enacted):
        """The last block in which it can have run out. A block that no stream brought may have had any hold that had a cause. No pause counts once it has."""
        streamed, end = {b[0] for e in self.events['stream'] for b in e['blocks']}, announced + self.constants['unbond_blocks']
        for height in range(announced + 1, enacted + 1):
            actions = [self.holds.get(height)] if height in streamed else [a for a in ('pause', 'restart') if self.may_hold(height, a)]
            end = height + self.constants['unbond_blocks'] if 'restart' in actions else end + 1 if 'pause' in actions and height <= end else end
        return end

    def kept_open(self, epoch, height):
        """The first epoch of new terms is due at once, and is kept open while the record of the one before it is awaited."""
        before = self.epochs[epoch['number'] - 1] if epoch['number'] in self.draining else None
        return super().kept_open(epoch, height) or before and before['confirmed'] <= height < before['recorded']

    def forecast(self, f, c, number, settled):
        super().forecast(f, c, number, settled)
        epoch = self.epochs.get(number, {})
        if f['stage'] == 'STAGE_DISPUTED' and epoch.get('confirmed') and c['call'] != 'Ledger/Status':
            self.must('P76 an epoch is called disputed only if it has rival claims', epoch['claims'] > 1, c, epoch)

    def cause(self, why, first, last, evidence):
        """The first epoch of new terms waits for a record from its opening on, and not only once the epoch before it is paid."""
        if found := re.search(r"[Ee]poch (\d+) is the first of an amendment's terms, so it closes only once the state after epoch (\d+) is recorded", why):
            number, e, why = int(found[1]), self.epochs[int(found[2])], why.replace(found[0], '')
            self.must('P77 P90 what the first epoch of new terms is said to wait for has yet to happen',
                      number in self.draining and e['number'] == number - 1 and e['closed'] <= last and first <= (e['recorded'] or math.inf), evidence, e)
        super().cause(why, first, last, evidence)

    # The rest

    def lies(self):
        k, seen = self.constants, collections.defaultdict(list)
        for g in self.polls.values():
            seen[g['epoch']].append(g)
        for c in (c for c in self.calls['Watcher/Status'] if c['node'].startswith('validator') and c['got']['span']):
            if span := self.epochs.get(c['got']['epoch'], {}).get('span'):
                self.must('P1 the confirmed history is the honest validator\'s', span == c['got']['span'], c, span)
        themes = list(itertools.zip_longest(self.events['theme'], self.events['played'], fillvalue=dict(liars='', done=False, t=1e9, epoch=math.inf)))
        worst = {}
        for number, games in seen.items():
            e = self.epochs.get(number, {})
            if self.is_continuous(number) and e.get('confirmed'):
                kinds = [t['kind'] for t, p in themes if t['t'] <= self.when(e['confirmed']) and self.when(e['closed']) <= p['t']]
                kinds += ['P53'] * bool(self.faults_on('validator1', themes[-1][1]['t'], self.when(e['confirmed'])))  # The run ends with its absence.
                allowed = max(map(self.allowed, kinds or ['P7']))
                true = {c['span'] for g in games for c in g['claims'] if c.get('claimant') == self.cast['owner']} or {e['span']}
                lie = max((c['total'] for g in games for c in g['claims'] if c['span'] not in true), default=0)
                lost = max(g['ticks'] - max((c['total'] for c in g['claims'] if c['span'] in true), default=0) for g in games)
                self.must(f'P6 P85 in any pending epoch a lie gains, and the truth loses, at most {allowed} ticks', max(lie, lost) <= allowed, e, kinds, lie, lost)
                worst[number] = lie, lost
        for theme, played in (pair for pair in themes if pair[0].get('continuous')):
            liars = json.loads(played['liars'] if played['liars'].startswith('{') else '{}')
            epochs = [e for e in self.epochs.values() if theme['epoch'] <= e['number'] < played['epoch']]
            lies = sum(max(0, e['claims'] - 1) for e in epochs)
            self.must('P1 the liars win nothing', not liars.get('won'), theme, liars)
            self.must('P3 P58 each game ends', played['done'], theme)
            self.must('P0 the liars lied', lies or not theme['lies'], theme, played)
            if theme['name'] == 'holdout':
                e = self.epochs.get(liars.get('epoch'), {})
                self.must('P84 an epoch that a seat will not sign waits out its window', e and e not in self.early(), e, liars)
            self.figures['lies'] = self.figures.get('lies', 0) + lies
            waits = [o['settled'] - o['height'] for o in self.saved if o['settled'] and theme['epoch'] <= o['move']['message']['epoch'] < played['epoch']] or [0]
            lie, lost = (max((worst.get(e['number'], (0, 0))[i] for e in epochs), default=0) for i in (0, 1))
            self.table.append(f'epoch {theme["epoch"]:3} {theme["name"]:14} {len(epochs):3} epochs, {lies:3} lies, best lie {lie:3}, truth lost {lost:3}, paid after {min(waits):3} to {max(waits):3} blocks')
        for c in self.calls['Ledger/Seats']:
            seat, = (s for s in c['got']['seats'] if s['key'] == self.cast['owner'])
            self.must('P9 P85 one bond serves the honest seat in all pending epochs', seat['locked'] <= seat['stake'] == k['bond'], c['got']['height'], seat)
            self.must('P87 the honest seat is never silent for longer than its budgets', seat['silent_ticks'] <= k['censorship_budget'] + k['absence_budget'], c['got']['height'], seat)
            self.most('longest silence of the honest seat', seat['silent_ticks'])
            faults = [f for f in self.faults_on('validator', c['began'] - 10, c['t']) if f['name'] not in ('cut_from', 'mute', 'deaf') or not f['detail']]
            if not faults and not self.faults_on('replica', c['began'] - 10, c['t']) and c['t'] > self.cast['t'] + 10:
                self.must('P87 one path to any replica keeps it off the roll', not seat['silent_ticks'], c['t'], c['got']['height'], seat)

    def payouts(self):
        paid, quick = [o for o in self.saved if o['settled'] and self.is_continuous(o['move']['message']['epoch'])], []
        for o in paid:
            self.must('P82 a withdrawal is settled within the bound from its saving', o['settled'] - o['height'] <= self.bound(o['move']['message']['epoch']), o['move'])
            self.most('longest wait from the saving, blocks', o['settled'] - o['height'])
        for e in self.events['agreed']:
            waits = [o['settled'] - o['height'] for o in paid if e['first'] <= o['height'] <= e['last']]
            quick += waits
            self.must('P83 while every seat that is awake signs, a withdrawal is paid in a few blocks', waits and statistics.median(waits) <= USUAL_BLOCKS
                      and sum(w <= QUICK_BLOCKS for w in waits) >= 0.99 * len(waits), e, collections.Counter(waits))
        self.figures['waits while the seats agreed, blocks'] = dict(sorted(collections.Counter(quick).items()))
        self.must('P0 some withdrawals were paid in continuous epochs', len(paid) >= (1 if self.chain['control'] else 50))

    def agreements(self):
        early, k = self.early(), self.constants
        self.figures['epochs, and those confirmed early'] = len(self.epochs), len(early)
        for e in early:
            self.must('P84 only a continuous epoch is confirmed early', self.is_continuous(e['number']), e)
        twins = [(t['t'], p['t']) for t, p in zip(self.events['theme'], self.events['played']) if t['name'] in ('twins', 'crowd')]
        for f in self.faults:
            if 'validator1' in f['who'] and f['name'] in ('kill', 'wipe', 'pause', 'power', 'roll_back', 'corrupt', 'cut_off') and not any(a < f['t'] < b for a, b in twins):
                first, last = self.heard.at(f['t'] + 1), self.heard.at(f['over'] - 1)
                self.must('P84 nothing is confirmed early without the honest seat', not [e for e in early if first < e['closed'] and e['confirmed'] <= last], f)
        for s in self.events['unsigned']:
            hasty = [e for e in early if s['first'] + 1 < e['closed'] and e['confirmed'] <= s['first'] + k['window']]  # dormant_ticks is at least the window.
            self.must('P84 a silent seat is waited for until it is dormant', not hasty, s, hasty[:1])
            for c in (c for c in self.calls['Ledger/Status'] if s['first'] + 30 <= c['got']['height'] <= s['first'] + k['window']):
                awaited = c['got']['forecast']['awaited']
                self.must('P77 P84 meanwhile the status names the silent seats, and no other', len(awaited) == s['seats'] and self.cast['owner'] not in awaited, c)
        for f in (f for f in self.faults if f['name'] == 'lose_all'):
            last = self.heard.at(f['t'] + 8)  # The gates are shut by then.
            hasty = [e for e in early if last + 1 < e['confirmed'] <= last + k['window']]
            self.must('P88 after a restore nothing is confirmed early for a window', not hasty, f, last, hasty[:1])
        for f in (f for f in self.faults if f['name'] == 'power' and sum(n.startswith('replica') for n in f['who']) == 5):
            last = self.heard.at(f['t'])
            hasty = [e for e in early if self.heard.at(f['over']) + 3 < e['confirmed'] <= last + k['window']]  # The last blocks before the cut may have gone unheard.
            self.must('P88 nor after all five have lost their power', not hasty, f, last, hasty[:1])

    def backlog(self):
        for c in (c for c in self.calls['Ledger/Status'] if self.is_continuous(c['got']['open_epoch'])):
            s = c['got']
            pending, unrecorded = (s['open_epoch'] - 1 - s[step + '_epoch'] for step in ('confirmed', 'recorded'))
            self.must('P86 the epochs that are pending, unpaid or unrecorded keep within their limits',
                      pending <= MOST_PENDING and pending + len(s['unpaid_epochs']) <= 32 and unrecorded <= 2 * self.events['drained'][0].get('record_epochs', math.inf), c)
            self.most('most pending epochs', pending)
            self.most('most unrecorded epochs', unrecorded)
        self.figures['records'] = len({c['got']['recorded_epoch'] for c in self.calls['Ledger/Status']} - {0})
        self.must('P0 several epochs were pending at once', self.figures.get('most pending epochs', 0) >= 5)

    def amendments(self):
        fees = [(0, self.constants['move_fee'])]  # each with the last block before it
        for e in self.events['usurped']:
            self.must('P89 only the council amends', not e['done'], e)
        for e in self.events['unapproved']:
            self.must('P30 a provider stops buying under terms that its operator has not approved', e['stopped'], e)
        self.must('P89 what is announced and not cancelled takes effect, and nothing else does', len(self.enacted) == len(self.events['announced']), self.enacted)
        for e, number in zip(self.events['announced'], self.enacted):
            last, notice = self.epochs[number - 1], self.constants['unbond_blocks']
            fees.append((last['closed'], e['fee']))
            self.must('P90 new terms begin with the first epoch to open after the whole notice', e['after'] + notice <= last['closed']
                      and self.epochs.get(number - 2, {'closed': 0})['closed'] <= self.notice_ends(e['by'], last['closed']), e, last)
            if number in self.draining:
                self.must('P90 their first epoch closes only once all before it are recorded', 0 < last['recorded'] <= self.epochs[number]['closed'], last, self.epochs[number])
            else:
                self.must('P82 P90 the first epoch of new fees does not wait for the window of the one before', 0 < self.epochs[number]['closed'] < last['confirmed'], last, self.epochs[number])
            for c in (c for c in self.calls['Ledger/Status'] if e['by'] <= c['got']['height'] < last['closed']):
                self.must('P90 until then every status says what is coming', any('move_fee' in change for change in c['got'].get('amendments', {}).get('changes', [])), c)
            for shown in (s for s in self.events['shown'] if not s['id'] and e['t'] < s['began'] and self.heard.at(s['t'] + 1) < last['closed']):
                self.must('P90 and so does the command', 'move_fee' in shown['said'], shown)
        for o in (o for o in self.saved if o['kind'] in ('pay', 'deposit', 'transfer') and o['sender'] != self.cast['treasury'] or 'most' in o):
            due = [fee for before, fee in fees if before < o['height']][-1] + self.constants['account_fee'] * ('most' in o)
            self.must('P91 P93 a move pays the fee of the terms in force, and the price of an account that it opens', o['move']['fee'] == due, o['move'], due)

    def extras(self):
        for c in (c for c in self.calls['Ledger/Move'] if 'move' in c['got']):
            self.must('P92 a move shows its tag, byte for byte', c['got']['move']['tag'] == self.orders[c['ask']['id']].get('tag', ''), c)
        for e in (e for c in self.calls['Ledger/Feed'] + self.calls['Watcher/Feed'] for e in c['got']['events']):
            if o := self.orders.get(e.get('move', {}).get('id')):
                self.must('P92 and so does every feed', e['move']['tag'] == o.get('tag', ''), e)
        for c in (c for c in self.calls['Ledger/Account'] if 'opened_by' in c['ask']):
            o, account = self.orders[c['ask']['opened_by']], c['got'].get('account')
            arrived = o['height'] and (o['kind'] == 'pay' or o['valid'] and 0 < o['settled'] <= c['got']['height'])
            self.must('P93 a saved move opens its recipient\'s account, and no other does', bool(account) == bool(o['height']) and (not account or account['balance'] == o['amount'] * arrived), c)
        self.must('P0 some moves had tags, and some opened accounts', all(sum(extra in o for o in self.saved) >= 10 for extra in ('tag', 'most')))
        for e in self.events['joined']:
            self.must('P96 join fetches the genesis of the chain that is named, and no other', e['done'] and not e['wrongly'], e)

    def attestations(self):
        facts = collections.Counter()
        for e in self.events['receipt']:
            receipt = json.loads(e['receipt'])
            s, o = receipt['statement'], self.orders.get(e.get('id'), {'height': 0})
            before, after = self.heard.at(e['began'] - 0.001), self.heard.at(e['t'] + 1)
            facts[s['fact']] += 1
            self.must('P94 a receipt holds, given only the chain\'s id', receipts.holds(receipt, self.chain['id']), s)
            if 'key' in e:
                self.must('P94 a receipt\'s balance is true', s['fact'] == 'balance' and receipts.cents(s['dollars']) == self.by_epoch[e['key']].at(s['epoch']), s)
            elif s['fact'] == 'expired':
                self.must('P95 an order is attested as expired only if it is in no block, and too late for any', s['id'] == e['id'] and not o['height'] and after >= e['expiry'], s)
            else:
                self.must('P94 a receipt says what became of the move', o['height'] and s['id'] == e['id'] and s['fact'] in {self.fact(o, before), self.fact(o, after)}
                          and s.get('tag') == o.get('tag') and (s['fact'] != 'paid' or (s['paid_to'], receipts.cents(s['paid_dollars'])) == (o['to'], self.arrived(o))), s, o.get('move'))
        self.figures['receipts'] = dict(facts)
        self.must('P0 receipts of most kinds were gathered', facts.keys() >= {'saved', 'paid', 'expired'}, facts)

    def arrived(self, o): return o['move'].get('withdrawal', {}).get('sale', {}).get('arrived', o['amount'])

    def fact(self, o, height):
        if o['kind'] == 'pay' or 'sale' in o['move'].get('withdrawal', {}):
            return 'paid'
        return 'saved' if not 0 < o['settled'] <= height else 'paid' if o['valid'] else 'rejected'
