# Bug 36: one stranger filled a replica's outward link

**How it showed.** Strangers are to share 200 Mbit/s. One who asked for tiny packets drew 402. One who left 1,000 answers unread, and then read them all at once, drew 1,417 for a second. A validator's port allowed the same 200, which is twice its whole link.

**The cause.** The port counted the bytes that it wrote, when it wrote them. The caller chooses how many headers those take, and when they leave the kernel.

**The fix.** A caller that asks for segments under 500 bytes is reset. Before each write, and at the close, the port asks the kernel what it has sent in headers and repeats, and charges that too.
It writes only what the peer's window and the path will take at once, or else one kilobyte, and nothing more until that has left. A validator's port gets 5 Mbit/s.

**The tests.** `TestOneStrangerTakesNoMoreOfTheLinkThanItsShare` now sees 200 Mbit/s with ordinary packets, no connection with small ones, and 207 from the hoard. `tools/repro/least-packets.sh` gets no connection either.
`TestStrangersTakeLittleOfAValidatorsLink` draws at most 5 Mbit/s, where one `curl` drew 20.

**What it cost.** One more system call for each write. A path that cannot carry 500 bytes in a segment cannot reach a public port.

**What failed.** `TCP_NOTSENT_LOWAT` alone left the hoard at 555 Mbit/s. The kernel adds a write to the last unsent buffer without looking at that limit, so each write now ends its buffer with `MSG_EOR`.

**What is left.** Repeats are charged after they are sent, so a caller who withholds acknowledgements can still have what is in flight sent again before he pays for it. That was not measured. Only Linux gives these counts.

**The attack on the fix.** On a real port, acknowledgements that one stranger drew were charged to everyone, and shut the port: [bug 139](bug-139-repeated-segments-shut-the-port.md). Drawing repeats of data was not tried.
