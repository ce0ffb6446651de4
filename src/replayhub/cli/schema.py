"""`replayhub schema`."""

from pathlib import Path

import click
import msgspec

from replayhub.catalog.settings import SchemaPolicy, TaskSchema
from replayhub.cli import options
from replayhub.cli.output import format_table, print_result
from replayhub.client.confirmation import confirm_changes
from replayhub.client.connection import NodeConnection
from replayhub.client.network import NetworkClient
from replayhub.client.ordered_changes import send_ordered_change
from replayhub.deployment.schema_files import load_task_schema
from replayhub.errors import NotFoundError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.safety import ListSchemas, SchemaList, SetSchema, SetSchemaPolicy
from replayhub.units import format_count

TIMEOUT_SECONDS = 15.0

_task_argument = click.argument("task", type=options.create_name_type("task"))


def _send_change(kit_path: Path, request: SetSchema | SetSchemaPolicy, text: str, *, as_json: bool) -> None:
    client = NetworkClient.from_admin_kit(kit_path, TIMEOUT_SECONDS)
    key = (TaskSchema, request.task) if isinstance(request, SetSchema) else (SchemaPolicy, "network")
    hub = client.select_ready_hub(may_be_recovering=True)
    send_ordered_change(client, kit_path, hub, request, key)
    if isinstance(request, SetSchema):
        client.settings.apply(TaskSchema(name=request.task, columns=request.columns, version=2**63))
        text += f" {_describe_policy(is_required=client.settings.requires_schemas)}"
    result = {name: value for name, value in msgspec.structs.asdict(request).items() if name != "version"}
    print_result(result, f"{text} Each site applies this when it next syncs.", as_json=as_json)
    confirm_changes(hub)


def _fetch_schemas(kit_path: Path) -> SchemaList:
    kit = load_kit(kit_path)
    if kit.role == "agent":
        return NodeConnection.from_agent_kit(kit_path, TIMEOUT_SECONDS).call(ListSchemas())
    return SchemaList.from_settings(NetworkClient(kit, TIMEOUT_SECONDS).settings)


def _describe_policy(*, is_required: bool) -> str:
    return f"Tasks without a schema are {'refused' if is_required else 'allowed'}."


@click.group(name="schema")
def command() -> None:
    """Restrict the columns that may leave a site."""


@command.command("set")
@_task_argument
@click.argument("file", type=options.FILE)
@options.admin_kit_option
@options.reason_option
@options.json_option
def set_schema(task: str, file: Path, kit_path: Path, reason: str, as_json: bool) -> None:
    """Set the columns, dtypes, row shapes and value limits of TASK.

    FILE is an example npz or safetensors file, or a TOML file such as:

    \b
      [columns]
      observation = { dtype = "uint8", shape = [45, 45, "any"] }
      reward = { dtype = "float32", finite = true, minimum = -1, maximum = 1 }
    """
    columns = load_task_schema(file, task)
    text = f"Task {task} now has a schema with {format_count(len(columns), 'column')}."
    _send_change(kit_path, SetSchema(task, columns, reason), text, as_json=as_json)


@command.command("remove")
@_task_argument
@options.admin_kit_option
@options.reason_option
@options.json_option
def remove_schema(task: str, kit_path: Path, reason: str, as_json: bool) -> None:
    """Remove the schema of TASK. If tasks without a schema are allowed, sites then upload what it held back."""
    if task not in {schema.name for schema in _fetch_schemas(kit_path).schemas}:
        raise NotFoundError(f"Task {task} has no schema. See 'replayhub schema list'.")
    _send_change(kit_path, SetSchema(task, {}, reason), f"Removed the schema of task {task}.", as_json=as_json)


@command.command("policy")
@click.argument("policy", type=click.Choice(["required", "optional"]))
@options.admin_kit_option
@options.reason_option
@options.json_option
def set_policy(policy: str, kit_path: Path, reason: str, as_json: bool) -> None:
    """State whether every task needs a schema, so that a misspelled task cannot bypass one.

    By default, every task needs one as soon as any task has one.
    """
    request = SetSchemaPolicy(policy == "required", reason)
    _send_change(kit_path, request, _describe_policy(is_required=request.is_required), as_json=as_json)


@command.command("list")
@options.kit_option
@options.json_option
def list_schemas(kit_path: Path, as_json: bool) -> None:
    """List the schemas. An agent's kit shows those that its site enforces."""
    result = _fetch_schemas(kit_path)
    rows = [(schema.name, *column, schema.actor) for schema in result.schemas for column in schema.columns.items()]
    for task, columns in (result.export_schemas or {}).items():
        rows += [(task, *column, "export_schemas") for column in columns.items()]
    table = format_table(["TASK", "COLUMN", "DTYPE[ROW SHAPE]", "SET BY"], rows) if rows else "No task has a schema."
    text = f"{table}\n{_describe_policy(is_required=result.is_required)}"
    if result.export_schemas is not None:
        text += " This site also refuses every task that is not in its export_schemas."
    print_result(result, text, as_json=as_json)
