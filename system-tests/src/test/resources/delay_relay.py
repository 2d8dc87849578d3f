"""Connects two new TAP devices like a veth pair, with a one-way delay. Unlike netem, it needs no kernel module.

Usage: delay_relay.py SENDER_DEVICE RECEIVER_DEVICE

Prints a line once the devices exist; they may then be moved to other network namespaces. Each input line
"DELAY_MS [IPV4_DESTINATION]" sets the delay of the packets that SENDER_DEVICE transmits from then on, to that
destination or to all. Packets overtake earlier ones when the delay falls. Exits at the end of the input.
"""

import fcntl
import heapq
import os
import select
import socket
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TAP = 0x0002
IFF_NO_PI = 0x1000
MAX_FRAME_BYTES = 65536
IPV4_DESTINATION_OFFSET = 30


def create_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return descriptor


def write_frame(device, frame):
    try:
        os.write(device, frame)
    except OSError:
        pass  # A device that is not up yet drops the frame.


def relay_frames(sender, receiver):
    commands = sys.stdin.buffer.raw
    delay_seconds, destination = 0.0, b""
    frames_by_due_time = []
    while True:
        timeout = max(0.0, frames_by_due_time[0][0] - time.monotonic()) if frames_by_due_time else None
        readable, _, _ = select.select([commands, sender, receiver], [], [], timeout)
        if commands in readable:
            fields = commands.readline().decode().split()
            if not fields:
                return
            delay_seconds = int(fields[0]) / 1000
            destination = socket.inet_aton(fields[1]) if len(fields) > 1 else b""
        if receiver in readable:
            write_frame(sender, os.read(receiver, MAX_FRAME_BYTES))
        if sender in readable:
            frame = os.read(sender, MAX_FRAME_BYTES)
            is_delayed = frame.startswith(destination, IPV4_DESTINATION_OFFSET)
            heapq.heappush(frames_by_due_time, (time.monotonic() + (delay_seconds if is_delayed else 0), frame))
        while frames_by_due_time and frames_by_due_time[0][0] <= time.monotonic():
            write_frame(receiver, heapq.heappop(frames_by_due_time)[1])


if __name__ == "__main__":
    devices = [create_device(name) for name in sys.argv[1:]]
    print("ready", flush=True)
    relay_frames(*devices)
