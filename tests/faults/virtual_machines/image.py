"""Builds the guests' initramfs and disk images from this machine's files."""

import compileall
import importlib.metadata
import re
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

from packaging.requirements import Requirement

INTERPRETER_PATH = Path(sys.executable).resolve()
KERNEL_MODULES = ("virtio_pci", "virtio_blk", "virtio_net")
INIT_SCRIPT = f"""#!/busybox sh
for module in /modules/*; do /busybox insmod $module; done
/busybox mkdir -p /dev /root
/busybox mount -t devtmpfs none /dev
/busybox mount -t ext4 -o ro /dev/vda /root
/busybox mount -t devtmpfs none /root/dev
/busybox mount -t proc none /root/proc
/busybox mount -t sysfs none /root/sys
/busybox dmesg -n 7
export PYTHONPATH=/src:/packages
exec /busybox switch_root /root {INTERPRETER_PATH} -u -X faulthandler /guest.py
"""


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, **options).stdout


def copy_file(source_path, target_path):
    target_path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source_path, target_path)


def create_disk_image(path, content_directory, size_bytes):
    with path.open("wb") as file:
        file.truncate(size_bytes)
    run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-d", content_directory, path)


def iterate_dependency_files(distribution_name):
    for requirement in map(Requirement, importlib.metadata.requires(distribution_name) or ()):
        if not requirement.marker or requirement.marker.evaluate({"extra": ""}):
            yield from importlib.metadata.files(requirement.name)
            yield from iterate_dependency_files(requirement.name)


def build_root_image(path, package_directory):
    """The read-only root holds this interpreter, the package in `package_directory` and its dependencies."""
    root = path.with_suffix(".files")
    library_path = Path(sysconfig.get_path("stdlib"))
    ignore = shutil.ignore_patterns("site-packages", "test", "tests", "config-*", "__pycache__")
    shutil.copytree(library_path, root / library_path.relative_to("/"), ignore=ignore)
    shutil.copytree(package_directory, root / "src" / package_directory.name, ignore=ignore)
    for file in {*iterate_dependency_files("replayhub"), *importlib.metadata.files("replayhub")}:
        if file.suffix != ".pyc" and ".." not in file.parts:
            copy_file(file.locate(), root / "packages" / file)
    binaries = [INTERPRETER_PATH, *root.rglob("*.so")]
    linked_paths = re.findall(r"(/\S+) \(0x", run_command("ldd", *binaries, text=True))
    for file in {INTERPRETER_PATH, *map(Path, linked_paths)}:
        if not file.is_relative_to(root):
            copy_file(file, root / file.relative_to("/"))
    directory = Path(__file__).parent
    for file in (Path(shutil.which("busybox")), directory / "guest.py", directory.parent / "heartbeat.py"):
        copy_file(file, root / file.name)
    for name in ("data", "dev", "proc", "sys"):
        (root / name).mkdir()
    compileall.compile_dir(root, quiet=2, stripdir=root, prependdir="/", workers=2)
    create_disk_image(path, root, 2**30)
    shutil.rmtree(root)


def build_initramfs(path, kernel_path):
    """`kernel_path` is ROOT/boot/vmlinuz-VERSION, and its modules are in ROOT/lib/modules/VERSION."""
    root, version = path.with_suffix(".files"), kernel_path.name.removeprefix("vmlinuz-")
    options = ("--dirname", kernel_path.parents[1], "--set-version", version, "--show-depends", "--all")
    module_paths = re.findall(r"insmod (\S+)", run_command("modprobe", *options, *KERNEL_MODULES, text=True))
    for index, module_path in enumerate(map(Path, dict.fromkeys(module_paths))):
        copy_file(module_path, root / "modules" / f"{index:02}-{module_path.name}")
    copy_file(shutil.which("busybox"), root / "busybox")
    (root / "init").write_text(INIT_SCRIPT)
    (root / "init").chmod(0o755)
    names = "\n".join(str(file.relative_to(root)) for file in sorted(root.rglob("*")))
    path.write_bytes(run_command("busybox", "cpio", "-o", "-H", "newc", input=names.encode(), cwd=root))
    shutil.rmtree(root)
