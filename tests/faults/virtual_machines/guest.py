"""Process 1 of a guest. The host saves the guest's memory at "READY", and resumes that snapshot for each boot.

The snapshot precedes any use of the data disk, so a resumed guest knows only what that disk holds.
"""

import contextlib
import fcntl
import json
import multiprocessing
import os
import runpy
import socket
import subprocess
import sys
import time
from pathlib import Path

CLOCK_POLL_SECONDS = 0.2
CLOCK_TOLERANCE_SECONDS = 0.02
CONTROL_PATHS = (Path("/data/synced"), Path("/data/unsynced"))
PRELOADED_MODULES = (
    "multiprocessing.popen_fork",
    "heartbeat",
    "replayhub.cli.hub",
    "replayhub.cli.site",
    "replayhub.deployment.serve",
)
RNDRESEEDCRNG = 0x5207


def reseed_kernel(entropy):
    """Without this, every boot would draw the same random numbers. Libraries reseed themselves after a fork."""
    with Path("/dev/urandom").open("wb", buffering=0) as file:
        file.write(entropy)
        fcntl.ioctl(file, RNDRESEEDCRNG)


def synchronize_clock(host, port):
    """Step the clock, which stops in a snapshot and a pause, to the host's. Retries until a round trip is short."""
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as endpoint, contextlib.suppress(OSError):
            endpoint.settimeout(CLOCK_POLL_SECONDS)
            start_time = time.time()
            endpoint.sendto(str(start_time).encode(), (host, port))
            host_time, end_time = float(endpoint.recv(64)), time.time()
            offset, round_trip_seconds = host_time - (start_time + end_time) / 2, end_time - start_time
            if abs(offset) > max(CLOCK_TOLERANCE_SECONDS, round_trip_seconds):
                time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
            if round_trip_seconds < CLOCK_TOLERANCE_SECONDS:
                return


def write_control_files():
    """Overwrite two durable files, and sync only the first."""
    for path in CONTROL_PATHS:
        path.write_text("old")
    os.sync()
    for path in reversed(CONTROL_PATHS):
        with path.open("r+b", buffering=0) as file:
            file.write(b"new")
            if path == CONTROL_PATHS[0]:
                os.fsync(file)


def run_module(name, *arguments):
    sys.argv = [name, *arguments]
    runpy.run_module(name, run_name="__main__")


def main():
    for name in PRELOADED_MODULES:
        __import__(name)
    print("READY")
    options = json.loads(input())
    reseed_kernel(bytes.fromhex(options["entropy"]))
    for command in options["setup_commands"]:
        subprocess.run(["/busybox", *command.split()], check=True)
    synchronize_clock(*options["clock_address"])
    if not options["programs"]:
        if not CONTROL_PATHS[0].exists():
            write_control_files()
        print("CONTROL", *(f"{path.name}={path.read_text()}" for path in CONTROL_PATHS))
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=run_module, name=program[0], args=program) for program in options["programs"]]
    for process in processes:
        process.start()
    print("STARTED")
    while True:
        time.sleep(CLOCK_POLL_SECONDS)
        synchronize_clock(*options["clock_address"])
        for process in [process for process in processes if not process.is_alive()]:
            print(f"ERROR: {process.name} exited with {process.exitcode}.")
            processes.remove(process)


if __name__ == "__main__":
    main()
