"""The source archive and the wheel hold the deployment files, which the package reaches through a symbolic link."""

import shutil
import tarfile
import zipfile
from pathlib import Path

import pytest
from hatchling.builders.sdist import SdistBuilder
from hatchling.builders.wheel import WheelBuilder

ROOT = Path(__file__).parents[2]


@pytest.fixture
def project_path(tmp_path):
    """A copy, because other processes may write to the checkout during a build."""
    path = tmp_path / "project"
    for name in ("deploy", "src"):
        shutil.copytree(ROOT / name, path / name, symlinks=True, ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, path)
    return str(path)


def list_expected_paths(*prefixes):
    paths = sorted(f"{prefix}{path.relative_to(ROOT)}" for prefix in prefixes for path in ROOT.glob("deploy/*/*"))
    assert paths
    return paths


def test_source_archive_has_each_deployment_file_once_in_each_directory(project_path, tmp_path):
    [archive_path] = SdistBuilder(project_path).build(directory=str(tmp_path), versions=["standard"])
    with tarfile.open(archive_path) as archive:
        paths = [name.partition("/")[2] for name in archive.getnames() if "/deploy/" in name]
    assert sorted(paths) == list_expected_paths("", "src/replayhub/")


def test_wheel_has_each_deployment_file(project_path, tmp_path):
    [wheel_path] = WheelBuilder(project_path).build(directory=str(tmp_path), versions=["standard"])
    with zipfile.ZipFile(wheel_path) as wheel:
        assert sorted(name for name in wheel.namelist() if "/deploy/" in name) == list_expected_paths("replayhub/")
