"""hang-disk.py MOUNT: from the first line of input until the second, no read or write of a file system returns."""
import ctypes
import os
import select
import signal
import subprocess
import sys

path, libc = sys.argv[1], ctypes.CDLL(None, use_errno=True)
if not os.path.ismount(path):
    sys.exit(f'{path} is no mount point')
ADD, REMOVE, IGNORED, FILESYSTEM, ACCESS_PERM = 0x1, 0x2, 0x20, 0x100, 0x20000
traps = libc.fanotify_init(0x4 | 0x1 | 0x10, os.O_RDONLY)


def mark(flags):
    if libc.fanotify_mark(traps, flags | FILESYSTEM, ctypes.c_uint64(ACCESS_PERM), -100, path.encode()):
        raise OSError(ctypes.get_errno(), 'fanotify_mark')


# Each read waits for a permission that is never given. The mark must be there when a file is opened, so it is ignored at first.
mark(ADD | IGNORED | 0x40)
mark(ADD)
if os.read(0, 5):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    mark(REMOVE | IGNORED)
    subprocess.run(['fsfreeze', '--freeze', path], check=True)
    try:
        select.select([0], [], [], 1200)
    finally:
        subprocess.run(['fsfreeze', '--unfreeze', path], check=True)
