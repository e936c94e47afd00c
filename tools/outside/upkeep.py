"""Themes for what an operator meets over a chain's life: a rush, a busy port, a rolling restart, disks that fill, a backup that rots, another release, and defenders."""
import base64, contextlib, glob, hashlib, http.client, json, os, pathlib, re, signal, struct, subprocess, threading, time
from cluster import sh
from faults import WINDOW, until
from gateway import Gateway
from losses import FILE_BLOCKS
from sign import Key, Order, sha, u32, u64
from users import begin, spawn


def digests(directory): return {str(p): hashlib.sha256(p.read_bytes()).hexdigest() for p in pathlib.Path(directory).rglob('*') if p.is_file()}


SLOTS = struct.Struct('<QQQI32s')  # A file of blocks begins with one for each: its term, its index, where it lies, its length, and a digest.


def places_in(file):
    """Where each block of a file lies. A block that is mended is written anew at the file's end, and its slot then points there."""
    return [range(start, start + length) for _, _, start, length, _ in SLOTS.iter_unpack(file[:FILE_BLOCKS * SLOTS.size])]


def keeps_every_block(before, after):
    """Whether each block of a file reads back from a later copy as it was."""
    return all(before[a.start:a.stop] == after[b.start:b.stop] for a, b in zip(places_in(before), places_in(after), strict=True) if a)


def ballast_for(free, left, ballast, least):
    """The ballast that leaves a disk `left` bytes, though never less ballast than `least`. It has `free` bytes beside its present ballast."""
    return max(least, ballast + free - left)


class Upkeep:
    squeezes = ()  # Only the newest moves its ballast.

    def new_account(self, cents):
        key, u = Key(), self.users
        while not u.deliver(u.order(u.treasury, 'pay', key.address, cents)):
            pass
        return key

    def theme_rush(self):
        """Two rushes. All five lose their power at the first answer to the second, and two their disks. Then the validator must rebuild it all."""
        for thread in Gateway(self.users).rush(12, lambda: None):
            thread.join()
        answered = threading.Event()
        threads = Gateway(self.users).rush(4, answered.set)
        answered.wait()
        self.hold('power', self.c.replicas, 0.1, self.rng.sample(self.c.replicas, 2))
        self.mend()
        self.hold('wipe', self.validator, 0.1)
        yield
        for thread in threads:
            thread.join()

    def theme_few_hosts(self): yield from self.throughout('stranger', [], 'few', 7401, *(n.host for n in self.c.replicas))

    def theme_parked(self):
        """Forty dear calls take more steps than five epochs have. So 4,500 cheaper ones wait behind them until they expire, each with a caller of its own.
        They can take a minute to connect, so the chain needs a `move_lifetime` of about 250."""
        u, k = self.users, self.users.status['constants']
        steps, expiry = k['block_steps'], u.height + 80 + k['move_lifetime']
        def call(tip): return base64.b64encode(Order(u.chain, u.crowd[1], expiry, 'raw', b'\x07' + u32(steps) + u64(0) + u64(0)).envelope(tip)).decode()
        pathlib.Path('calls.jsonl').write_text(''.join(json.dumps({'envelope': call(0)}) + '\n' for _ in range(4500)))
        until(lambda: u.height >= expiry - k['move_lifetime'] + 2, 150)
        spawn(lambda: u.call(u.leader(), 'Ledger/SubmitBatch', {'envelopes': [call(1) for _ in range(40)]}, count=40))
        time.sleep(1)
        with self.fault('stranger', [], 'wait', self.rng.choice(self.c.replicas).host, 'calls.jsonl'):
            until(lambda: u.height > expiry + 30, 150)
        yield

    def theme_rolling(self):
        """All nodes are restarted as the runbook says, while someone pays many. Then each is asked about another chain."""
        payout, began = spawn(self.pay_many), self.record.now()
        for node in self.c.replicas:
            sh(f'bin/kestrel safe-to-stop {node.number} --wait')
            self.record.event('safe')
            self.hold('restart', node, 0)
        for node in [self.validator] + self.c.executors:
            self.hold('restart', node, 0)
            until(lambda: self.users.call(node, 'Watcher/Status').get('ready'), 30)
        self.record.event('rolled', began=began)
        self.mend()
        yield payout.join()
        for node in self.c.replicas + self.c.executors:
            with contextlib.closing(http.client.HTTPSConnection(node.host, node.port, timeout=8, context=self.record.tls)) as c:
                c.request('POST', '/kestrel.v1.' + ('Ledger/Rates' if node.kind == 'replica' else 'Watcher/Status'), '{}', {'Content-Type': 'application/json', 'Kestrel-Chain': 'ab' * 32})
                self.record.event('other_chain', node=node.name, code=json.load(c.getresponse()).get('code', ''))

    def pay_many(self):
        """`kestrel payout` is killed three times, and then runs until it has succeeded twice. Each try has a new copy of the key."""
        u, payer, to, amounts, codes = self.users, self.new_account(10**6), self.new_account(1).address, range(101, 201), []
        while not u.deliver(u.order(u.treasury, 'transfer', payer.address, 10 * sum(amounts))):
            pass
        while codes[-2:] != [0, 0] and len(codes) < 12:
            os.mkdir(box := f'payout{next(self.c.serial)}')
            payer.save(box + '/key')
            pathlib.Path(box, 'rows.csv').write_text('reference,to,amount\n' + ''.join(f'row-{a},{to},{a / 100:.2f}\n' for a in amounts))
            p = begin('payout', box + '/rows.csv', '--key', box + '/key', '--yes', '--force')
            if len(codes) < 3:
                time.sleep(0.3)
                p.kill()
            said = p.communicate()[0]
            codes.append(p.returncode)
        self.record.event('payout', to=to, before=1, total=sum(amounts), codes=codes, said=said[-300:])
        u.repeat('reading', 2, u.ask, 'Ledger/Account', {'key': to})

    def nearly_full(self, _, room):
        """Leaves each replica a hundredth of its disk less than the reserve that it states, or else just less than the part of that which is for games.
        The rest is a fortieth of the disk, which one step of the log can use up. So the room for free withdrawals is held steady.
        Games get no such help: the ballast only takes what a replica frees, and gives back no more than that."""
        def steady():
            for node in self.c.replicas if self.squeezes[-1] == room else []:
                free, size = node.disk.free(), os.path.getsize(paths[node])
                fewest[node.name] = min(fewest[node.name], free)
                node.disk.resize(paths[node], ballast_for(free, left[node], size, least[node]))
            time.sleep(0.02)
        paths, left, least, fewest = {n: f'{n.disk.path}/ballast-{room}' for n in self.c.replicas}, {}, {}, {}
        self.squeezes += room,
        time.sleep(0.1)  # for the last step of the squeeze before
        for node in self.c.replicas:
            size = node.disk.size()
            left[node] = fewest[node.name] = self.reserve(node) - (size // 40 + size // 360 if room == 'games' else size // 100)
            node.disk.resize(paths[node], ballast := node.disk.free() - left[node])
            least[node] = ballast * (room == 'games')
        yield from self.meanwhile(steady)
        self.record.event('squeezed', room=room, left={n.name: left[n] for n in left}, fewest=fewest)
        for path in paths.values():
            os.remove(path)

    def reserve(self, node):
        with contextlib.closing(http.client.HTTPSConnection(node.host, node.port, timeout=8, context=self.record.tls)) as c:
            c.request('GET', '/metrics')
            return int(float(re.search(r'^kestrel_ledger_disk_reserve_bytes (\S+)', c.getresponse().read().decode(), re.M)[1]))

    def theme_filling(self):
        """The fault names no replica, so the judge excuses no late block and no exit."""
        u, leavers = self.users, [self.new_account(1) for _ in range(3)]
        until(lambda: self.reached(WINDOW // 2), 150)
        with self.fault('nearly_full', [], 'free withdrawals'):
            time.sleep(7)
            for key in leavers:
                o = u.order(key, 'withdraw', key.address, 5, life=10)
                u.deliver(o, lambda: [u.submit(o, leaving=True)], tips=[0])
            with self.fault('nearly_full', [], 'games'):
                time.sleep(7)
                yield

    def theme_rotten_backup(self):
        """A backup grows, rots and is mended, and the chain then goes on from it alone."""
        node, to = next(n for n in self.c.replicas if n not in self.c.pruning), f'ram/rotten{self.epoch}'
        def back_up(*flags):
            done = subprocess.run(['nice', 'bin/kestrel', 'backup', '--genesis=cluster/genesis', *flags, node.data, to], capture_output=True, text=True)
            return done.stdout + done.stderr
        said, mended = [back_up()], []
        for flags in [], ['--verify']:
            time.sleep(5)
            path = pathlib.Path(min(glob.glob(to + '/archive/blocks/*.blocks')))
            sound = path.read_bytes()
            at = self.rng.randrange(len(sound) // 4, len(sound) // 2)
            at = min(place.start if at < place.start else at for place in places_in(sound) if place and at < place.stop)  # No slot points to a copy that has rotted before.
            with open(path, 'r+b') as f:
                os.pwrite(f.fileno(), bytes([sound[at] ^ 1]), at)
            said.append(back_up(*flags))
            mended.append(keeps_every_block(sound, path.read_bytes()))
        self.record.event('backups', said=said, mended=mended)
        yield
        self.hold('lose_all', self.c.replicas, 0, self.c.replicas, node, to)
        self.mend()

    def meet(self, what, node, program):
        """Starts a program on a stopped replica's data, which it should not know."""
        before = digests(node.data)
        node.start(program)
        node.wanted = False
        until(lambda: node.process.poll() is not None, 10)
        code = node.process.poll()
        node.stop()
        self.record.event('other_version', what=what, code=code, said=node.last_words(), changed=sorted({path for path, _ in before.items() ^ digests(node.data).items()}))

    def theme_other_version(self):
        """A replica finds that a later release has written its directory."""
        node = self.rng.choice(self.c.replicas)
        with self.fault('restart', node), node.lock:
            label = pathlib.Path(node.data, 'archive/label')
            sound = label.read_bytes()
            later = u32(99) + sound[4:-32]
            label.write_bytes(later + sha(b'label\0' + later))
            self.meet('99', node, 'bin/kestrel')
            label.write_bytes(sound)
        self.mend()
        yield

    def upgrade(self, nodes):
        """As the changelog says."""
        for node in nodes:
            node.stop(signal.SIGTERM)
        self.c.program = 'bin/kestrel'
        for node in self.c.replicas:
            node.settings['without'] = 'timing,uplink'
        self.record.event('upgraded')
        yield
        for node in reversed(nodes):
            node.start()

    def live_and_upgrade(self):
        """The old release pays and records one epoch, and is replaced in the game of the next."""
        u = self.users
        def person(key):
            while not u.status['recorded_epoch'] or u.game.get('ticks', 0) < 10 or u.game['epoch'] < 2:
                u.person(key)
                time.sleep(0.2)
        for thread in [spawn(person, key) for key in u.people]:
            thread.join()
        self.hold('upgrade', [n for n in self.c.nodes if n.wanted], 0)
        self.mend()
        sh('bin/kestrel found --authority-key cluster/authority.key')
        for node in self.c.replicas:
            sh(f'cp {node.dir}/credentials/certificate.json cluster/authority.key.issued/{node.name}.json')

    def theme_defended(self):
        """The council adds two seats, and names two defenders: a liar, and one who has no seat. Strangers take all the others, and then he takes his. None of those ever plays."""
        u, k = self.users, self.users.status['constants']
        *strangers, late, defender = (self.new_account(k['bond'] + 100) for _ in range(4))
        liar = next(s['key'] for s in u.ask('Ledger/Seats')['seats'] if s['key'] != u.owner.address)
        self.record.event('usurped', done=self.amend('stranger.key', 'propose', '--set=move_fee=9'))
        before, fee = u.height, k['move_fee'] + 1
        if not self.amend('cluster/authority.key', 'propose', f'--set=move_fee={fee}', f'--set=seats={k["seats"] + 2}', f'--defenders={liar},{defender.address}', '--stipend=0.01'):
            raise RuntimeError('the council could not name defenders: see logs/amend.log')
        self.record.event('announced', after=before, by=u.ask('Ledger/Status')['height'], fee=fee)
        until(lambda: 0 < u.status.get('amendments', {}).get('since', 0) <= u.status['confirmed_epoch'], 150)
        for provider in self.c.providers:
            self.approve_terms(provider)
        def sit(key):
            while not u.deliver(u.order(key, 'stake', '', k['bond'])):
                pass
        for key in strangers:
            sit(key)
        for _ in range(3):
            u.submit(Order(u.chain, late, u.height + 5, 'stake', '', k['bond']), flaw='kept_seat')
        sit(defender)
        self.sleepers, first = [key.address for key in strangers + [defender]], u.ask('Ledger/Status')['height']
        for key in self.sleepers:
            u.repeat('reading', 0.5, u.ask, 'Ledger/Account', {'key': key})
        self.for_blocks(20)
        yield self.record.event('defended', defenders=[liar, defender.address], stipend=1, sleepers=self.sleepers, first=first, last=u.height)

    def theme_lapsed(self):
        """Waits until those who took seats in `defended` have their stakes back."""
        bond = self.users.status['constants']['bond']
        until(lambda: all(self.users.ask('Ledger/Account', {'key': key})['account']['balance'] >= bond for key in self.sleepers), 240)
        yield
