"""Bug 220: the crowd must take no time from the process whose calls are timed. A stand-in for a replica saves whatever it is sent."""
import base64, collections, http.server, json, os, ssl, subprocess, sys, tempfile, threading, time, types, unittest
from unittest import mock
import record, sign, users


class Replica(http.server.HTTPServer):
    request_queue_size = 1024

    def __init__(self):
        super().__init__(('127.0.0.1', 0), Saver)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain('ca.pem', 'tls.key')
        self.socket, self.hosts, self.threads = context.wrap_socket(self.socket, server_side=True), {}, 0

    def handle_error(self, *_): pass  # A caller may give up on a busy machine, and then calls again.


class Saver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        envelope = base64.b64decode(json.loads(self.rfile.read(int(self.headers['Content-Length'])))['envelope'])
        self.server.hosts[self.client_address[0]] = envelope[32:64], envelope[64:72]  # its key and its expiry
        self.server.threads = max(self.server.threads, threading.active_count())
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"height": "7", "receipts": [{"reason": "ok", "height": "7"}]}')

    def log_message(self, *_): pass


class CrowdTest(unittest.TestCase):
    def test_the_whole_crowd_calls_from_another_process_and_is_in_the_record(self):
        os.chdir(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run('openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=replica -addext subjectAltName=IP:127.0.0.1 '
                       '-keyout tls.key -out ca.pem && mkdir -p cluster/provider2', shell=True, check=True, capture_output=True)
        for name in 'treasury', 'owner1', 'provider2/provider':
            sign.Key().save(f'cluster/{name}.key')
        replica, book = Replica(), record.Record('record.jsonl', 'ca.pem', network='127.78')
        threading.Thread(target=replica.serve_forever, daemon=True).start()
        node = types.SimpleNamespace(name='replica1', host='127.0.0.1', port=replica.server_port)
        u = users.Users(types.SimpleNamespace(record=book, genesis={'chain': 'ab' * 32}, replicas=[node]))

        def all_expire_at(height):
            deadline = time.monotonic() + 120
            while [expiry for _, expiry in list(replica.hosts.values())] != [sign.u64(height)] * 192:
                self.assertLess(time.monotonic(), deadline, 'not all 192 hosts have called')
                time.sleep(0.05)
        began = book.now()
        try:
            with mock.patch.object(sign.Key, 'sign', autospec=True, side_effect=sign.Key.sign) as signing, u.crowding():
                all_expire_at(20)
                u.status = {'height': 100}
                all_expire_at(120)
            ended = book.now()
        finally:
            book.close()

        self.assertEqual(signing.call_count, 0, "the crowd's orders were signed in this process")
        self.assertLess(replica.threads, 10, "the crowd's threads ran in this process")
        self.assertEqual(collections.Counter(key for key, _ in replica.hosts.values()), {key.public: 12 for key in u.crowd})
        with open('record.jsonl') as f:
            calls = [json.loads(line) for line in f]
        self.assertGreaterEqual(len(calls), 2 * 192)
        for c in calls:
            self.assertTrue(c['ask']['crowd'] and c['ask']['tip'] == 5 and began <= c['began'] <= c['t'] <= ended, c)
        self.assertEqual(users.spawn.failures, [])

    def test_it_hears_of_new_blocks_while_it_starts_its_threads(self):
        setup = dict(chain='ab' * 32, ca=None, network='127.78', zero=0, hosts=[], replicas=[], seeds=['01' * 32, '02' * 32])
        lines = [setup, dict(height=0, views={}), dict(height=100, views={})]
        done = subprocess.run([sys.executable, '-B', '-c', SLOW_START], cwd=users.HERE, input=''.join(json.dumps(line) + '\n' for line in lines), capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(done.stderr.count('started at 100'), 2, done.stderr)


# Runs the crowd so that each of its callers takes a minute to start, or until the crowd has heard of block 100.
SLOW_START = """
import faults, runpy, users
spawn = users.spawn
def slowly(f, *args):
    if f.__name__ != 'push':
        return spawn(f, *args)
    client = f.__globals__['client']
    faults.until(lambda: client.height == 100, 60)
    print('started at', client.height)
    return spawn(lambda: None)
slowly.failures, users.spawn = spawn.failures, slowly
runpy.run_path('crowd.py')
"""


if __name__ == '__main__':
    unittest.main()
