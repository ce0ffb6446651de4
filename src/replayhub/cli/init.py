"""`replayhub init`."""

import shlex
from pathlib import Path

import click
from click.core import ParameterSource

from replayhub.cli.options import DIRECTORY, FILE, json_option
from replayhub.cli.output import print_result
from replayhub.config_files import load_toml
from replayhub.deployment.inventory import DEFAULT_BASE_PORT, Inventory, create_local_inventory
from replayhub.units import format_count

MAX_PORT = 65_535

_NODE_COUNT = click.IntRange(min=0)


@click.command("init", context_settings={"show_default": True})
@click.argument("directory", type=DIRECTORY)
@click.option("--hubs", "hub_count", type=_NODE_COUNT, default=3, help="The number of hubs, at least 2.")
@click.option("--sites", "site_count", type=_NODE_COUNT, default=2, help="The number of sites.")
@click.option("--base-port", type=click.IntRange(1, MAX_PORT), default=DEFAULT_BASE_PORT, help="The first port.")
@click.option("--inventory", "inventory_path", type=FILE, help="A TOML file that lists nodes on real hosts.")
@json_option
def command(
    directory: Path, hub_count: int, site_count: int, base_port: int, inventory_path: Path | None, as_json: bool
) -> None:
    """Write the credentials and configuration of a new network.

    Without --inventory, the nodes get consecutive ports on 127.0.0.1. Existing credentials are never overwritten.
    """
    from replayhub.deployment.provision import ADMIN_KIT_NAME, provision_network

    if inventory_path:
        sources = map(click.get_current_context().get_parameter_source, ("hub_count", "site_count", "base_port"))
        if ParameterSource.COMMANDLINE in sources:
            raise click.UsageError("--inventory cannot be combined with --hubs, --sites or --base-port.")
        inventory = load_toml(inventory_path, Inventory)
        next_step = "Copy each node's directory to its host, and run 'replayhub hub serve' or 'replayhub site serve'."
    else:
        if base_port + hub_count + site_count - 1 > MAX_PORT:
            raise click.UsageError(f"The nodes would need ports above {MAX_PORT}. Lower --base-port or their number.")
        inventory = create_local_inventory(hub_count, site_count, base_port)
        next_step = f"Start them with: replayhub up {shlex.quote(str(directory))}"
    provision_network(directory, inventory)
    hubs, sites = ({node.name: node.url for node in nodes} for nodes in (inventory.hubs, inventory.sites))
    print_result(
        {"admin_kit": directory / ADMIN_KIT_NAME, "hubs": hubs, "sites": sites},
        f"Created {format_count(len(hubs), 'hub')} and {format_count(len(sites), 'site')} in {directory}.\n{next_step}",
        as_json=as_json,
    )
