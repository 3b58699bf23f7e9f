#!/usr/bin/env python3
"""Runs the reproductions of bugs against this checkout. Each is expected to fail until its bug is fixed, and then to pass."""

import argparse
import concurrent.futures
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

CHECK_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = CHECK_DIRECTORY.parent.parent
RELEASED_COMMITS = ("3b1351c", "6ac343d", "a47f7d4", "5489277e", "dabfccc8")
CASE_TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 60
CORES_PER_CASE, CORES_PER_TIMED_CASE = 2, 10
# Half of the concurrent cases start only while this share of the cores' time is idle. On a VM, steal time is not idle.
MIN_IDLE_SHARE, MIN_TIMED_IDLE_SHARE = 0.35, 0.7
IDLE_SAMPLE_SECONDS = 0.15
MAX_ATTEMPT_COUNT = 3
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")  # The columns of /proc/stat.


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    MISSED = "did not reach its trigger"


class Verdict(StrEnum):
    EXPECTED = "as expected"
    UNEXPECTED = "UNEXPECTED"
    INCONCLUSIVE = "INCONCLUSIVE"
    SKIPPED = "skipped"


@dataclass
class Case:
    """README.md describes the fields."""

    name: str
    is_fixed: bool = False
    needs_root: bool = False
    depends_on_timing: bool = False
    measures_speed: bool = False
    programs: list[str] = field(default_factory=list)
    go_tests: list[str] = field(default_factory=list)
    only_by_name: str = ""

    def choose_suite(self, go_test_names: set[str]) -> str:
        """A script returns to the suite "run" if one of its Go tests has been deleted or renamed."""
        is_duplicate = self.is_fixed and self.go_tests and go_test_names.issuperset(self.go_tests)
        return "full" if is_duplicate or self.measures_speed or self.only_by_name else "run"

    def find_skip_reason(self, is_named: bool) -> str:
        if self.only_by_name and not is_named:
            return f"it runs only by name: {self.only_by_name}"
        if self.needs_root and os.geteuid() != 0:
            return "it needs root"
        return ", ".join(f"PATH lacks {program}" for program in self.programs if not shutil.which(program))


def load_cases() -> dict[str, Case]:
    """Exits unless cases.toml lists exactly the scripts."""
    entries = tomllib.loads((CHECK_DIRECTORY / "cases.toml").read_text())
    cases = {name: Case(name, **fields) for name, fields in entries.items() if name != "issues"}
    script_names = {path.stem for path in (CHECK_DIRECTORY / "cases").glob("*.py") if '== "__main__"' in path.read_text()}
    if differing_names := script_names ^ set(cases):
        sys.exit(f"cases.toml and cases/ differ in {sorted(differing_names)}")
    return cases


def list_go_tests() -> set[str]:
    return {name for path in SOURCE_DIRECTORY.rglob("*_test.go") for name in re.findall(r"(?m)^func (Test\w+)", path.read_text())}


def build_binaries(directory: Path) -> dict[str, str]:
    """Returns the environment variables that name the binaries of this checkout and of each release."""
    source_directories = {"GENSWITCH_BINARY": SOURCE_DIRECTORY}
    for commit in RELEASED_COMMITS:
        source_directory = source_directories[f"GENSWITCH_{commit.upper()}_BINARY"] = directory / commit
        source_directory.mkdir()
        subprocess.run(["tar", "-x", "-C", source_directory], input=subprocess.check_output(["git", "archive", commit], cwd=SOURCE_DIRECTORY), check=True)

    def build_binary(variable: str) -> tuple[str, str]:
        subprocess.run(["go", "build", "-trimpath", "-buildvcs=false", "-o", directory / variable, "./cmd/genswitch"], cwd=source_directories[variable], check=True)
        return variable, str(directory / variable)

    # The first build compiles the dependencies, which the others share.
    first_variable, *other_variables = source_directories
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return dict([build_binary(first_variable), *executor.map(build_binary, other_variables)])


def read_cpu_ticks() -> Counter[str]:
    """Returns the ticks since the boot that the allowed cores have spent in each of CPU_STATES."""
    core_names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in core_names]
    return Counter({state: sum(int(row[column]) for row in rows) for column, state in enumerate(CPU_STATES, start=1)})


def measure_idle_share() -> float:
    """Returns the share of IDLE_SAMPLE_SECONDS in which the allowed cores were idle or waited for a disk."""
    start_ticks = read_cpu_ticks()
    time.sleep(IDLE_SAMPLE_SECONDS)
    ticks = read_cpu_ticks() - start_ticks
    return (ticks["idle"] + ticks["iowait"]) / max(1, ticks.total())


def measure_steal_share(start_ticks: Counter[str]) -> float:
    """Returns the share of the non-idle CPU time since start_ticks that the hypervisor has given to other guests."""
    ticks = read_cpu_ticks() - start_ticks
    return ticks["steal"] / max(1, ticks.total() - ticks["idle"] - ticks["iowait"])


@dataclass
class Runner:
    directory: Path
    environment: dict[str, str]
    is_control: bool
    is_named: bool

    def run_script(self, case: Case, log_path: Path) -> Outcome:
        command = [sys.executable, CHECK_DIRECTORY / "cases" / f"{case.name}.py"] + ["--control"] * self.is_control
        with log_path.open("wb") as log_file:
            process = subprocess.Popen(command, env=self.environment, cwd=self.directory, stdin=subprocess.DEVNULL,
                                       stdout=log_file, stderr=log_file, start_new_session=True)
        for timeout, signal_number in (CASE_TIMEOUT_SECONDS, signal.SIGINT), (CLEANUP_TIMEOUT_SECONDS, signal.SIGKILL):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout)
                break
            os.killpg(process.pid, signal_number)
        return {0: Outcome.PASSED, 1: Outcome.FAILED}.get(process.wait(), Outcome.MISSED)

    def run_case(self, case: Case) -> Verdict:
        """A script that misses its trigger, or an open bug that does not show, is inconclusive."""
        if reason := case.find_skip_reason(self.is_named):
            print(f"{case.name}: skipped, since {reason}", flush=True)
            return Verdict.SKIPPED
        log_path, start_time, start_ticks = self.directory / f"{case.name}.log", time.monotonic(), read_cpu_ticks()
        outcome, expected = self.run_script(case, log_path), Outcome.PASSED if self.is_control or case.is_fixed else Outcome.FAILED
        steal_share = measure_steal_share(start_ticks)
        if outcome == expected:
            verdict = Verdict.EXPECTED
        else:
            verdict = Verdict.UNEXPECTED if outcome == Outcome.FAILED else Verdict.INCONCLUSIVE
        log_tail = "" if verdict == Verdict.EXPECTED else "\n" + log_path.read_text(errors="replace")[-2000:]
        print(f"{case.name} ({time.monotonic() - start_time:.0f} s, {steal_share:.0%} steal time): {outcome}, {verdict}{log_tail}", flush=True)
        return verdict

    def run_cases(self, cases: list[Case], cores_per_case: int, min_idle_share: float) -> dict[str, Verdict]:
        max_running_count = max(1, len(os.sched_getaffinity(0)) // cores_per_case)
        futures: dict[str, concurrent.futures.Future[Verdict]] = {}

        def wait_for_capacity() -> None:
            while (running_count := sum(not future.done() for future in futures.values())) >= max_running_count / 2:
                if measure_idle_share() >= min_idle_share and running_count < max_running_count:
                    return

        with concurrent.futures.ThreadPoolExecutor(max_running_count) as executor:
            for case in cases:
                wait_for_capacity()
                futures[case.name] = executor.submit(self.run_case, case)
        return {name: future.result() for name, future in futures.items()}


def main() -> int:
    all_cases = load_cases()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases of cases.toml; default: all")
    parser.add_argument("--suite", choices=["run", "full"], help="only the cases of .ci/run, or those that .ci/full adds")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect a pass")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(all_cases):
        parser.error(f"cases.toml lacks {sorted(unknown_names)}")
    go_test_names = list_go_tests()
    cases = [all_cases[name] for name in arguments.names or all_cases if arguments.suite in (None, all_cases[name].choose_suite(go_test_names))]
    with tempfile.TemporaryDirectory(prefix="genswitch-known-bugs-") as directory_name:
        directory = Path(directory_name)
        directory.chmod(0o755)  # PostgreSQL and OpenSearch run as another user.
        environment = os.environ | build_binaries(directory) | {"GENSWITCH_SOURCE": str(SOURCE_DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
        runner = Runner(directory, environment, arguments.control, bool(arguments.names))
        timed_cases = [case for case in cases if case.depends_on_timing and case.choose_suite(go_test_names) == "full"]
        verdicts = runner.run_cases([case for case in cases if case not in timed_cases], CORES_PER_CASE, MIN_IDLE_SHARE)
        verdicts |= runner.run_cases(timed_cases, CORES_PER_TIMED_CASE, MIN_TIMED_IDLE_SHARE)
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            repeated_cases = [case for case in cases if verdicts[case.name] == Verdict.INCONCLUSIVE]
            verdicts |= runner.run_cases(repeated_cases, CORES_PER_TIMED_CASE, MIN_TIMED_IDLE_SHARE)
    print(", ".join(f"{count} {verdict}" for verdict, count in Counter(verdicts.values()).items()))
    if failed_names := [name for name, verdict in verdicts.items() if verdict in (Verdict.UNEXPECTED, Verdict.INCONCLUSIVE)]:
        print(f"--- FAIL: checks/known_bugs/run.py {' '.join(failed_names)}")
    return int(bool(failed_names))


if __name__ == "__main__":
    sys.exit(main())
