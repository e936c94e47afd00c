"""Bug 1521: `kestrel check` lists no violation for the answers that lie beyond a stopped load's last block."""
import unittest
import check


class ViolationsTest(unittest.TestCase):
    def test_answers_that_were_not_judged_count_as_lost(self):
        self.assertEqual([v['rule'] for v in check.violations(dict(ok=False, violations=[], unjudged=832))], ['lost'])
        self.assertEqual(check.violations(dict(ok=True, violations=[], unjudged=0)), [])


if __name__ == '__main__':
    unittest.main()
