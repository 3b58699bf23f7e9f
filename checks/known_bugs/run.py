#!/usr/bin/env python3
"""Runs the reproductions of bugs against this checkout. Each is expected to fail until its bug is fixed."""

import argparse
import concurrent.futures
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

CHECK_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = CHECK_DIRECTORY.parent.parent
CASE_TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 60


@dataclass
class Case:
    name: str
    is_fixed: bool = False
    needs_root: bool = False
    depends_on_timing: bool = False


def build_binary(directory: Path) -> dict[str, str]:
    """Returns the environment variable that names the binary of this checkout."""
    subprocess.run(["go", "build", "-trimpath", "-o", directory / "genswitch", "./cmd/genswitch"], cwd=SOURCE_DIRECTORY, check=True)
    return {"GENSWITCH_BINARY": str(directory / "genswitch")}


def run_case(case: Case, is_control: bool, environment: dict[str, str], directory: Path) -> bool:
    """Returns whether the outcome is an expected one."""
    if case.needs_root and os.geteuid() != 0:
        print(f"{case.name}: skipped, since it needs root", flush=True)
        return True
    command = [sys.executable, CHECK_DIRECTORY / "cases" / f"{case.name}.py"] + ["--control"] * is_control
    log_path, start_time = directory / f"{case.name}.log", time.monotonic()
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(command, env=environment, cwd=directory, stdin=subprocess.DEVNULL,
                                   stdout=log_file, stderr=log_file, start_new_session=True)
    for timeout, signal_number in (CASE_TIMEOUT_SECONDS, signal.SIGINT), (CLEANUP_TIMEOUT_SECONDS, signal.SIGKILL):
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout)
            break
        os.killpg(process.pid, signal_number)
    outcome = {0: "passed", 1: "failed"}.get(process.wait(), "did not reach its trigger")
    expected = "passed" if is_control or case.is_fixed else "failed"
    remark = "as expected" if outcome == expected else f"but should have {expected}:\n{log_path.read_text(errors='replace')[-2000:]}"
    print(f"{case.name} ({time.monotonic() - start_time:.0f} s): {outcome}, {remark}", flush=True)
    return outcome == expected or case.depends_on_timing and expected == "failed"


def main() -> int:
    cases = {name: Case(name, **fields) for name, fields in tomllib.loads((CHECK_DIRECTORY / "cases.toml").read_text()).items()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases of cases.toml; default: all but the fixed ones that depend on timing")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect a pass")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(cases):
        parser.error(f"cases.toml lacks {sorted(unknown_names)}")
    names = arguments.names or [case.name for case in cases.values() if not (case.is_fixed and case.depends_on_timing)]
    with tempfile.TemporaryDirectory(prefix="genswitch-known-bugs-") as directory_name:
        directory = Path(directory_name)
        environment = os.environ | build_binary(directory) | {"GENSWITCH_SOURCE": str(SOURCE_DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
        with concurrent.futures.ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 4)) as executor:
            results = list(executor.map(lambda name: run_case(cases[name], arguments.control, environment, directory), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
