"""The host's side of the guests' network: one routed tap device for each guest, partitions and a time server."""

import itertools
import socket
import time
from pathlib import Path

from tests.faults.virtual_machines.image import run_command

HOST_ADDRESS = "10.0.0.1"
CLOCK_ADDRESS = (HOST_ADDRESS, 7402)


def get_guest_address(index):
    return f"10.1.{index}.2"


def run_ip_commands(*commands):
    run_command("ip", "-batch", "-", input="".join(f"{command}\n" for command in commands), text=True)


def create_router(guest_count):
    if run_command("ip", "route", "show", "table", "all"):
        raise SystemExit("This needs an empty network namespace. Run it under 'unshare --net'.")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_ip_commands("link set lo up", f"address add {HOST_ADDRESS} dev lo")
    for index in range(guest_count):
        tap = f"tap{index}"
        run_ip_commands(f"tuntap add {tap} mode tap", f"address add 10.1.{index}.1/24 dev {tap}", f"link set {tap} up")


def list_guest_commands(index):
    return [
        "ip link set lo up",
        "ip link set eth0 up",
        f"ip address add {get_guest_address(index)}/24 dev eth0",
        f"ip route add default via 10.1.{index}.1",
    ]


def change_partition(action, first_side, second_side, is_one_way):
    """`action` is "add" or "delete". A one-way partition drops only what `first_side` sends."""
    pairs = list(itertools.product(map(get_guest_address, first_side), map(get_guest_address, second_side)))
    pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
    run_ip_commands(*(f"rule {action} from {source} to {target} blackhole" for source, target in pairs))


def serve_time(log_path):
    """Logs each request's sender, the host's time, and the guest's clock offset minus the datagram's delay."""
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint, log_path.open("w", buffering=1) as log:
        endpoint.bind(CLOCK_ADDRESS)
        while True:
            (guest_time, sender), host_time = endpoint.recvfrom(64), time.time()
            endpoint.sendto(str(host_time).encode(), sender)
            print(sender[0], f"{host_time:.3f} {float(guest_time) - host_time:.4f}", file=log)
