from tests.network.conftest import shared_network, unique_name

__all__ = ["shared_network", "unique_name"]
