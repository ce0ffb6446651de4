"""One emulated machine, with its own kernel, page cache and data disk."""

import json
import os
import shlex
import socket
import subprocess

from tests.faults.virtual_machines.router import CLOCK_ADDRESS, list_guest_commands
from tests.harness import wait_until

BOOT_TIMEOUT_SECONDS = 300
# With AVX2, QEMU 10.0.2 raises SIGSEGV in BLAKE3 if the input ends directly before an unmapped page.
QEMU_COMMAND = """
    qemu-system-x86_64 -accel tcg,tb-size=256 -cpu max,avx2=off -smp 2 -m 1024 -nodefaults -display none -no-reboot
    -kernel kernel -initrd initramfs
    -append 'console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable no5lvl init_on_alloc=0'
    -serial stdio -qmp unix:{name}.qmp,server=on,wait=off
    -drive file=root.img,format=raw,if=virtio,readonly=on -drive file={name}.img,format=raw,if=virtio,id=data
    -netdev tap,id=link,ifname=tap{index},script=no,downscript=no -device virtio-net-pci,netdev=link,romfile=
"""


class Machine:
    def __init__(self, directory, name, index):
        self.name, self.index = name, index
        self.disk_path, self.log_path = directory / f"{name}.img", directory / f"{name}.log"
        self._directory, self._process, self._log_offset = directory, None, 0

    def _start_qemu(self, *arguments):
        command = [*shlex.split(QEMU_COMMAND.format(name=self.name, index=self.index)), *arguments]
        with self.log_path.open("ab") as log:
            self._log_offset = log.tell()
            self._process = subprocess.Popen(
                command, bufsize=0, stdin=subprocess.PIPE, stdout=log, stderr=log, cwd=self._directory
            )

    def save_snapshot(self):
        """Boot the kernel and import the package once, since both are slow under emulation."""
        self._start_qemu()
        self.wait_for_output("READY")
        self.call_monitor("migrate", uri="exec:cat > snapshot")
        wait_until(lambda: self.call_monitor("query-migrate")["status"] == "completed")
        self.power_off()

    def power_on(self, *programs):
        """Each program is a module's name and its arguments. Without any, the guest runs the power loss control."""
        self._start_qemu("-incoming", "exec:cat snapshot")
        wait_until(self._is_running)
        options = {
            "entropy": os.urandom(32).hex(),
            "setup_commands": [*list_guest_commands(self.index), "mount -t ext4 /dev/vdb /data"],
            "clock_address": CLOCK_ADDRESS,
            "programs": programs,
        }
        self._process.stdin.write(json.dumps(options).encode() + b"\n")

    def power_off(self):
        """SIGKILL discards the guest's page cache, and closes none of its connections."""
        if self._process:
            with self._process:
                self._process.kill()

    def _is_running(self):
        try:
            return self.call_monitor("query-status")["running"]
        except (FileNotFoundError, ConnectionRefusedError):
            return False

    def call_monitor(self, command, **arguments):
        with socket.socket(socket.AF_UNIX) as endpoint, endpoint.makefile() as lines:
            endpoint.connect(str(self._directory / f"{self.name}.qmp"))
            for request in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
                endpoint.sendall(json.dumps(request).encode())
                response = next(item for item in map(json.loads, lines) if item.keys() & {"return", "error"})
                assert "return" in response, f"{command} failed on {self.name}: {response}"
        return response["return"]

    def limit_disk(self, bytes_per_second=0, iops=0):
        """0 means no limit."""
        unused_limits = dict.fromkeys(("bps_rd", "bps_wr", "iops_rd", "iops_wr"), 0)
        self.call_monitor("block_set_io_throttle", device="data", bps=bytes_per_second, iops=iops, **unused_limits)

    def wait_for_output(self, text):
        """Wait until the console has shown `text` since the last boot."""

        def has_output():
            assert self._process.poll() is None, f"QEMU exited. See {self.log_path}."
            with self.log_path.open("rb") as log:
                log.seek(self._log_offset)
                return text.encode() in log.read()

        wait_until(has_output, BOOT_TIMEOUT_SECONDS)
