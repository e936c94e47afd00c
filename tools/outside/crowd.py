"""The crowd: more bids than the blocks hold. It has a process of its own, since Python runs one thread at a time, and its threads would hold up the calls that are timed.

The first line of its input sets it up, and each later one gives the newest height and who serves. It stops when the input ends. Its output is lines for the record."""
import json, sys, time, types
from record import Record
from sign import Key, Order
from users import CROWD_TIP, Client, spawn


def push(key, until):
    while crowded and time.monotonic() < until:
        if not client.submit(Order(setup['chain'], key, client.height + 20, 'pay', key.address, 1), CROWD_TIP, crowd=True)['height']:
            time.sleep(0.2)


def gather():
    """Starts the crowd's threads, and waits for them. On busy cores the start outlasts an order's life, so the main thread listens meanwhile."""
    threads = [spawn(push, Key(seed=bytes.fromhex(seed)), time.monotonic() + 180) for seed in setup['seeds']]
    for thread in threads:
        thread.join()


def hear(line):
    news = json.loads(line)
    client.status, client.views = {'height': news['height']}, news['views']


setup, crowded = json.loads(input()), True
record = Record(sys.stdout.fileno(), setup['ca'], setup['network'])
record.zero, record.hosts = setup['zero'], iter(setup['hosts'])  # The monotonic clock is the same in every process.
sys.stdout = sys.stderr
client = Client(record, [types.SimpleNamespace(**r) for r in setup['replicas']])
hear(input())
gathering = spawn(gather)
for line in sys.stdin:
    hear(line)
crowded = False
gathering.join()
record.close()
sys.exit(1 if spawn.failures else 0)
