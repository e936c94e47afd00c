"""Strangers, who hold no key of the chain. Each runs until it is killed, and prints once a second how much it has done.

    stranger.py flood SEED PORT HOST...                 calls to a port of each host, from 30,000 addresses
    stranger.py few SEED PORT HOST...                   the same, from four addresses
    stranger.py wait SEED HOST FILE                     callers, each with an address, who each submit a line of the file and await its receipt
    stranger.py jam SEED KBIT_PER_S HOST                datagrams to a port of that host on which nothing listens
    stranger.py forge SEED DEVICE VALIDATOR HOST...     someone who reads the validator's link, and holds its paths to those hosts"""
import collections, concurrent.futures, contextlib, itertools, json, os, random, resource, socket, ssl, struct, sys, time

SEATS, PEERS = 7701, 7501
CALLS_A_SECOND, MOST_OPEN = 1000, 15_000
rng, done, held = random.Random(int(sys.argv[2])), collections.Counter(), collections.deque()
own_addresses = []  # It has all 30,000, unless these are listed.


def tls_hello():
    context, out = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    context.set_alpn_protocols(['h2', 'http/1.1'])
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), out, server_hostname='replica').do_handshake()
    return out.read()


def flipped(data):
    at = rng.randrange(len(data))
    return data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1:]


def from_anywhere(kind):
    s = socket.socket(socket.AF_INET, kind | socket.SOCK_NONBLOCK)
    s.bind((rng.choice(own_addresses) if own_addresses else f'10.79.{rng.randrange(120)}.{rng.randint(1, 250)}', 0))
    return s


def call(host, port, words, in_syn=False):
    """Connects, says its words, and never reads. It hangs up only to make room."""
    with contextlib.suppress(OSError):
        s = from_anywhere(socket.SOCK_STREAM)
        held.append(s)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        if in_syn:
            s.setsockopt(socket.IPPROTO_TCP, 34, 1)  # TCP_FASTOPEN_NO_COOKIE
            s.sendto(words, socket.MSG_FASTOPEN, (host, port))
        else:
            s.connect_ex((host, port))  # Within one machine the handshake is over when this returns, unless it was dropped.
            s.send(words)
    while len(held) > MOST_OPEN:
        held.popleft().close()


def paced(each_second):
    for n in itertools.count():
        began = time.monotonic()
        yield
        time.sleep(max(0, 1 / each_second - (time.monotonic() - began)))
        if n % each_second == 0:
            print(json.dumps(done), flush=True)


def flood(port, *hosts):
    hello = tls_hello()
    ways = dict(silent=lambda: b'', hello=lambda: hello, half_a_hello=lambda: hello[:100], junk=lambda: os.urandom(200))
    if int(port) == PEERS:
        ways['false_initiation'] = lambda: b'K' + bytes([rng.randint(1, 5)]) + os.urandom(40) + hello
    for _ in paced(50):
        for _ in range(CALLS_A_SECOND // 50):
            way = rng.choice([*ways, 'hello', 'hello', 'silent'])
            call(rng.choice(hosts), int(port), ways[way]())
            done[way] += 1
            if int(port) == SEATS:  # That port takes token requests and probes too.
                with contextlib.suppress(OSError), from_anywhere(socket.SOCK_DGRAM) as s:
                    s.sendto(os.urandom(rng.choice([16, 100, 1280])), (rng.choice(hosts), SEATS))


def few(port, *hosts):
    own_addresses.extend(f'10.79.0.{n}' for n in range(1, 5))
    flood(port, *hosts)


def wait(host, file):
    """It counts the callers that have heard nothing a second after the last has called, and then those of them that get a receipt."""
    def dial(n, body):
        try:
            s = tls.wrap_socket(socket.create_connection((host, 7401), 4, (f'10.79.{120 + n // 250}.{n % 250 + 1}', 0)), server_hostname=host)
            s.sendall(f'POST /kestrel.v1.Ledger/Submit HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode())
            callers.append(s)
        except OSError as e:  # A newcomer may be turned away.
            done[type(e).__name__] += 1
    def waits(s):
        s.settimeout(0)
        try:
            s.recv(1)
        except OSError as e:
            return isinstance(e, ssl.SSLWantReadError)
    tls, callers, bodies = ssl.create_default_context(cafile='ca.pem'), [], list(open(file))
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        for first, _ in zip(range(0, len(bodies), 12), paced(25)):
            pool.map(dial, range(first, first + 12), bodies[first:first + 12])
            done['called'] = len(callers)
    time.sleep(1)
    waiting = list(filter(waits, callers))
    done['waiting'] = len(waiting)
    print(json.dumps(done), flush=True)
    for s in waiting:
        s.settimeout(120)
        with contextlib.suppress(OSError):
            done['answered'] += b'"receipts":[{' in s.recv(4096)
    for _ in paced(1):
        pass


def jam(kbit, host):
    s, junk, began = from_anywhere(socket.SOCK_DGRAM), os.urandom(1200), time.monotonic()
    for _ in paced(200):
        for _ in range(int((time.monotonic() - began) * int(kbit) * 125 / len(junk)) - done['datagram']):
            with contextlib.suppress(OSError):
                s.sendto(junk, (host, 9))
            done['datagram'] += 1


def checksum(data):
    total = sum(struct.unpack(f'!{(len(data) + 1) // 2}H', data + bytes(len(data) % 2))) % 0xffff
    return struct.pack('!H', 0xffff - total)


def forge(device, validator, *paths):
    """Repeats every initiation and token request that it has overheard, whole or altered, to every replica. It waits a second first, so it wins no race.
    On the paths that it holds it also answers token requests with old, altered or other replicas' notices, and resets connections."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
    tap.bind((device, 3))
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    heard, notices, fresh, replicas = [], [], set(), set(paths)

    def spoof(source, to, protocol, segment):
        addresses = socket.inet_aton(source) + socket.inet_aton(to)
        if protocol == socket.IPPROTO_TCP:
            segment = segment[:16] + checksum(addresses + struct.pack('!HH', protocol, len(segment)) + segment) + segment[18:]
        with contextlib.suppress(OSError):
            raw.sendto(struct.pack('!BBHHHBBH', 0x45, 0, 0, 0, 0, 64, protocol, 0) + addresses + segment, (to, 0))

    def datagram(source, to, data): spoof(source[0], to[0], socket.IPPROTO_UDP, struct.pack('!4H', source[1], to[1], 8 + len(data), 0) + data)

    def overhear(packet):
        protocol, segment = packet[9], packet[(packet[0] & 15) * 4:]
        source, to = zip(map(socket.inet_ntoa, (packet[12:16], packet[16:20])), struct.unpack('!HH', segment[:4]))
        if protocol == socket.IPPROTO_UDP and source[1] == SEATS and segment[6:8] != b'\0\0':  # Its own have no checksum.
            notices.append(segment[8:])
        if source[0] != validator or to[1] != SEATS:
            return
        replicas.add(to[0])
        if protocol == socket.IPPROTO_UDP:
            heard.append((time.monotonic(), protocol, source, to, segment[8:]))
            if to[0] in paths and notices:
                datagram(to, source, rng.choice([bytes, flipped])(rng.choice(notices)))
                done['notice'] += 1
        elif protocol == socket.IPPROTO_TCP:
            data, syn = segment[(segment[12] >> 4) * 4:], segment[13] & 2
            fresh.update([source] if syn else [])
            if data and source in fresh:
                fresh.remove(source)
                heard.append((time.monotonic(), protocol, source, to, data))
            if to[0] in paths and not syn and rng.random() < 0.05:
                spoof(to[0], validator, protocol, struct.pack('!HH4sIBBHHH', to[1], source[1], segment[8:12], 0, 0x50, 4, 0, 0, 0))
                done['reset'] += 1

    for _ in paced(200):
        with contextlib.suppress(BlockingIOError):
            for _ in range(1000):
                packet, (_, kind, *_) = tap.recvfrom(2048)
                if kind == 0x800:
                    overhear(packet)
        if heard:
            when, protocol, source, to, data = rng.choice(heard[-rng.choice([10, len(heard)]):])
            host, data = rng.choice([to[0], rng.choice(sorted(replicas))]), rng.choice([bytes, bytes, flipped])(data)
            if time.monotonic() - when > 1 and protocol == socket.IPPROTO_UDP:
                datagram(source, (host, SEATS), data)
                done['token request'] += 1
            elif time.monotonic() - when > 1:
                call(host, SEATS, data, in_syn=rng.random() < 0.7)
                done['initiation'] += 1


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
dict(flood=flood, few=few, wait=wait, jam=jam, forge=forge)[sys.argv[1]](*sys.argv[3:])
