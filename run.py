#!/usr/bin/env python3
"""Sets up a virtual environment in this checkout, and runs the demo, the tests or the static checks in it.

Usage: python3 run.py demo|test|check [ARGUMENT...]
"""

import os
import subprocess
import sys
import venv
from pathlib import Path

ROOT = Path(__file__).resolve().parent
ENVIRONMENT = ROOT / ".venv"
PYTHON = str(ENVIRONMENT / "bin" / "python")
CHECKS = [["ruff", "check", "."], ["ruff", "format", "--check", "."], ["mypy"], ["lint-imports"]]


def install_project() -> None:
    """Install the project, unless it is installed here with this Python and these dependencies."""
    stamp_path = ENVIRONMENT / "installed"
    stamp = f"{ROOT}\n{sys.version}\n{(ROOT / 'pyproject.toml').read_text()}"
    if not stamp_path.exists() or stamp_path.read_text() != stamp:
        print(f"Installing replayhub into {ENVIRONMENT}", file=sys.stderr)
        if not Path(PYTHON).exists():
            venv.create(ENVIRONMENT, with_pip=True, symlinks=True)
        subprocess.run([PYTHON, "-m", "pip", "install", "--quiet", "--editable", f"{ROOT}[dev]"], check=True)
        stamp_path.write_text(stamp)


def main() -> None:
    command, *arguments = sys.argv[1:] or [""]
    if command not in {"demo", "test", "check"}:
        sys.exit(__doc__)
    install_project()
    if command == "demo":
        os.execv(PYTHON, [PYTHON, "-m", "replayhub", "demo", *arguments])
    os.chdir(ROOT)
    if command == "test":
        worker_count = max(2, len(os.sched_getaffinity(0)) * 3 // 4)
        os.execv(PYTHON, [PYTHON, "-m", "pytest", f"--numprocesses={worker_count}", "--dist=worksteal", *arguments])
    sys.exit(max(subprocess.call([ENVIRONMENT / "bin" / program, *options]) for program, *options in CHECKS))


if __name__ == "__main__":
    main()
