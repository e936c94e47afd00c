"""Bug 420: a wait must not end early because what it waits for has lapsed again."""
import unittest
import faults


class UntilTest(unittest.TestCase):
    def test_it_wants_two_successes_in_a_row(self):
        answers = iter([True, False, True, 'last', 'unasked'])
        self.assertEqual(faults.until(lambda: next(answers), 600), 'last')
        self.assertEqual(list(answers), ['unasked'])

    def test_it_keeps_its_limit(self):
        self.assertFalse(faults.until(lambda: False, 0.2))


if __name__ == '__main__':
    unittest.main()
