import time

from tests.harness import wait_until
from tests.harness.https import sum_metric


def test_pause_of_a_hub_is_exported_as_event_loop_lag(start_network):
    hub = start_network(2, 1).hubs[0]

    def get_total_lag_seconds():
        return sum_metric(hub, "event_loop_lag_seconds_sum")

    initial_seconds = get_total_lag_seconds()
    hub.pause()
    time.sleep(1.2)
    hub.resume()
    wait_until(lambda: get_total_lag_seconds() > initial_seconds + 1, 5)
