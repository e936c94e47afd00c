"""Themes for what an operator meets over a chain's life: a rush, disks that fill, a backup that rots, another release, and defenders."""
import contextlib, glob, hashlib, http.client, os, pathlib, re, signal, subprocess, threading, time
from cluster import sh
from faults import WINDOW, until
from gateway import Gateway
from sign import Key, Order, sha, u32
from users import spawn


def digests(directory): return {str(p): hashlib.sha256(p.read_bytes()).hexdigest() for p in pathlib.Path(directory).rglob('*') if p.is_file()}


class Upkeep:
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

    def nearly_full(self, _, room):
        """Leaves each replica a hundredth of its disk less than the reserve that it states, or else only a forty-fifth of the disk."""
        for node in self.c.replicas:
            s = os.statvfs(node.disk.path)
            left = s.f_blocks * s.f_frsize // 45 if room == 'games' else self.reserve(node) - s.f_blocks * s.f_frsize // 100
            sh(f'fallocate -l {s.f_bavail * s.f_frsize - left} "{node.disk.path}/ballast-{room}"')
        yield
        for node in self.c.replicas:
            os.remove(f'{node.disk.path}/ballast-{room}')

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
            with open(path, 'r+b') as f:
                os.pwrite(f.fileno(), bytes([sound[at] ^ 1]), at)
            said.append(back_up(*flags))
            mended.append(sound[at - 32:at + 32] in path.read_bytes())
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
