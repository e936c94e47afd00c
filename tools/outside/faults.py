"""The faults, and the themes that arrange them: one theme for each epoch's game.

Each fault is a generator that does the harm, yields, and undoes it. They stay within the documents' assumptions:
at most two replicas' disks are spoilt at a time, and the honest side is away for less than its budget."""
import contextlib, glob, json, os, random, re, shutil, signal, subprocess, sys, threading, time
import losses
from cluster import CONSTANTS, HERE, LIARS, allowed_delay, both_ways, sh, succeeds
from page import pay_by_page
from users import spawn

WINDOW = CONSTANTS['window']
NEW_CALL = 'tcp flags & (syn | ack) == syn'


def until(holds, seconds):
    """Waits for something to hold twice in a row, and returns its last answer. If it lapses in between, the wait goes on."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if holds() and (again := holds()):
            return again
        time.sleep(0.1)
    return holds()


class Faults:
    def __init__(self, cluster, users):
        self.c, self.users, self.record, self.generation = cluster, users, cluster.record, 1
        self.wary_until = 0  # For a window after an outage of a majority, nothing is confirmed early.

    @contextlib.contextmanager
    def fault(self, name, who, *args):
        """Applies a fault to a node or a list of them, and notes when."""
        nodes, number = who if isinstance(who, list) else [who], next(self.c.serial)
        self.record.event('fault', number=number, name=name, who=[n.name for n in nodes], leader=self.users.leader().name, detail=' '.join(map(str, args)))
        try:
            with contextlib.contextmanager(getattr(self, name))(who, *args):
                yield
        finally:
            self.record.event('over', number=number)

    def hold(self, name, who, seconds, *args):
        with self.fault(name, who, *args):
            time.sleep(seconds)

    def meanwhile(self, step):
        """Repeats a step for as long as the fault lasts."""
        def loop():
            while not over.is_set():
                step()
        over = threading.Event()
        thread = spawn(loop)
        yield
        over.set()
        thread.join()

    # Processes

    def kill(self, node, how=signal.SIGKILL):
        node.stop(how)
        yield
        node.start()

    def restart(self, node): yield from self.kill(node, signal.SIGTERM)

    def pause(self, node):
        node.tell(signal.SIGSTOP)
        yield
        node.tell(signal.SIGCONT)

    def power(self, who, emptied=()):
        nodes = who if isinstance(who, list) else [who]
        for step in (lambda n: n.tell(signal.SIGSTOP), lambda n: n.disk.cut_power(), lambda n: n.stop(), lambda n: n.disk.remount()):
            for node in nodes:
                step(node)
        for node in emptied:
            shutil.rmtree(node.data)
        yield
        for node in nodes:
            node.start()

    # Disks

    def keep_copy(self, node):
        self.record.event('copied', node=node.name, height=self.users.views.get(node.name, {}).get('height', self.users.height))
        node.tell(signal.SIGSTOP)
        sh(f'rm -rf ram/{node.name}.old; cp -a {node.data} ram/{node.name}.old || mkdir -p ram/{node.name}.old')
        node.tell(signal.SIGCONT)

    def stopped(self, node, command):
        node.stop()
        sh(command)
        yield
        node.start()

    def wipe(self, node): yield from self.stopped(node, f'rm -rf {node.data}')
    def roll_back(self, node): yield from self.stopped(node, f'rm -rf {node.data}; cp -a ram/{node.name}.old {node.data}')

    def restore(self, node):
        """From a backup of the copy that was last kept. If that is refused, from the copy itself, less what a backup
        leaves out. Either way the replica starts on old blocks, where an empty directory would make the fault a mere wipe."""
        node.stop()
        sh(f'rm -rf ram/{node.name}.backup; mkdir ram/{node.name}.backup')
        source = 'backup' if self.back_up(f'ram/{node.name}.old', f'ram/{node.name}.backup') else 'old'
        self.record.event('restored', node=node.name, source=source)
        strip = f'; rm -rf {node.data}/log* {node.data}/archive/index' * (source == 'old')
        yield from self.stopped(node, f'set -e; rm -rf {node.data}; cp -a ram/{node.name}.{source} {node.data}{strip}')

    def back_up(self, data, to, killed_after=None):
        p = subprocess.Popen(['nice', 'bin/kestrel', 'backup', '--genesis=cluster/genesis', data, to], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            p.wait(killed_after or 60)
        p.kill()
        said = p.communicate()[0].strip()[-300:]
        self.record.event('backup', of=data, code=p.returncode, killed=bool(killed_after) and p.returncode == -signal.SIGKILL, said=said)
        return p.returncode == 0

    def damage(self, node, seed):
        rng, kinds = random.Random(seed), {}
        for path in sorted(glob.glob(node.data + '/**', recursive=True)):
            if os.path.isfile(path) and '.damaged' not in path:
                kinds.setdefault(os.path.dirname(path), []).append(path)
        for kind in rng.sample(sorted(kinds), min(len(kinds), rng.randint(1, 3))):
            path, how = rng.choice(kinds[kind]), rng.choice(['flip', 'flip', 'zero', 'cut', 'delete'])
            with contextlib.suppress(FileNotFoundError), open(path, 'r+b') as f:
                content = f.read().rstrip(b'\0') or b'\0'
                at = f.seek(rng.randrange(len(content)))
                {'flip': lambda: f.write(bytes([content[at] ^ 1 << rng.randrange(8)])), 'zero': lambda: f.write(bytes(min(4096, len(content) - at))),
                 'cut': f.truncate, 'delete': lambda: os.remove(path)}[how]()
                self.record.event('damage', file=os.path.relpath(path, 'ram'), how=how, at=at)

    def corrupt(self, node, seed):
        node.stop()
        self.damage(node, seed)
        yield
        node.start()

    def rot(self, node, seed):
        """Damage while it runs. The restart makes it find a damaged log now, and not when two other disks are spoilt."""
        self.damage(node, seed)
        yield
        node.stop()
        node.start()

    def fill_disk(self, node):
        sh(f'cd {node.disk.path}; fallocate -l 3G filler; cat /dev/zero > filler2; true')
        yield
        sh(f'rm {node.disk.path}/filler*')

    def hang_writes(self, node):
        node.disk.freeze()
        yield
        node.disk.thaw()

    def hang_reads(self, node):
        node.disk.hang_reads()
        yield
        node.disk.watch_reads()

    def slow_disk(self, node):
        def once():
            node.disk.freeze()
            time.sleep(1.2)
            node.disk.thaw()
            time.sleep(0.01)
        yield from self.meanwhile(once)

    def rekey(self, node):
        """Replaces a replica's key, while the old key runs on at another address, with the old disk."""
        ghost, self.generation = self.c.ghost, self.generation + 1
        node.stop()
        sh(f'''set -e; rm -rf {ghost.dir} {ghost.data}; cp -a {node.dir} {ghost.dir}; mv {node.data} {ghost.data}; cd {node.dir}/credentials; rm replica.key
            ../../../bin/kestrel certify $(../../../bin/kestrel key new replica.key) --replica {node.number} --generation {self.generation} --authority-key ../../authority.key > certificate.json''')
        ghost.settings = node.settings | dict(peer_listen=f'{ghost.host}:7501', seat_listen=f'{ghost.host}:7701')
        ghost.start()
        yield
        node.start()

    # Links

    def others(self, node): return [n for n in self.c.nodes if n is not node]

    def drop(self, pairs, which=''):
        with self.c.dropped(pairs, which):
            yield

    def cut_off(self, who):
        nodes = who if isinstance(who, list) else [who]
        yield from self.drop(both_ways(nodes, [n for n in self.c.nodes if n not in nodes]))

    def mute(self, node, to=None): yield from self.drop([(node, n) for n in to or self.others(node)])
    def deaf(self, node, to=None): yield from self.drop([(n, node) for n in to or self.others(node)])
    def cut_from(self, node, to): yield from self.drop(both_ways([node], to))

    def lossy(self, node, to, percent): yield from self.drop(both_ways([node], to), f'numgen random mod 100 < {percent}')
    def small_only(self, node, to, size): yield from self.drop([(node, n) for n in to], f'meta length > {size}')

    def takes_no_calls(self, node, port=None): yield from self.drop([(n, node) for n in self.others(node)], NEW_CALL + f' tcp dport {port}' * bool(port))
    def makes_no_calls(self, node): yield from self.drop([(node, n) for n in self.others(node)], NEW_CALL)

    def heartbeats_only(self, node):
        """Of all that it dials to each peer, only the connection that has sent the most packets goes on."""
        listing = sh(f'nsenter --net=ram/{node.name}.net ss -tniOH state established dport = :7501')
        found = re.findall(r':(\d+) +([\d.]+):7501 .*data_segs_out:(\d+)', listing)
        busiest = {host: port for port, host, _ in sorted(found, key=lambda f: int(f[2]))}
        yield from self.drop([(node, n) for n in self.c.replicas], f'tcp dport 7501 tcp sport != {{ {", ".join(busiest.values())} }}')

    def flap(self, node, to, down, up):
        def once():
            with self.c.dropped(both_ways([node], to)):
                time.sleep(down)
            time.sleep(up)
        yield from self.meanwhile(once)

    def slow_link(self, node, to, ms, kbit, ramp=0):
        with self.c.slowed(both_ways([node], to), ms, kbit, ramp):
            yield

    # Volleys: a few faults at once, on the replicas and beside them

    def volley(self, rng):
        replicas, leader = self.c.replicas, self.users.leader()
        victims = rng.sample(replicas, 5)
        if rng.random() < 0.6:
            victims.sort(key=lambda n: n is not leader)
        plan, spoilt = [], 0
        if rng.random() < 0.15:
            spoilt = rng.randint(0, 2)
            plan, victims = [('power', replicas, victims[:spoilt])], []
        for node in victims[:rng.choice([1, 2, 2, 3, 3, 4])]:
            name = rng.choice(['kill', 'restart', 'pause', 'power', 'fill_disk', 'hang_writes', 'hang_reads', 'slow_disk']
                              + ['wipe', 'wipe', 'roll_back', 'roll_back', 'restore', 'corrupt', 'rot', 'rekey'] * (spoilt < 2))
            name = 'wipe' if name == 'rekey' and any(p[0] == name for p in plan) else name
            spoilt += name in ('wipe', 'roll_back', 'restore', 'corrupt', 'rot', 'rekey')
            plan.append((name, node, rng.getrandbits(32)) if name in ('corrupt', 'rot') else (name, node))
        for _ in range(rng.choice([0, 1, 1, 2])):
            node = rng.choice(replicas + [leader] * 3)
            peers = rng.sample([n for n in replicas if n is not node], 4)
            some = peers[:rng.randint(1, 4)]
            plan.append(rng.choice([('cut_off', node), ('cut_off', [node, peers[0]]), ('mute', node, some), ('deaf', node, some), ('cut_from', node, some),
                                    ('cut_from', node, some), ('lossy', node, peers, 30), ('small_only', node, some, 1200), ('flap', node, peers, 1, 0.5),
                                    ('slow_link', node, peers, rng.choice([30, 150, 600]), rng.choice([500, 100_000]))]))
        node = rng.choice(self.beside)
        name = rng.choice(['kill', 'restart', 'pause', 'power', 'wipe', 'roll_back', 'corrupt', 'fill_disk', 'hang_writes', 'hang_reads', 'cut_off', 'cut_from'])
        plan.append((name, node) + {'corrupt': (rng.getrandbits(32),), 'cut_from': (rng.sample(replicas, 4),)}.get(name, ()))

        def play(delay, seconds, name, who, *args):
            time.sleep(delay)
            self.hold(name, who, seconds, *args)
        for thread in [spawn(play, rng.uniform(0, 3), rng.choice([0.1, 0.1, 1, 1, 2, 3, 5, 6, 10]), *p) for p in plan]:
            thread.join()
        self.mend()
        self.keep_copy(rng.choice(replicas + self.beside))

    def mend(self):
        """Waits until the runbook would allow the next fault. The judge sees how long that took."""
        began, floors, logs = self.record.now(), {}, {n.name: n.follow_log() for n in self.c.replicas}
        def sound():
            if succeeds('safe-to-stop', 1) and succeeds('safe-to-stop', 2):
                return True
            floors.update(floors or self.floors())  # What is pruned once all five serve again could have been fetched first.
            for node in self.c.replicas if floors else []:
                self.give_up_lost_blocks(node, logs[node.name](), floors)
            return False
        safe = until(sound, 90)
        if any(losses.outages(losses.since_last_mended(self.record.events[:]))):
            self.wary_until = self.users.height + WINDOW
        self.record.event('mended', ok=safe, took=round(self.record.now() - began, 1))
        if self.c.ghost.wanted:
            known = until(lambda: succeeds('generations'), 20)
            gone = until(lambda: self.c.ghost.process.poll() is not None, 20)
            self.record.event('old_key', known=known, stopped=gone and 'key has been replaced' in self.c.ghost.last_words())
            self.c.ghost.stop()
        if not safe:
            raise RuntimeError('the replicas did not mend, so no more faults are allowed')

    def view_of(self, node):
        """What a replica says of itself. The first call after its restart meets a dead connection, so it is asked again."""
        view = until(lambda: 'error' not in (said := self.users.call(node, 'Ledger/Replica')) and said, 5)
        if not view:
            raise RuntimeError(f'{node} does not answer, though it was mended')
        return view

    def vouch_for_the_past(self, patience):
        """The runbook's step for a watcher that has had to take pruned epochs on trust. The judge sees whether any node had an alarm."""
        watcher = self.c.watchers[0]
        def settled(): return (s := self.users.call(watcher, 'Watcher/Status')).get('ready') and not s['checking'] and s
        status = self.c.pruning and until(settled, patience)
        if status and status['trusted_epoch'] > watcher.settings.get('trust_up_to', 0):
            self.record.event('vouched', node=watcher.name, epoch=status['trusted_epoch'], doubt=status['doubt'])
            watcher.settings['trust_up_to'] = status['trusted_epoch']
            self.hold('restart', watcher, 0)
        for provider in self.c.providers * bool(self.c.pruning and self.c.guest):  # Under a raw guest, a wiped one cannot tell whether it lost money in pruned epochs.
            why = self.users.call(provider, 'Provider/Book').get('why', '')
            if asked := re.search(r'may have lost money in one.* accept_losses_up_to = (\d+)', why):
                provider.settings['accept_losses_up_to'] = int(asked[1])
                self.hold('restart', provider, 0)

    def floors(self):
        """The floor that each replica states, if all five serve."""
        views = {n.name: self.users.call(n, 'Ledger/Replica') for n in self.c.replicas}
        return {name: v['disk']['floor'] for name, v in views.items()} if all(v.get('serving') for v in views.values()) else {}

    def give_up_lost_blocks(self, node, log, floors):
        """The runbook's "Giving up a block", for a block whose every copy these faults have destroyed."""
        block = max(map(int, losses.UNSUPPLIED.findall(log)), default=0)
        if block < node.settings.get('keep_from', 1) or not losses.may_give_up(self.record.events[:], floors, node.name, block):
            return
        advice = json.loads(sh(f'bin/kestrel safe-to-stop {node.number} --json; true'))
        if advice['others'] and all(other['sound'] or re.fullmatch(r'still lacks \S+ blocks?', other['why']) for other in advice['others']):
            self.record.event('given_up', node=node.name, block=block, floors=floors)
            node.settings['keep_from'] = block + 1
            self.hold('restart', node, 0)

    # Games

    def play(self, theme, rng, control=False):
        """Sets liars on the next game, and plays a theme until its epoch is paid and recorded."""
        u, self.rng, self.validator = self.users, rng, self.c.validators[0]
        epoch = self.epoch = u.status['confirmed_epoch'] + 1
        lies, tactics = rng.choice([1, 12, 40]), rng.sample(['self_play', 'borrow_time', 'walk_away', 'double_bond', 'forged_payout', 'prove'], 2)
        kind, start, timing, volleys = THEMES[theme]
        self.beside = self.c.providers if kind == 'P54' else self.c.executors
        flags = dict(epoch=epoch, members=LIARS - 2, claims=lies, lies=max(1, lies * 3 // 4), start=start, timing=timing, tactics=','.join(tactics + ['illegal']), cores=1,
                     lie_at='withdrawal,uniform,last,pow2,nested', lie_kind='steal,omit,redirect,history_only,outbox_only,wrong_length,wrong_input,garbage')
        flags |= dict(claims=1, lies=1, lie_at='withdrawal', lie_kind='steal', tactics='illegal') if control else {}
        self.record.event('theme', name=theme, epoch=epoch, kind=kind, volleys=volleys, lies=flags['claims'])
        self.set_on(flags)

        def fire(rng):
            while not self.reached(WINDOW * 3 // 4):
                self.volley(rng)
        thread = spawn(fire, random.Random(rng.random())) if volleys else None
        with contextlib.contextmanager(getattr(self, 'theme_' + theme))():
            done = until(lambda: u.status['confirmed_epoch' if control else 'recorded_epoch'] >= epoch and not u.status['unpaid_epochs'], 240)
        if thread:
            thread.join()
        if not until(lambda: self.liars.poll() is not None, 5):
            self.liars.send_signal(signal.SIGINT)
            until(lambda: self.liars.poll() is not None, 3) or self.liars.kill()
        self.record.event('played', epoch=epoch, done=done, liars=''.join(self.liars.communicate()[0].split()))
        u.ask('Ledger/Epoch', {'number': epoch})
        if not control:
            self.keep_copy(self.validator)

    def set_on(self, flags):
        with open('logs/attack.log', 'a') as log:
            self.liars = subprocess.Popen(['bin/kestrel', 'attack', '--genesis=cluster/genesis', f'--seed={self.c.seed}', '--record=lab', '--json']
                                          + [f'--{k.replace("_", "-")}={v}' for k, v in flags.items()], stdout=subprocess.PIPE, stderr=log, text=True)

    def reached(self, ticks):
        """Whether the game has run for so many ticks, or is over."""
        game = self.users.game
        return self.users.status['confirmed_epoch'] >= self.epoch or game.get('epoch') == self.epoch and game['ticks'] >= ticks

    def strike(self, name, *args, ticks=None):
        """Takes the validator away for a part of its absence budget, and has the liars move just then."""
        ticks = ticks or self.rng.randint(1, WINDOW // 2)
        until(lambda: self.reached(ticks), 150)
        with self.fault(name, self.validator, *args):
            self.liars.send_signal(signal.SIGHUP)
            time.sleep(self.rng.uniform(2, 10))

    def towards_leader(self, name, *args):
        """Spoils the validator's path to whichever replica leads, for the whole game. One leader is killed on the way."""
        def follow():
            while going:
                leader = self.users.leader()
                with self.fault(name, self.validator, [leader], *args):
                    until(lambda: not going or self.users.leader() is not leader, 300)
        going = True
        thread = spawn(follow)
        until(lambda: self.reached(WINDOW // 3), 150)
        self.hold('kill', self.users.leader(), 3)
        yield
        going = False
        thread.join()

    def throughout(self, name, who, *args):
        with self.fault(name, who, *args):
            yield

    def as_long_as_promised(self, name, who, *args):
        """Until the game is over, or overdue by the clock."""
        with self.fault(name, who, *args):
            until(lambda: self.reached(10 * WINDOW), (WINDOW + allowed_delay(self.users.status)) * self.block)

    @property
    def block(self): return self.users.status['constants']['block_time_ns'] / 1e9

    def theme_calm(self): yield
    def theme_black_hole(self): yield from self.towards_leader(self.rng.choice(['cut_from', 'mute', 'deaf']))
    def theme_poor_path(self): yield from self.towards_leader(*self.rng.choice([('small_only', 400), ('small_only', 1200), ('lossy', 15), ('lossy', 40), ('flap', 0.8, 0.3), ('flap', 2, 1)]))
    def theme_slow_path(self): yield from self.towards_leader('slow_link', *self.rng.choice([(80, 100_000), (200, 100_000), (1000, 100_000), (5, 64)]))
    def theme_killed(self): yield self.strike(self.rng.choice(['kill', 'restart', 'power', 'roll_back']))
    def theme_wiped(self): yield self.strike(*self.rng.choice([('wipe',), ('wipe',), ('corrupt', self.epoch)]))
    def theme_away(self): yield self.strike(self.rng.choice(['pause', 'cut_off', 'mute', 'deaf']))

    def theme_one_follower(self):
        follower = self.rng.choice([n for n in self.c.replicas if n is not self.users.leader()])
        yield from self.throughout(self.rng.choice(['cut_from', 'mute', 'deaf']), self.validator, [n for n in self.c.replicas if n is not follower])

    def bad_disk(self, name):
        """For the whole game. The validator starts on it, and so may the watcher."""
        watcher, restarted = self.c.watchers[0], [self.validator] + self.c.watchers * self.rng.randint(0, 1)
        for node in restarted:
            node.stop()
        with self.fault(name, self.validator), self.fault(name, watcher):
            for node in restarted:
                node.start()
            yield
            time.sleep(3)

    def theme_writes_hang(self): yield from self.bad_disk(self.rng.choice(['hang_writes', 'hang_writes', 'fill_disk']))
    def theme_reads_hang(self): yield from self.bad_disk('hang_reads')

    def theme_twins(self):
        twin = self.c.validators[1]
        twin.start()
        until(lambda: self.users.views.get(twin.name, {}).get('ready'), 20)
        victim = self.rng.choice(self.c.validators)
        while not self.reached(WINDOW * 3 // 4):
            self.hold(*self.rng.choice([('pause', victim, 4), ('cut_off', victim, 4), ('mute', victim, 2), ('kill', victim, 1), ('slow_link', victim, 12, self.c.replicas, 250, 100_000)]))
            time.sleep(self.rng.choice([0.3, 2]))
        yield
        twin.stop(signal.SIGTERM)

    def theme_crowd(self):
        """Full blocks, in which the playing key is replaced. The twin has the old one."""
        twin, u = self.c.validators[1], self.users
        twin.start()
        with self.fault('crowd', []):
            until(lambda: self.reached(WINDOW // 4), 150)
            said = sh('bin/kestrel playing-key --key cluster/owner1.key --max-tip 0 --print $(bin/kestrel key new next.key)')
            if not u.ask('Ledger/Submit', json.loads(said), id='', rekey=True)['receipts'][0]['height']:
                raise RuntimeError('the new playing key was refused')
            with self.fault('kill', self.validator):
                sh(f'cp next.key {self.validator.dir}/validator.key')
            time.sleep(4)
            self.record.event('playing_key', old_is_ready=u.call(twin, 'Watcher/Status').get('ready', False))
            twin.stop(signal.SIGTERM)
            sh(f'mv next.key {twin.dir}/validator.key')
            yield

    def crowd(self, _):
        with self.users.crowding():
            yield

    def theme_late(self):
        """The liars sleep from mid-game until the epoch is decided, and wake with moves that are late."""
        until(lambda: self.reached(WINDOW // 3), 150)
        self.liars.send_signal(signal.SIGSTOP)
        until(lambda: self.reached(10 * WINDOW), 150)
        self.liars.send_signal(signal.SIGCONT)
        yield

    def theme_last_block(self): yield self.strike('pause', ticks=WINDOW - 4)

    def theme_slow_leader(self):
        """The leader's links to its peers grow slow by degrees, so that no heartbeat is ever missed."""
        until(lambda: self.reached(0), 150)
        delay = max(0.5, self.block * 0.4)
        yield self.as_long_as_promised('slow_link', self.users.leader(), self.c.replicas, delay * 1000, 100_000, delay * 8)

    def theme_poor_leader(self):
        until(lambda: self.reached(0), 150)
        leader = self.users.leader()
        peers = self.rng.sample([n for n in self.c.replicas if n is not leader], 4)
        name, *args = self.rng.choice([('small_only', peers, 3000), ('small_only', peers[:3], 1200), ('lossy', peers, 15), ('lossy', peers, 30), ('flap', peers, 0.6, 0.1),
                                       ('cut_from', peers[:2]), ('cut_from', peers[:3]), ('deaf', peers[:3])])
        yield self.as_long_as_promised(name, leader, *args)
        self.mend()

    def theme_slow_refill(self):
        """A replica, perhaps the leader, is wiped and must fetch everything over a thin and long link."""
        node = self.rng.choice(self.c.replicas)
        with self.fault('slow_link', node, self.c.replicas, *self.rng.choice([(100, 2000), (250, 2000), (20, 1000)])):
            self.hold('wipe', node, 1)
            began = self.record.now()
            yield
            passed = until(lambda: self.users.views[node.name].get('gate_open'), began + 100 - self.record.now())
            self.record.event('refilled', node=node.name, passed=bool(passed), view=self.users.views[node.name].get('why'))
        self.mend()

    def theme_two_bad(self):
        """The leader and a follower are bad for the whole game, and the validator must recover from the other three."""
        leader = self.users.leader()
        follower, *rest = self.rng.sample([n for n in self.c.replicas if n is not leader], 4)
        with contextlib.ExitStack() as stack:
            for node in leader, follower:
                name = self.rng.choice(['hang_reads', 'hang_reads', 'hang_writes', 'slow_disk', 'pause', 'cut_from', 'mute', 'deaf'])
                stack.enter_context(self.fault(name, node, *[rest[:self.rng.randint(1, 3)]] * (name in ('cut_from', 'mute', 'deaf'))))
            self.strike('wipe')
            yield
        self.mend()

    def theme_three_lost(self):
        """Beyond the promise: the gates must stay shut, until one of the three disks is put back."""
        until(lambda: self.reached(5), 150)
        lost = self.rng.sample(self.c.replicas, 3)
        with self.fault('lose_three', self.c.replicas, lost):
            self.record.event('gates_must_be_shut')
            time.sleep(8)
            self.record.event('gates_may_open')
        self.mend()
        yield

    def lose_three(self, replicas, lost):
        for node in replicas:
            node.stop()
        sh(f'mv {lost[0].data} {lost[0].data}.kept; rm -r {lost[1].data} {lost[2].data}')
        for node in replicas:
            node.start()
        yield
        lost[0].stop()
        sh(f'rm -rf {lost[0].data}; mv {lost[0].data}.kept {lost[0].data}')
        lost[0].start()

    def theme_flood(self): yield from self.throughout('flood', [], ','.join(self.rng.sample(['garbage', 'withhold', 'slow', 'handshakes', 'uploads', 'hoard', 'leech'], 3)))

    def flood(self, _, how):
        with open('logs/flood.log', 'a') as log:
            p = subprocess.Popen(['nice', 'bin/kestrel', 'flood', '--genesis=cluster/genesis', f'--seed={self.c.seed}', '--port=seats', f'--how={how}',
                                  f'--lying={LIARS - 2}', '--for=90s', '--record=lab'], stdout=log, stderr=log)
        yield
        p.send_signal(signal.SIGINT)
        until(lambda: p.poll() is not None, 5) or p.kill()

    # Faults that only half work, strangers, backups and logs

    def theme_deaf_leader(self):
        """The leader loses the validator's packets, and takes no new call from its peers, so no follower can relay."""
        leader = self.users.leader()
        with self.fault('cut_from', self.validator, [leader]):
            yield from self.throughout('takes_no_calls', leader, 7501)
        self.mend()

    def theme_closed_leader(self):
        """The leader keeps its connections, but takes no new one from any node. The validator crashes once."""
        with self.fault('takes_no_calls', self.users.leader()):
            self.hold('kill', self.validator, 0.1)
            yield
        self.mend()

    def theme_unreached(self):
        """The validator reaches only two followers, and the leader takes no new call from just those. The watcher is dead until the epoch is recorded."""
        leader, watcher = self.users.leader(), self.c.watchers[0]
        reached = self.rng.sample([n for n in self.c.replicas if n is not leader], 2)
        with self.fault('cut_from', self.validator, [n for n in self.c.replicas if n not in reached]), self.fault('refuses', leader, reached), self.fault('kill', watcher):
            yield
        self.ask_what_it_missed(watcher)
        self.mend()

    def refuses(self, node, callers): yield from self.drop([(n, node) for n in callers], NEW_CALL + ' tcp dport 7501')

    def ask_what_it_missed(self, watcher):
        """The answers are in the record, where the judge compares them with its own."""
        missed = [o for o in self.users.saved if o.found.get('message', {}).get('epoch') == self.epoch]
        def answered(): return all('error' not in self.users.call(watcher, 'Watcher/Verdict', o.found['message'], id=o.id) for o in missed[::10])
        self.record.event('missed', epoch=self.epoch, asked=len(missed[::10]), answered=until(answered, 30))

    def theme_slow_relay(self):
        """The leader loses the validator's packets, and what followers send it on new connections crawls. The watcher has no power until the epoch is recorded."""
        leader, watcher = self.users.leader(), self.c.watchers[0]
        with self.fault('slow_calls', leader, *self.rng.choice([(300, 100_000), (20, 600)])), self.fault('cut_from', self.validator, [leader]), self.fault('power', watcher):
            self.hold('kill', self.validator, 0.1)  # Otherwise it could keep a relay from before, which is not slowed.
            yield
        self.ask_what_it_missed(watcher)
        self.mend()

    def slow_calls(self, node, ms, kbit):
        """New calls come from the highest ports, which tells relays from Raft's old streams."""
        def ports(these):
            for n in peers:
                sh(f'nsenter --net=ram/{n.name}.net sysctl -w net.ipv4.ip_local_port_range="{these}"')
        peers = [n for n in self.c.replicas if n is not node]
        with self.c.slowed([(n, node) for n in peers], ms, kbit, 0, 'ipproto 6 sport 61440-65534 dport 7501'):
            ports('61440 65534')
            yield
            ports('32768 60999')

    def theme_dumb_leader(self):
        """The leader's followers restart one by one, and it can then dial none of them."""
        leader = self.users.leader()
        for node in self.c.replicas:
            if node is not leader:
                self.hold('restart', node, 0.1)
                self.mend()
        yield from self.throughout('makes_no_calls', self.users.leader())
        self.mend()

    def theme_heartbeats_only(self):
        until(lambda: self.reached(0), 150)
        leader = self.users.leader()
        yield self.as_long_as_promised(*self.rng.choice([('heartbeats_only', leader)] * 2 + [('small_only', leader, [n for n in self.c.replicas if n is not leader], 400)]))
        self.mend()

    def stranger(self, _, how, *args):
        nice = ['nice'] * (how != 'jam')  # A jam that waits for a core is none.
        p = subprocess.Popen([*nice, sys.executable, f'{HERE}/stranger.py', how, str(self.rng.getrandbits(32)), *map(str, args)], stdout=subprocess.PIPE, text=True)
        yield
        lasted = p.poll() is None
        p.kill()
        self.record.event('stranger', how=how, lasted=lasted, done=json.loads((p.communicate()[0].splitlines() or ['{}'])[-1]))

    def flood_of(self, port):
        """The leader is killed in the middle, so that peers and users must connect through the flood."""
        with self.fault('stranger', [], 'flood', port, *(n.host for n in self.c.replicas)):
            until(lambda: self.reached(WINDOW // 3), 150)
            self.hold('kill', self.users.leader(), 1)
            self.mend()
            yield

    def theme_peer_flood(self): yield from self.flood_of(7501)
    def theme_public_flood(self): yield from self.flood_of(7401)

    def theme_forged(self):
        """Someone reads the validator's link, and holds its paths to the leader and a follower. The validator crashes twice."""
        leader = self.users.leader()
        follower = self.rng.choice([n for n in self.c.replicas if n is not leader])
        with self.fault('stranger', [], 'forge', f'n{self.validator.number}', self.validator.host, leader.host, follower.host):
            time.sleep(1)
            self.hold('kill', self.validator, 0.1)
            until(lambda: self.reached(WINDOW // 4), 150)
            self.hold('kill', self.validator, 0.1)
            yield

    def theme_backup(self):
        """Backups run all through the game and its record, and half are killed. Then every disk is lost, and the chain goes on from the backup."""
        def once():
            self.back_up(node.data, to, rng.choice([None, rng.uniform(0.02, 0.5)]))
            time.sleep(rng.random() * 2)
        rng, to = random.Random(self.rng.random()), f'ram/backup{self.epoch}'
        node = rng.choice([n for n in self.c.replicas if n not in self.c.pruning] or self.c.replicas)
        yield from self.meanwhile(once)
        with self.fault('lose_all', self.c.replicas, self.c.replicas, node, to):
            pass
        self.mend()

    def lose_all(self, replicas, _, heir, backup):
        def stay_shut(*commands):
            self.record.event('gates_must_be_shut')
            tries = [spawn(lambda c: self.record.event('refused', what=' '.join(c), done=succeeds(*c, '--timeout=3s')), c) for c in commands]
            time.sleep(5)
            for thread in tries:
                thread.join()
            self.record.event('gates_may_open')
        for thread in [spawn(n.stop, signal.SIGTERM) for n in replicas]:
            thread.join()
        for node in replicas:  # Each adds its last blocks, so that nothing that was acknowledged is lost, and the judge's model holds.
            self.back_up(node.data, backup)
            shutil.rmtree(node.data)
        for node in replicas:
            node.start()
        stay_shut(['found', '--authority-key=cluster/authority.key'])
        heir.stop()
        sh(f'rm -rf {heir.data}; cp -a {backup} {heir.data}')
        heir.start()
        stay_shut(['recover', '--authority-key=cluster/authority.key'], ['recover', '--yes', '--authority-key=stranger.key'])
        if not until(lambda: 'run kestrel recover' in self.users.views[heir.name].get('why', ''), 20):
            raise RuntimeError('the gate does not ask for the authority')
        sh('bin/kestrel recover --yes --authority-key cluster/authority.key')
        yield

    def theme_hung_log(self):
        """Each node starts again with a log that takes nothing. After the game some are stopped with it, and then it is read."""
        nodes, (reader, writer) = [n for n in self.c.nodes if n.wanted], os.pipe()
        os.write(writer, b'\n' * 65536)  # That fills it.
        with self.fault('note', [], 'the logs hang'):
            for node in nodes:
                node.hung_log = writer
                self.hold('restart', node, 0.1)
                if node.kind == 'replica':
                    self.mend()
            yield
            for node in nodes:
                node.hung_log = None
            for node in [self.users.leader(), self.validator, self.c.watchers[0]]:
                self.hold('restart', node, 0.1)
        with open('logs/replicas-and-others.log', 'a') as log:
            subprocess.Popen(['cat'], stdin=reader, stdout=log)
        os.close(reader)
        os.close(writer)
        self.mend()

    def note(self, *_): yield

    def theme_page(self):
        """Someone pays through the wallet's page, while leaders are paused and killed."""
        going = True
        thread = spawn(pay_by_page, self.users, lambda: going)
        while not self.reached(WINDOW * 3 // 4):
            time.sleep(8)
            self.hold(self.rng.choice(['pause', 'kill']), self.users.leader(), 3)
            self.mend()
        yield
        going = False
        thread.join(90)

    # Followers that are far or slow, paths that swallow answers, and what happens while someone is away

    def only_through(self, reached): return self.fault('cut_from', self.validator, [n for n in self.c.replicas if n not in reached])

    def theme_far_followers(self):
        """The validator reaches only three followers, which are far from the leader. A provider's disk is bad throughout."""
        leader, provider = self.users.leader(), self.c.providers[0]
        far = self.rng.sample([n for n in self.c.replicas if n is not leader], 3)
        with self.fault('slow_link', leader, far, self.rng.choice([40, 80, 100]), 100_000), self.only_through(far):
            yield from self.throughout(self.rng.choice(['hang_writes', 'hang_reads', 'fill_disk']), provider)
        self.mend()

    def theme_slow_follower(self):
        """The validator plays through a follower that then runs only in fits. From then on it also reaches a sound one, which it must find."""
        slow, sound = self.rng.sample([n for n in self.c.replicas if n is not self.users.leader()], 2)
        with self.only_through([slow, sound]):
            with self.fault('cut_from', self.validator, [sound]):
                self.hold('kill', self.validator, 0.1)
                until(lambda: self.reached(3), 150)
            yield from self.throughout('stutter', slow, *self.rng.choice([(0.25, 0.05), (0.45, 0.1), (0.9, 0.3)]))
        self.mend()

    def stutter(self, node, stopped, running):
        def once():
            node.tell(signal.SIGSTOP)
            time.sleep(stopped)
            node.tell(signal.SIGCONT)
            time.sleep(running)
        yield from self.meanwhile(once)

    def theme_stale_followers(self):
        """The validator reaches only two followers, and the leader's link loses the packets of all three. Those two fall behind the users' orders, and are then restarted."""
        leader = self.users.leader()
        stale = self.rng.sample([n for n in self.c.replicas if n is not leader], 2)
        with self.only_through(stale), self.fault('cut_from', stale[0], [leader]), self.fault('cut_from', stale[1], [leader]):
            time.sleep(3)
            for node in stale:
                self.hold(self.rng.choice(['kill', 'restart']), node, 0.1)
            yield
        self.mend()

    def through_a_restarted_follower(self, cuts):
        """The validator reaches only one follower, which is restarted behind the cuts. It must learn anew who leads, and relay from behind its gate.
        `cuts` is given that follower, the leader and the other three, and returns the faults."""
        leader = self.users.leader()
        follower, *rest = self.rng.sample([n for n in self.c.replicas if n is not leader], 4)
        with self.only_through([follower]), contextlib.ExitStack() as stack:
            for cut in cuts(follower, leader, rest):
                stack.enter_context(self.fault(*cut))
            self.hold(self.rng.choice(['kill', 'restart']), follower, 0.1)
            yield
        self.mend()

    def theme_lone_follower(self):
        """That follower reaches only the leader (bug 472)."""
        yield from self.through_a_restarted_follower(lambda follower, leader, rest: [('cut_from', follower, rest)])

    def theme_uncalled_follower(self):
        """It can call its peers, but takes no call from them (bug 477)."""
        yield from self.through_a_restarted_follower(lambda follower, leader, rest: [('takes_no_calls', follower, 7501)])

    def theme_second_hand(self):
        """It reaches only a second follower, whose only other peer is the leader (bug 477)."""
        yield from self.through_a_restarted_follower(lambda follower, leader, rest: [('cut_from', follower, [leader] + rest[1:]), ('cut_from', rest[0], rest[1:])])

    def theme_swallowed(self):
        """Four paths pass handshakes, backings and heads, but no answer. The fifth leads to a follower, and is broken for one block, four times."""
        sound = self.rng.choice([n for n in self.c.replicas if n is not self.users.leader()])
        with self.fault('small_only', self.validator, [n for n in self.c.replicas if n is not sound], 900):
            for ticks in 20, 40, 60, 80:
                until(lambda: self.reached(WINDOW * ticks // 100), 150)
                self.hold('small_only', self.validator, self.block, [sound], 900)
            yield

    def theme_seats_flood(self): yield from self.flood_of(7701)

    def theme_jam(self):
        """For longer than a lie may gain, up to twice what it carries is sent to the leader's link. The leader thinks that link fifty times as fast, so its counter shows nothing."""
        until(lambda: self.reached(0), 150)
        leader = self.users.leader()
        with self.fault('narrow', leader, 20_000):
            self.hold('stranger', [], 40 * self.block, 'jam', 40_000, leader.host)
        self.mend()
        yield

    def narrow(self, node, kbit):
        sh(f'tc qdisc add dev n{node.number} root tbf rate {kbit}kbit burst 3000 limit 25000')
        yield
        self.record.event('narrowed', dropped=json.loads(sh(f'tc -s -j qdisc show dev n{node.number}'))[0]['drops'])
        sh(f'tc qdisc del dev n{node.number} root')

    def theme_restore_unseen(self):
        """The ledger is restored from a backup while the watcher is dead, and a provider is paused. Both missed the epoch's record too."""
        node = self.rng.choice([n for n in self.c.replicas if n not in self.c.pruning] or self.c.replicas)
        until(lambda: self.reached(WINDOW * 3 // 4), 150)
        with self.fault(self.rng.choice(['kill', 'power']), self.c.watchers[0]), self.fault('pause', self.c.providers[0]):
            yield
            self.hold('lose_all', self.c.replicas, 0, self.c.replicas, node, f'ram/backup{self.epoch}')
            self.mend()
        self.ask_what_it_missed(self.c.watchers[0])

    def theme_halted_rekey(self):
        """Two replicas are dead, and the key of a third is replaced. The old process must stop before the ledger goes on."""
        until(lambda: self.reached(5), 150)
        replaced, *dead = self.rng.sample(self.c.replicas, 3)
        with self.fault('kill', dead[0]), self.fault('kill', dead[1]):
            self.hold('rekey', replaced, 2)
            gone = until(lambda: self.c.ghost.process.poll() is not None, 20)
            self.record.event('old_key_while_halted', stopped=gone and 'key has been replaced' in self.c.ghost.last_words())
        self.mend()
        yield

    # Parts from memory, a clock that stops, and blocks that nobody has

    def theme_only_a_bad_disk(self):
        """The validator is wiped, and reaches only one follower, whose disk hangs or is slow throughout."""
        follower = self.rng.choice([n for n in self.c.replicas if n is not self.users.leader()])
        with self.only_through([follower]), self.fault(self.rng.choice(['hang_reads', 'hang_writes', 'slow_disk']), follower):
            self.strike('wipe')
            began = self.users.height
            ready = until(lambda: self.users.call(self.validator, 'Watcher/Status').get('ready'), 60)
            self.record.event('recovered', ready=bool(ready), blocks=self.users.height - began)
            yield
        self.mend()

    def theme_no_ticks(self):
        """For 45 blocks the replicas lose each other's probes, so no block is a tick. Meanwhile the chain is founded a second time, which must change nothing."""
        until(lambda: self.reached(WINDOW // 5), 150)
        with self.fault('no_probes', []):
            sh('bin/kestrel found --authority-key cluster/authority.key')
            time.sleep(45 * self.block)
        yield

    def no_probes(self, _): yield from self.drop(both_ways(self.c.replicas, self.c.replicas), 'udp dport 7701')

    def theme_gap(self):
        """Two replicas are wiped together: those that keep everything, if they are two. The blocks that the others have pruned are then gone."""
        keepers = [n for n in self.c.replicas if n not in self.c.pruning]
        first, second = keepers if len(keepers) == 2 else self.rng.sample(self.c.replicas, 2)
        until(lambda: self.reached(5), 150)
        until(lambda: all(self.users.views[n.name].get('disk', {}).get('floor', 0) > 1 for n in self.c.pruning), 30)
        with self.fault('wipe', first):
            self.hold('wipe', second, 1)
        self.mend()
        yield

    def theme_last_copies(self):
        """Those that prune are wiped in turn, and then prune a whole file of blocks. One of the two that keep everything
        loses that file, while the other is rolled back to before some of its blocks. The chain needs three that prune."""
        first, second = (n for n in self.c.replicas if n not in self.c.pruning)
        self.keep_copy(first)
        copied = self.users.height
        yield
        until(lambda: all(self.users.views[n.name].get('disk', {}).get('floor', 0) > copied + 20 for n in self.c.pruning), 150)
        for node in self.c.pruning:
            self.hold('wipe', node, 0.1)
            self.mend()
        # An emptied replica may fetch every block before it first prunes, and holds a pruned block until its whole file goes.
        until(lambda: not any(os.path.exists('ram/' + losses.file_of(n.name, copied + 10)) for n in self.c.pruning), 600)
        with self.fault('roll_back', first):
            self.hold('lose_file', second, 1, copied + 10)
        self.mend()

    def lose_file(self, node, block):
        node.stop()
        os.remove('ram/' + losses.file_of(node.name, block))
        self.record.event('damage', file=losses.file_of(node.name, block), how='delete', at=0)
        yield
        node.start()


# For each theme: the promise that keeps a lie's timer short, when the liars start, how they move, and whether volleys hit the replicas meanwhile.
THEMES = dict(
    calm=('P7', 'soonest', 'at_once', False), late=('P7', 'after_honest', 'trickle', False), crowd=('P57', 'soonest', 'trickle', False),
    flood=('P62', 'soonest', 'trickle', False), slow_leader=('P8', 'soonest', 'trickle', False), slow_refill=('P8', 'mid_window', 'at_once', False),
    black_hole=('P55', 'soonest', 'trickle', False), slow_path=('P55', 'soonest', 'trickle', False), one_follower=('P55', 'soonest', 'at_once', False),
    poor_path=('P55', 'soonest', 'trickle', False), poor_leader=('P51', 'soonest', 'trickle', False),
    writes_hang=('P54', 'soonest', 'at_once', True), reads_hang=('P54', 'soonest', 'at_once', True), twins=('P56', 'soonest', 'trickle', True),
    killed=('P53', 'after_honest', 'on_fault', True), wiped=('P53', 'soonest', 'on_fault', True), away=('P53', 'soonest', 'on_fault', True),
    last_block=('P53', 'last_block', 'at_once', True), two_bad=('P53', 'soonest', 'on_fault', False), three_lost=('P51', 'soonest', 'trickle', False))
FIRST_THEMES = sorted(THEMES)  # Two chains share these out, and a third plays the rest.
THEMES |= dict(
    deaf_leader=('P55', 'soonest', 'trickle', False), closed_leader=('P55', 'soonest', 'trickle', False), dumb_leader=('P51', 'soonest', 'trickle', False),
    heartbeats_only=('P51', 'soonest', 'trickle', False), peer_flood=('P62', 'soonest', 'trickle', False), public_flood=('P62', 'soonest', 'trickle', False),
    forged=('P55', 'soonest', 'trickle', False), backup=('P7', 'soonest', 'at_once', False), hung_log=('P52', 'soonest', 'trickle', False),
    page=('P51', 'soonest', 'at_once', False))
LATEST_THEMES = dict(  # The short chains play these: see `run`.
    unreached=('P55', 'soonest', 'trickle', False), slow_relay=('P55', 'soonest', 'trickle', False), jam=('P8', 'soonest', 'trickle', False),
    far_followers=('P55', 'soonest', 'trickle', False), slow_follower=('P55', 'soonest', 'trickle', False), swallowed=('P55', 'soonest', 'trickle', False),
    seats_flood=('P62', 'soonest', 'trickle', False), restore_unseen=('P7', 'soonest', 'at_once', False), halted_rekey=('P51', 'soonest', 'trickle', False),
    stale_followers=('P55', 'soonest', 'trickle', False), lone_follower=('P55', 'soonest', 'trickle', False),
    uncalled_follower=('P55', 'soonest', 'trickle', False), second_hand=('P55', 'soonest', 'trickle', False),
    only_a_bad_disk=('P53', 'soonest', 'on_fault', False), no_ticks=('P51', 'soonest', 'trickle', False), gap=('P51', 'soonest', 'trickle', False),
    last_copies=('P7', 'soonest', 'at_once', False),
    rush=('P53', 'soonest', 'trickle', False), filling=('P7', 'soonest', 'trickle', False), rotten_backup=('P7', 'soonest', 'at_once', False),
    few_hosts=('P62', 'soonest', 'trickle', False), parked=('P62', 'soonest', 'trickle', False), rolling=('P51', 'soonest', 'trickle', False),
    other_version=('P51', 'soonest', 'trickle', False),  # Those seven are in upkeep.py.
    amended=('P53', 'soonest', 'trickle', False))  # That one is in spells.py.
THEMES |= LATEST_THEMES
