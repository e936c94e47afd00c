"""How the check waits, and what it does for replicas that cannot mend."""
import itertools, json, types, unittest
from unittest import mock
import faults, losses


class UntilTest(unittest.TestCase):
    """Bug 420: a wait must not end early because what it waits for has lapsed again."""

    def test_it_wants_two_successes_in_a_row(self):
        answers = iter([True, False, True, 'last', 'unasked'])
        self.assertEqual(faults.until(lambda: next(answers), 600), 'last')
        self.assertEqual(list(answers), ['unasked'])

    def test_it_keeps_its_limit(self):
        self.assertFalse(faults.until(lambda: False, 0.2))


class ViewTest(unittest.TestCase):
    def view(self, *answers):
        said, f = itertools.chain(answers, itertools.repeat(answers[-1])), faults.Faults.__new__(faults.Faults)
        f.users = types.SimpleNamespace(call=lambda *_: next(said))
        with mock.patch('time.sleep'), mock.patch('time.monotonic', itertools.count().__next__):
            return f.view_of('replica1')

    def test_a_dead_connection_is_no_failure(self):
        self.assertEqual(self.view(dict(error='no answer'), dict(height=7)), dict(height=7))

    def test_a_mended_replica_that_stays_silent_is(self):
        self.assertRaises(RuntimeError, self.view, dict(error='no answer'))


def fault(name, *who, detail=''): return dict(event='fault', name=name, who=who, detail=detail)
def damage(node, file='blocks/000000000000.blocks'): return dict(event='damage', how='delete', file=f'{node}/data/archive/{file}')
def copied(height): return dict(event='copied', node='replica1', height=height)


class LastCopiesTest(unittest.TestCase):
    """Bug 2090. Replicas 1 and 2 keep everything. Replica 2 lacks block 107 until it is restarted with `keep_from`."""
    VOLLEY = copied(14), damage('replica2'), fault('roll_back', 'replica1')

    def mend(self, *events, floors=(1, 1, 300, 300, 300), error='no peer supplied block 107', why='still lacks 93 blocks'):
        """Returns each replica that was restarted, with its settings."""
        def node(n): return types.SimpleNamespace(name=f'replica{n}', number=n, settings={}, follow_log=lambda: lambda: f'error="{error}"' * (n <= 2))
        record, restarted = mock.Mock(events=list(events), now=lambda: 0), []
        cluster = mock.Mock(record=record, replicas=[node(n) for n in range(1, 6)], ghost=mock.Mock(wanted=False))
        f = faults.Faults(cluster, mock.Mock(height=400, call=lambda n, _: dict(serving=True, disk=dict(floor=floors[n.number - 1]))))
        f.hold = lambda _, n, seconds: restarted.append((n.name, dict(n.settings)))
        advice = json.dumps(dict(others=[dict(sound=False, why=why)]))
        with mock.patch.multiple(faults, succeeds=lambda *_: bool(restarted), sh=lambda _: advice, until=lambda holds, _: holds() or holds()):
            try:
                f.mend()
            except RuntimeError:
                self.assertEqual(restarted, [])
        record.event.assert_called_with('mended', ok=bool(restarted), took=0)
        return restarted

    def test_it_gives_up_just_the_blocks_whose_every_copy_it_destroyed(self):
        for other in fault('roll_back', 'replica1'), fault('wipe', 'replica1'), fault('power', 'replica1', 'replica2', detail='[replica1]'):
            self.assertEqual(self.mend(copied(14), damage('replica2'), other), [('replica2', dict(keep_from=108))], other)

    def test_a_copy_that_it_left_must_be_fetched(self):
        for events in ([damage('replica2')], [copied(107), *self.VOLLEY[1:]], [damage('replica2'), fault('power', 'replica1')],
                       [fault('wipe', 'replica1'), dict(event='mended'), damage('replica2')], [damage('replica2'), damage('replica1', 'blocks/000000001024.blocks')]):
            self.assertEqual(self.mend(*events), [], events)
        self.assertEqual(self.mend(*self.VOLLEY, floors=(1, 1, 300, 107, 300)), [])

    def test_a_replica_with_no_damaged_block_must_settle_for_a_gap(self):
        self.assertEqual(self.mend(fault('wipe', 'replica1'), fault('wipe', 'replica2')), [])
        self.assertEqual(self.mend(fault('wipe', 'replica1'), damage('replica2', 'index/000004.sst')), [])

    def test_it_waits_while_anything_else_is_wrong(self):
        self.assertEqual(self.mend(*self.VOLLEY, why='still lacks part of a recorded state'), [])
        self.assertEqual(self.mend(*self.VOLLEY, error=r'no peer supplied block 107\nconnection refused'), [])


class OutageTest(unittest.TestCase):
    def test_it_takes_three_replicas_that_start_again_before_a_mending(self):
        two, third = [fault('kill', 'replica1'), dict(event='exit', node='replica2')], fault('wipe', 'replica3')
        self.assertEqual(list(losses.outages([*two, third, fault('kill', 'replica4')])), [third])
        for rest in [fault('pause', 'replica3')], [fault('kill', 'watcher1')], [fault('wipe', 'replica1')], [dict(event='mended'), third]:
            self.assertEqual(list(losses.outages(two + rest)), [], rest)


if __name__ == '__main__':
    unittest.main()
