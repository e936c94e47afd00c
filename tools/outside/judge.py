"""Judges a record against PROMISES.md: judge.py [--doctor | --control] RUN. It exits 0 only if all is as it should be.

It shares nothing with the bridge. From the orders that the record shows as saved it works out every verdict
and every balance at every height, and compares each answer with those."""
import argparse, bisect, collections, datetime, functools, itertools, json, math, multiprocessing, re, statistics, sys
import losses
from judge_continuous import Continuous
from judge_status import Status
from judge_upkeep import Upkeep
from rules import END_OF_BLOCK, QUERIES, Rules, Steps, in_cents, kind_of, place, read_record, rising

QUOTE_FAILED = {'bad_quote', 'stale_quote', 'provider_dry', 'uncovered'}
SPOILING = {'wipe', 'roll_back', 'restore', 'corrupt', 'rot', 'rekey', 'lose_file'}
STOPPING = {'kill', 'restart', 'pause', 'power', 'wipe', 'roll_back', 'corrupt', 'cut_off'}
REFUSED_AS = dict(kept_seat={'seats_full'}, late={'late', 'wrong_port'}, paid_page={'duplicate', 'late'}, forged_page={'early', 'bad_proof', 'duplicate'}, bad_tag={'malformed'})
SECOND_MODEL = dict(false_claim='P1', true_refuted='P1', wrong_payout='P2', paid_early='P2', wrong_sale='P28', wrong_balance='P14', wrong_outcome='P14',
                    conservation='P14', deadline='P3', wrong_refusal='P25', lost='P16', paid_twice='P17', applied_twice='P17', fork='P18 P40',
                    unbonded_move='P11', late_move='P12', illegal_move='P13', refusal_applied='P13', stale_read='P20', wrong_read='P21')
BACKUP_EXCUSES = 'lacks what the backup needs', 'leaves out some of the replica', 'nothing shows that its chain continues'  # from the runbook
CROWD_TIP, STOPPING_AMOUNT = 5, 666_666
STALL_S, MEND_S = 8, 45  # what "within seconds" is taken to mean, for a new leader and for five sound replicas
OUTAGE_S = 10  # A block that is so late counts as an outage of a majority.
LIKELY_BLOCKS = 25  # what "likely" is taken to mean: half of all expected heights are this near


def clock(time): return datetime.datetime.fromisoformat(time).timestamp()


class Judge(Status, Upkeep, Rules):
    def __init__(self, lines):
        super().__init__(lines)
        self.cast = self.events['cast'][0]
        self.old = self.chain['kind'] == 'upgraded'  # The release that founded it had no trials, and no refunds.
        self.promised = self.constants['window'] + self.chain['bound']
        for step in (self.receipts, self.replay, self.moves, self.sales, self.balances, self.cursors, self.feeds, self.histories, self.freshness, self.pruning,
                     self.games, self.waits, self.bids, self.stalls, self.nodes, self.streams, self.readiness, self.leave_the_old_release, self.references,
                     self.other_clients, self.commands, self.given_up, self.kept, self.refunds, self.alarms, self.vouching, self.forecasts, self.printed, self.operators, self.upkeep):
            step()

    def leave_the_old_release(self):
        """It made none of the later promises."""
        for e, calls in itertools.product(self.events['upgraded'], [*self.calls.values(), *self.failed.values()]):
            calls[:] = [c for c in calls if c['t'] > e['t']]

    # The orders, and the model

    def receipts(self):
        self.orders = {e['id']: dict(e, copies=[], height=0) for e in self.events['order']}
        for c in self.calls['Ledger/Submit'] + self.failed['Ledger/Submit']:
            self.orders.get(c['ask']['id'], {'copies': []})['copies'].append(c)
        for c in self.calls['Ledger/Move']:
            o, move = self.orders[c['ask']['id']], c['got'].get('move')
            if move and not o.get('move', {}).get('withdrawal', {}).get('settled'):
                o.update(move=move, height=o['height'] or move['saved'], refunded=o.get('refunded') or move.get('refund', {}).get('at', 0))
        for c in self.calls['Ledger/Submit']:
            r = c['receipt'] = (c['got']['receipts'] or [dict(reason=c['got']['refusal'], height=0)])[0]
            o, flaw, reason = self.orders.get(c['ask']['id']), c['ask'].get('flaw'), r['reason']
            if flaw:
                promise = dict(kept_seat='P98', unbonded='P11', expired='P12', late='P12', paid_page='P15', forged_page='P15', bad_tag='P92', not_enabled='P92', account_too_dear='P93').get(flaw, 'P13')
                no_such_page = flaw == 'forged_page' and reason == 'malformed' and self.has_no_page(c['ask']['epoch'], c['got']['height'])
                self.must(f'{promise} refused: {flaw}', not r['height'] and (no_such_page or reason in REFUSED_AS.get(flaw, {flaw}) | {'busy', 'expired'}), c)
            elif o and 'reference' in o and (reason in ('reference_taken', 'reference_forgotten') or r['height'] and r['id'] != o['id']):
                continue  # It speaks of another order: see `references`.
            elif o and r['height']:
                self.must('P16 P17 every receipt names the one block that holds the order', r['height'] == o['height'] and r['id'] == o['id'], c, o.get('move'))
                self.must('P12 no order is saved after its expiry', r['height'] <= o['expiry'], c)
            elif o and reason == 'expired':
                self.must('P19 an expired order is in no block', not o['height'] and self.heard.at(c['t'] + 1) >= o['expiry'], c, o.get('move'))
            elif o and reason == 'fee_raised':
                self.must('P25 a sale is refused as fee_raised only if the fee rose after one of its quotes', any(self.fee_rose(q[2], c['t']) for q in c['ask'].get('quotes', [])), c)
            elif o:
                self.must('P25 a valid move is not turned away', reason == 'busy' or reason in QUOTE_FAILED and 'quotes' in c['ask'], c)

    def fee_rose(self, height, t):
        """Whether an amendment has raised the fee after a block, by some time. These chains have none."""
        return False

    def has_no_page(self, number, height):
        """Whether an epoch has no withdrawal, and so no page 0. Until its turn to be paid has come, any page of it is early."""
        e, before = self.epochs.get(number), self.epochs.get(number - 1)
        return bool(e and before) and not e['withdrawals'] and 0 < e['confirmed'] <= height and 0 < before['paid'] <= height

    def replay(self):
        ledger, kestrel, received, sent = (collections.defaultdict(list) for _ in range(4))
        picky, lucky, self.stop = self.chain['picky'], None, None  # For that guest's whims, see testdata/picky.c.
        ledger[self.cast['provider']].append((0, self.chain['capital']))
        held = collections.Counter({self.cast['treasury']: 10**10})
        self.saved = [o for o in self.orders.values() if o['height']]
        for o in sorted(self.saved, key=lambda o: (o['height'], o['move'].get('message', {}).get('number', 0))):
            m, h, sender, to, amount, kind = o['move'], o['height'], o['sender'], o['to'], o['amount'], o['kind']
            w = m.get('withdrawal', {})
            o['valid'], o['settled'], sale = kind in ('pay', 'deposit') or held[sender] >= amount, w.get('settled', 0), w.get('sale')
            if picky and kind == 'transfer' and amount == STOPPING_AMOUNT:
                self.stop = self.stop or m
            if picky and 'message' in m and (kind == 'deposit' and amount % 5 == 3 or self.stop and self.stop['message']['epoch'] == m['message']['epoch']):
                o['valid'] = False
            lucky = to if picky and kind == 'deposit' and o['valid'] else lucky
            cent = int(bool(lucky) and kind == 'transfer' and o['valid'] and amount >= 1000 and amount % 7 == 0)
            if cent:
                received[lucky].append((h, cent))
            if o['refunded']:
                for book in ledger, received:
                    book[sender].append((o['refunded'], amount))
            if o['valid'] and kind not in ('stake', 'unstake') or kind == 'deposit':
                sent[sender].append((h, amount))
            if sale:
                ledger[sale['buyer']].append((h, -sale['price']))
                for book in ledger, received:
                    book[to].append((h, sale['price'] - m['fee'] - m['tip']))
            elif kind == 'unstake':
                ledger[sender].append((h + self.constants['unbond_blocks'], amount - m['fee'] - m['tip']))
            else:
                ledger[sender].append((h, -m['fee'] - m['tip'] - (amount if kind in ('pay', 'deposit', 'stake') else 0)))
            for who, change, applies in (sender, -amount, kind in ('transfer', 'withdraw')), (to, amount - cent, kind in ('transfer', 'deposit')), (lucky, cent, cent):
                if applies and o['valid']:
                    held[who] += change
                    kestrel[who].append(((m['message']['epoch'], h), change))
            if o['valid'] and (kind != 'withdraw' or o['settled']):
                received[sale['buyer'] if sale else to].append((o['settled'] or h, amount - cent))
                if kind in ('pay', 'withdraw'):
                    ledger[sale['buyer'] if sale else to].append((o['settled'] or h, amount))
        def steps(book, key=lambda k: k): return {who: Steps((key(k), v) for k, v in book[who]) for who in self.cast['modelled']}
        self.ledger, self.received, self.sent = steps(ledger), steps(received), steps(sent)
        self.by_epoch, self.by_height = steps(kestrel, lambda k: k[0]), steps(kestrel, lambda k: k[1])
        # The model is complete only below the first withdrawal whose settlement the record lacks.
        unknown = [self.epochs.get(o['move']['message']['epoch'], {}).get('confirmed') for o in self.saved if o['kind'] == 'withdraw' and not o['settled'] or o['kind'] == 'deposit' and not o['valid'] and not o['refunded']]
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
        self.must('P28 a sale is there from the block that saves it, for good', in_cents(w.get('sale')) == in_cents(o['move']['withdrawal'].get('sale')), c)
        if w.get('closed') and 'latest' in w:
            self.latest(o, w, c)

    def latest(self, o, w, c):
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
        last = max((theme['t'] for theme in self.events['theme']), default=0)
        self.must('P0 an honest provider still quoted in the last theme', any('quote' in c['got'] and c['t'] > last for c in self.calls['Provider/Quote']))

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

    def cursors(self):
        for c in (c for kind in ('Ledger/Feed', 'Watcher/Feed', 'from a height') for c in self.calls[kind] + self.failed[kind]):
            promise, cursor, detail = 'P24' if c['call'] == 'Ledger/Feed' else 'P33', c['ask']['cursor'], c['got'].get('unplaced')
            if not detail:
                self.must(f'{promise} no cursor is refused, since no block was undone', c['got'].get('error') != 'invalid_argument', c)
                continue
            self.must(f'{promise} only a bare height from after an outage of a majority is called unplaced',
                      cursor.isdigit() and 'newest_first' not in c['ask'] and int(cursor) > detail['height'] and self.may_follow_an_outage(detail['height'] + 1), c)
            if detail['cursor']:
                self.must(f'{promise} and the cursor that is offered for it names the same place', place(detail['cursor']) == place(cursor), c)
            else:
                age = self.heard.at(c['t'] + 1) - place(cursor)[0]
                self.must(f'{promise} and a cursor is offered for it, unless it is older than the retention', age * self.block >= min(self.chain['retention'].values(), default=1e9), c)

    def may_follow_an_outage(self, height):
        """Whether a block came between the start of an outage of a majority and its mending, or was late by 10 s. Its time is when it was first heard of."""
        t, mended = self.when(height), [e['t'] for e in self.events['mended']]
        return t - self.when(height - 2) > OUTAGE_S or any(began - 1 <= t <= next((m + 1 for m in mended if m > began), math.inf) for began, _ in self.wary_spans)

    def feeds(self):
        self.payments, self.gaps, self.paid_at = collections.defaultdict(collections.Counter), set(), {}
        for method, promise in ('Ledger/Feed', 'P24'), ('Watcher/Feed', 'P33'):
            chains = {}
            for c in (c for c in self.calls[method] if 'newest_first' not in c['ask']):
                key, a = c['ask']['key'], c['got']
                if chains.get(key, {}).get('end') != place(c['ask']['cursor']):
                    self.gaps |= {key} if key in chains else set()
                    chains[key] = dict(base=place(c['ask']['cursor'])[0], ledger=0, received=0, sent=0, seen=set())
                f = chains[key]
                f['end'] = place(a['cursor'])
                self.must(f'{promise} both cursors of a page or an event are one text', all(x['resume'] == x['cursor'] for x in [a, *a['events']]), c)
                for e in a['events']:
                    self.must(f'{promise} a feed lists nothing twice', place(e['cursor']) not in f['seen'], c)
                    f['seen'].add(place(e['cursor']))
                    f['ledger'] += e['ledger_in'] - e['ledger_out']
                    f['received'] += e['received']
                    f['sent'] += e['sent']
                    if o := self.orders.get(e.get('move', {}).get('id')):
                        self.must('P69 a feed shows the reference of each move', e['move']['reference'] == o.get('reference', ''), e, o.get('reference'))
                    if key in self.cast['sinks']:
                        self.payments[key][e['move']['amount']] += 1
                        self.paid_at[key, e['move']['amount']] = e['at']
                if not a['more'] and key in self.ledger and a['height'] < self.complete:
                    def change(book): return book[key].at(a['height']) - book[key].at(f['base'])
                    self.must(f'{promise} a feed adds up to the balance', f['ledger'] == change(self.ledger), c, f['ledger'], change(self.ledger))
                    if method == 'Watcher/Feed':
                        net = change(self.received) - change(self.sent)
                        self.must('P74 what was received, less what was sent, is the change in both balances', f['received'] - f['sent'] == net, c, f['received'] - f['sent'], net)
                    # A custom guest's watcher sees only balances, so it may set what one message gave an account against what that took from it.
                    if method == 'Watcher/Feed' and not (self.chain['guest'] and self.sent[key].keys):
                        self.must('P33 what it says was received is all the real money', f['received'] == change(self.received), c, f['received'], change(self.received))

    def histories(self):
        """Compares each page that was read newest first with what was read oldest first, which `feeds` has added up."""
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
                top, bottom = place(c['ask']['cursor'] or str(a['height'])), (a['floor'] - 1, END_OF_BLOCK)
                self.must(f'P23 {promise} a feed does not pass off what is pruned as its end', top >= bottom, c)
                if self.chain['picky'] and method == 'Watcher/Feed':
                    continue  # It has adjustments, which the ledger's feed lacks.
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
        self.keepers, self.lost = keepers, lost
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

    def allowed(self, kind):
        k = self.constants
        due = self.chain['path_moves'] * k['ticks_per_move']
        return due + dict(P7=0, P8=0, P51=k['censorship_budget'], P53=k['censorship_budget'] + k['absence_budget']).get(kind, k['censorship_budget'])

    def games(self):
        polls, k = collections.defaultdict(list), self.constants
        for c in sorted(self.calls['Ledger/Game'], key=lambda c: c['got']['height']):
            if 'game' in c['got']:
                polls[c['got']['game']['epoch']].append(c['got']['game'] | {'height': c['got']['height']})
        self.table, self.polls = [], {g['height']: g for seen in polls.values() for g in seen}
        for theme, played in itertools.zip_longest(self.events['theme'], self.events['played'], fillvalue=dict(liars='', done=False)):
            if theme.get('continuous'):
                continue
            number, liars = theme['epoch'], json.loads(played['liars'] if played['liars'].startswith('{') else '{}')
            epoch, seen = self.epochs.get(number, {}), polls[number]
            said = [c['got'] for c in self.calls['Watcher/Status'] if c['node'].startswith('validator') and c['got']['epoch'] == number]
            spans = {s['span'] for s in said} - {''}
            self.must('P1 the confirmed history is the honest validator\'s', spans == {epoch.get('span')} and not liars.get('won'), theme, epoch, liars)
            lie = max((c['total'] for g in seen for c in g['claims'] if c['span'] not in spans), default=0)
            lost = max((g['ticks'] - max((c['total'] for c in g['claims'] if c['span'] in spans), default=0) for g in seen), default=0)
            allowed = self.allowed(theme['kind'])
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
            if not self.stop or c['got']['height'] < self.stop['saved']:  # The later ones are for `alarms`.
                self.must('P1 P60 no alarm is raised', not c['got']['alarm'], c)

    def waits(self):
        self.must('P3 P25 P61 in the end every order is decided, and every withdrawal settled', self.events['drained'][0]['ok'])
        gaps = list(zip(self.heard.keys, self.heard.keys[1:]))
        term = rising((c['t'], c['got']['term']) for c in self.calls['Ledger/Replica'])
        for o in self.orders.values():
            first, *later = sorted(o['copies'], key=lambda c: c['began']) or [{}]
            r = first.get('receipt', {})
            if r.get('height') and r['id'] == o['id'] and all(c['began'] > first['t'] for c in later):
                troubled = self.faults_on('replica', first['began'] - 5, first['t']) or term.at(first['t'] + 1) > term.at(first['began'] - 1)
                self.must('P17 a first try is a duplicate only if a replica was at fault or the lead changed', r['reason'] == 'ok' or troubled, first)
        leaderless = [(a, b) for a, b in gaps if b - a > 0.8 and (term.at(b + 1) > term.at(a) or len({n for f in self.faults_on('replica', a, b) for n in f['who']}) > 2)]
        for e in self.epochs.values():
            if e['paid']:
                start, end = self.when(e['closed']), self.when(e['paid'])
                seconds = end - start - sum(b - a for a, b in leaderless if start <= a < end)
                self.must('P3 an epoch is paid within the window and the bound', e['paid'] - e['closed'] <= self.promised, e)
                self.must('P4 and in time by the clock, less the time without a leader', seconds <= (self.promised + 0.5) * self.block, e['number'], seconds)
            self.closing(e)

    def closing(self, e):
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
        def leader_waited(h):
            first, last = (bisect.bisect(self.events['load'], t, key=lambda e: e['t']) for t in (self.when(h), self.when(h + 1)))
            return {'the leader waited for a core, in each second': [e.get('waited') for e in self.events['load'][first:last + 1]]}
        for h in times:
            if h > 1 and h + 1 in times and not any(s <= self.when(h + 1) and self.when(h) <= e + 5 for _, s, e in unsound):
                gap = (datetime.datetime.fromisoformat(times[h + 1]) - datetime.datetime.fromisoformat(times[h])).total_seconds()
                self.must('P42 with no fault on the replicas, no block is late by a whole block', gap <= 2 * self.block, h, self.when(h), gap, leader_waited(h))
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
        self.ending()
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
        for height, action in self.holds.items():
            self.must('P90 a block holds a notice only for a cause that the documents give', self.may_hold(height, action), height, action)
        self.must('P0 the streams brought blocks and heartbeats', len(hashes) > self.heard.sums[-1] / 2 and any(e['beats'] for e in self.events['stream']))

    def may_hold(self, height, action):
        """Only pending terms can be held, and these chains have none."""
        return False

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
        for name, key in ((name, key) for name, key in sinks.items() if name != 'after'):
            for amount, count in self.payments[key].items():
                self.must(f'{promises[name]} the {name} never pays twice', count == 1, amount, count)
        for e in (e for e in self.events['client'] if e['name'] in ('script', 'box')):
            self.must('P35 no two commands exit 0 for one unnamed payment', e['codes'].count(0) <= 1, e)
        for e in (e for e in self.events['client'] if 'made_by' in e and (sinks[e['name']], e['amount']) in self.paid_at):
            self.must('P70 an unnamed command exits 0 only for a payment that was saved after it began', self.paid_at[sinks[e['name']], e['amount']] > self.heard.at(e['made_by']), e)
        # An order with a reference that has expired may be signed again, and only that later run says whether it is paid.
        renewed = {(e['name'], e['amount']): e for e in self.events['client'] if e.get('renewed')}
        for e in self.events['client'] if self.events['books'] else []:
            if e['result'] == 'expired' and renewed.get((e['name'], e['amount']), e) is not e:
                self.must('P35 a payment that was called expired is made only by a later run', self.paid_at.get((sinks[e['name']], e['amount']), math.inf) > self.heard.at(e['t'] - 1), e)
                continue
            if e['result'] != 'unknown' and sinks[e['name']] not in self.gaps:
                self.must(f'{promises[e["name"]]} the {e["name"]} says truly whether it paid', (e['result'] == 'saved') == (e['amount'] in self.payments[sinks[e['name']]]), e)
        for e in (e for e in self.events['client'] if e['result'] == 'fee_raised'):
            self.must('P25 P36 a client is told fee_raised only of an order that a rise overtook', self.fee_rose(self.heard.at(e['t']) - self.constants['move_lifetime'], e['t']), e)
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
            self.must('P17 P67 kestrel check forgets no reference sooner than the ledger may', e['memory'] >= self.memory, e['memory'], self.memory)
            for v in e['violations']:
                self.must(f'{SECOND_MODEL.get(v["rule"], "P14")} kestrel check: {v["rule"]}', False, v)

    # What has been promised since the list was frozen

    def references(self):
        self.memory = memory = max(c['got']['reference_blocks'] for c in self.calls['Ledger/Status'])
        kept = min(self.chain['retention'].values(), default=30 * 86400)
        for c in self.calls['Ledger/Status']:
            self.must('P67 a reference is remembered for as long as a majority keeps blocks', c['got']['reference_blocks'] * self.block >= kept - self.block, c)
        named = collections.defaultdict(list)
        for o in sorted((o for o in self.saved if 'reference' in o), key=lambda o: o['height']):
            named[o['sender'], o['reference']].append(o)
            self.must('P69 a move shows its reference, intent, salt and expiry', all(o['move'][k] == o[k] for k in ('reference', 'intent', 'salt', 'expiry')), o['move'])
        for moves in named.values():
            self.must('P67 one move is saved for a reference, while that is remembered', all(b['height'] - a['height'] >= memory for a, b in zip(moves, moves[1:])), [o['move'] for o in moves])
        told = collections.Counter()
        for o in (o for o in self.orders.values() if 'reference' in o):
            for c in (c for c in o['copies'] if 'receipt' in c):
                r, before, after = c['receipt'], self.heard.at(c['began'] - 0.001), self.heard.at(c['t'] + 1)
                holders = [s for s in named[o['sender'], o['reference']] if s['height'] <= max(after, c['got']['height'])]
                same = [s for s in holders if s['intent'] == o['intent']]
                told[r['reason']] += r['id'] != o['id'] or r['reason'] == 'reference_taken'
                if r['height']:
                    self.must('P68 a receipt has the id, block and salt of the same payment', any((r['id'], r['height'], r['salt']) == (s['id'], s['height'], s['salt']) for s in same), c)
                    self.must('P68 only the order that was saved is told ok', r['reason'] == 'duplicate' or r['id'] == o['id'], c)
                if r['reason'] == 'reference_taken':
                    self.must('P68 a reference is called taken only if another move was saved with it', len(same) < len(holders), c)
                    self.must('P68 and that refusal is final', not o['height'], c, o.get('move'))
                fading = any(s['height'] + memory < o['expiry'] for s in holders if s not in same)
                if r['reason'] == 'reference_forgotten':
                    self.must('P25 P68 it is in doubt only if that other move may be forgotten before the order expires', fading, c, o['expiry'], [s['height'] for s in holders])
                if len(holders) == 1 and after - memory < holders[0]['height'] <= before:
                    due = {'duplicate'} if same else {'reference_taken', 'expired'} | ({'reference_forgotten'} if fading else set())
                    self.must('P68 later, the same payment is a duplicate, and another is refused', r['reason'] in due, c, holders[0]['move'])
        for c in self.calls['by reference']:
            height, found = c['got']['height'], c['got'].get('move', {}).get('id')
            holders = [s for s in named[c['ask']['sender'], c['ask']['reference']] if s['height'] <= height]
            self.must('P69 a move is found by its reference from its block on', found in [s['id'] for s in holders] if found else all(s['height'] <= height - memory for s in holders), c)
            self.must('P20 P69 and that answer is current', height >= self.heard.at(c['began'] - 0.001), c)
        self.must('P0 some references met the same payment, and some another', min(told['duplicate'], told['reference_taken']) >= 10, told)
        self.figures['references'] = len(named)

    def commands(self):
        sink = next(key for key, name in self.cast['sinks'].items() if name == 'after')
        for e in self.events['twice']:
            count, threes = self.payments[sink][e['amount']], e['codes'].count(3)
            second = e['codes'][e['codes'].index(3):] if threes else []
            least = max(threes, e['codes'].count(0), 2 * (0 in second)) if self.events['books'] and sink not in self.gaps else 0
            self.must('P70 exit 3 pays nothing, and --after pays once more', least <= count <= 1 + bool(threes) and second.count(0) <= 1, e, count)
        self.must('P0 some payments were made twice on purpose', 2 in self.payments[sink].values())
        for e in self.events['client']:
            if e['name'] == 'named_box':
                self.must('P70 each command that gives the name reports the payment, and none exits 3', 3 not in e['codes'], e)
            if 'since' in e:
                self.must('P70 a command is in doubt only once the ledger may have forgotten', e['result'] != 'unknown' or self.heard.at(e['t'] + 1) - e['since'] >= self.memory - self.constants['move_lifetime'], e)

    def given_up(self):
        events = sorted((e for name in ('fault', 'damage', 'copied', 'mended') for e in self.events[name]), key=lambda e: e['t'])
        for e in self.events['given_up']:
            self.must('P44 P47 a block is given up only if the check destroyed its every copy', losses.may_give_up([x for x in events if x['t'] < e['t']], e['floors'], e['node'], e['block']), e)
        if self.played('last_copies'):
            self.must('P0 some blocks had to be given up', self.events['given_up'])

    def kept_from(self, c):
        """The `keep_from` of the replica that answered a call."""
        return max((e['block'] + 1 for e in self.events['given_up'] if e['node'] == c['node'] and e['t'] < c['t']), default=1)

    def kept(self):
        """A lookup that is told "pruned" proves nothing, so nearly every order must have been found late in its life."""
        late = {c['ask']['id'] for c in self.calls['Ledger/Move'] if 'move' in c['got'] and c['ask'].keys() & {'again', 'audit'}}
        last = {c['ask']['id'] for c in self.calls['Ledger/Move'] if 'move' in c['got'] and 'audit' in c['ask']}
        self.figures['orders found again, and at the end'] = f'{len(late)} and {len(last)} of {len(self.saved)}'
        if self.events['books']:
            self.must('P0 P16 99% of the saved orders were found again, after 110 blocks or at the end', len(late) >= 0.99 * len(self.saved), len(late), len(self.saved))
            if self.lost == 1e9:
                self.must('P16 while some replica keeps everything, every saved order is found at the end', len(last) >= len(self.saved) - sum(
                    'audit' in c['ask'] and c['got']['error'] != 'out_of_range' for c in self.failed['Ledger/Move']), len(last), len(self.saved))
        for c in (c for c in self.calls['Ledger/Replica'] if 'disk' in c['got']):
            disk = c['got']['disk']
            self.most('most gaps at a replica', len(disk['gaps']))
            if self.keepers:
                self.must('P78 a gap is reported only once its blocks may be lost', not disk['gaps'] or c['t'] > self.lost, c)
            if c['node'] in self.keepers and c['got']['serving'] and not disk['lost']:
                self.must('P78 a replica that keeps everything has every block, or reports the gap', disk['floor'] <= self.kept_from(c) or disk['gaps'], c)
        floors = {n: rising((c['began'], c['got']['disk']['floor']) for c in self.calls['Ledger/Replica'] if c['node'] == n and 'disk' in c['got'] and c['began'] > self.events['drained'][0]['t'])
                  for n in self.chain['retention'].keys() | self.keepers}
        for c in self.failed['Ledger/Move']:
            if 'audit' in c['ask'] and c['got']['error'] == 'out_of_range' and (height := self.orders[c['ask']['id']]['height']):
                self.must('P16 P23 a last lookup is told pruned only below the floor that its replica states', height < floors[c['node']].at(c['t'] + 2), c, height)
            if c['node'] in self.keepers:
                o = self.orders[c['ask']['id']]
                given_up = max(1, o['height'] or o['expiry'] - self.constants['move_lifetime']) < self.kept_from(c)
                self.must('P78 and does not call what it lacks pruned', given_up or 'pruned' not in c['got'].get('message', ''), c)

    def refunds(self):
        for c in (c for c in self.calls['Ledger/Move'] if c['got'].get('move', {}).get('kind') == 'deposit'):
            o, m, height = self.orders[c['ask']['id']], c['got']['move'], c['got']['height']
            epoch, at = self.epochs.get(m['message']['epoch'], {}), m.get('refund', {}).get('at', 0)
            self.must('P73 a deposit is refundable, and is refunded only if it was not accepted', m['refundable'] != self.old and not (at and o['valid']), c)
            if not o['valid'] and epoch.get('paid'):
                self.must('P73 and then with its epoch, for good', epoch['confirmed'] <= o['refunded'] <= epoch['paid'] and at == (o['refunded'] if o['refunded'] <= height else 0), c, epoch)
        for c in self.calls['Watcher/Verdict']:
            o = self.orders[c['ask']['id']]
            self.must('P73 a verdict says whether a deposit goes back', c['got']['refunded'] == (o['kind'] == 'deposit' and not o['valid']) and not c['got']['lost'], c)
        if self.chain['picky']:
            self.figures['refunds'] = sum(bool(o['refunded']) for o in self.saved)
            adjusted = sum(e['kind'] == 'EVENT_KIND_ADJUSTMENT' for c in self.calls['Watcher/Feed'] for e in c['got']['events'])
            self.must('P0 some deposits were refunded, some balances adjusted, and the guest stopped', self.figures['refunds'] >= 10 and adjusted >= 3 and self.stop, adjusted)

    def alarms(self):
        for c in self.calls['Ledger/Status']:
            self.must('P75 the ledger raises no alarm while the escrow is whole', not c['got']['alarm'], c)
        if not self.stop:
            return
        confirmed = self.epochs[self.stop['message']['epoch']]['confirmed'] or math.inf
        for c in (c for c in self.calls['Watcher/Status'] if c['got']['ready']):
            if self.stop['saved'] + 3 <= c['got']['height'] < confirmed and not c['node'].startswith('validator'):
                self.must('P75 a watcher raises the alarm when the guest has stopped', c['got']['alarm'], c)
            if c['got']['height'] > confirmed + 3:
                self.must('P75 and ends it when that epoch is confirmed', not c['got']['alarm'], c)
        for e in self.events['alarm']:
            self.must('P75 status shows the alarm, and deposit signs nothing', e['said'] and e['said'][:40] in e['shown'] and e['code'] == 1, e)

    def vouching(self):
        for c in self.calls['Watcher/Status']:
            s = c['got']
            if not s['vouches']:
                self.must('P75 a watcher that does not vouch says why', s['doubt'] or c['node'].startswith('validator'), c)
                continue
            self.must('P75 only a watcher or a provider vouches, and only while it is ready and has no alarm', s['ready'] and not s['alarm'] and not c['node'].startswith('validator'), c)
            if c['node'].startswith('watcher'):  # The providers' operator has vouched for all that is pruned.
                allowed = max((e['epoch'] for e in self.events['vouched'] if e['t'] < c['t']), default=0)
                self.must('P75 and only for what it has checked, or its operator has vouched for', s['trusted_epoch'] <= allowed and (allowed or not s['checking']), c, allowed)
        for e in self.events['vouched']:
            self.must('P75 a watcher that needs its operator\'s word names the epoch', 'trust_up_to' in e['doubt'] and str(e['epoch']) in e['doubt'], e)
        for e in self.events['books']:
            last = {c['node']: c for c in self.calls['Watcher/Status'] if c['t'] < e['t'] and not c['node'].startswith('validator')}
            self.must('P59 P75 in the end the watcher and every provider vouch', len(last) == 4 and all(c['got']['vouches'] for c in last.values()), [c for c in last.values() if not c['got']['vouches']])

    def forecasts(self):
        """The stages, causes and times of withdrawals, epochs and the chain, against what then happened."""
        times = {c['got']['height']: clock(c['got']['time']) for c in self.calls['Ledger/Status'] if 'time' in c['got']}
        next_epoch, misses, held = {o['height']: o['move']['message']['epoch'] for o in reversed(self.saved) if o['kind'] == 'withdraw'}, [], set()
        for c in self.calls['Ledger/Status']:
            f, height = c['got']['forecast'], c['got']['height']
            self.forecast(f, c, c['got']['open_epoch'], self.epochs.get(next_epoch.get(height + 1), {}).get('paid'))
        for c in (c for c in self.calls['Ledger/Epoch'] if 'epoch' in c['got']):
            e = c['got']['epoch']
            self.must('P76 an epoch has a forecast from its close until it is paid', ('forecast' in e) == bool(e['closed'] and not e['paid']), c)
            if 'forecast' in e:
                self.forecast(e['forecast'], c, e['number'], self.epochs[e['number']]['paid'])
        for c in (c for c in self.calls['Ledger/Move'] if 'withdrawal' in c['got'].get('move', {})):
            o, w, height = self.orders[c['ask']['id']], c['got']['move']['withdrawal'], c['got']['height']
            epoch = self.epochs.get(w['epoch'], {})
            for step in (s for s in ('closed', 'confirmed') if epoch.get(s)):
                self.must('P76 a withdrawal names the blocks that closed and confirmed its epoch', w.get(step, 0) == (epoch[step] if epoch[step] <= height else 0), c, epoch)
            for step, time in w['times'].items():
                if step in ('expected', 'latest') and height in times and w[step] > height:
                    start = clock(time) - (w[step] - height) * self.block
                    self.must('P76 a time to come is as many block times away as its block', times[height] - 1 <= start <= self.chain['began'] + c['t'] + 1, c)
                elif step not in ('expected', 'latest') and w[step] in times:
                    self.must('P76 a past time is that of its block', clock(time) == times[w[step]], c)
            if w.get('settled'):
                sale = w.get('sale', {})
                self.must('P75 payout is what the escrow paid', in_cents(w.get('payout')) == (dict(to=sale.get('buyer', o['to']), amount=o['amount']) if o['valid'] else None), c)
            else:
                self.forecast(w, c, w['epoch'], o['settled'])
                misses += [self.miss(w['expected'], o['settled'], w['epoch'], c['t'])] if w.get('expected') and o['settled'] else []
                if w['overdue'] and not w.get('closed'):
                    held.add(height)
        for c in (c for c in self.calls['Ledger/Status'] if c['got']['height'] in held):
            self.must('P77 while the open epoch is overdue, a new withdrawal is promised no time', c['got']['forecast']['delayed'], c)
        if misses:
            self.likely('expected', misses)
        for e in self.events['shown']:
            first, last = self.heard.at(e['began'] - 0.001), self.heard.at(e['t'] + 1)
            self.cause(e['said'], first, last, e)
            self.must('P77 status promises no time while it says overdue', 'overdue' not in e['said'] or not re.search('at the latest|^Promise', e['said'], re.M), e)
            self.must('P79 status says that the chain is a trial', e['id'] or ('is a trial' in e['said']) != self.old, e)
        self.must('P0 kestrel status was read', len(self.events['shown']) >= 10)
        for f in (f for f in self.faults if f['name'] == 'no_probes'):
            late = [c for c in self.calls['Ledger/Epoch'] + self.calls['Ledger/Status'] if f['t'] < c['began'] and self.heard.at(f['t']) + 35 <= c['got']['height'] and c['t'] < f['over']]
            said = [(x, c) for c in late if (x := c['got'].get('epoch', c['got']).get('forecast'))]
            self.must('P0 some forecasts were read while the clock stood', said, f)
            for x, c in said:
                self.must('P77 a clock that has stopped is named, and no time is given', 'stopped the clock' in x['why'] and x['delayed'] and not x.get('expected'), c)

    @functools.cached_property
    def stoppages(self):
        """When each fault began that stopped the clock or the only validator, and the blocks that the game was seen to lose to it while it lasted.
        An absent validator stops no clock that has begun to run, so it answers only for the ticks that its claim did not gain."""
        def total(game): return sum(c['total'] for c in game['claims'] if c['span'] == self.epochs.get(game['epoch'], {}).get('span'))
        found = []
        for f in self.faults:
            seen = [self.polls[h] for h in range(self.heard.at(f['t']), self.heard.at(f['over']) + 1) if h in self.polls]
            steps = [(a, b, b['height'] - a['height'], b['ticks'] - a['ticks']) for a, b in zip(seen, seen[1:]) if a['epoch'] == b['epoch']]
            away = 'validator1' in f['who'] and (f['name'] in STOPPING or f['name'] in ('mute', 'deaf') and not f['detail'])
            if f['name'] == 'no_probes':
                found += [(f['t'], b['height'], blocks - ticks) for _, b, blocks, ticks in steps]
            elif away and not any(c['node'] == 'validator2' and f['t'] < c['t'] < f['over'] + 1 for c in self.calls['Watcher/Status']):
                found += [(f['t'], b['height'], ticks - (total(b) - total(a)) if b['claims'] else blocks) for a, b, blocks, ticks in steps]
        return found

    def miss(self, expected, paid, number, t):
        """How far a forecast was off, had it known of the stoppages that began after it. Those count only as far as its epoch really ran over,
        and those of earlier games only as far as it closed late."""
        def lost(after, until): return sum(blocks for began, height, blocks in self.stoppages if t < began and after < height <= until)
        e, k = self.epochs.get(number), self.constants
        if not e:
            return abs(paid - expected)
        due = e['opened'] + k['epoch_blocks'] - 1
        excused = min(lost(0, e['closed']), max(0, e['closed'] - due)) + lost(e['closed'], paid)
        return abs(paid - expected - max(0, min(excused, e['confirmed'] - (due + 1 + k['window']))))

    def likely(self, what, misses):
        self.figures[f'median error of {what}, blocks'] = median = statistics.median(misses)
        self.must(f'P76 the {what} block is likely', median <= LIKELY_BLOCKS, median)

    def kept_open(self, epoch, height): return epoch['opened'] + self.constants['epoch_blocks'] - 1 <= height < epoch['closed']

    def forecast(self, f, c, number, settled):
        height, epoch, game = c['got']['height'], self.epochs.get(number), self.polls.get(c['got']['height'], {})
        if not epoch or not epoch['closed']:
            return
        claims = len(game['claims']) if game.get('epoch') == number else None
        stage = 'SAVED' if height < epoch['closed'] else 'CONFIRMED' if 0 < epoch['confirmed'] <= height else None if claims is None else ['SAVED', 'CLAIMED', 'DISPUTED'][min(claims, 2)]
        if stage and c['call'] != 'Ledger/Status':
            self.must('P76 the stage is that of the game', f['stage'] == 'STAGE_' + stage, c, stage)
        held = self.kept_open(epoch, height)
        self.must('P76 it is overdue only if the promise has passed, or its epoch is kept from closing', not f['overdue'] or held or height >= f.get('latest', math.inf), c, epoch)
        self.must('P76 what is overdue is delayed, and a promise that has passed is overdue', f['delayed'] >= f['overdue'] and (f['overdue'] or height <= (f.get('latest') or math.inf)), c)
        if not f['delayed']:
            self.must('P76 a promise is given, and the expected block lies before it', f.get('latest') and (not f.get('expected') or height < f['expected'] <= f['latest']), c)
            if settled:
                self.must('P3 P76 and that promise is kept', settled <= f.get('latest', 0), c, settled)
        self.cause(f['why'], height, height, c)

    def cause(self, why, first, last, evidence):
        """What a sentence blames must have been so at some height from first to last."""
        self.must('P77 a validator that keeps within its budgets is not blamed', not re.search('no honest validator|too late', why, re.I), evidence)
        self.sentences(why, first, last, evidence)
        if 'stopped the clock' in why:
            ticks = [{self.polls[h]['ticks'] for h in range(end - 15, end + 1) if h in self.polls} for end in range(first, last + 1)]
            self.must('P77 the clock is said to have stopped only if it has', any(len(t) <= 1 for t in ticks), evidence)
        for pattern, since, until in (r'state after epoch (\d+)', 'paid', 'recorded'), (r'waits for epoch (\d+) to close', 'opened', 'closed'):
            if (found := re.search(pattern, why)) and (e := self.epochs.get(int(found[1]))) and e[until]:
                self.must('P77 what a withdrawal is said to wait for has yet to happen', e[since] - 1 <= last and first <= e[until], evidence, e)

    def operators(self):
        for e in self.events['refused']:
            self.must('P71 P72 only the authority founds or recovers, and only when it means to', not e['done'], e)
        for c in self.calls['Ledger/Status'] + self.calls['Watcher/Status']:
            self.must('P79 every node that has heard the ledger says that it is a trial', c['got']['trial'] != self.old or not c['got']['height'], c)
        first = {}
        for c in self.calls['Ledger/Rates']:
            rates = {k: v for k, v in c['got'].items() if k != 'limit'}  # That is the replica's own view, and can change between blocks.
            self.must('P80 every replica gives all three rates alike', first.setdefault(c['got']['height'], rates) == rates, c)
        for e in self.events['recovered']:
            self.must('P81 a wiped validator recovers through one replica with a bad disk', e['ready'] and e['blocks'] <= self.constants['absence_budget'], e)

    def promises_broken(self): return {word for rule in self.broken for word in rule.split() if word[0] == 'P' and word[1:].isdigit()}


class ContinuousJudge(Continuous, Judge):
    pass


def judged(lines):
    hourly = next(e for e in lines if e.get('event') == 'chain')['kind'] in ('hourly', 'upgraded')
    return Judge(lines) if hourly else ContinuousJudge(lines)


# Errors to plant in a record: the promise that must then break, the kind of line, which of them, and the change.
def answer(call, fits=lambda c: True): return lambda c: 'call' in c and kind_of(c) == call and 'error' not in c['got'] and fits(c)
def add(table, key, amount): table[key] += amount
def is_paid(c): return c['got'].get('move', {}).get('withdrawal', {}).get('stage') == 'STAGE_PAID'
def continuous(): return JUDGE.chain['kind'] in ('continuous', 'amended')
def is_of_a_theme(c): return c['got'].get('game', {}).get('claims') and (continuous() and JUDGE.is_continuous(c['got']['game']['epoch']) or c['got']['game']['epoch'] in {theme['epoch'] for theme in JUDGE.events['theme']})
def honest_seat(c): return next(s for s in c['got']['seats'] if s['key'] == JUDGE.cast['owner'])
def last_word(fits): return answer('Ledger/Epoch', lambda c: (e := c['got'].get('epoch')) and e is JUDGE.epochs[e['number']] and fits(e))
def closed_after(height, blocks): return last_word(lambda e: height() + 3 < e['closed'] < height() + blocks)
def confirm_at_once(c): c['got']['epoch'].update(confirmed=c['got']['epoch']['closed'] + 1)
def restores(): return [f for f in JUDGE.faults if f['name'] == 'lose_all']


def is_last_lookup_of_a_saved_order(c):
    """One that was told "pruned" counts too, since on a chain whose replicas all prune there may be no other."""
    return c.get('call') == 'Ledger/Move' and 'audit' in c['ask'] and JUDGE.orders[c['ask']['id']]['height'] and ('move' in c['got'] or c['got'].get('error') == 'out_of_range')


def told(reason): return answer('Ledger/Submit', lambda c: 'reference' in JUDGE.orders.get(c['ask']['id'], {}) and c['receipt']['reason'] == reason)
def has_its_name_alone(o): return sum(s.get('reference') == o['reference'] for s in JUDGE.saved) == 1
def is_a_late_copy(c): return 'batch' in c['ask'] and c['receipt']['height'] and any(d['t'] < c['began'] and d.get('receipt', {}).get('height') for d in JUDGE.orders[c['ask']['id']]['copies'])
def event(name, fits=lambda e: True): return lambda e: e.get('event') == name and fits(e)
def waiting(c): return c['got'].get('move', {}).get('withdrawal', {}).get('stage') in ('STAGE_CLAIMED', 'STAGE_DISPUTED')
def withdrawal_of(c): return c['got']['move']['withdrawal']


def has_a_twin(e):
    """An order that was saved under a reference, at about the time of another with one."""
    return JUDGE.orders[e['id']]['height'] and 'reference' in e and twin(e)


def twin(e):
    height = JUDGE.orders[e['id']]['height']
    return next((o for o in JUDGE.saved if 'reference' in o and o['id'] != e['id'] and o['sender'] == e['sender'] and abs(o['height'] - height) < 100), None)


def move_forecasts(blocks):
    for w in (c['got'].get('move', {}).get('withdrawal', {}) for c in JUDGE.calls['Ledger/Move']):
        if w.get('expected'):
            add(w, 'expected', blocks)


def shown(words): return event('shown', lambda e: words in e['said'] and (not e['id'] or JUDGE.orders[e['id']]['settled']))
def reword(pattern, words): return lambda e: e.update(said=re.sub(pattern, words, e['said']))
def say_not_found(c): c['got'] = dict(height=c['got'].get('height', JUDGE.heard.at(c['t'])))


DOCTORINGS = [
    ('P2', answer('Ledger/Move', is_paid), lambda c: c['got']['move']['withdrawal'].update(stage='STAGE_REJECTED')),
    ('P6', answer('Ledger/Game', is_of_a_theme), lambda c: c['got']['game']['claims'].append(dict(span='lie', total=99))),
    ('P11', answer('Ledger/Submit', lambda c: c['ask'].get('flaw') == 'unbonded'), lambda c: c['got'].update(receipts=[dict(reason='ok', height=9)])),
    ('P16', is_last_lookup_of_a_saved_order, say_not_found),
    ('P17', answer('Ledger/Account', lambda c: c['ask']['key'] in JUDGE.ledger and c['got']['account']['balance'] < 10**7 and 'seat' not in c['got']['account']), lambda c: add(c['got']['account'], 'balance', 777)),
    ('P18', answer('Ledger/Status'), lambda c: c['got'].update(head='fork')),
    ('P19', answer('Ledger/Submit', lambda c: 'bid' in c['ask'] and c['got']['receipts'][0]['height']), lambda c: c['got']['receipts'][0].update(reason='expired', height=0)),
    ('P20', answer('Ledger/Rates'), lambda c: c['got'].update(height=JUDGE.heard.at(c['began'] - 0.001) - 1)),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' not in c['ask'] and any(e['ledger_out'] for e in c['got']['events'])), lambda c: c['got']['events'].clear()),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' in c['ask'] and c['got']['more']), lambda c: c['got'].update(more=False)),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' in c['ask']), lambda c: c.update(got=dict(error='invalid_argument'))),
    ('P24', answer('Ledger/Feed', lambda c: 'newest_first' not in c['ask'] and c['got']['events']), lambda c: add(c['got']['events'][0], 'resume', '0')),
    ('P24', answer('Ledger/Feed', lambda c: '-' in c['ask']['cursor']), lambda c: c.update(got=dict(error='invalid_argument', unplaced=dict(cursor='', height=0)))),
    ('P25', lambda c: told('ok')(c) and has_its_name_alone(JUDGE.orders[c['ask']['id']]), lambda c: c['got']['receipts'][0].update(reason='reference_forgotten', height=0)),
    ('P23', answer('Ledger/Withdrawals'), lambda c: c['got'].update(floor=c['got']['height'])),
    ('P31', answer('Watcher/Verdict'), lambda c: c['got'].update(accepted=not c['got']['accepted'])),
    ('P32', answer('Watcher/Balance', lambda c: 'unconfirmed' in c['got']), lambda c: add(c['got']['unconfirmed'], 'balance', 1)),
    ('P35', lambda e: e.get('name') == 'script' and e.get('result') == 'saved', lambda e: e.update(result='expired')),
    ('P35', lambda e: e.get('name') == 'box' and 0 in e['codes'], lambda e: e['codes'].append(0)),
    ('P37', lambda e: e.get('event') == 'books', lambda e: add(e['credited'], next(iter(e['credited'])), 1)),
    ('P40', lambda e: e.get('event') == 'stream' and len(e['blocks']) > 2, lambda e: e['blocks'].pop(1)),
    ('P67', event('order', has_a_twin), lambda e: e.update(reference=twin(e)['reference'])),
    ('P68', told('duplicate'), lambda c: add(c['got']['receipts'][0], 'salt', 1)),
    ('P68', lambda c: told('ok')(c) and has_its_name_alone(JUDGE.orders[c['ask']['id']]), lambda c: c['got']['receipts'][0].update(reason='reference_taken', height=0)),
    ('P69', answer('by reference', lambda c: c['got'].get('move', {}).get('saved', 0) > max(0, c['got']['height'] - 100)), lambda c: c['got'].pop('move')),
    ('P70', event('twice', lambda e: e['codes'].count(3) == 2), lambda e: e.update(codes=[0])),
    ('P70', event('client', lambda e: e['name'] == 'command'), lambda e: e.update(result='unknown', since=10**9)),
    ('P70', event('client', lambda e: e['name'] == 'script' and 'made_by' in e), lambda e: e.update(made_by=e['t'] + 5)),
    ('P71', event('refused'), lambda e: e.update(done=True)),
    ('P73', answer('Ledger/Move', lambda c: c['got'].get('move', {}).get('kind') == 'deposit' and JUDGE.orders[c['ask']['id']]['valid']), lambda c: c['got']['move'].update(refund=dict(at=c['got']['height']))),
    ('P74', answer('Watcher/Feed', lambda c: 'newest_first' not in c['ask'] and c['got']['events']), lambda c: add(c['got']['events'][0], 'sent', 1)),
    ('P75', answer('Ledger/Move', is_paid), lambda c: add(withdrawal_of(c)['payout'], 'amount', -1)),
    ('P75', answer('Watcher/Status', lambda c: c['node'] == 'validator1'), lambda c: c['got'].update(vouches=True)),
    ('P75', answer('Watcher/Status', lambda c: c['node'] == 'watcher1' and c['got'].get('vouches')), lambda c: c['got'].update(trusted_epoch=10**6)),
    ('P76', answer('Ledger/Move', waiting), lambda c: withdrawal_of(c).update(overdue=True, delayed=True)),
    ('P76', answer('Ledger/Move', is_paid), lambda c: add(withdrawal_of(c), 'closed', 1)),
    ('likely', event('end'), lambda _: move_forecasts(-2 * LIKELY_BLOCKS - 1)),
    ('P76', shown('at the latest'), reword(r'(at the latest .*block )\d+', r'\g<1>1')),
    ('P76', event('end'), lambda _: [reword(r':\d\d:', ':61:')(e) for e in JUDGE.events['shown']]),
    ('P77', answer('Ledger/Move', waiting), lambda c: withdrawal_of(c).update(why=f'Epoch {withdrawal_of(c)["epoch"]} is confirmed, and the payouts are being sent.')),
    ('P77', event('shown'), lambda e: add(e, 'said', 'No honest validator has kept within its budgets.')),
    ('P77', answer('Ledger/Move', waiting), lambda c: withdrawal_of(c).update(why=f'It waits for epoch {withdrawal_of(c)["epoch"]} to close.')),
    ('P79', answer('Watcher/Status', lambda c: c['got']['height']), lambda c: c['got'].update(trial=not c['got']['trial'])),
    ('P80', answer('Ledger/Rates', lambda c: sum(r['got']['height'] == c['got']['height'] for r in JUDGE.calls['Ledger/Rates']) > 1), lambda c: add(c['got'], 'urgent_slot', 1)),
]
# These need what only some chains have. Each comes with whether this chain has it.
SPECIAL_DOCTORINGS = [
    (lambda: JUDGE.events['second_model'], 'P17', event('second_model'), lambda e: e.update(memory=JUDGE.memory - 1)),
    (lambda: JUDGE.events['second_model'], 'P17', event('second_model'), lambda e: e['violations'].append(dict(rule='paid_twice'))),
    (lambda: JUDGE.chain['picky'], 'P73', answer('Ledger/Move', lambda c: 'refund' in c['got'].get('move', {})), lambda c: c['got']['move'].pop('refund')),
    (lambda: JUDGE.chain['picky'], 'P75', event('alarm'), lambda e: e.update(code=0)),
    (lambda: JUDGE.keepers, 'P78', answer('Ledger/Replica', lambda c: c['node'] in JUDGE.keepers and c['got']['serving'] and not c['got']['disk']['lost']), lambda c: c['got']['disk'].update(floor=JUDGE.kept_from(c) + 1, gaps=[])),
    (lambda: JUDGE.events['given_up'], 'P44', event('given_up'), lambda e: e.update(block=max(e['floors'].values()))),
    (lambda: JUDGE.events['given_up'], 'P44', event('given_up'), lambda e: e.update(floors=dict.fromkeys(e['floors'], 1))),
    (lambda: JUDGE.events['recovered'], 'P81', event('recovered'), lambda e: e.update(blocks=51)),
    (continuous, 'P82', answer('Ledger/Move', lambda c: is_paid(c) and c['got']['move'] is JUDGE.orders[c['ask']['id']]['move'] and withdrawal_of(c)['epoch'] >= JUDGE.since), lambda c: add(withdrawal_of(c), 'settled', 900)),
    (lambda: JUDGE.events['unsigned'], 'P83', event('agreed'), lambda e: e.update(JUDGE.events['unsigned'][0], event='agreed')),
    (lambda: JUDGE.events['unsigned'], 'P84', closed_after(lambda: JUDGE.events['unsigned'][0]['first'], 80), confirm_at_once),
    (continuous, 'P85', answer('Ledger/Seats'), lambda c: add(honest_seat(c), 'locked', 2 * JUDGE.constants['bond'])),
    (continuous, 'P86', last_word(lambda e: e['number'] > JUDGE.since and e['paid']), lambda c: c['got']['epoch'].update(paid=1)),
    (continuous, 'P87', answer('Ledger/Seats'), lambda c: honest_seat(c).update(silent_ticks=81)),
    (lambda: continuous() and restores(), 'P88', closed_after(lambda: JUDGE.heard.at(restores()[0]['t'] + 8), 80), confirm_at_once),
    (lambda: JUDGE.events['announced'], 'P89', event('usurped'), lambda e: e.update(done=True)),
    (lambda: JUDGE.events['announced'], 'P90', event('announced'), lambda e: add(e, 'after', 200)),
    (lambda: JUDGE.events['announced'], 'P91', event('announced'), lambda e: add(e, 'fee', 1)),
    (lambda: JUDGE.events['announced'], 'P90', event('stream', lambda e: e['blocks']), lambda e: e['holds'].append([e['blocks'][0][0], 'upgrade'])),
    (lambda: JUDGE.events['announced'], 'P25', answer('Ledger/Submit', lambda c: 'bid' in c['ask'] and c['receipt']['height']), lambda c: c['got']['receipts'][0].update(reason='fee_raised', height=0)),
    (continuous, 'P92', answer('Ledger/Move', lambda c: c['got'].get('move', {}).get('tag')), lambda c: c['got']['move'].update(tag=c['got']['move']['tag'].upper())),
    (continuous, 'P93', answer('Ledger/Account', lambda c: 'opened_by' in c['ask'] and 'account' in c['got']), lambda c: c['got'].pop('account')),
    (continuous, 'P94', event('receipt', lambda e: '"saved"' in e['receipt']), lambda e: e.update(receipt=e['receipt'].replace('"era"', '"age"'))),
    (continuous, 'P95', event('receipt', lambda e: '"expired"' in e['receipt']), lambda e: add(e, 'expiry', 10**6)),
    (lambda: JUDGE.events['other_version'], 'P65', event('other_version'), lambda e: e['changed'].append('archive/label')),
    (lambda: JUDGE.events['called'], 'P97', event('called', lambda e: e['number'] % 4), lambda e: add(e, 'number', 4)),
    (lambda: JUDGE.events['defended'], 'P98', event('defended'), lambda e: e['defenders'].pop()),
    (lambda: JUDGE.events['defended'], 'P98', answer('Ledger/Submit', lambda c: c['ask'].get('flaw') == 'kept_seat'), lambda c: c['got'].update(receipts=[dict(reason='ok', height=9)])),
    (lambda: JUDGE.calls['Ledger/SubmitBatch'], 'P99', answer('Ledger/SubmitBatch'), lambda c: c['got']['answers'].pop()),
    (lambda: JUDGE.calls['Ledger/SubmitBatch'], 'P100', answer('Ledger/Move', lambda c: c['ask'].get('at_once')), say_not_found),
    (lambda: JUDGE.calls['Ledger/SubmitBatch'], 'P101', answer('Ledger/Submit', is_a_late_copy), lambda c: c['got']['receipts'][0].update(reason='busy', height=0)),
    (lambda: JUDGE.played('filling'), 'P103', event('fault', lambda e: e['name'] == 'nearly_full'), lambda e: add(e, 't', -30)),
    (lambda: JUDGE.events['backups'], 'P104', event('backups'), lambda e: e['said'].reverse()),
    (lambda: JUDGE.played('parked'), 'P108', event('stranger', lambda e: e['how'] == 'wait'), lambda e: e['done'].update(answered=e['done'].get('waiting', 0) - 1)),
    (lambda: JUDGE.played('few_hosts'), 'P108', answer('Ledger/Submit', lambda c: 'batch' in c['ask'] and c['ask']['id'] in JUDGE.flooded), lambda c: c.update(began=JUDGE.orders[c['ask']['id']]['t'] - STALL_S)),
    (lambda: JUDGE.played('rolling'), 'P109', event('order', lambda e: any(r['began'] < e['t'] < r['t'] for r in JUDGE.events['rolled']) and not JUDGE.orders[e['id']]['height']),
     lambda e: (e.pop('reference', None), add(e, 'expiry', 50))),
    (lambda: JUDGE.played('rolling'), 'P110', event('payout'), lambda e: add(e, 'total', -1)),
    (lambda: JUDGE.events['other_chain'], 'P111', event('other_chain'), lambda e: e.update(code='')),
]


def catches(i):
    """Runs in a process of its own, so the record stays as it was. An error that fits no line of the record counts as missed."""
    promise, fits, change = DOCTORINGS[i]
    found = [line for line in LINES if fits(line) and all(line['t'] > e['t'] for e in JUDGE.events['upgraded'])]
    if not found:
        return f'{promise} (no line to plant it in)', False
    change(found[len(found) // 2])
    j = judged(LINES)
    return promise, any(promise in rule.split() and len(cases) > len(JUDGE.broken.get(rule, ())) for rule, cases in j.broken.items())


def control(j):
    """With no honest validator a lie must win, the judge must say so, and the provider must have stopped in time."""
    liars = json.loads(j.events['played'][0]['liars']) if continuous() else dict(epoch=1)
    won, broken = j.epochs[liars['epoch']]['confirmed'], j.promises_broken()
    quoted = max(c['got']['quote']['expiry'] for c in j.calls['Provider/Quote'] if 'quote' in c['got'])
    alarmed = {c['node'] for c in j.calls['Watcher/Status'] if c['got']['alarm']}
    print(f'Control, with no honest validator: broken are {sorted(broken)}. The lie won in block {won}; the last quote died in {quoted}; {len(alarmed)} of 4 raised the alarm.')
    robbed = not continuous() or liars['stolen'] > 0
    return robbed and {'P1', 'P6'} <= broken and 'P0' not in broken and quoted < won and len(alarmed) == 4 and not any('vouch' in rule for rule in j.broken if 'in the end' not in rule)


if __name__ == '__main__':
    parser = argparse.ArgumentParser()
    parser.add_argument('run')
    # --doctor and --control show that the judge can fail. They are off by default, so that it judges a record as it is; the script
    # run turns on --control for the control, and --doctor for every other chain. No gain was measured. For the planted errors, see
    # journal/bugs/bug-204-a-planted-error-that-no-rule-read.md and journal/bugs/bug-311-a-planted-error-that-was-none.md.
    parser.add_argument('--doctor', action='store_true', help='also plant errors in the record, each of which must be caught')
    parser.add_argument('--control', action='store_true', help='the run had no honest validator, and must fail')
    args = parser.parse_args()
    LINES = read_record(args.run)
    JUDGE = judged(LINES)
    if args.control:
        sys.exit(0 if control(JUDGE) else 'The control did not fail as it must.')
    JUDGE.report()
    missed = []
    if args.doctor and JUDGE.events['books']:
        DOCTORINGS += [error for applies, *error in SPECIAL_DOCTORINGS if applies()]
        with multiprocessing.get_context('fork').Pool(2, maxtasksperchild=1) as pool:
            missed = [promise for promise, caught in pool.map(catches, range(len(DOCTORINGS)), 1) if not caught]
        print(f'Of {len(DOCTORINGS)} errors planted in the record, the judge missed {missed or "none"}.')
    print(f'{len(JUDGE.tested) - len(JUDGE.broken)} passed, {len(JUDGE.broken) + len(missed)} failed')
    sys.exit(1 if JUDGE.broken or missed else 0)
