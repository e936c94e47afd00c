"""What the check's own faults have cost the ledger: the last copies of a block, which it may then give up, or a running majority."""
import re

FILE_BLOCKS = 1024  # A file of blocks holds so many, and is named for its first.
RESTARTING = {'kill', 'restart', 'power', 'wipe', 'roll_back', 'restore', 'corrupt', 'rot', 'rekey', 'lose_file', 'lose_three', 'lose_all', 'upgrade'}
# What a replica logs once every peer has answered without a block. A peer that failed to answer would add its error.
UNSUPPLIED = re.compile(r'no peer supplied block (\d+)(?:\\n[^\\"]*cannot read some blocks that it has stored)*"')


def since_last_mended(events):
    return events[max((i + 1 for i, e in enumerate(events) if e['event'] == 'mended'), default=0):]


def file_of(node, block): return f'{node}/data/archive/blocks/{block - block % FILE_BLOCKS:012}.blocks'


def damaged(events, node, block, hows=('flip', 'zero', 'cut', 'delete')):
    return any(e['event'] == 'damage' and e['how'] in hows and e['file'] == file_of(node, block) for e in since_last_mended(events))


def removed(events, node, block):
    """Whether its disk was emptied, or put back to before the block."""
    copied = [e['height'] for e in events if e['event'] == 'copied' and e['node'] == node]
    def removes(f):
        if f['name'] in ('roll_back', 'restore'):
            return bool(copied) and copied[-1] < block
        return f['name'] in ('wipe', 'rekey') or f['name'] == 'power' and node in f['detail']
    return any(e['event'] == 'fault' and node in e['who'] and removes(e) for e in since_last_mended(events))


def may_give_up(events, floors, node, block):
    """The check has damaged this replica's copy, and every other replica had let go of the block or has lost it to the same faults.
    A replica whose copy was only removed must settle for a gap by itself. The events are those so far, in order."""
    return damaged(events, node, block) and all(n == node or block < floor or damaged(events, n, block, ('cut', 'delete')) or removed(events, n, block) for n, floor in floors.items())


def outages(events):
    """Yields the event that began each outage of a majority: that which restarted a third replica before the others had mended."""
    down = set()
    for e in events:
        stopped = e['who'] if e['event'] == 'fault' and e['name'] in RESTARTING else [e['node']] if e['event'] == 'exit' else []
        before, down = down, set() if e['event'] in ('mended', 'safe') else down | {n for n in stopped if n.startswith('replica')}
        if len(before) < 3 <= len(down):
            yield e
