#!/usr/bin/env python3
"""Pause all nodes for 5 s, build a generation, cut over and roll back, with 300 routers and under checked open-loop traffic.

Requires GENSWITCH_BINARY. Exits with 1 after a wrong answer, or if service is not normal 30 s after the end of a step.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "checks/known_bugs/cases"))
from local_cluster import log_event  # noqa: E402

PAUSE_SECONDS, MAX_RECOVERY_SECONDS, OBSERVATION_SECONDS, SAMPLE_SECONDS = 5, 30, 45, 5
INITIAL_LOAD_CORE_COUNT, CALIBRATION_COUNT = 8, 4
# Service is normal in a second with this query p99, and this share of stale, refused or failed requests.
MAX_P99_NS, MAX_DEGRADED_SHARE = 150_000_000, 0.01


def read_descendants(root_id: int) -> dict[int, tuple[str, float, int]]:
    """Return the subcommand, the CPU seconds and the anonymous bytes of root_id and of each of its descendants."""
    children, statuses = defaultdict(list), {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            statuses[int(path.name)] = fields = (path / "stat").read_text().rsplit(")", 1)[1].split()
            children[int(fields[1])].append(int(path.name))
    processes, process_ids = {}, [root_id]
    for process_id in process_ids:
        process_ids += children[process_id]
        with contextlib.suppress(OSError, IndexError):
            resident_pages, shared_pages = map(int, Path(f"/proc/{process_id}/statm").read_text().split()[1:3])
            processes[process_id] = (Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[1],
                                     sum(map(int, statuses[process_id][11:13])) / os.sysconf("SC_CLK_TCK"), (resident_pages - shared_pages) * os.sysconf("SC_PAGESIZE"))
    return processes


def send_signals(process_ids: list[int], number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


def monitor_resources(bench: subprocess.Popen, limit_gib: float) -> None:
    """Print the cores and the memory in use, and kill all processes at limit_gib: a lasting overload can exhaust the machine."""
    previous, previous_time = {}, time.monotonic()
    while bench.poll() is None:
        time.sleep(SAMPLE_SECONDS)
        processes, now, cores = read_descendants(bench.pid), time.monotonic(), defaultdict(float)
        for process_id, (command, cpu_seconds, _) in processes.items():
            cores[command] += (cpu_seconds - previous.get(process_id, ("", 0))[1]) / (now - previous_time)
        used_gib, previous, previous_time = sum(process[2] for process in processes.values()) / 2**30, processes, now
        log_event("cores:", *(f"{command}={count:.1f}" for command, count in sorted(cores.items())), f"memory={used_gib:.1f}GiB")
        if used_gib > limit_gib:
            send_signals(list(processes), signal.SIGKILL)


def run_steps(bench: subprocess.Popen, target_utilization: float) -> None:
    def run_step(line: str) -> None:
        print(line, file=bench.stdin, flush=True)
        for output in bench.stdout:
            log_event(output.rstrip())
            if f'Finished "{line}"' in output:
                return

    def measure_utilization(line: str) -> float:
        before, start_time = read_descendants(bench.pid), time.monotonic()
        run_step(line)
        cpu_seconds = sum(process[1] - before[process_id][1] for process_id, process in read_descendants(bench.pid).items() if process_id in before and process_id != bench.pid)
        utilization = cpu_seconds / (time.monotonic() - start_time) / len(os.sched_getaffinity(node_ids[0]))
        log_event(f"utilization={utilization:.2f} with traffic {load_core_count}")
        return utilization

    load_core_count = INITIAL_LOAD_CORE_COUNT
    for line in (f"traffic {load_core_count}", "wait 5s warm-up"):
        run_step(line)
    node_ids = [process_id for process_id, process in read_descendants(bench.pid).items() if process[0] == "node"]
    for _ in range(CALIBRATION_COUNT):
        load_core_count = round(load_core_count * target_utilization / measure_utilization("wait 5s calibration"))
        run_step(f"traffic {load_core_count}")
    measure_utilization("wait 15s baseline")
    send_signals(node_ids, signal.SIGSTOP)
    run_step(f"fault {PAUSE_SECONDS}s pause")
    send_signals(node_ids, signal.SIGCONT)
    for line in (f"wait {OBSERVATION_SECONDS}s after the pause", "build g2", f"wait {OBSERVATION_SECONDS}s after the build",
                 "cutover g2", "wait 10s new generation", "rollback g2", f"wait {OBSERVATION_SECONDS}s after the rollback"):
        run_step(line)


def print_steps(result: dict[str, Any]) -> bool:
    """Report whether service was normal from MAX_RECOVERY_SECONDS after each trigger."""
    has_recovered = True
    for step in result["steps"]:
        if seconds := [second for second in result["report"]["seconds"] if step["start_ns"] < second["start_ns"] + 1e9 <= step["end_ns"]]:
            abnormal_offsets = [round((second["start_ns"] + 1e9 - step["start_ns"]) / 1e9) for second in seconds
                                if second["queries"]["p99_ns"] > MAX_P99_NS or second["degraded_count"] > MAX_DEGRADED_SHARE * second["queries"]["count"]]
            print(f"{step['line']:32} {(step['end_ns'] - step['start_ns']) / 1e9:5.1f} s; worst p99 of queries {max(second['queries']['p99_ns'] for second in seconds) / 1e6:.0f} ms,",
                  f"of revocations {max(second['revocations']['p99_ns'] for second in seconds) / 1e6:.0f} ms; abnormal seconds: {abnormal_offsets}")
            has_recovered &= "after" not in step["line"] or max(abnormal_offsets, default=0) <= MAX_RECOVERY_SECONDS
    print("violations:", {rule["rule"]: rule["violation_count"] for rule in result["report"]["rules"] if rule["violation_count"]})
    return has_recovered and not any(step.get("error") for step in result["steps"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `genswitch bench`.")
    parser.add_argument("--utilization", type=float, default=0.65, help="share of the cluster's cores that the load takes before the pause")
    parser.add_argument("--limit-gib", type=float, default=55)
    parser.add_argument("--rebuild", action="store_true", help="run `bench rebuild` under the memory limit instead")
    arguments, bench_flags = parser.parse_known_args()
    with tempfile.NamedTemporaryFile(suffix=".json") as result_file:
        command = [os.environ["GENSWITCH_BINARY"], "bench", "rebuild" if arguments.rebuild else "script", "--profile", "wide", "--documents", "1500000", "--cores", "12",
                   "--json-file", result_file.name, *bench_flags]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
            threading.Thread(target=monitor_resources, args=(bench, arguments.limit_gib), daemon=True).start()
            try:
                if not arguments.rebuild:
                    run_steps(bench, arguments.utilization)
                bench.stdin.close()
                for output in bench.stdout:
                    log_event(output.rstrip())
            except BaseException:
                send_signals(list(read_descendants(bench.pid)), signal.SIGKILL)
                raise
        has_recovered = arguments.rebuild or print_steps(json.loads(Path(result_file.name).read_text()))
        return int(bench.returncode != 0 or not has_recovered)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
