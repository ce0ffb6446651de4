"""`python -m benchmarks.first_pull [SEGMENT_COUNT]`: a new agent's requests at a site with a long history."""

import sys
import tempfile
import time
from pathlib import Path

import replayhub
from benchmarks.scale.network import (
    Scale,
    create_network,
    get_status,
    report_duration,
    require,
    start_nodes,
    wait_until,
)

IDLE_SECONDS = 20


def measure_requests(kit_path: Path, prefix: str, segment_count: int) -> None:
    with replayhub.Agent(f"{prefix}-all", kit_path, timeout=600) as agent:
        with report_duration(f"{prefix}: first pull of a task without segments"):
            require(not list(agent.pull(tasks="new-task")), "an empty pull")
        with report_duration(f"{prefix}: get_backlog"):
            require(agent.get_backlog().count == segment_count, "the whole history")
        with report_duration(f"{prefix}: skip_backlog(keep_newest=1)"):
            skipped_count = agent.skip_backlog(keep_newest=1)
        with report_duration(f"{prefix}: get_backlog afterwards"):
            require(agent.get_backlog().count == segment_count - skipped_count, "the rest")
    for name, start in ("start=100", 100), ("a sample of 2,000", replayhub.Sample(2000 * 130)):
        with report_duration(f"{prefix}: {name}"):
            replayhub.Agent(f"{prefix}-{len(name)}", kit_path, start, timeout=600).close()


def main(segment_count: int) -> None:
    with create_network(Scale(2, segment_count, 60, Path(tempfile.gettempdir(), "replayhub-scale"))) as network:
        [site] = network.list_nodes("site")
        start_nodes([*network.list_nodes("hub"), site])
        wait_until(lambda: get_status(site).segment_count == segment_count, "a complete mirror", 0.5)
        time.sleep(IDLE_SECONDS)
        measure_requests(site.directory / "agent.toml", "joined", segment_count)
        site.stop()
        start_nodes([site])
        measure_requests(site.directory / "agent.toml", "restarted", segment_count)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 2_000_000)
