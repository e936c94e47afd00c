"""One run: found a chain, play its users and its faults, and keep the record. `run` starts this in namespaces of its own."""
import argparse, json, os, random, signal, subprocess, sys, time, traceback
from cluster import ACCOUNTS, PATH_MOVES, RETENTION_S, Cluster, allowed_delay, listed, sh, succeeds
from customers import Customers
from faults import FIRST_THEMES, LATEST_THEMES, THEMES, Faults, until
from gateway import Gateway
from record import Record
from spells import SPELLS, Spells
from upkeep import Upkeep
from users import Users, spawn


class HourlyThemes(Upkeep, Faults):
    pass


class ContinuousThemes(Upkeep, Spells):
    pass


def tool(name, *command):
    with open(f'logs/{name}.log', 'w') as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def violations(report):
    """An answer whose block is not in the record counts as lost, since a ledger that had dropped its last blocks would look the same."""
    beyond = [dict(rule='lost', unjudged=report['unjudged'])] if report.get('unjudged') else []
    return (report.get('violations') or []) + beyond


def deal(seed, half, rest):
    """Shuffles the themes. Two chains whose seeds are 2n - 1 and 2n play one half each of the first ones."""
    themes = sorted(THEMES.keys() - FIRST_THEMES - LATEST_THEMES.keys() if rest else FIRST_THEMES if half else THEMES)
    random.Random((seed + 1) // 2).shuffle(themes)
    themes.sort(key=lambda name: THEMES[name][3])  # Each half gets its share of those with volleys.
    themes = themes[seed % 2::2] if half else themes
    return random.Random(seed).sample(themes, len(themes))


def found(c):
    """Nothing begins on empty disks until the authority says so, though the chain is a trial."""
    def gates(): return [c.record.call(node, 'Ledger/Replica').get('gate_open') for node in c.replicas]
    until(lambda: None not in gates(), 30)
    sh('bin/kestrel key new stranger.key')
    c.record.event('refused', what='found by a stranger', done=succeeds('found', '--authority-key=stranger.key', '--timeout=3s'))
    c.record.event('refused', what='init of an unsafe chain that is no trial', done=succeeds('init', '--dir=unsafe', '--replicas', listed(c.replicas), '--set=block_time=400ms'))
    time.sleep(1)
    c.record.event('refused', what='a gate opened before the founding', done=any(gates()))
    sh('bin/kestrel found --authority-key cluster/authority.key')


def begin(c, u, nodes, founded=False):
    for node in nodes:
        node.start()
    if not founded:
        found(c)
    u.watch()
    if not until(lambda: u.height > 0, 30):
        sys.exit('the chain did not start: see logs/')


def end(c, u):
    u.reading = False
    for node in reversed(c.nodes):
        if node.wanted:
            node.stop(signal.SIGTERM)
    crashes = subprocess.run(r"grep -E -m1 '^(panic:|fatal error:)' logs/replica* logs/validator* logs/watcher* logs/provider*", shell=True, capture_output=True, text=True)
    c.record.event('end', crashes=crashes.stdout.splitlines(), harness_failures=spawn.failures)


def in_namespaces(cluster, play):
    """Keeps the record of a play, and ends the process, and so its namespaces."""
    for s in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:  # A shell's background job ignores SIGINT, and so would every command that this starts.
        signal.signal(s, signal.default_int_handler)
    cluster.record = Record('record.jsonl', 'ca.pem')
    try:
        play(cluster)
    except BaseException:
        traceback.print_exc()  # The record then has no end, and the judge says so.
    cluster.close()  # A frozen disk would outlive the namespaces.
    cluster.record.close()
    os._exit(0)


def play(c, args):
    record = c.record
    hourly, rng = args.chain in ('hourly', 'upgraded'), random.Random(args.seed)
    u = Users(c) if hourly else Customers(c)
    faults = HourlyThemes(c, u) if hourly else ContinuousThemes(c, u)
    old = args.chain == 'upgraded'
    for node in c.replicas * old:
        sh(f'{c.program} found --config {node.dir}/config.toml --data-dir {os.path.abspath(node.data)}')
    begin(c, u, c.replicas + c.executors + c.validators[:not (args.control and hourly)], founded=old)
    record.event('chain', seed=args.seed, kind=args.chain, id=c.genesis['chain'], control=args.control, picky=c.picky, guest=c.guest, began=time.time() - record.now(), path_moves=PATH_MOVES, bound=allowed_delay(u.status), constants=u.status['constants'],
                 stated_bound=u.status['dispute_bound'], retention={n.name: RETENTION_S for n in c.pruning}, capital=u.ask('Ledger/Account', {'key': u.provider.address})['account']['balance'])
    if old:
        u.fund()
        faults.live_and_upgrade()
    tools = []
    modelled = not args.control and not c.guest  # `kestrel load` and `kestrel check` assume the built-in guest.
    by_epoch = '--epochs=100', '--withdrawals=' + ','.join(['200'] * 100), '--trace-steps=' + ','.join(['3000000'] * 100)
    steady = '--for=1h', '--per-s=5', '--steps-per-s=60000'
    if modelled:
        tools.append(tool('load', 'bin/kestrel', 'load', '--genesis=cluster/genesis', '--record=lab', f'--seed={args.seed}', f'--accounts={ACCOUNTS}', *(by_epoch if hourly else steady),
                          '--zipf=1.1', '--overdraft=0.1', '--replay=0.05', '--bad-signature=0.02', '--collect-twice=0.1',
                          '--tip=7', '--fast-share=0.3', '--providers=' + c.providers[0].address))
    if not old:
        u.fund()
    u.start()
    if args.batches:
        Gateway(u).start()
    for node in c.nodes:
        if node.wanted:
            faults.keep_copy(node)
    themes = ['calm' if hourly else 'theft'] if args.control else args.themes.split(',') if args.themes else deal(args.seed, args.half, args.rest)
    for theme in themes:
        if spawn.failures or any(view.get('alarm') for view in u.views.values()):
            break
        faults.play(theme, random.Random(rng.random()), args.control)
        if not args.control:
            faults.vouch_for_the_past(patience=0)
    u.sending = False
    if c.picky and until(lambda: not any(t.is_alive() for t in u.senders), 60):
        u.stop_the_guest()
    if not args.control:  # Every machine loses its power. The last epoch then has no liars, and for a while no validator.
        time.sleep(2)
        faults.hold('power', [n for n in c.nodes if n.wanted], 1)
        faults.mend()
        with faults.fault('wipe', c.validators[0]):
            until(lambda: u.status['open_epoch'] > u.status['confirmed_epoch'] + 1, 60)
            time.sleep(4)
    sent = until(lambda: not any(t.is_alive() for t in u.senders), 60)
    settled = args.control or until(lambda: not u.unsettled, 150)
    if not args.control:
        faults.vouch_for_the_past(patience=20)
    record.event('drained', ok=sent and settled, record_epochs=u.status['constants']['record_epochs'])
    time.sleep(5)
    if not args.control:
        u.audit()
    for p in tools:
        p.send_signal(signal.SIGINT)
        until(lambda: p.poll() is not None, 15) or p.kill()
    if modelled:
        memory = u.memory
        checked = subprocess.run(['bin/kestrel', 'check', 'lab', '--json', f'--reference-blocks={memory}'], capture_output=True, text=True)
        open('logs/kestrel-check.json', 'w').write(checked.stdout + checked.stderr)
        report = json.loads(checked.stdout or '{}')
        record.event('second_model', memory=memory, epochs=len(report.get('epochs') or []), violations=violations(report))
    end(c, u)


if __name__ == '__main__':
    parser = argparse.ArgumentParser()
    parser.add_argument('--seed', type=int, default=1)
    # --themes, --half and --rest choose a share of the themes, so that several chains can play side by side, or one theme again.
    # --picky is for refunds, adjustments and alarms, and is off because `kestrel check` cannot judge that guest.
    # --tally is for calls, and is off for the same reason. --batches is off so that the older chains keep their workload.
    # --control shows that the check can fail, and is off because a lie must then win. The script run sets each where it is needed.
    # No gain was measured. journal/changed-tests.md reviews how the chains and the control are run.
    parser.add_argument('--themes', help='play these, in this order: ' + ', '.join(THEMES | SPELLS))
    parser.add_argument('--chain', choices=['hourly', 'continuous', 'amended', 'upgraded'], default='hourly',
                        help='an amended chain is hourly until the theme `amended`; an upgraded one is hourly, and founded by bin/old/kestrel')
    parser.add_argument('--batches', action='store_true', help='add users who send batches')
    parser.add_argument('--set', action='append', default=[], metavar='KEY=VALUE', help='change a constant')
    parser.add_argument('--tally', dest='guest', action='store_const', const='tally', help='run the application in testdata/tally.c; its callers come with --batches')
    parser.add_argument('--half', action='store_true', help='play half of the first themes')
    parser.add_argument('--rest', action='store_true', help='play the themes that neither half has')
    parser.add_argument('--control', action='store_true', help='run no honest validator')
    parser.add_argument('--picky', dest='guest', action='store_const', const='picky', help='run the guest in testdata/picky.c, which refuses some deposits, and is stopped in the end')
    args = parser.parse_args()
    in_namespaces(Cluster(args.seed, args.guest, args.chain, args.set), lambda c: play(c, args))
