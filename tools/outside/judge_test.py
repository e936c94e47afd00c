"""Rules and planted errors that need a record which few runs give."""
import collections, types, unittest
import judge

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


class ForecastTest(unittest.TestCase):
    def holds(self, expected, fault_at):
        """The claim gains no tick from block 40 to 100, and is paid in block 180. The forecast is made in block 30."""
        j = judge.Judge.__new__(judge.Judge)
        j.figures, j.tested, j.broken = {}, collections.Counter(), collections.defaultdict(list)
        j.heard, j.faults = judge.rising((h, h) for h in range(200)), [dict(name='no_probes', who=[], t=fault_at)]
        j.polls = {h: dict(epoch=1, height=h, claims=[dict(total=max(min(h, 40), h - 60))]) for h in range(180)}
        j.likely([(180 - expected, j.unforeseen(30, 180))])
        return not j.broken

    def test_only_a_fault_that_came_after_the_forecast_excuses_and_only_by_what_it_took(self):
        self.assertTrue(self.holds(120, fault_at=40))
        for expected, fault_at in (94, 40), (146, 40), (180, 40), (120, 20), (120, 110), (120, 190):
            self.assertFalse(self.holds(expected, fault_at), (expected, fault_at))


if __name__ == '__main__':
    unittest.main()
