"""Runs the black-box check on six emulated machines, through power losses, partitions, pauses and disk faults.

    unshare --net python -m tests.faults.virtual_machines OUTPUT --kernel /boot/vmlinuz-VERSION-cloud-amd64

It needs root, 8 idle cores, 9 GB of memory and an hour. Install Debian's qemu-system-x86, linux-image-cloud-amd64,
busybox-static, kmod, e2fsprogs and iproute2.
The guests run a copy of the replayhub package that this interpreter imports. The clients run on the host.
Use QEMU 10: version 7.2 emulates AES several times more slowly.
SIGUSR1 skips the remaining faults, and checks the history so far.
"""

import argparse
import contextlib
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import replayhub
from tests.faults.virtual_machines.faults import Faults
from tests.faults.virtual_machines.image import build_initramfs, build_root_image, copy_file, create_disk_image
from tests.faults.virtual_machines.machine import Machine
from tests.faults.virtual_machines.nodes import ALL_NODES, COLLECTOR_ADDRESS, NodeMachine, provision_network
from tests.faults.virtual_machines.router import create_router, serve_time
from tests.faults.virtual_machines.schedule import PHASES

DISK_SEGMENT_COUNT = 400
WARMUP_SECONDS = 25


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output", type=Path, help="A new directory for the disk images, the logs and the history.")
    parser.add_argument("--kernel", type=Path, required=True, help="Its modules must be in ../lib/modules.")
    parser.add_argument("--seed", type=int, default=1, help="Fixes the faults and the requests, but not their timing.")
    parser.add_argument("--segment-megabytes", type=int, default=1)
    parser.add_argument("--phase", action="append", choices=PHASES, help="Repeatable. The default is all.")
    return parser.parse_args()


def check_power_loss(machine):
    """The control: a power loss must keep a synced write, and drop an unsynced one that the guest has read back."""
    for expected_output in ("CONTROL synced=new unsynced=new", "CONTROL synced=new unsynced=old"):
        machine.power_on()
        machine.wait_for_output(expected_output)
        machine.power_off()
    print("A power loss kept the synced write and dropped the unsynced one.", flush=True)


def start_load(directory, options):
    command = [sys.executable, "-m", "tests.faults.remote", directory / "network", directory / "history.jsonl"]
    command += [f"--collector={COLLECTOR_ADDRESS}", f"--seed={options.seed}", "--retained-count=60"]
    return subprocess.Popen([*command, f"--segment-megabytes={options.segment_megabytes}"])


def report_logged_errors(machines):
    """Return the exit code."""
    logs = {machine.log_path: machine.log_path.read_text(errors="replace") for machine in machines}
    lines = [
        f"{path}: {line}" for path, log in logs.items() for line in re.findall("(?m)^.*(?:Traceback|ERROR).*", log)
    ]
    print(*lines or ["No node logged an error."], sep="\n")
    return int(bool(lines))


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stop the guests too.
    create_router(len(ALL_NODES))
    directory, disk_bytes = options.output.resolve(), DISK_SEGMENT_COUNT * options.segment_megabytes * 2**20
    directory.mkdir(parents=True)
    threading.Thread(target=serve_time, args=(directory / "clocks.log",), daemon=True).start()
    copy_file(options.kernel, directory / "kernel")
    build_initramfs(directory / "initramfs", options.kernel.resolve())
    build_root_image(directory / "root.img", Path(replayhub.__file__).parent)
    provision_network(directory / "network", options.segment_megabytes)
    control = Machine(directory, "control", 0)
    machines = [NodeMachine(directory, index, disk_bytes) for index in ALL_NODES]
    with contextlib.ExitStack() as stack:
        for machine in (control, *machines):
            stack.callback(machine.power_off)
        with tempfile.TemporaryDirectory() as empty_directory:
            create_disk_image(control.disk_path, empty_directory, disk_bytes)
        control.save_snapshot()
        check_power_loss(control)
        for machine in machines:
            machine.install_disk()
        faults = Faults(directory, machines)
        faults.boot_nodes(ALL_NODES)
        faults.wait_until_ready()
        load = start_load(directory, options)
        stack.callback(load.kill)
        time.sleep(WARMUP_SECONDS)
        signal.signal(signal.SIGUSR1, lambda *_: faults.stop_requested.set())
        for name in options.phase or PHASES:
            if not faults.stop_requested.is_set():
                PHASES[name](faults, random.Random(f"{options.seed}/{name}"))
        load.terminate()  # It records the final state, and checks the history.
        return bool(load.wait()) | report_logged_errors(machines)


if __name__ == "__main__":
    sys.exit(main())
