"""Checks a receipt, as "Checking one without Go" in docs/receipts.md says."""
import base64, functools, json
from sign import P, add, public_of, scalar, sha, times_base, u32

D = -121665 * pow(121666, -1, P) % P


def point(data):
    y = int.from_bytes(data, 'little') % 2**255
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    x = x if x * x % P == square else x * pow(2, (P - 1) // 4, P) % P
    x = x if x & 1 == data[31] >> 7 else P - x
    return x, y, 1, x * y % P


@functools.cache
def signed(address, message, signature):
    public, signature = public_of(address), base64.b64decode(signature)
    total, power, n = point(signature[:32]), point(public), scalar(signature[:32] + public + message)
    for bit in range(n.bit_length()):
        total, power = add(total, power) if n >> bit & 1 else total, add(power, power)
    due = point(times_base(int.from_bytes(signature[32:], 'little')))
    return all((total[i] - due[i] * total[2]) % P == 0 for i in (0, 1))


def proves_balance(statement, proof):
    at, node = 0x2000000 + 8 * statement['index'], bytes.fromhex(proof['chunk'])
    held = int.from_bytes(node[at % 32:][:8], 'little')
    for level, sibling in enumerate(map(bytes.fromhex, proof['path'])):
        node = sha(sibling + node if (2**23 + at // 32) >> level & 1 else node + sibling)
    return node.hex() == statement['state'] and held == cents(statement['dollars'])


def cents(dollars): return int(dollars.replace('.', ''))


def holds(receipt, chain):
    statement, authority = receipt['statement'], json.loads(receipt['manifest'])['authority']
    certificates = receipt['roster'] + [s['signer'] for s in receipt['signatures']]
    message = b'kestrel receipt\0' + b''.join(u32(len(text)) + text for pair in sorted(statement.items()) for text in (str(x).encode() for x in pair))
    def certified(c): return signed(authority, b'kestrel replica\0' + bytes([c['replicas'], c['replica']]) + u32(c['generation']) + public_of(c['key']), c['signature'])
    def replaced(c): return any(d['replica'] == c['replica'] and d['generation'] > c['generation'] for d in certificates)
    signers = {s['signer']['replica'] for s in receipt['signatures'] if not replaced(s['signer']) and signed(s['signer']['key'], message, s['signature'])}
    return (sha(receipt['manifest'].encode()).hex() == chain == statement['chain'] and all(map(certified, certificates)) and len(signers) >= 3
            and (statement['fact'] != 'balance' or proves_balance(statement, receipt['proof'])))
