"""A response that has the right types and impossible values stops no hub."""

import math

import msgspec
import pytest

from replayhub.errors import UnreachableError
from replayhub.transport.messages.base import get_response_type
from replayhub.transport.messages.replication import CopySiteReport, ListUnavailableSegments, ReportCopy, SurveyReplicas
from replayhub.transport.responses import decode_response
from tests.simulation.network import SimulatedChannel


@pytest.mark.parametrize("field", ["hub", "held_ids", "retiring_ids", "cached_ids", "failed_ids", "offloading_ids"])
def test_survey_answer_about_another_hub_or_segment_counts_as_none(world, monkeypatch, field):
    async def alter_response(channel, request, *arguments):
        response = await call(channel, request, *arguments)
        if isinstance(request, SurveyReplicas):
            value = msgspec.structs.replace(response.hub, name="other") if field == "hub" else ["f" * 64]
            setattr(response, field, value)
        return response

    call, hub, segment_ids = SimulatedChannel.call, world.hubs[0], world.add_segments(1)
    monkeypatch.setattr(SimulatedChannel, "call", alter_response)
    survey = world.run_coroutine(hub.node.surveyor.survey_hubs(segment_ids))
    assert (list(survey.states), survey.is_complete) == ([hub.name], False)
    world.advance_time(30)


@pytest.mark.parametrize(
    ("request_type", "response"), [(CopySiteReport, ReportCopy(math.nan, b"")), (ListUnavailableSegments, {"x": True})]
)
def test_invalid_time_or_id_is_refused_when_it_is_decoded(request_type, response):
    with pytest.raises(UnreachableError):
        decode_response("https://hub", 200, msgspec.msgpack.encode(response), get_response_type(request_type))
