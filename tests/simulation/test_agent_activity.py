"""An agent stays active for the storage caps across its site's recovery (R10)."""

from replayhub.transport.messages.replication import StoreSiteReport
from tests.harness.scripted_world import run_script


def test_rebuilt_site_reports_the_last_pull_time_of_its_agent():
    async def run_scenario(world):
        reports, site = [], world.sites[0]
        await world.save_segments(1)
        await world.agents[0].pull_segments()
        await world.wait_until(lambda: all(hub.node.reports.list_active_cursors() for hub in world.hubs))
        site.crash()
        site.replace_disk()
        world.observe_messages(lambda item: isinstance(item, StoreSiteReport) and reports.append(item.report))
        site.start()
        await world.wait_until(lambda: reports and reports[-1].epoch and reports[-1].status.agents)
        assert reports[-1].status.agents[0].last_pull_time

    run_script(run_scenario)
