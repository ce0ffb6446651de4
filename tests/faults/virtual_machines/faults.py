"""The faults. Each takes node indexes, and is recorded in the load's history."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec

from tests.faults.history import Event
from tests.faults.virtual_machines.nodes import ALL_NODES, EAST_HUBS, SITES, WEST_HUBS
from tests.faults.virtual_machines.router import change_partition
from tests.harness import run_cli

REPLACEMENT_SECONDS = 45  # Longer than `repair_delay`.
SAVE_TRIGGER_TIMEOUT_SECONDS = 18
VERIFY_ATTEMPT_COUNT = 8


class Faults:
    def __init__(self, directory, machines):
        self.stop_requested = threading.Event()
        self._machines, self._history_path = machines, directory / "history.jsonl"
        self._admin_kit_path = directory / "network" / "admin.toml"

    def _append_event(self, kind, start_time, **fields):
        with self._history_path.open("ab") as file:
            file.write(msgspec.json.encode(Event(kind, start_time, time.time(), **fields)) + b"\n")

    @contextlib.contextmanager
    def _record_fault(self, name, indexes):
        start_time, machines = time.time(), [self._machines[index] for index in indexes]
        node_names = " ".join(machine.name for machine in machines)
        print(time.strftime("%X"), name, node_names, flush=True)
        yield machines
        self._append_event("fault", start_time, node=node_names, detail=name)

    def boot_nodes(self, indexes):
        if indexes == ALL_NODES:  # Emulated CPUs are too slow for the TLS handshakes of all nodes at once.
            self.boot_nodes(EAST_HUBS + WEST_HUBS)
            self.wait_until_ready(EAST_HUBS + WEST_HUBS)
            indexes = SITES
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda index: self._machines[index].boot_node(), indexes))
        for index in indexes:
            self._machines[index].wait_for_output("STARTED")

    def wait_until_ready(self, indexes=ALL_NODES):
        for index in indexes:
            self._machines[index].wait_until_ready()

    def cut_power(self, indexes, seconds, name="power_loss"):
        with self._record_fault(name, indexes) as machines:
            with ThreadPoolExecutor() as executor:
                list(executor.map(lambda machine: machine.power_off(), machines))
            time.sleep(seconds)
            self.boot_nodes(indexes)

    def cut_power_after_save(self, indexes):
        self.wait_until_ready()
        self.cut_power(indexes, 0.1, "power_loss_after_save" if self._wait_for_save() else "power_loss_without_save")

    def _wait_for_save(self):
        """Return whether a segment that is published from now on is reported as saved before the timeout."""
        start_time = time.time()
        with self._history_path.open("rb") as file:
            data = file.read().rpartition(b"\n")[2]
            while time.time() < start_time + SAVE_TRIGGER_TIMEOUT_SECONDS:
                lines, _, data = (data + file.read()).rpartition(b"\n")
                events = msgspec.json.Decoder(Event).decode_lines(lines)
                if any(event.kind == "saved" and event.start_time > start_time for event in events):
                    return True
                time.sleep(0.005)
        return False

    def pause_machine(self, indexes, seconds):
        with self._record_fault("pause", indexes) as (machine,):
            machine.call_monitor("stop")
            time.sleep(seconds)
            machine.call_monitor("cont")

    @contextlib.contextmanager
    def hold_partition(self, indexes, is_one_way=False):
        other_indexes = set(ALL_NODES) - set(indexes)
        with self._record_fault("one_way_partition" if is_one_way else "partition", indexes):
            change_partition("add", indexes, other_indexes, is_one_way)
            yield
            change_partition("delete", indexes, other_indexes, is_one_way)

    def partition_nodes(self, indexes, seconds, is_one_way=False):
        with self.hold_partition(indexes, is_one_way):
            time.sleep(seconds)

    def throttle_disks(self, indexes, seconds, mebibytes_per_second=5, iops=50, ends_with_power_loss=False):
        with self._record_fault("slow_disk", indexes) as machines:
            for machine in machines:
                machine.limit_disk(mebibytes_per_second * 2**20, iops)
            time.sleep(seconds)
        if ends_with_power_loss:
            self.cut_power(indexes, 1)
        for machine in machines:
            machine.limit_disk()

    def replace_disk(self, index):
        with self._record_fault("disk_replacement", [index]) as (machine,):
            machine.power_off()
            machine.boot_heartbeat()  # Reports which replicas the old disk takes with it.
            time.sleep(REPLACEMENT_SECONDS)
            machine.power_off()
            machine.install_disk(is_replacement=True)
            machine.boot_node("--rebuild")
            machine.wait_until_ready()
        time.sleep(10)
        for _ in range(VERIFY_ATTEMPT_COUNT):
            result = run_cli("verify", "--kit", self._admin_kit_path, expected_exit_code=None)
            print(time.strftime("%X"), "verify", result.stdout, sep="\n", flush=True)
            if result.returncode == 0:
                self._append_event("verified", time.time())
                return
        self._append_event("failure", time.time(), detail=f"verify still fails:\n{result.stdout}{result.stderr}")
