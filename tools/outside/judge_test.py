"""Rules and planted errors that need a record which few runs give."""
import base64, collections, types, unittest
import judge, record

PRUNED = dict(error='out_of_range')


def last_lookup(order, got): return dict(call='Ledger/Move', began=1, t=2, ask=dict(id=order, audit=True), got=got)


class PlantingTest(unittest.TestCase):
    def setUp(self):
        judge.JUDGE = types.SimpleNamespace(orders=dict(saved=dict(height=7), expired=dict(height=0)), heard=judge.rising([(0, 500)]))
        self.number = [promise for promise, _, _ in judge.DOCTORINGS].index('P16')

    def test_a_saved_order_that_was_found_or_pruned_becomes_not_found(self):
        _, fits, change = judge.DOCTORINGS[self.number]
        for got, height in (PRUNED, 500), (dict(height=501, move=dict(saved=7)), 501):
            line = last_lookup('saved', got)
            self.assertTrue(fits(line))
            change(line)
            self.assertEqual(line['got'], dict(height=height))

    def test_an_error_that_fits_no_line_counts_as_missed(self):
        judge.LINES = [last_lookup('expired', PRUNED), last_lookup('saved', dict(error='timeout'))]
        self.assertFalse(judge.catches(self.number)[1])


class ForgedPageTest(unittest.TestCase):
    """Bug 2091. Page 0 of epoch 1 is sent as that of epoch 2, and is answered in block 50."""

    def passes(self, reason, height=0, first_paid=10, **second):
        j = judge.Judge.__new__(judge.Judge)
        j.tested, (j.broken, j.events, j.calls, j.failed) = collections.Counter(), (collections.defaultdict(list) for _ in range(4))
        j.epochs = {1: dict(withdrawals=1, confirmed=9, paid=first_paid), 2: second, 3: dict(withdrawals=1 - second['withdrawals'], confirmed=45, paid=90)}
        j.calls['Ledger/Submit'] = [dict(ask=dict(id='page', flaw='forged_page', epoch=2), got=dict(height=50, receipts=[dict(reason=reason, height=height)]))]
        j.receipts()
        return not j.broken

    def test_an_epoch_with_no_withdrawal_has_no_such_page_whether_or_not_it_is_paid(self):
        for paid in 20, 50, 60:
            self.assertTrue(self.passes('malformed', withdrawals=0, confirmed=20, paid=paid), paid)

    def test_no_other_epoch_excuses_that_reason(self):
        for paid in 20, 60:
            self.assertFalse(self.passes('malformed', withdrawals=1, confirmed=20, paid=paid), paid)

    def test_nor_does_one_whose_turn_has_not_come(self):
        self.assertFalse(self.passes('malformed', withdrawals=0, confirmed=51, paid=51))
        self.assertFalse(self.passes('malformed', first_paid=51, withdrawals=0, confirmed=20, paid=60))

    def test_it_is_never_saved(self):
        self.assertFalse(self.passes('ok', 50, withdrawals=0, confirmed=20, paid=20))


def fault(name, first, last, *who, detail=''): return dict(name=name, t=first, over=last, who=who, detail=detail)


class ForecastTest(unittest.TestCase):
    """Bug 1440. An epoch is claimed in block 121, and a forecast in block 130 says that it is paid in 222. A block takes a second."""

    def miss(self, *faults, no_tick=(), no_gain=(), expected=222, twin=False, by_elimination=False):
        j, ticks, total, height = judge.Judge.__new__(judge.Judge), 0, 0, 121
        j.constants, j.faults, j.polls = dict(epoch_blocks=120, window=100), faults, {}
        while (ticks if by_elimination else total) < 100:
            j.polls[height] = dict(epoch=1, height=height, ticks=ticks, claims=[dict(span='true', total=total), dict(span='lie', total=ticks - total)])
            height += 1
            ticks, total = ticks + (height not in no_tick), total + (height not in no_tick and height not in no_gain)
        j.epochs, j.heard = {1: dict(span='true', opened=1, closed=120, confirmed=height)}, judge.rising((h, h) for h in range(500))
        j.calls = collections.defaultdict(list, {'Watcher/Status': [dict(node='validator2', t=t) for t in range(500 * twin)]})
        return j.miss(expected, height + 1, 1, 130)

    def test_a_stoppage_hides_no_error_of_the_forecast(self):
        for error in range(-80, 81):
            self.assertEqual(self.miss(expected=222 + error), abs(error))
            self.assertEqual(self.miss(fault('no_probes', 140, 205), no_tick=range(141, 206), expected=222 + error), abs(error))
            for by_elimination in False, True:
                self.assertEqual(self.miss(fault('wipe', 140, 180, 'validator1'), no_gain=range(141, 181), expected=222 + error, by_elimination=by_elimination), abs(error))

    def test_a_ledger_that_ticks_in_half_of_its_blocks_is_excused_by_no_validator(self):
        for f in fault('hang_writes', 131, 131.1, 'validator2'), fault('kill', 131, 131.1, 'validator1'), fault('kill', 131, 400, 'validator1'), fault('no_probes', 131, 131.1):
            self.assertEqual(self.miss(f, no_tick=range(0, 500, 2)), 100, f)

    def test_faults_that_must_cost_no_tick_excuse_nothing(self):
        for name, who, detail in ('hang_writes', 'validator1', ''), ('mute', 'validator1', '[replica1]'), ('kill', 'validator2', ''), ('kill', 'replica1', ''):
            for lost in 'no_tick', 'no_gain':
                self.assertEqual(self.miss(fault(name, 140, 180, who, detail=detail), **{lost: range(141, 181)}), 40)
        self.assertEqual(self.miss(fault('kill', 140, 180, 'validator1'), no_gain=range(141, 181), twin=True), 40)

    def test_only_what_is_lost_during_a_later_fault_is_excused(self):
        self.assertEqual(self.miss(fault('no_probes', 129, 180), no_tick=range(141, 181)), 40)
        self.assertEqual(self.miss(fault('no_probes', 150, 160), no_tick=range(141, 181)), 30)
        self.assertEqual(self.miss(fault('wipe', 150, 160, 'validator1'), no_gain=range(141, 181)), 30)

    def test_an_earlier_game_excuses_only_as_long_as_it_kept_the_epoch_open(self):
        for kept_open in 0, 10, 40:
            j = judge.Judge.__new__(judge.Judge)
            j.constants, j.stoppages = dict(epoch_blocks=120, window=100), [(140, 180, 40)]
            j.epochs = {2: dict(opened=121, closed=240 + kept_open, confirmed=381)}
            self.assertEqual(j.miss(342, 382, 2, 130), 40 - kept_open)


class HoldTest(unittest.TestCase):
    """Terms are announced in block 10 with a notice of 40, and enacted in block 100. Block n is heard at time n."""

    def judge(self, holds, fault=None, unseen=()):
        j = object.__new__(judge.ContinuousJudge)
        j.constants, j.holds, j.enacted, j.epochs = dict(unbond_blocks=40), holds, [2], {1: dict(closed=100)}
        j.events = dict(announced=[dict(after=9)], stream=[dict(blocks=[[h] for h in range(200) if h not in unseen])])
        j.chain, j.calls, j.heard = dict(guest=None), collections.defaultdict(list), judge.rising((h, h) for h in range(200))
        j.faults = [dict(name=fault, t=t, over=t + 5) for t in (20, 120) if fault]
        return j

    def test_a_hold_needs_its_own_cause_and_pending_terms(self):
        for fault, height, action, allowed in [('fill_disk', 22, 'pause', True), ('lose_all', 22, 'restart', True), ('fill_disk', 22, 'restart', False), ('power', 22, 'restart', False),
                                               ('fill_disk', 19, 'pause', False), ('fill_disk', 40, 'pause', False), ('fill_disk', 122, 'pause', False)]:
            self.assertEqual(self.judge({}, fault).may_hold(height, action), allowed, (fault, height, action))

    def test_only_holds_lengthen_a_notice(self):
        for j, end in [(self.judge({}, 'fill_disk'), 50), (self.judge({21: 'pause', 22: 'pause'}), 52), (self.judge({22: 'restart'}), 62),
                       (self.judge({}, 'fill_disk', unseen=[19, 21]), 51), (self.judge({}, unseen=[21]), 50), (self.judge({50: 'pause'}), 51), (self.judge({51: 'pause'}), 50)]:
            self.assertEqual(j.notice_ends(10, 100), end)

    def test_an_application_pauses_a_notice_only_while_its_guard_is_full(self):
        for guest, allowance, height, allowed in [('tally', 11_000_000, 22, True), ('tally', 9_000_000, 22, False), (None, 11_000_000, 22, False),
                                                  ('tally', 11_000_000, 20, False), ('tally', 11_000_000, 31, False)]:
            j = self.judge({})
            j.chain, j.events['called'] = dict(guest=guest), [dict(allowance=allowance, height=20, message=dict(epoch=1))]
            j.constants |= dict(trace_bits=24, block_steps=1 << 21)
            j.epochs[1] |= dict(opened=1, recorded=30, messages=100)
            self.assertEqual(j.may_hold(height, 'pause'), allowed, (guest, allowance, height))


def bare(kind, **fields):
    """A judge that has read no record."""
    j = kind.__new__(kind)
    j.tested, (j.broken, j.events, j.calls, j.failed) = collections.Counter(), (collections.defaultdict(list) for _ in range(4))
    vars(j).update(fields)
    return j


class CursorTest(unittest.TestCase):
    """A block takes a second. All five replicas are down after block 100, for 3 s unless the test says otherwise."""

    def passes(self, cursor, outage=True, down=3, got=None, retention=None, **ask):
        j = bare(judge.Judge, constants=dict(window=100), block=1, chain=dict(retention=retention or {}), heard=judge.rising((h + down * (h > 100), h) for h in range(300)))
        j.events['fault'] = [dict(event='fault', name='power', t=100.5, who=[f'replica{n}' for n in range(1, 6 if outage else 3)])]
        j.events['mended'] = [dict(event='mended', t=101 + down)]
        j.failed['Ledger/Feed'] = [dict(call='Ledger/Feed', t=200, ask=dict(cursor=cursor, **ask), got=dict(error='invalid_argument') | (self.unplaced() if got is None else got))]
        j.cursors()
        return not j.broken

    def unplaced(self, height=100, cursor='150-4294967295-1-0'): return dict(unplaced=dict(height=height, cursor=cursor))

    def test_a_bare_height_may_be_refused_after_an_outage_or_a_block_that_is_10_s_late(self):
        self.assertTrue(self.passes('150'))
        self.assertTrue(self.passes('150', outage=False, down=11))

    def test_but_not_before_one_or_without_one(self):
        self.assertFalse(self.passes('100', got=self.unplaced(cursor='100-4294967295-1-0')))
        self.assertFalse(self.passes('150', outage=False))
        self.assertFalse(self.passes('60', got=self.unplaced(height=50, cursor='60-4294967295-1-0')))

    def test_a_refusal_offers_a_cursor_unless_its_block_may_be_pruned(self):
        for retention, sound in (None, False), (dict(replica1=60), False), (dict(replica1=40), True):
            self.assertEqual(self.passes('150', got=self.unplaced(cursor=''), retention=retention), sound, retention)

    def test_nor_newest_first_nor_as_undone_nor_with_another_place(self):
        self.assertFalse(self.passes('150', newest_first=True))
        self.assertFalse(self.passes('150', got=dict(undone=dict(cursor='0', height=0))))
        self.assertFalse(self.passes('150', got=self.unplaced(cursor='151-4294967295-1-0')))

    def test_a_cursor_that_names_its_history_is_never_refused(self):
        self.assertFalse(self.passes('150-4294967295-1-0'))
        self.assertFalse(self.passes('150-4294967295-1-0', got={}))

    def test_a_page_has_one_cursor(self):
        for resume, sound in ('5-1-77-0', True), ('5-2-77-0', False), ('5-1-78-0', False):
            j = bare(judge.Judge, ledger={})
            j.calls['Ledger/Feed'] = [dict(ask=dict(key='k', cursor='0'), got=dict(cursor='5-1-77-0', resume=resume, events=[], more=False))]
            j.feeds()
            self.assertEqual(not j.broken, sound, resume)

    def test_the_details_of_a_refusal_are_read(self):
        def read(kind, message): return record.about_the_cursor([dict(type='kestrel.v1.' + kind, value=base64.b64encode(message).decode().rstrip('='))])
        self.assertEqual(read('Unplaced', b'\x0a\x010\x10\xac\x02\x1a\x03301'), dict(unplaced=dict(height=300, cursor='301')))
        self.assertEqual(read('Undone', b'\x0a\x0312-\x10\x0c'), dict(undone=dict(height=12, cursor='12-')))


class VouchTest(unittest.TestCase):
    def passes(self, node='watcher1', operator=0, **status):
        j = bare(judge.Judge)
        j.events['vouched'] = [dict(t=0, epoch=operator, doubt=f'set trust_up_to to {operator}')] * bool(operator)
        j.calls['Watcher/Status'] = [dict(node=node, t=1, got=dict(vouches=True, doubt='', ready=True, alarm='', checking=False, trusted_epoch=0) | status)]
        j.vouching()
        return not j.broken

    def test_a_watcher_vouches_for_what_it_has_checked_or_been_told(self):
        self.assertTrue(self.passes())
        self.assertTrue(self.passes(operator=7, trusted_epoch=7))
        self.assertTrue(self.passes(vouches=False, doubt='it is checking'))

    def test_and_for_nothing_else(self):
        for wrong in dict(node='validator1'), dict(ready=False), dict(alarm='a lie won'), dict(checking=True), dict(trusted_epoch=1), dict(operator=7, trusted_epoch=8), dict(vouches=False):
            self.assertFalse(self.passes(**wrong), wrong)


if __name__ == '__main__':
    unittest.main()
