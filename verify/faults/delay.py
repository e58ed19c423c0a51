"""A delay line for `partitions`: gives back each packet that is routed to a TUN device, some time later.

It does what netem does, which not every kernel has. Usage: delay.py DEVICE SECONDS
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000

device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", sys.argv[1].encode(), IFF_TUN | IFF_NO_PI))
held = deque()
while True:
    wait = max(0, held[0][0] - time.monotonic()) if held else None
    if select.select([device], [], [], wait)[0]:
        held.append((time.monotonic() + float(sys.argv[2]), os.read(device, 1 << 16)))
    while held and held[0][0] <= time.monotonic():
        os.write(device, held.popleft()[1])
