from replayhub import ReplayBuffer
from replayhub.learning.agent_loop import AgentLoop
from replayhub.learning.tasks import TASKS, SiteDataset
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.status import GetStatus


def test_the_loop_buffers_shared_segments_rejects_incompatible_ones_and_drops_pruned_ones(start_network):
    network = start_network(hub_count=2)
    writer, reader = (
        AgentLoop(network.open_agent(site, site), ReplayBuffer(10**7), seed)
        for seed, site in enumerate(["site-1", "site-2"])
    )
    task = TASKS[0]
    shared_id, own_id = (
        loop.publish_experience(dataset, task, loop.collect_experience(dataset, task)).segment_id
        for loop, dataset in ((writer, SiteDataset(0)), (reader, SiteDataset(1)))
    )
    incompatible_id = writer.agent.publish({"observation": [1.0]}, task=task).segment_id
    network.wait_until_listed({shared_id, own_id, incompatible_id})

    assert [segment.id for segment in reader.pull_experience()] == [shared_id]
    assert reader.buffer.get_row_counts().keys() == {(task, "site-1"), (task, "site-2")}
    (status,) = network.nodes["site-2"].create_channel().call(GetStatus()).agents
    assert list(status.rejections) == [incompatible_id]

    network.nodes["hub-1"].create_channel().call(PruneSegments([shared_id], "test"))
    network.wait_until_listed({own_id, incompatible_id})
    assert list(reader.pull_experience()) == []
    assert reader.buffer.get_row_counts().keys() == {(task, "site-2")}
