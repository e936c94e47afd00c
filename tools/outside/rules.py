"""What every judge needs: the record, sorted by kind, and a tally of the rules that held and broke."""
import bisect, collections, itertools, json

QUERIES = {'Ledger/' + m for m in 'Status Account Epoch Game Move Withdrawals Feed Rates'.split()}
END_OF_BLOCK = 2**32 - 1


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


def place(cursor):
    """The height and the index of a cursor, whatever history it names. A height stands for the end of its block."""
    return (*map(int, cursor.split('-')), END_OF_BLOCK)[:2]


def in_cents(sums):
    """A payout or a sale, without its sums in another asset if those are 0. Earlier releases have no such fields."""
    return sums and {k: v for k, v in sums.items() if v or not k.endswith('units')}


def in_asset(lookup): return 'asset' in lookup['got'].get('move', {})


def kind_of(call):
    if 'asset' in call['ask'] or 'purse' in call['ask']:
        return call['call'] + ' in an asset'
    return 'by reference' if 'reference' in call['ask'] else 'tally' if 'tally' in call['ask'] else 'from a height' if 'probe' in call['ask'] else call['call']


def read_record(run):
    lines = [json.loads(line) for line in open(run + '/record.jsonl') if line.endswith('\n')]
    if not any(line.get('event') == 'drained' for line in lines):
        lines.append(dict(event='drained', t=lines[-1]['t'], ok=False))
    return lines


class Rules:
    def __init__(self, lines):
        self.tested, self.broken, self.figures = collections.Counter(), collections.defaultdict(list), {}
        self.events, self.calls, self.failed = (collections.defaultdict(list) for _ in range(3))
        for line in lines:
            if 'event' in line:
                self.events[line['event']].append(line)
            else:
                (self.failed if 'error' in line['got'] else self.calls)[kind_of(line)].append(line)
        self.chain, self.table, self.saved = self.events['chain'][0], [], []
        self.constants, self.block = self.chain['constants'], self.chain['constants']['block_time_ns'] / 1e9
        over = {e['number']: e['t'] for e in self.events['over']}
        self.faults = [f | {'over': over.get(f['number'], 1e9)} for f in self.events['fault']]
        self.heard = rising((c['t'], c['got']['height']) for m in QUERIES | {'Ledger/Submit', 'Ledger/Replica'} for c in self.calls[m])
        self.epochs = {e['number']: e for c in sorted(self.calls['Ledger/Epoch'], key=lambda c: c['got']['height']) if (e := c['got'].get('epoch'))}
        self.holds = {height: action for e in self.events['stream'] for height, action in e.get('holds', [])}

    def must(self, rule, held, *evidence):
        self.tested[rule] += 1
        if not held:
            self.broken[rule].append(evidence)

    def most(self, figure, value): self.figures[figure] = max(self.figures.get(figure, 0), round(value, 2))
    def when(self, height): return self.heard.keys[min(bisect.bisect_left(self.heard.sums, height), len(self.heard.keys)) - 1]

    def faults_on(self, who, start, end):
        return [f for f in self.faults if f['t'] <= end and start <= f['over'] and any(n.startswith(who) for n in f['who'])]

    def ending(self):
        for e in self.events['terminated']:
            self.must('P52 SIGTERM stops a node cleanly', e['code'] == 0, e)
        for e in self.events['end']:
            self.must('P52 no node panics', not e['crashes'], e)
        self.must('P0 the harness ran to its end', self.events['end'] and not self.events['end'][0]['harness_failures'], self.events['end'])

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
