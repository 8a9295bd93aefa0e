"""Delays what a test host sends to the test's subnet, until standard input closes or a signal arrives.

Usage, in the host's network namespace: delay-packets.py SOURCE_ADDRESS DELAY_SECONDS

Not every kernel has netem. A more specific route leads the packets into a TUN device, and a raw socket sends them on.
The device and the route end with this process.
"""

import collections
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001

source_address, delay_seconds = sys.argv[1], float(sys.argv[2])
tunnel = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN_WITHOUT_PACKET_INFO))
output = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
output.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
subprocess.run(["ip", "link", "set", "delay0", "txqueuelen", "10000", "up"], check=True)
subprocess.run(["ip", "route", "add", "192.0.2.0/25", "dev", "delay0", "src", source_address], check=True)

queue = collections.deque()
while True:
    timeout_seconds = max(0, queue[0][0] - time.monotonic()) if queue else None
    readable, _, _ = select.select([tunnel, sys.stdin], [], [], timeout_seconds)
    if sys.stdin in readable:
        break
    if tunnel in readable:
        packet = os.read(tunnel, 65536)
        if packet[0] >> 4 == 4:
            queue.append((time.monotonic() + delay_seconds, packet))
    while queue and queue[0][0] <= time.monotonic():
        _, packet = queue.popleft()
        output.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
