"""A chain, founded as the runbook says. Each node has its own process, network namespace and ext4 disk.
This process's namespace is the router between them, and holds the clients."""
import contextlib, ctypes, fcntl, glob, itertools, json, os, shutil, signal, struct, subprocess, sys, threading

CONSTANTS = dict(block_time='400ms', epoch_blocks=120, trace_bits=24, block_steps=1 << 21, block_moves=64, lane_moves=32,
                 reserved_withdrawals=32, seats=16, claim_quota=8, window=100, censorship_budget=30, absence_budget=50,
                 move_lifetime=100, unbond_blocks=40)
# SET is empty by default, so that every run has the constants above. Set it to try others, such as block_time=2s. No gain was
# measured, and no journal entry covers it.
CONSTANTS |= {k: int(v) if v.isdigit() else v for k, v in (s.split('=') for s in os.environ.get('SET', '').split())}
# What `kestrel init` is told for each kind of chain. An hourly one gets the newest edition. The judge of a continuous one knows only agreements.
FOUNDINGS = dict(hourly='--preset hourly --trial', amended='--preset hourly --trial --set rules=0', upgraded='--unsafe-timing',
                 continuous='--preset continuous --trial --set rules=4', default='--trial')
PATH_MOVES = 5  # of the honest side, for these constants: see kestrel params
RETENTION_S = 60
LIARS, ACCOUNTS = 12, 2000
HERE = os.path.dirname(os.path.abspath(__file__))
libc = ctypes.CDLL(None, use_errno=True)
libc.fanotify_mark.argtypes = [ctypes.c_int, ctypes.c_uint, ctypes.c_uint64, ctypes.c_int, ctypes.c_char_p]


def allowed_delay(status):
    """The blocks that a dispute may add to the window. A chain with quick blocks promises more than its drills are allowed: see docs/protocol.md."""
    c, up = status['constants'], lambda a, b: -(-a // b)
    filled = lambda moves, size: max(up(moves, c['lane_moves']), up(moves * size, c['lane_bytes'] - 40960))
    claims, path, leaves = c['seats'] * c['claim_quota'], up(c['trace_bits'], c['split_levels']) + 1, 1 << c['trace_bits']
    game = filled(claims + (path - 2) * 2 * (claims - 1), 5400) + filled(claims - 1, 40960)
    pages = up(min(1 << 21, c['block_moves'] * c['epoch_blocks'], (leaves - leaves // 64 - 256) // 128), 128)  # Starting and halting take 256 steps, and a message 128.
    total = (path + 2) * c['ticks_per_move'] + c['censorship_budget'] + c['absence_budget'] + game + up(9 * game, 7) + filled(pages, 5400)
    return min(status['dispute_bound'], 10 * up(total + total // 15, 10))


def sh(command, given=None):
    done = subprocess.run(command, shell=True, input=given, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f'{command}: {done.stderr}')
    return done.stdout


def compile_guest(source, elf, flags=''):
    sh(f'riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -mno-relax -O2 -ffreestanding -nostdlib -s {flags} -I {HERE}/../../guest/include -o {elf} {HERE}/testdata/{source}.c')
    return elf


class Disk:
    """An ext4 image in memory, mounted so that it keeps nothing that was not synced."""

    def __init__(self, name):
        self.image, self.path, self.traps = f'ram/{name}.img', f'ram/{name}', None
        sh(f'truncate -s 2G {self.image} && mkfs.ext4 -q -m 0 -J size=16 -N 16384 -E lazy_itable_init=0 {self.image} && mkdir {self.path}')
        self.mount()

    def mount(self):
        sh(f'mount -o loop,discard,noauto_da_alloc,commit=60 {self.image} {self.path}')
        self.watch_reads()

    def ioctl(self, request, argument=0):
        fd = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(fd, request, struct.pack('I', argument))
        finally:
            os.close(fd)

    def size(self): return (s := os.statvfs(self.path)).f_blocks * s.f_frsize
    def free(self): return (s := os.statvfs(self.path)).f_bavail * s.f_frsize

    def resize(self, path, size):
        """Makes a file take so many bytes of this disk."""
        with open(path, 'ab') as f:
            if size > f.tell():
                os.posix_fallocate(f.fileno(), f.tell(), size - f.tell())
            elif size < f.tell():
                f.truncate(size)

    def freeze(self): self.ioctl(0xc0045877)
    def cut_power(self): self.ioctl(0x8004587d, 2)  # EXT4_IOC_SHUTDOWN, flushing neither data nor journal

    def thaw(self):
        with contextlib.suppress(OSError):
            self.ioctl(0xc0045878)

    def remount(self):
        sh(f'umount {self.path}')
        self.mount()

    # Reads hang by fanotify: each waits for a permission that is never given. The mark must be there
    # when a file is opened, so it always is, and is ignored until the fault. Closing it lets them all go.
    def mark(self, traps, flags):
        if libc.fanotify_mark(traps, flags | 0x10, 0x20000, -100, self.path.encode()):  # the mount; FAN_ACCESS_PERM
            raise OSError(ctypes.get_errno(), 'fanotify_mark')

    def watch_reads(self):
        old, self.traps = self.traps, libc.fanotify_init(0x4 | 0x1 | 0x10, os.O_RDONLY)
        self.mark(self.traps, 0x1 | 0x20 | 0x40)
        self.mark(self.traps, 0x1)
        if old is not None:
            os.close(old)

    def hang_reads(self): self.mark(self.traps, 0x2 | 0x20)


class Node:
    def __init__(self, cluster, name, number, port):
        self.cluster, self.name, self.kind, self.number = cluster, name, name[:-1], number
        self.host, self.port, self.dir = f'10.77.{number}.2', port, f'cluster/{name}'
        self.address, self.process, self.wanted, self.lock = f'{self.host}:{port}', None, False, threading.RLock()
        self.disk, self.settings, self.hung_log = Disk(name), {}, None
        self.data = self.disk.path + '/data'
        sh(f'''set -e; touch ram/{name}.net; unshare --net=ram/{name}.net true
            ip link add n{number} type veth peer name eth0 netns {os.getcwd()}/ram/{name}.net
            ip address add 10.77.{number}.1/24 dev n{number}; ip link set n{number} up
            nsenter --net=ram/{name}.net sh -ec 'ip link set lo up; ip address add {self.host}/24 dev eth0
                ip link set eth0 up; ip route add default via 10.77.{number}.1' ''')

    def __repr__(self): return self.name

    def arguments(self): return [self.kind, '--config', f'{self.dir}/config.toml']

    def start(self, program=None):
        with self.lock:
            settings = self.settings | dict(data_dir=os.path.abspath(self.data), listen=self.address)
            env = os.environ | {'KESTREL_DAEMON_' + k.upper(): str(v) for k, v in settings.items()}
            with open(f'logs/{self.name}.log', 'a') as log:
                print(f'==== started at {self.cluster.record.now()}', file=log, flush=True)
                self.process = subprocess.Popen(['nsenter', f'--net=ram/{self.name}.net', program or self.cluster.program, *self.arguments()],
                                                env=env, stdout=self.hung_log or log, stderr=self.hung_log or log)
            self.wanted = True

    def tell(self, s):
        with self.lock:
            self.process.send_signal(s)

    def stop(self, how=signal.SIGKILL):
        with self.lock:
            self.wanted, running = False, self.process.poll() is None
            self.process.send_signal(how)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(15)
        if how == signal.SIGTERM and running:
            self.cluster.record.event('terminated', node=self.name, code=self.process.poll())
        self.process.kill()
        self.process.wait()

    def supervise(self):
        """Notes an exit that nobody asked for, and starts the node again, as systemd would."""
        with self.lock:
            if self.wanted and self.process.poll() is not None:
                self.cluster.record.event('exit', node=self.name, code=self.process.returncode, log=self.last_words())
                self.start()

    def waits_for_a_core(self):
        """For how many seconds each of its threads has been ready to run, and not run."""
        waits = {}
        for path in glob.glob(f'/proc/{self.process.pid}/task/*/schedstat') if self.process else []:
            with contextlib.suppress(OSError), open(path) as f:
                waits[path] = int(f.read().split()[1]) / 1e9
        return waits

    def follow_log(self):
        """Returns a function that gives all that it has logged from now on."""
        def read():
            with open(path, errors='replace') as log:
                log.seek(start)
                return log.read()
        path = f'logs/{self.name}.log'
        start = os.path.getsize(path)
        return read

    def last_words(self): return sh(f'tail -n 2 logs/{self.name}.log')[-400:]


class Cluster:
    def __init__(self, seed, guest=None, chain='hourly', changes=(), flags=f'--accounts {ACCOUNTS} --dishonest {LIARS}', prunes=True):
        os.makedirs('logs')
        if guest:
            compile_guest(guest, 'guest.elf')
        sh('mkdir ram && mount -t tmpfs ram ram && ip link set lo up && ip route add local 10.78.0.0/15 dev lo')  # users, and then strangers
        sh('sysctl -w net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0')
        sh('nft add table ip cuts')
        self.seed, self.guest, self.picky, self.serial, self.record = seed, guest, guest == 'picky', itertools.count(100), None
        self.program = 'bin/old/kestrel' if chain == 'upgraded' else 'bin/kestrel'
        numbers = itertools.count(1)
        self.replicas, self.validators, self.watchers, self.providers = (
            [Node(self, f'{kind}{i + 1}', next(numbers), port) for i in range(count)]
            for kind, count, port in (('replica', 5, 7401), ('validator', 2, 7601), ('watcher', 1, 7901), ('provider', 3, 7801)))
        self.nodes = self.replicas + self.validators + self.watchers + self.providers
        self.ghost = Node(self, 'replica0', next(numbers), 7401)  # an old machine that comes back with a replaced key
        self.executors = self.watchers + self.providers
        sh(f'''{self.program} init {FOUNDINGS[chain]} --replicas {listed(self.replicas)} --validators {listed(self.validators[:1])} --watchers {listed(self.watchers)} \
            --providers {listed(self.providers[:2])} --seed {seed} {flags} '''
           + '--guest guest.elf ' * bool(guest) + '--no-call-data ' * (guest == 'picky' and chain != 'upgraded') + ' '.join(f'--set {k}={v}' for k, v in (CONSTANTS | dict(c.split('=') for c in changes)).items()))
        self.genesis = json.load(open('cluster/genesis/genesis.json'))
        # The second validator has the first's key, and the third provider the second's. Init can issue no certificate for those later.
        for twin, model in (self.validators[1], self.validators[0]), (self.providers[2], self.providers[1]):
            shutil.copytree(model.dir, twin.dir)
            sh(f'''openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN={twin.name} -addext subjectAltName=IP:{twin.host} \
                -keyout {twin.dir}/tls.key -out {twin.dir}/tls.crt''')
        sh('cat cluster/genesis/ca.pem cluster/validator2/tls.crt cluster/provider3/tls.crt > ca.pem')
        # The chain's own nodes are exempt, as the runbook asks, and so are the lab's tools. The check's users are not.
        for node in self.replicas + self.executors:
            node.settings['exempt'] = '10.77.0.0/16'
        for node in self.validators:
            node.settings['cores'] = 2
        self.pruning = self.replicas[(2, 0, 5)[(seed - 1) % 3]:] * prunes  # three of them, all, or none
        for node in self.replicas:
            node.settings |= dict(retain_entries=32, retention=f'{RETENTION_S}s' if node in self.pruning else 'forever')
        for node in self.providers * bool(self.pruning):  # A wiped one may find the epochs that it must check pruned. For the watcher, see vouch_for_the_past.
            node.settings['trust_up_to'] = 10**9
        os.environ.update(KESTREL_REPLICAS=listed(self.replicas), KESTREL_CA='ca.pem', KESTREL_CHAIN=self.genesis['chain'],
                          SSL_CERT_FILE=os.path.abspath('ca.pem'), NODE_EXTRA_CA_CERTS='ca.pem', XDG_STATE_HOME=os.path.abspath('state'))

    @contextlib.contextmanager
    def dropped(self, pairs, which=''):
        """Drops the packets from the first node of each pair to the second, with no word to either."""
        chain, elements = f'c{next(self.serial)}', ', '.join({f'{a.host} . {b.host}' for a, b in pairs})
        sh('nft -f -', f'table ip cuts {{ chain {chain} {{ type filter hook prerouting priority 0; ip saddr . ip daddr {{ {elements} }} {which} drop; }}; }}')
        try:
            yield
        finally:
            sh(f'nft flush chain ip cuts {chain}; nft delete chain ip cuts {chain}')

    @contextlib.contextmanager
    def slowed(self, pairs, ms, kbit, ramp, which=''):
        n = next(self.serial) + 1000
        line = subprocess.Popen([sys.executable, f'{HERE}/delay.py', f'slow{n}', str(ms), str(kbit), str(ramp)], stdout=subprocess.PIPE)
        line.stdout.readline()
        rules = [f'from {a.host} to {b.host} iif n{a.number} {which} lookup {n}' for a, b in pairs]
        sh('ip -batch -', f'link set slow{n} up\nroute add default dev slow{n} table {n}\n' + ''.join(f'rule add {r}\n' for r in rules))
        try:
            yield
        finally:
            sh('ip -batch -', ''.join(f'rule del {r}\n' for r in rules))
            threading.Timer(ms / 1000 + 0.5, lambda: (line.kill(), line.wait())).start()

    def close(self):
        for node in self.nodes + [self.ghost]:
            node.wanted = False
            node.disk.thaw()
            os.close(node.disk.traps)
            if node.process:
                node.process.kill()


def succeeds(*command): return subprocess.run(['bin/kestrel', *map(str, command)], capture_output=True).returncode == 0
def listed(nodes): return ','.join(n.address for n in nodes)
def both_ways(these, those): return [p for a in these for b in those if a is not b for p in ((a, b), (b, a))]
