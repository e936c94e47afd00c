"""Themes on a continuous chain. Its epochs are too short to plan by, so a theme lasts as long as one process of liars does.

The liars first sign the truth, and then attack several epochs in a row. Any theme of faults.py can be played so."""
import contextlib, filecmp, os, random, re, signal, subprocess, time
from cluster import LIARS, succeeds
from faults import THEMES, WINDOW, Faults, until
from users import spawn

AGREEING_S = 6
NEVER = dict(at='1h')

# For each theme that only these chains have: the promise that keeps a lie's timer short, the liars' flags, and whether there are volleys.
SPELLS = dict(
    agree=('P7', NEVER, False), stormy=('P51', NEVER, True), silent=('P7', NEVER, False), restored=('P51', NEVER, False), joined=('P7', NEVER, False),
    defended=('P7', NEVER, False), lapsed=('P7', NEVER, False),
    holdout=('P7', dict(epochs=8, claims=0, lies=0, lie_at='', lie_kind='', tactics='copy'), False),
    repriced=('P7', dict(epochs=16, claims=0, lies=0, lie_at='', lie_kind='', tactics='copy'), False),
    ambush=('P53', dict(epochs=3, members=LIARS, claims=3, lies=3, lie_at='last', lie_kind='steal', tactics='endorse,build_on_false'), False),
    theft=('P7', dict(epochs=4, members=LIARS, claims=4, lies=4, lie_at='last', lie_kind='steal', tactics='endorse', start='mid_window'), False))


class Spells(Faults):
    @property
    def continuous(self): return self.users.status['constants']['close_blocks'] > 0

    def play(self, theme, rng, control=False):
        """Plays a theme until the liars' last epoch is decided, or until it dismisses them."""
        self.attacked_at = None
        if not self.continuous:
            return super().play(theme, rng, control)
        u, self.rng, self.validator = self.users, rng, self.c.validators[0]
        if theme in SPELLS:
            kind, special, volleys = SPELLS[theme]
        else:
            kind, start, timing, volleys = THEMES[theme]
            special = dict(start=start, timing=timing)
        self.beside = self.c.providers if kind == 'P54' else self.c.executors
        lies = rng.choice([4, 12, 40])
        flags = dict(at=f'{AGREEING_S}s', epochs=4, members=LIARS - 2, claims=lies, lies=lies * 3 // 4, cores=1,
                     tactics=','.join(['build_on_false', *rng.sample(['self_play', 'borrow_time', 'walk_away', 'prove', 'endorse'], 2)]),
                     lie_at='withdrawal,uniform,last,pow2,nested', lie_kind='steal,omit,redirect,history_only,outbox_only,wrong_length,wrong_input,garbage') | special
        self.record.event('theme', name=theme, epoch=u.status['open_epoch'], kind=kind, volleys=volleys, lies=flags['claims'] * (special is not NEVER), continuous=True)
        self.set_on({k: v for k, v in flags.items() if v != ''})
        time.sleep(AGREEING_S - 1)
        self.epoch, self.attacked_at = u.status['open_epoch'], u.height

        def fire(rng):
            while not self.reached(WINDOW):
                self.volley(rng)
        thread = spawn(fire, random.Random(rng.random())) if volleys else None
        with contextlib.contextmanager(getattr(self, 'theme_' + theme))():
            done = special is NEVER or until(lambda: self.liars.poll() is not None, 240)
        if thread:
            thread.join()
        self.dismiss()
        self.record.event('played', epoch=u.status['open_epoch'], done=done, liars=''.join(self.liars.communicate()[0].split()))
        if not control:
            self.keep_copy(self.validator)

    def dismiss(self):
        self.liars.send_signal(signal.SIGINT)
        until(lambda: self.liars.poll() is not None, 3) or self.liars.kill()

    def reached(self, ticks):
        """Counts blocks since the attack began, since many games run at once."""
        return super().reached(ticks) if self.attacked_at is None else self.liars.poll() is not None or self.users.height >= self.attacked_at + ticks

    def for_blocks(self, count):
        end = self.users.height + count
        until(lambda: self.users.height >= end, count * self.block + 60)

    def ask_what_it_missed(self, watcher):
        self.epoch = next(o.found['message']['epoch'] for o in self.users.saved[-100:] if 'message' in o.found)
        super().ask_what_it_missed(watcher)

    def quick_payouts(self, blocks):
        """Waits out the window after an outage and a block for each epoch that may be pending, and then marks a stretch in which every seat that is awake signs."""
        self.for_blocks(25 + max(0, self.wary_until - self.users.height))
        first = self.users.height
        self.for_blocks(blocks)
        self.record.event('agreed', first=first, last=self.users.height - 5)

    def theme_agree(self): yield self.quick_payouts(80)
    def theme_stormy(self): yield

    def theme_holdout(self):
        """The liars stay connected, and sign nothing for eight epochs. Meanwhile someone takes a seat and leaves."""
        yield self.users.visit_a_seat()

    def theme_silent(self):
        """The liars go away. Agreements must wait for them until they are dormant, and no longer."""
        self.for_blocks(25)
        self.dismiss()
        first = self.users.height
        self.for_blocks(WINDOW + 20)
        self.quick_payouts(30)
        yield self.record.event('unsigned', seats=LIARS, first=first, last=self.users.height)

    def theme_ambush(self):
        """Every other seat signs a theft while the validator is away, and it comes back with no disk."""
        yield self.hold('wipe', self.validator, 12)

    def theme_theft(self):
        """The control: the validator dies for good before the lies come."""
        until(lambda: self.reached(WINDOW // 3), 150)
        yield self.validator.stop()
        time.sleep(5)

    def theme_restored(self):
        """All disks are lost while the seats agree. They go on signing, and the ledger must wait a window all the same."""
        node = self.rng.choice([n for n in self.c.replicas if n not in self.c.pruning] or self.c.replicas)
        self.hold('lose_all', self.c.replicas, 0, self.c.replicas, node, f'ram/backup{self.epoch}')
        self.mend()
        yield self.for_blocks(WINDOW + 20)

    def theme_joined(self):
        """The watcher is replaced by one that `kestrel join` sets up from one replica's address."""
        watcher, chain = self.c.watchers[0], self.c.genesis['chain']
        def join(chain): return succeeds('join', 'watcher', self.rng.choice(self.c.replicas).address, '--chain', chain, '--out=joined', '--ca=ca.pem')
        self.record.event('joined', wrongly=join('ab' * 32), done=join(chain) and filecmp.cmp('joined/genesis/genesis.json', 'cluster/genesis/genesis.json', False))
        with self.fault('wipe', watcher):
            watcher.settings |= {f'tls_{k}': os.path.abspath(f'{watcher.dir}/tls.{v}') for k, v in (('cert', 'crt'), ('key', 'key'))}
            watcher.dir = 'joined'
        yield self.ask_what_it_missed(watcher)

    def theme_amended(self):
        """In mid-game the council raises the fee. It also makes an hourly chain continuous, or else installs the guest anew.
        A stranger has tried first, and the council has cancelled an amendment.
        As the terms change, the leader loses its power and the validator its disk."""
        u, fee = self.users, self.users.status['constants']['move_fee'] + 1
        until(lambda: self.reached(WINDOW // 10), 150)
        self.record.event('usurped', done=self.amend('stranger.key', 'propose', '--set=move_fee=9'))
        change = ['--built-in-guest'] if self.continuous else ['--preset=continuous', '--set=rules=4']  # The judge knows only agreements.
        for command in ['propose', '--set=move_fee=8'], ['cancel'], ['propose', f'--set=move_fee={fee}', *change]:
            before = u.height
            if not self.amend('cluster/authority.key', *command):
                raise RuntimeError(f'the council could not {command}: see logs/amend.log')
        self.record.event('announced', after=before, by=u.ask('Ledger/Status')['height'], fee=fee)
        self.volley(self.rng)
        until(lambda: u.status['constants']['move_fee'] == fee, 150)
        with self.fault('wipe', self.validator):
            self.hold('power', u.leader(), 2)
        self.mend()
        for provider in self.c.providers:
            self.approve_terms(provider)
        self.volley(self.rng)
        yield
        end = u.height + 4 * WINDOW
        while u.status['open_epoch'] <= u.status['amendments']['since'] and u.height < end:  # The first epoch of new terms waits for the record of the last.
            self.volley(self.rng)

    def theme_repriced(self):
        """The liars sign nothing, and meanwhile the council raises the fee and changes nothing else."""
        u, fee, before = self.users, self.users.status['constants']['move_fee'] + 1, self.users.height
        self.record.event('usurped', done=self.amend('stranger.key', 'propose', '--set=move_fee=9'))
        self.announce(f'--set=move_fee={fee}')
        yield self.record.event('announced', after=before, by=u.ask('Ledger/Status')['height'], fee=fee, only_fees=True)

    def announce(self, *flags):
        if not self.amend('cluster/authority.key', 'propose', *flags):
            raise RuntimeError(f'the council could not propose {flags}: see logs/amend.log')

    def approve_terms(self, provider):
        """It must have stopped buying under the new terms. It is restarted with what it says that it lacks."""
        def lacking():
            why = self.users.call(provider, 'Provider/Quote', {'chain': self.users.chain, 'seller': self.users.people[0].index, 'amount': 100}).get('why', '')
            return re.search(r'an amendment (?:sets|installs the guest) (\S+), which .*(approved_\w+)', why)
        found = until(lacking, 20)
        self.record.event('unapproved', node=provider.name, stopped=bool(found))
        if found:
            provider.settings[found[2]] = ','.join(filter(None, [provider.settings.get(found[2]), found[1]]))
            self.hold('restart', provider, 0)

    def amend(self, key, verb, *flags):
        file = f'amendment{next(self.c.serial)}.json'
        with open('logs/amend.log', 'a') as log:
            return all(subprocess.run(['bin/kestrel', 'amend', *step], stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode == 0
                       for step in ([verb, file, *flags], ['sign', file, '--key', key], ['announce', file, '--timeout=30s']))
