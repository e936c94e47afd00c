"""A user of the wallet's page, in Chromium. It presses each button twice, and reloads or closes its tabs just after signing."""
import contextlib, itertools, json, os, random, re, signal, subprocess, time


class Browser:
    """Speaks Chromium's debugging protocol, on its files 3 and 4."""

    def __init__(self):
        with open('logs/chromium.log', 'a') as log:
            self.process = subprocess.Popen(
                'exec nice chromium --headless --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server --ignore-certificate-errors '
                '--remote-debugging-pipe --user-data-dir=ram/browser about:blank 3<&0 4>&1 1>&2',
                shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, start_new_session=True)
        self.serial, self.unread = itertools.count(1), b''

    def ask(self, method, session=None, **params):
        number = next(self.serial)
        self.process.stdin.write(json.dumps(dict(id=number, method=method, params=params) | ({'sessionId': session} if session else {})).encode() + b'\0')
        self.process.stdin.flush()
        while True:
            while b'\0' not in self.unread:
                more = self.process.stdout.read1()
                if not more:
                    raise RuntimeError('the browser has ended')
                self.unread += more
            message, self.unread = self.unread.split(b'\0', 1)
            if json.loads(message).get('id') == number:
                return json.loads(message).get('result', {})

    def open(self, url):
        target = self.ask('Target.createTarget', url=url)['targetId']
        return target, self.ask('Target.attachToTarget', targetId=target, flatten=True)['sessionId']

    def wait(self, tab, script, seconds=30):
        """Runs a script until it returns something true, and returns that."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            value = self.ask('Runtime.evaluate', tab[1], expression=f'($ => {{ {script} }})(s => document.querySelector(s))').get('result', {})
            if value.get('value'):
                return value['value']
            time.sleep(0.2)

    def close(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def pay_by_page(users, going, amounts=itertools.count(2)):
    b, url = Browser(), f'https://{users.c.watchers[0].address}/wallet'
    try:
        tab = b.open(url)
        b.wait(tab, f'''if (!$('#welcome').hidden) {{ $('#secret').value = '{users.payers['page'].seed.hex()}'; $('#unknown-key').hidden ? $('#paste').requestSubmit() : $('#use-anyway').click() }} return !$('#wallet').hidden''')
        b.open(url)  # A second tab sends whatever the first has stored.
        while going():
            amount = next(amounts)
            dollars = f'{amount / 100:.2f}'
            b.ask('Target.activateTarget', targetId=tab[0])
            signed = b.wait(tab, f'''if (!$('#pulse').innerText) return; $('[value=pay]').click()
                for (const [id, text] of [['#amount', '{dollars}'], ['#to', '{users.sinks['page'].address}']]) {{
                    $(id).value = text; $(id).dispatchEvent(new Event('input', {{bubbles: true}})) }} return true''')
            signed = signed and b.wait(tab, '''const e = $('#sign'); if (!e.disabled) { e.click(); e.click() } return $('#review').open''')
            signed = signed and b.wait(tab, '''const e = $('#confirm'); if (!e.disabled) { e.click(); e.click(); return true }''')
            if not signed:
                raise RuntimeError('the page would not sign: ' + str(b.wait(tab, 'return document.body.innerText')))
            stored = random.random() < 0.7 and b.wait(tab, "return !$('#amount').value", 20)  # The form is emptied once the order is stored.
            time.sleep(random.uniform(0, 0.5))
            if random.random() < 0.5:
                b.ask('Page.reload', tab[1])
            else:
                b.ask('Target.closeTarget', targetId=tab[0])
                tab = b.open(url)
            time.sleep(1)
            said = b.wait(tab, f'''return $('#activity').innerText.match(/Payment of \\${re.escape(dollars)}\\s+(done|not made)/)?.[1]''', 40 if stored else 5)
            users.record.event('client', name='page', amount=amount, result={'done': 'saved', 'not made': 'expired'}.get(said, 'unknown'),
                               stored=bool(stored), shown=None if said else b.wait(tab, 'return document.body.innerText'))
    finally:
        b.close()
