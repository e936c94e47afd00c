"""The error for P16 must find its place in a record whose last lookups were all told "pruned"."""
import types, unittest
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


if __name__ == '__main__':
    unittest.main()
