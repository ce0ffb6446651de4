from pathlib import Path

from tests.harness import run_cli

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_all_files_are_written_and_an_edit_is_replaced_only_with_confirmation(tmp_path):
    for _ in range(2):
        run_cli("deploy-files", tmp_path / "output")
    assert read_files(tmp_path / "output") == read_files(DEPLOY_DIRECTORY) != {}

    (edited_path := tmp_path / "output/monitoring/prometheus.yml").write_text("edited")
    assert run_cli("deploy-files", tmp_path / "output", expected_exit_code=None).returncode != 0
    assert edited_path.read_text() == "edited"
    run_cli("deploy-files", tmp_path / "output", "--yes")
    assert read_files(tmp_path / "output") == read_files(DEPLOY_DIRECTORY)
