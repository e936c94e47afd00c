# Bug 1081: most wires could not grow

Rolling upgrades rest on one rule: a reader skips what a later release has added. Only the newest messages kept it.
A build that added 64 bytes to each message never became ready as the first replica of a roll.

| message | what an older reader did | now |
|---|---|---|
| Raft's stream: the roster, the boot gate's messages, a new kind | ended the stream | skips it |
| A leader's decision on a forwarded move | ended the stream | skips up to 4 KiB |
| A forwarded envelope | had no length, so nothing could follow it | has one, in `/forward/3` |
| An ask, or a new kind of message for a seat | hung up | skips it |
| A want | reset the seat, since it had one size | skips up to 128 bytes |
| A backing of 32 epochs | reset the seat, since it had the greatest size already | has 128 bytes to spare |

The port reads only as many bytes of wants as it has room for, and then one byte in each sweep. So it now also reads to the end of a want that has begun.

Handshakes, certificates, answers, parts and blocks stay frozen. They are signed or hashed, or the kernel reads them.
A seat that sends a new kind of message is still reset, since the port does nothing unasked.

`TestNodesAreRolledToAReleaseWithLongerMessagesAndBackDuringADispute` failed before, and passes now.
