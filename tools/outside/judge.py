"""Judges a record against PROMISES.md: judge.py [--doctor | --control] RUN. It exits 0 only if all is as it should be.

It shares nothing with the bridge. From the orders that the record shows as saved it works out every verdict
and every balance at every height, and compares each answer with those."""
import argparse, bisect, collections, datetime, itertools, json, math, multiprocessing, sys

QUERIES = {'Ledger/' + m for m in 'Status Account Epoch Game Move Withdrawals Feed Rates'.split()}
QUOTE_FAILED = {'bad_quote', 'stale_quote', 'provider_dry', 'uncovered'}
SPOILING = {'wipe', 'roll_back', 'restore', 'corrupt', 'rot', 'rekey'}
REFUSED_AS = dict(late={'late', 'wrong_port'}, paid_page={'duplicate', 'late'}, forged_page={'early', 'bad_proof', 'duplicate'})
SECOND_MODEL = dict(false_claim='P1', true_refuted='P1', wrong_payout='P2', paid_early='P2', wrong_sale='P28', wrong_balance='P14', wrong_outcome='P14',
                    conservation='P14', deadline='P3', wrong_refusal='P25', lost='P16', paid_twice='P17', applied_twice='P17', fork='P18 P40',
                    unbonded_move='P11', late_move='P12', illegal_move='P13', refusal_applied='P13', stale_read='P20', wrong_read='P21')
BACKUP_EXCUSES = 'lacks what the backup needs', 'leaves out some of the replica', 'nothing shows that its chain continues'  # from the runbook
CROWD_TIP = 5
STALL_S, MEND_S = 8, 45  # what "within seconds" is taken to mean, for a new leader and for five sound replicas


class Steps:
    """A sum that changes at some heights or times."""

    def __init__(self, changes):
        changes = sorted(changes)
        self.keys, self.sums = [k for k, _ in changes], [0, *itertools.accumulate(v for _, v in changes)]

    def at(self, key): return self.sums[bisect.bisect_right(self.keys, key)]


def rising(pairs):
    """The highest value that had been heard by each time."""
    top, changes = 0, []
    for t, value in sorted(pairs):
        if value > top:
            changes.append((t, value - top))
            top = value
    return Steps(changes)


class Judge:
    def __init__(self, lines):
        self.tested, self.broken, self.figures = collections.Counter(), collections.defaultdict(list), {}
        self.events, self.calls, self.failed = (collections.defaultdict(list) for _ in range(3))
        for line in lines:
            if 'event' in line:
                self.events[line['event']].append(line)
            else:
                (self.failed if 'error' in line['got'] else self.calls)[line['call']].append(line)
        self.chain, self.cast = self.events['chain'][0], self.events['cast'][0]
        self.constants, self.block = self.chain['constants'], self.chain['constants']['block_time_ns'] / 1e9
        self.promised = self.constants['window'] + self.chain['bound']
        over = {e['number']: e['t'] for e in self.events['over']}
        self.faults = [f | {'over': over.get(f['number'], 1e9)} for f in self.events['fault']]
        self.heard = rising((c['t'], c['got']['height']) for m in QUERIES | {'Ledger/Submit', 'Ledger/Replica'} for c in self.calls[m])
        self.epochs = {e['number']: e for c in sorted(self.calls['Ledger/Epoch'], key=lambda c: c['got']['height']) if (e := c['got'].get('epoch'))}
        for step in (self.receipts, self.replay, self.moves, self.sales, self.balances, self.feeds, self.histories, self.freshness, self.pruning,
                     self.games, self.waits, self.bids, self.stalls, self.nodes, self.streams, self.readiness, self.other_clients):
            step()

    def must(self, rule, held, *evidence):
        self.tested[rule] += 1
        if not held:
            self.broken[rule].append(evidence)

    def most(self, figure, value): self.figures[figure] = max(self.figures.get(figure, 0), round(value, 2))
    def when(self, height): return self.heard.keys[min(bisect.bisect_left(self.heard.sums, height), len(self.heard.keys)) - 1]

    def faults_on(self, who, start, end):
        return [f for f in self.faults if f['t'] <= end and start <= f['over'] and any(n.startswith(who) for n in f['who'])]

    # The orders, and the model

    def receipts(self):
        self.orders = {e['id']: dict(e, copies=[], height=0) for e in self.events['order']}
        for c in self.calls['Ledger/Submit'] + self.failed['Ledger/Submit']:
            self.orders.get(c['ask']['id'], {'copies': []})['copies'].append(c)
        for c in self.calls['Ledger/Move']:
            o, move = self.orders[c['ask']['id']], c['got'].get('move')
            if move and not o.get('move', {}).get('withdrawal', {}).get('settled'):
                o.update(move=move, height=o['height'] or move['saved'])
        for c in self.calls['Ledger/Submit']:
            r = c['receipt'] = (c['got']['receipts'] or [dict(reason=c['got']['refusal'], height=0)])[0]
            o, flaw, reason = self.orders.get(c['ask']['id']), c['ask'].get('flaw'), r['reason']
            if flaw:
                promise = dict(unbonded='P11', expired='P12', late='P12', paid_page='P15', forged_page='P15').get(flaw, 'P13')
                self.must(f'{promise} refused: {flaw}', not r['height'] and reason in REFUSED_AS.get(flaw, {flaw}) | {'busy', 'expired'}, c)
            elif o and r['height']:
                self.must('P16 P17 every receipt names the one block that holds the order', r['height'] == o['height'] and r['id'] == o['id'], c, o.get('move'))
                self.must('P12 no order is saved after its expiry', r['height'] <= o['expiry'], c)
            elif o and reason == 'expired':
                self.must('P19 an expired order is in no block', not o['height'] and self.heard.at(c['t'] + 1) >= o['expiry'], c, o.get('move'))
            elif o:
                self.must('P25 a valid move is not turned away', reason == 'busy' or reason in QUOTE_FAILED and 'quotes' in c['ask'], c)

    def replay(self):
        ledger, kestrel, received = (collections.defaultdict(list) for _ in range(3))
        ledger[self.cast['provider']].append((0, self.chain['capital']))
        held = collections.Counter({self.cast['treasury']: 10**10})
        self.saved = [o for o in self.orders.values() if o['height']]
        for o in sorted(self.saved, key=lambda o: (o['height'], o['move'].get('message', {}).get('number', 0))):
            m, h, sender, to, amount, kind = o['move'], o['height'], o['sender'], o['to'], o['amount'], o['kind']
            w = m.get('withdrawal', {})
            o['valid'], o['settled'], sale = kind in ('pay', 'deposit') or held[sender] >= amount, w.get('settled', 0), w.get('sale')
            if sale:
                ledger[sale['buyer']].append((h, -sale['price']))
                for book in ledger, received:
                    book[to].append((h, sale['price'] - m['fee'] - m['tip']))
            elif kind == 'unstake':
                ledger[sender].append((h + self.constants['unbond_blocks'], amount - m['fee'] - m['tip']))
            else:
                ledger[sender].append((h, -m['fee'] - m['tip'] - (amount if kind in ('pay', 'deposit', 'stake') else 0)))
            for who, change, applies in (sender, -amount, kind in ('transfer', 'withdraw')), (to, amount, kind in ('transfer', 'deposit')):
                if applies and o['valid']:
                    held[who] += change
                    kestrel[who].append(((m['message']['epoch'], h), change))
            if o['valid'] and (kind != 'withdraw' or o['settled']):
                received[sale['buyer'] if sale else to].append((o['settled'] or h, amount))
                if kind in ('pay', 'withdraw'):
                    ledger[sale['buyer'] if sale else to].append((o['settled'] or h, amount))
        def steps(book, key=lambda k: k): return {who: Steps((key(k), v) for k, v in book[who]) for who in self.cast['modelled']}
        self.ledger, self.received = steps(ledger), steps(received)
        self.by_epoch, self.by_height = steps(kestrel, lambda k: k[0]), steps(kestrel, lambda k: k[1])
        # The model is complete only below the first withdrawal whose settlement the record lacks.
        unknown = [self.epochs.get(o['move']['message']['epoch'], {}).get('confirmed') for o in self.saved if o['kind'] == 'withdraw' and not o['settled']]
        self.complete = min(filter(None, unknown), default=10**9) if self.events['drained'][0]['ok'] else min(o['expiry'] - 100 for o in list(self.orders.values())[-20:])

    def moves(self):
        for c in self.calls['Ledger/Move']:
            o, m, height = self.orders[c['ask']['id']], c['got'].get('move'), c['got']['height']
            self.must('P16 P21 an order is found from its block on, and not before', bool(m) == (0 < o['height'] <= height), c, o['height'])
            if m:
                same = all(m[k] == o[k] for k in ('kind', 'sender', 'to', 'amount')) and all(m.get(k) == o['move'].get(k) for k in ('saved', 'fee', 'tip', 'message'))
                self.must('P16 P21 it is what was signed, in the same place, at a tip that was signed', same and m['tip'] in {s['ask']['tip'] for s in o['copies']}, c)
            if m and 'withdrawal' in m:
                self.withdrawal(o, m['withdrawal'], c)
        sent = collections.defaultdict(list)
        for o in sorted((o for o in self.saved if o['kind'] == 'withdraw'), key=lambda o: (o['height'], o['move']['message']['number'])):
            sent[o['sender']].append(o)
        for c in self.calls['Ledger/Withdrawals']:
            mine, a = sent[c['ask']['key']], c['got']
            end = [o['id'] for o in mine].index(c['ask']['before']) if 'before' in c['ask'] else bisect.bisect_right(mine, a['height'], key=lambda o: o['height'])
            due = [o for o in reversed(mine[:end][-c['ask']['limit']:]) if o['height'] >= a['floor']]
            self.must('P21 a list of withdrawals has the newest, in order', a['height'] >= self.complete or [w['id'] for w in a['withdrawals']] == [o['id'] for o in due], c)
            older = end - c['ask']['limit'] - 1
            self.must('P21 and says truly whether there are more', a['height'] >= self.complete or a['more'] == (older >= 0 and mine[older]['height'] >= a['floor']), c)

    def withdrawal(self, o, w, c):
        height, final = c['got']['height'], 'STAGE_PAID' if o['valid'] else 'STAGE_REJECTED'
        if w.get('settled'):
            self.must('P2 a withdrawal is paid if, and only if, the balance covered it', w['stage'] == final, c)
        self.must('P34 once settled, it stays so', w.get('settled', 0) == (o['settled'] if o['settled'] <= height else 0), c, o['settled'])
        self.must('P28 a sale is there from the block that saves it, for good', w.get('sale') == o['move']['withdrawal'].get('sale'), c)
        if w.get('closed') and 'latest' in w:
            self.must('P34 latest is the promised block', w['latest'] == w['closed'] + self.promised, c)
            self.must('P34 and the one that the chain itself states', w['latest'] == w['closed'] + self.constants['window'] + self.chain.get('stated_bound', self.chain['bound']), c)

    def sales(self):
        def usable(quotes, height):
            """Those that may be taken: none that is dead, and none after one that is sure to hold."""
            live = [q for q in quotes if q[3] != 'dead']
            sure = [i for i, q in enumerate(live) if q[3] == 'sure' and height <= q[2] + 25]
            return live[:sure[0] + 1] if sure else live
        for o in self.orders.values():
            for c in o['copies']:
                if 'receipt' in c and any(q[3] == 'sure' and self.heard.at(c['t']) < q[2] + 24 for q in c['ask'].get('quotes', [])):
                    self.must('P29 false quotes do not keep out a true one', c['receipt']['reason'] not in QUOTE_FAILED, c)
            if o['height'] and o['kind'] == 'withdraw':
                m, sale = o['move'], o['move']['withdrawal'].get('sale')
                if sale:
                    offers = [q[:2] for c in o['copies'] for q in usable(c['ask'].get('quotes', []), o['height'])]
                    self.must('P28 P29 it is sold on the first quote that holds', [sale['buyer'], sale['price']] in offers and sale['arrived'] == sale['price'] - m['fee'] - m['tip'], m, offers)
                    self.must('P30 no honest provider buys an overdraft', o['valid'] or sale['buyer'] == self.cast['rival'], m)
                else:
                    self.must('P28 only a copy without quotes is saved unsold', any('quotes' not in c['ask'] for c in o['copies']), m)

    def balances(self):
        for c in self.calls['Ledger/Account']:
            key, a, height = c['ask']['key'], c['got'].get('account', {}), c['got']['height']
            if key in self.ledger and height < self.complete:
                special = {self.cast['provider']: 'P30 the provider is repaid in full, once', self.cast.get('staker'): 'P39 a stake returns whole, in its block'}
                self.must(special.get(key, 'P2 P13 P17 P21 each ledger balance is exact'), a.get('balance') == self.ledger[key].at(height), c, self.ledger[key].at(height))
            if key == self.cast['owner']:
                self.must('P9 the honest seat keeps its one bond', a.get('seat', {}).get('stake') == self.constants['bond'], c)
        confirmed = rising((c['t'], c['got']['confirmed_epoch']) for c in self.calls['Ledger/Status'])
        messages = rising((c['t'], c['receipt']['height']) for o in self.saved if o['kind'] != 'pay' for c in o['copies'] if 'receipt' in c)
        for c in self.calls['Watcher/Balance']:
            key, a, now = c['ask']['key'], c['got'], c['got'].get('unconfirmed')
            self.must('P1 P32 the confirmed balance is true', a['balance'] == self.by_epoch[key].at(a['epoch']), c)
            self.must('P22 P32 and is of the last confirmed epoch', a['epoch'] >= confirmed.at(c['began']), c)
            if now and now['height'] < self.complete:
                self.must('P32 the unconfirmed balance is true', now['balance'] == self.by_height[key].at(now['height']), c)
                self.must('P22 P32 and counts every message saved before the call', now['height'] >= messages.at(c['began']), c)
        for c in self.calls['Watcher/Verdict']:
            self.must('P31 a verdict is true', c['got']['accepted'] == self.orders[c['ask']['id']]['valid'], c)
        kept = {(c['node'], c['ask']['epoch']): c['t'] for c in reversed(self.calls['Watcher/Verdict']) if c['got']['confirmed']}
        for c in self.calls['Watcher/Verdict'] + self.failed['Watcher/Verdict']:
            since = kept.get((c['node'], c['ask']['epoch']), 1e9)
            faults = [f['name'] for f in self.faults_on(c['node'], since - 10, c['t'])]
            if since < c['began'] and not SPOILING & set(faults):
                self.must('P31 P59 a watcher that keeps its disk keeps its verdicts', c['got'].get('error') != 'not_found', c, since, faults)

    def feeds(self):
        self.payments, self.gaps = collections.defaultdict(collections.Counter), set()
        for method, promise in ('Ledger/Feed', 'P24'), ('Watcher/Feed', 'P33'):
            chains = {}
            for c in (c for c in self.calls[method] if 'newest_first' not in c['ask']):
                key, a = c['ask']['key'], c['got']
                if chains.get(key, {}).get('cursor') != c['ask']['cursor']:
                    self.gaps |= {key} if key in chains else set()
                    chains[key] = dict(base=int(c['ask']['cursor']), ledger=0, received=0, seen=set())
                f = chains[key]
                f['cursor'] = a['cursor']
                for e in a['events']:
                    self.must(f'{promise} a feed lists nothing twice', e['cursor'] not in f['seen'], c)
                    f['seen'].add(e['cursor'])
                    f['ledger'] += e['ledger_in'] - e['ledger_out']
                    f['received'] += e['received']
                    if key in self.cast['sinks']:
                        self.payments[key][e['move']['amount']] += 1
                if not a['more'] and key in self.ledger and a['height'] < self.complete:
                    def change(book): return book[key].at(a['height']) - book[key].at(f['base'])
                    self.must(f'{promise} a feed adds up to the balance', f['ledger'] == change(self.ledger), c, f['ledger'], change(self.ledger))
                    if method == 'Watcher/Feed':
                        self.must('P33 what it says was received is all the real money', f['received'] == change(self.received), c, f['received'], change(self.received))

    def histories(self):
        """Compares each page that was read newest first with what was read oldest first, which `feeds` has added up."""
        def place(cursor): return (*map(int, cursor.split('-')), math.inf)[:2]  # A height stands for the end of its block.
        def facts(e): return e['cursor'], e['kind'], e['at'], e.get('move'), e['ledger_in'], e['ledger_out']
        forwards = collections.defaultdict(list)  # for each key, the stretches that were read without a gap
        for c in (c for c in self.calls['Ledger/Feed'] if 'newest_first' not in c['ask']):
            stretches = forwards[c['ask']['key']]
            if not stretches or stretches[-1]['end'] != place(c['ask']['cursor']):
                stretches.append(dict(start=place(c['ask']['cursor']), events=[]))
            stretches[-1]['end'] = place(c['got']['cursor'])
            stretches[-1]['events'] += [(place(e['cursor']), facts(e)) for e in c['got']['events']]
        for method, promise in ('Ledger/Feed', 'P24'), ('Watcher/Feed', 'P33'):
            for c in (c for c in self.calls[method] if 'newest_first' in c['ask']):
                a, limit = c['got'], c['ask']['limit']
                top, bottom = place(c['ask']['cursor'] or str(a['height'])), (a['floor'] - 1, math.inf)
                self.must(f'P23 {promise} a feed does not pass off what is pruned as its end', top >= bottom, c)
                for s in (s for s in forwards[c['ask']['key']] if s['start'] <= bottom and top <= s['end']):
                    due = [e for at, e in reversed(s['events']) if bottom < at < top]
                    more = len(due) > limit
                    cursor = due[limit - 1][0] if more else str(a['floor'] - 1)
                    self.must(f'{promise} newest first, a feed has the same events, and says where to go on', ([facts(e) for e in a['events']], a['more'], a['cursor']) == (due[:limit], more, cursor), c, due[:limit])
        self.must('P0 some feeds were compared newest first', any('newest first' in rule for rule in self.tested))

    def freshness(self):
        for method in QUERIES:
            for c in self.calls[method]:
                self.must('P20 P22 a query reflects every block heard of before it', c['got']['height'] >= self.heard.at(c['began'] - 0.001), c)
            for c in self.calls[method] + self.failed[method]:
                if c['t'] - c['began'] > 1 and {f['name'] for f in self.faults_on(c['node'], c['began'] - 1, c['t'])} <= {'cut_off', 'mute', 'deaf', 'cut_from'}:
                    self.must('P64 a replica with no leader fails a query in time', c['t'] - c['began'] < 6, c)
        for method, rule, field in ('Ledger/Status', 'P18 one block at each height', 'head'), ('Ledger/Rates', 'P26 one rate at each height', 'slot'):
            first = {}
            for c in self.calls[method]:
                self.must(rule, first.setdefault(c['got']['height'], c['got'][field]) == c['got'][field], c)

    def pruning(self):
        keepers = {f'replica{i}' for i in range(1, 6)} - self.chain['retention'].keys()
        lost, times = 1e9, [0] + [e['t'] for e in self.events['mended']] + [1e9]
        for start, end in reversed(list(zip(times, times[1:]))):  # The old blocks may go if all who keep them are spoilt together.
            spoilt = {n for f in self.faults if start < f['t'] < end for n in keepers
                      if n in f['who'] and f['name'] in SPOILING or f['name'] in ('power', 'lose_three') and n in f['detail']}
            lost = start if keepers <= spoilt else lost
        for c in self.calls['Ledger/Feed'] + self.calls['Ledger/Withdrawals']:  # The other rules take the floor that a list names on trust.
            if c['got']['floor'] > 1:
                age = self.heard.at(c['t'] + 1) - (c['got']['floor'] - 1)
                self.must('P23 a list leaves out only what is older than the retention', age * self.block >= min(self.chain['retention'].values(), default=1e9), c)
            if c['node'] in keepers and c['t'] <= lost:
                self.must('P23 P47 a replica that keeps everything lists everything', c['got']['floor'] <= 1, c)
        for c in self.failed['Ledger/Move'] + self.failed['Ledger/Submit']:
            o = self.orders.get(c['ask']['id'])
            if c['got']['error'] == 'out_of_range' and o:
                age = self.heard.at(c['t'] + 1) - (o['height'] or o['expiry'] - self.constants['move_lifetime'])
                settled = not o['height'] or o['kind'] != 'withdraw' or o['settled'] <= self.heard.at(c['t'] + 1)
                self.must('P23 only what is old and settled is pruned', settled and age * self.block >= min(self.chain['retention'].values(), default=1e9), c)
                self.must('P23 P47 a replica that keeps everything never says pruned', c['node'] not in keepers or c['t'] > lost, c)
            elif c['ask'].get('audit') and not any(c['node'] in f['who'] and f['name'] in ('rot', 'corrupt') for f in self.faults):
                self.must('P47 in the end each replica answers for every order', c['got']['error'] == 'no answer', c)
        self.tested['P47 in the end each replica answers for every order'] += sum('audit' in c['ask'] for c in self.calls['Ledger/Move'])

    # The game, and time

    def games(self):
        polls, k = collections.defaultdict(list), self.constants
        for c in sorted(self.calls['Ledger/Game'], key=lambda c: c['got']['height']):
            if 'game' in c['got']:
                polls[c['got']['game']['epoch']].append(c['got']['game'] | {'height': c['got']['height']})
        self.table = []
        for theme, played in itertools.zip_longest(self.events['theme'], self.events['played'], fillvalue=dict(liars='', done=False)):
            number, liars = theme['epoch'], json.loads(played['liars'] if played['liars'].startswith('{') else '{}')
            epoch, seen = self.epochs.get(number, {}), polls[number]
            said = [c['got'] for c in self.calls['Watcher/Status'] if c['node'].startswith('validator') and c['got']['epoch'] == number]
            spans = {s['span'] for s in said} - {''}
            self.must('P1 the confirmed history is the honest validator\'s', spans == {epoch.get('span')} and not liars.get('won'), theme, epoch, liars)
            lie = max((c['total'] for g in seen for c in g['claims'] if c['span'] not in spans), default=0)
            lost = max((g['ticks'] - max((c['total'] for c in g['claims'] if c['span'] in spans), default=0) for g in seen), default=0)
            due = self.chain['path_moves'] * k['ticks_per_move']
            allowed = due + dict(P7=0, P8=0, P51=k['censorship_budget'], P53=k['censorship_budget'] + k['absence_budget']).get(theme['kind'], k['censorship_budget'])
            self.must(f'P6 {theme["kind"]} a lie gains, and the truth loses, at most {allowed} ticks', max(lie, lost) <= allowed, theme, lie, lost)
            for a, b in zip(seen, seen[1:]):
                self.must('P51 a block is at most one tick', 0 <= b['ticks'] - a['ticks'] <= b['height'] - a['height'], number, a['height'], b['height'])
                if a['claims'] and not a['entry_open'] and b['ticks'] < 2 * k['window']:
                    self.must('P12 no claim enters once entry has closed', len(a['claims']) == len(b['claims']), number, b['height'])
            if theme['kind'] == 'P7' and said:
                self.must('P10 the honest side makes a few moves for each lie', max(s['moves_sent'] for s in said) - said[0]['moves_sent'] <= self.chain['path_moves'] * epoch['claims'] + 16, theme)
            self.figures['lies'] = self.figures.get('lies', 0) + max(0, epoch.get('claims', 0) - 1)
            busy = [e['busy'] for e in self.events['load'] if theme['t'] < e['t'] < played.get('t', 1e9)] or [0]
            self.table.append(f'epoch {number:2} {theme["name"]:13} {epoch.get("claims", 0):3} claims, best lie {lie:3}, truth lost {lost:3}, paid after '
                              f'{epoch.get("paid", 0) - epoch.get("closed", 0):3} blocks, {self.when(epoch.get("paid", 0)) - self.when(epoch.get("closed", 0)):5.1f} s, cores {sum(busy) / len(busy):.0%} busy')
            self.must('P3 P58 each game ends', played['done'], theme)
        for c in self.calls['Watcher/Status']:
            self.must('P1 P60 no alarm is raised', not c['got']['alarm'], c)

    def waits(self):
        self.must('P3 P25 P61 in the end every order is decided, and every withdrawal settled', self.events['drained'][0]['ok'])
        gaps = list(zip(self.heard.keys, self.heard.keys[1:]))
        term = rising((c['t'], c['got']['term']) for c in self.calls['Ledger/Replica'])
        leaderless = [(a, b) for a, b in gaps if b - a > 0.8 and (term.at(b + 1) > term.at(a) or len({n for f in self.faults_on('replica', a, b) for n in f['who']}) > 2)]
        for e in self.epochs.values():
            if e['paid']:
                start, end = self.when(e['closed']), self.when(e['paid'])
                seconds = end - start - sum(b - a for a, b in leaderless if start <= a < end)
                self.must('P3 an epoch is paid within the window and the bound', e['paid'] - e['closed'] <= self.promised, e)
                self.must('P4 and in time by the clock, less the time without a leader', seconds <= (self.promised + 0.5) * self.block, e['number'], seconds)
            before = self.epochs.get(e['number'] - 1, {'recorded': 1})
            if e['closed'] and before['recorded']:
                self.must('P5 an epoch closes when it is due', e['closed'] <= max(e['opened'] + self.constants['epoch_blocks'], before['recorded']) + 1, e)
            if e['recorded']:
                self.must('P5 P58 its state is recorded within the bound too', e['recorded'] - e['closed'] <= self.promised, e)

    def bids(self):
        asked = sorted((c['began'], c['got']['height']) for m in QUERIES for c in self.calls[m])
        rules = dict(bid='P26 in crowded blocks the going rate gets into the next', free='P27 and so does a free withdrawal', rekey='P57 and a new playing key')
        for crowd in (f for f in self.faults if f['name'] == 'crowd'):
            rates = [c['got']['slot'] for c in self.calls['Ledger/Rates'] if crowd['t'] + 5 < c['began'] < crowd['over']]
            self.must('P0 the crowd kept the going rate above its tip', sum(rate > CROWD_TIP for rate in rates) > len(rates) / 2, crowd, collections.Counter(rates))
            for c in self.calls['Ledger/Submit']:
                for kind in rules.keys() & c['ask'].keys():
                    if crowd['t'] + 5 < c['began'] < crowd['over'] and not self.faults_on('replica', c['began'] - 5, c['t']):
                        top = min(h for _, h in asked[bisect.bisect(asked, (c['began'], 0)):][:50])  # No later block was committed when it was sent.
                        self.must(rules[kind], 0 < c['receipt']['height'] <= top + 2, c, top)  # One more may have been built already.
        for e in self.events['playing_key']:
            self.must('P57 the old playing key is shut out', not e['old_is_ready'], e)

    def stalls(self):
        views = collections.defaultdict(list)
        for c in self.calls['Ledger/Replica']:
            views[c['node']].append(c)
        unsound = []  # A replica is unsound from a fault until that is over, and its gate is open.
        for f in self.faults:
            for n in (n for n in f['who'] if n in views):
                later = views[n][bisect.bisect(views[n], f['over'], key=lambda c: c['began']):]
                unsound.append((n, f['t'], next((c['t'] for c in later if c['got']['gate_open']), 1e9)))
                if f['name'] == 'hang_writes' and f['over'] - f['t'] > 8 and self.heard.at(f['t'] + 2) > self.heard.at(f['t'] + 0.5):
                    self.must('P45 a replica whose disk hangs stops serving', not any(c['got']['serving'] for c in views[n] if f['t'] + 7 < c['began'] < c['t'] < f['over']), f)
        edges = sorted(t for _, *times in unsound for t in times)
        for a, b in zip(self.heard.keys, self.heard.keys[1:]):
            if b - a > 1 and b < self.events['drained'][0]['t']:
                cuts = [a] + [t for t in edges if a < t < b] + [b]
                stall = max((y - x for x, y in zip(cuts, cuts[1:]) if len({n for n, s, e in unsound if s <= x < e}) <= 2), default=0)
                self.must('P41 P45 P48 three sound replicas make blocks', stall <= STALL_S, a, b, self.faults_on('replica', a, b))
                self.most('longest stall with three sound replicas, s', stall)
        times = {c['got']['height']: c['got']['time'] for c in self.calls['Ledger/Status'] if 'time' in c['got']}
        for h in times:
            if h > 1 and h + 1 in times and not any(s <= self.when(h + 1) and self.when(h) <= e + 5 for _, s, e in unsound):
                gap = (datetime.datetime.fromisoformat(times[h + 1]) - datetime.datetime.fromisoformat(times[h])).total_seconds()
                self.must('P42 with no fault on the replicas, no block is late by a whole block', gap <= 2 * self.block, h, self.when(h), gap)
                self.most('longest gap between blocks with no fault, s', gap)
        for shut, opens in zip(self.events['gates_must_be_shut'], self.events['gates_may_open']):
            self.must('P50 with three logs lost, no gate opens', not any(c['got']['gate_open'] for c in self.calls['Ledger/Replica'] if shut['t'] < c['began'] < c['t'] < opens['t']), shut)

    def nodes(self):
        for e in self.events['mended']:
            self.must('P43 P44 P46 P47 after the faults all five are soon sound', e['ok'] and e['took'] <= MEND_S, e)
            self.most('longest time to mend, s', e['took'])
        for e in self.events['refilled']:
            self.must('P43 P47 a wiped replica passes its gate over a slow link, in 100 s', e.get('passed', True), e)
        for e in self.events['missed']:
            self.must('P31 P59 a watcher works out the verdicts of an epoch that it missed, in 30 s', e['asked'] and e['answered'], e)
        for e in self.events['old_key']:
            self.must('P49 a replaced key is shut out, and its process stops', e['known'] and e['stopped'], e)
        for e in self.events['old_key_while_halted']:
            self.must('P49 and does so while the ledger is halted', e['stopped'], e)
        for e in self.events['exit']:
            full = e['node'].startswith('replica') and any(f['name'] == 'fill_disk' for f in self.faults_on(e['node'], e['t'] - 3, e['t']))
            damaged = e['node'].startswith('replica') and 'storing the log' in e['log'] and any(f['name'] == 'rot' for f in self.faults_on(e['node'], e['t'] - 3, e['t']))
            self.must('P46 P52 only a replica with a full disk exits unasked', full or damaged, e)
        for e in self.events['terminated']:
            self.must('P52 SIGTERM stops a node cleanly', e['code'] == 0, e)
        for e in self.events['end']:
            self.must('P52 no node panics', not e['crashes'], e)
        self.must('P0 the harness ran to its end', self.events['end'] and not self.events['end'][0]['harness_failures'], self.events['end'])
        for f in self.faults:
            for n in (n for n in f['who'] if not n.startswith('replica') and n != 'validator2'):
                ready = next((c['t'] for c in self.calls['Watcher/Status'] if c['node'] == n and c['began'] > f['over'] and c['got']['ready']), 1e9)
                blocks = self.heard.at(ready) - self.heard.at(f['over'])
                if not self.faults_on(n, f['over'] + 0.01, ready) and not any(t['name'] == 'twins' and t['t'] < f['t'] < p['t'] for t, p in zip(self.events['theme'], self.events['played'])):
                    self.must(f'{"P53" if n == "validator1" else "P59"} a {n[:-1]} is ready again within the absence budget', blocks <= self.constants['absence_budget'], f, blocks)
                    self.most(f'most blocks until a {n[:-1]} was ready again', blocks)
        for f in self.faults:
            if f['who'] in (['watcher1'], ['provider1']) and f['name'] in ('hang_writes', 'hang_reads', 'fill_disk') and f['over'] - f['t'] > 30:
                node = f['who'][0]
                late = [c for c in self.calls['Watcher/Balance'] if c['node'] == node and f['over'] - 15 < c['began'] < c['t'] < f['over']]
                last = [c['got'] for c in self.calls['Watcher/Status'] if c['node'] == node and f['t'] < c['t'] < f['over']][-1:]
                self.must(f'P66 a {node[:-1]} carries on without its disk', late and last[0]['height'] >= self.heard.at(f['over']) - 5, f, last)
        for e in self.events['backup']:
            self.must('P47 a backup succeeds, or gives a reason that the runbook lists', e['code'] == 0 or e['killed'] or any(why in e['said'] for why in BACKUP_EXCUSES), e)
        for source, figure in ('backup', 'restores from a backup'), ('old', 'restores from a plain copy, since the backup was refused'):
            self.figures[figure] = sum(e['source'] == source for e in self.events['restored'])
        for e in self.events['stranger']:
            self.must('P0 each stranger attacked to the end', e['lasted'] and sum(e['done'].values()) > 1000, e)
        for e in self.events['narrowed']:
            self.must('P0 the jam overflowed its link', e['dropped'] > 1000, e)
        for e in self.events['tls']:
            self.must('P63 only TLS 1.3, and only with the chain\'s authority', e['sound'] and all(e['refused']), e)

    def streams(self):
        heads, hashes = {c['got']['height']: c['got']['head'] for c in self.calls['Ledger/Status']}, {}
        for e in self.events['stream']:
            for due, (height, parent, digest) in enumerate(e['blocks'], e['start']):
                self.must('P40 a stream sends every block, in order', height == due, e['node'], e['t'], due, height)
                self.must('P18 P40 and each is the one block of its height', hashes.setdefault(height, digest) == digest and heads.get(height - 1, parent) == parent, e['node'], e['t'], height)
            stale = [t for t, head in e['beats'] if head < self.heard.at(t - 2)]  # A replica that was paused may still send what it had made sure of before.
            self.must('P40 a replica that is behind sends no heartbeats', not any(1 < b - a < 3 for a, b in itertools.combinations(stale, 2)), e['node'], stale)
        self.must('P0 the streams brought blocks and heartbeats', len(hashes) > self.heard.sums[-1] / 2 and any(e['beats'] for e in self.events['stream']))

    def readiness(self):
        shut = [(a['t'], b['t']) for a, b in zip(self.events['gates_must_be_shut'], self.events['gates_may_open'])]
        def serves(e): return e['status'] == 200 or e['said'].startswith('it serves')
        for node in {e['node'] for e in self.events['readyz']}:
            said, views = [e for e in self.events['readyz'] if e['node'] == node], [c for c in self.calls['Ledger/Replica'] if c['node'] == node]
            cut = [(f['t'] + 4, f['over']) for f in self.faults if f['name'] == 'cut_off' and node in f['who']]
            for e in said:
                if any(a < e['began'] and e['t'] < b for a, b in shut + cut):
                    self.must('P64 /readyz fails at a replica that is cut off, or behind its gate', not serves(e), e)
            for three in zip(said, said[1:], said[2:]):  # A replica may serve, or not, for only an instant. So one answer proves nothing.
                first, last = (bisect.bisect(views, t, key=lambda c: c['t']) for t in (three[0]['began'], three[-1]['t']))
                serving = {c['got']['serving'] for c in views[max(0, first - 1):last + 1]}
                if len(serving) == 1 and last - first >= 3:
                    self.must('P64 /readyz agrees with what the replica says of itself', serving & set(map(serves, three)), three)

    def other_clients(self):
        sinks = {name: key for key, name in self.cast['sinks'].items()}
        promises = dict(command='P35', sdk='P36', exchange='P37', script='P35', reference='P35', link='P35', box='P35', named_box='P35', page='P38')
        for name, key in sinks.items():
            for amount, count in self.payments[key].items():
                self.must(f'{promises[name]} the {name} never pays twice', count == 1, amount, count)
        for e in (e for e in self.events['client'] if e['name'] in ('script', 'box')):
            self.must('P35 no two commands exit 0 for one unnamed payment', e['codes'].count(0) <= 1, e)
        # An order with a reference that has expired may be signed again, and only that later run says whether it is paid.
        renewed = {(e['name'], e['amount']): e for e in self.events['client'] if e.get('renewed')}
        for e in self.events['client'] if self.events['books'] else []:
            if e['result'] == 'expired' and renewed.get((e['name'], e['amount']), e) is not e:
                continue
            if e['result'] != 'unknown' and sinks[e['name']] not in self.gaps:
                self.must(f'{promises[e["name"]]} the {e["name"]} says truly whether it paid', (e['result'] == 'saved') == (e['amount'] in self.payments[sinks[e['name']]]), e)
        for e in (e for e in self.events['client'] if e.get('stored')):
            self.must('P38 after a reload the page says what became of a stored order', e['result'] != 'unknown', e)
        if any(t['name'] == 'page' for t in self.events['theme']):
            self.must('P0 the page made some payments', len(self.payments[sinks['page']]) >= 3)
        self.must('P0 some payments were made by reference', 'reference' not in sinks or len(self.payments[sinks['reference']]) >= 3)
        for name in sinks.keys() & {'box', 'named_box'}:
            self.must('P0 some payments were made from machines that share nothing', len(self.payments[sinks[name]]) >= 3, name)
        self.must('P0 some payments were made through links to a key', len(self.payments[sinks['link']]) >= 3)
        for e in self.events['books']:
            for key, credited in e['credited'].items():
                self.must('P37 the exchange credits all real money, once', credited == self.received[key].at(10**9), e, self.received[key].at(10**9))
        for e in self.events['second_model']:
            self.must('P1 P14 P40 kestrel check re-executes the chain', e['epochs'] >= len(self.events['played']), e)
            for v in e['violations']:
                self.must(f'{SECOND_MODEL.get(v["rule"], "P14")} kestrel check: {v["rule"]}', False, v)

    def promises_broken(self): return {word for rule in self.broken for word in rule.split() if word[0] == 'P' and word[1:].isdigit()}

    def report(self):
        for rule in sorted(self.tested, key=lambda r: (int(r.split()[0][1:]), r)):
            print(f'{rule:92} {self.tested[rule]:7} tested', f'{len(self.broken[rule]):5} BROKEN' if rule in self.broken else '')
        print(*self.table, self.figures, sep='\n')
        kinds = collections.Counter(f['name'] for f in self.faults)
        answered, failed = (sum(map(len, calls.values())) for calls in (self.calls, self.failed))
        print(f'{len(self.faults)} faults: {dict(kinds.most_common())}\n{answered + failed} calls, of which {failed} failed; {len(self.saved)} orders saved')
        for rule, cases in self.broken.items():
            for evidence in cases[:3]:
                print(f'BROKEN {rule}: {json.dumps(evidence)[:1200]}')


# Errors to plant in a record: the promise that must then break, the kind of line, which of them, and the change.
def answer(call, fits=lambda c: True): return lambda c: c.get('call') == call and 'error' not in c['got'] and fits(c)
def add(table, key, amount): table[key] += amount
def is_paid(c): return c['got'].get('move', {}).get('withdrawal', {}).get('stage') == 'STAGE_PAID'
def is_of_a_theme(c): return c['got'].get('game', {}).get('claims') and c['got']['game']['epoch'] in {theme['epoch'] for theme in JUDGE.events['theme']}


def is_last_lookup_of_a_saved_order(c):
    """One that was told "pruned" counts too, since on a chain whose replicas all prune there may be no other."""
    return c.get('call') == 'Ledger/Move' and 'audit' in c['ask'] and JUDGE.orders[c['ask']['id']]['height'] and ('move' in c['got'] or c['got'].get('error') == 'out_of_range')


def say_not_found(c): c['got'] = dict(height=c['got'].get('height', JUDGE.heard.at(c['t'])))


DOCTORINGS = [
    ('P2', answer('Ledger/Move', is_paid), lambda c: c['got']['move']['withdrawal'].update(stage='STAGE_REJECTED')),
    ('P6', answer('Ledger/Game', is_of_a_theme), lambda c: c['got']['game']['claims'].append(dict(span='lie', total=99))),
    ('P11', answer('Ledger/Submit', lambda c: c['ask'].get('flaw') == 'unbonded'), lambda c: c['got'].update(receipts=[dict(reason='ok', height=9)])),
    ('P16', is_last_lookup_of_a_saved_order, say_not_found),
    ('P17', answer('Ledger/Account', lambda c: c['got']['account']['balance'] < 10**7 and 'seat' not in c['got']['account']), lambda c: add(c['got']['account'], 'balance', 777)),
    ('P18', answer('Ledger/Status'), lambda c: c['got'].update(head='fork')),
    ('P19', answer('Ledger/Submit', lambda c: 'bid' in c['ask'] and c['got']['receipts'][0]['height']), lambda c: c['got']['receipts'][0].update(reason='expired', height=0)),
    ('P20', answer('Ledger/Rates'), lambda c: c['got'].update(height=JUDGE.heard.at(c['began'] - 0.001) - 1)),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' not in c['ask'] and any(e['ledger_out'] for e in c['got']['events'])), lambda c: c['got']['events'].clear()),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' in c['ask'] and c['got']['more']), lambda c: c['got'].update(more=False)),
    ('P23', answer('Ledger/Withdrawals'), lambda c: c['got'].update(floor=c['got']['height'])),
    ('P31', answer('Watcher/Verdict'), lambda c: c['got'].update(accepted=not c['got']['accepted'])),
    ('P32', answer('Watcher/Balance', lambda c: 'unconfirmed' in c['got']), lambda c: add(c['got']['unconfirmed'], 'balance', 1)),
    ('P35', lambda e: e.get('name') == 'script' and e.get('result') == 'saved', lambda e: e.update(result='expired')),
    ('P35', lambda e: e.get('name') == 'box' and 0 in e['codes'], lambda e: e['codes'].append(0)),
    ('P37', lambda e: e.get('event') == 'books', lambda e: add(e['credited'], next(iter(e['credited'])), 1)),
    ('P40', lambda e: e.get('event') == 'stream' and len(e['blocks']) > 2, lambda e: e['blocks'].pop(1)),
]


def catches(i):
    """Runs in a process of its own, so the record stays as it was. An error that fits no line of the record counts as missed."""
    promise, fits, change = DOCTORINGS[i]
    found = [line for line in LINES if fits(line)]
    if not found:
        return f'{promise} (no line to plant it in)', False
    change(found[len(found) // 2])
    j = Judge(LINES)
    return promise, any(promise in rule.split() and len(cases) > len(JUDGE.broken.get(rule, ())) for rule, cases in j.broken.items())


def control(j):
    """With no honest validator a lie must win, the judge must say so, and the provider must have stopped in time."""
    won, broken = j.epochs[1]['confirmed'], j.promises_broken()
    quoted = max(c['got']['quote']['expiry'] for c in j.calls['Provider/Quote'] if 'quote' in c['got'])
    alarmed = {c['node'] for c in j.calls['Watcher/Status'] if c['got']['alarm']}
    print(f'Control, with no honest validator: broken are {sorted(broken)}. The lie won in block {won}; the last quote died in {quoted}; {len(alarmed)} of 4 raised the alarm.')
    return {'P1', 'P6'} <= broken and 'P0' not in broken and quoted < won and len(alarmed) == 4


if __name__ == '__main__':
    parser = argparse.ArgumentParser()
    parser.add_argument('run')
    # --doctor and --control show that the judge can fail. They are off by default, so that it judges a record as it is; the script
    # run turns on --control for the control, and --doctor for every other chain. No gain was measured. For the planted errors, see
    # journal/bug-204-a-planted-error-that-no-rule-read.md and journal/bug-311-a-planted-error-that-was-none.md.
    parser.add_argument('--doctor', action='store_true', help='also plant errors in the record, each of which must be caught')
    parser.add_argument('--control', action='store_true', help='the run had no honest validator, and must fail')
    args = parser.parse_args()
    LINES = [json.loads(line) for line in open(args.run + '/record.jsonl') if line.endswith('\n')]
    if not any(line.get('event') == 'drained' for line in LINES):
        LINES.append(dict(event='drained', t=LINES[-1]['t'], ok=False))
    JUDGE = Judge(LINES)
    if args.control:
        sys.exit(0 if control(JUDGE) else 'The control did not fail as it must.')
    JUDGE.report()
    missed = []
    if args.doctor and JUDGE.events['books']:
        with multiprocessing.get_context('fork').Pool(2, maxtasksperchild=1) as pool:
            missed = [promise for promise, caught in pool.map(catches, range(len(DOCTORINGS)), 1) if not caught]
        print(f'Of {len(DOCTORINGS)} errors planted in the record, the judge missed {missed or "none"}.')
    print(f'{len(JUDGE.tested) - len(JUDGE.broken)} passed, {len(JUDGE.broken) + len(missed)} failed')
    sys.exit(1 if JUDGE.broken or missed else 0)
