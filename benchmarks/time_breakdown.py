#!/usr/bin/env python3
"""Run `bench rebuild` with this script's arguments, and print when each node finished each phase and what the cores did until then.

Requires Linux, Go and GENSWITCH_BINARY. README.md defines the figures.
"""

import contextlib
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

SAMPLE_SECONDS, PROFILE_SECONDS, FINISHED_SHARE = 0.2, 6, 0.99
# The first and the last progress line of each phase, and the files whose size shows a node's progress. g1 has the directory "1".
PHASES = {"load": ("Loading", "Waiting for splits", "store/texts/*"), "build": ("Building g2", "Running the gate", "segments/*/*-*/*.seg")}
STACK_PATTERNS = {"network": r"^net\.\(\*conn\)\.|^crypto/tls\.", "files": r"^os\.|^syscall\.Fdatasync|unix\.(Fdatasync|SyncFileRange)"}
CORE_FIELDS = ("user", "nice", "kernel", "idle", "iowait", "irq", "softirq", "stolen")


@dataclass
class Sample:
    time: float
    core_ticks: Counter[str]
    nodes: list[Counter[str]]


def get_option(process: dict[str, Any], name: str) -> str:
    return process["argv"][process["argv"].index(name) + 1]


def sample_node(node: dict[str, Any], file_pattern: str, thread_totals: dict[tuple[str, str], tuple[int, int]]) -> Counter[str]:
    """thread_totals keeps the nanoseconds that each thread ran and was runnable, since workers exit between samples."""
    values, process_ids = Counter(), [str(node["pid"])]
    for index, process_id in enumerate(process_ids):
        role = "worker" if index else "node"
        with contextlib.suppress(OSError):
            for thread in Path("/proc", process_id, "task").iterdir():
                process_ids += (thread / "children").read_text().split()
                thread_totals[role, thread.name] = tuple(map(int, (thread / "schedstat").read_text().split()[:2]))
                values["disk_threads"] += (thread / "stat").read_text().rsplit(")", 1)[1].split()[0] == "D"
    for (role, _), (run_ns, queue_ns) in thread_totals.items():
        values.update({f"{role}_run": run_ns / 1e9, f"{role}_queue": queue_ns / 1e9})
    with contextlib.suppress(FileNotFoundError):
        for path in Path(node["data_dir"], "state/replicas").glob(file_pattern):
            with contextlib.suppress(FileNotFoundError):
                values["bytes"] += path.stat().st_size
    return values


def read_core_ticks(cores: set[int]) -> Counter[str]:
    ticks, names = Counter(), {f"cpu{core}" for core in cores}
    for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            ticks.update(dict(zip(CORE_FIELDS, map(int, values))))
    return ticks


def sample_phase(nodes: list[dict[str, Any]], file_pattern: str, has_ended: threading.Event) -> list[Sample]:
    cores, thread_totals, samples = os.sched_getaffinity(nodes[0]["pid"]), [{} for _ in nodes], []
    os.sched_setaffinity(0, os.sched_getaffinity(0) - cores or cores)
    while True:
        is_last = has_ended.is_set()
        samples.append(Sample(time.monotonic(), read_core_ticks(cores), [sample_node(node, file_pattern, totals) for node, totals in zip(nodes, thread_totals)]))
        if is_last:
            return samples
        has_ended.wait(SAMPLE_SECONDS)


def measure_stack_shares(profile_paths: list[str]) -> str:
    def measure_share(pattern: str) -> str:
        command = ["go", "tool", "pprof", "-top", "-nodefraction=0", f"-focus={pattern}", *profile_paths]
        return re.search(r"accounting for \S+, (\S+%)", subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL))[1]

    return ", ".join(f"{name} {measure_share(pattern)}" for name, pattern in STACK_PATTERNS.items())


def print_phase(name: str, samples: list[Sample]) -> None:
    first, last = samples[0], samples[-1]
    finishes = sorted((next(index for index, sample in enumerate(samples) if sample.nodes[node_index]["bytes"] >= FINISHED_SHARE * node["bytes"]), node_index)
                      for node_index, node in enumerate(last.nodes))
    half, most, latest = (samples[finishes[math.ceil(share * len(finishes)) - 1][0]] for share in (0.5, 0.9, 1))
    print(f"{name}: {last.time - first.time:.1f} s; first node {samples[finishes[0][0]].time - first.time:.1f}, half {half.time - first.time:.1f}, "
          f"90% {most.time - first.time:.1f}, last {latest.time - first.time:.1f}")
    ticks, duration = most.core_ticks - first.core_ticks, most.time - first.time
    print("  % of cores:", ", ".join(f"{field} {100 * count / ticks.total():.0f}" for field, count in ticks.items()))
    cores = [{key: (end[key] - start[key]) / duration for key in ("node_run", "worker_run", "node_queue", "worker_queue")} for start, end in zip(first.nodes, most.nodes)]
    disk_threads = mean(sum(node["disk_threads"] for node in sample.nodes) for sample in samples if sample.time <= most.time)
    print("  threads:", ", ".join(f"{key} {sum(node[key] for node in cores):.1f}" for key in cores[0]) + f", disk {disk_threads:.1f}")
    print("  finish s/MB/worker cores:", " ".join(
        f"{samples[index].time - first.time:.1f}/{last.nodes[node_index]['bytes'] / 1e6:.0f}/{cores[node_index]['worker_run']:.1f}" for index, node_index in finishes))


def print_result(result: dict[str, Any]) -> None:
    job, figures, tail = result["job"], result["report"]["figures"], result["slowest_queries"]
    print(f"{job['snapshot_bytes'] / 1e6:.0f} MB; seconds:", ", ".join(f"{key} {job[key + '_ns'] / 1e9:.2f}" for key in ("rebuild", "build", "cutover", "rollback", "second_cutover")))
    print("p50/p99 ms:", ", ".join(f"{key} {figures[key]['p50_ns'] / 1e6:.1f}/{figures[key]['p99_ns'] / 1e6:.0f}" for key in ("queries", "edits", "revocations")),
          f"; worst 10 s {figures['worst_window_p99_ns'] / 1e6:.0f}")
    print(f"slowest 1% of queries, {tail['mean_latency_ms']:.0f} ms:", ", ".join(f"{row['stage']} {row['mean_ms']:.1f}" for row in tail["by_stage"][:5]))
    for phase in result["machines"]:
        if phase["phase"] in ("load", "warm_up", "build"):
            rates = phase["machines"][0]["rates"]
            print(f"{phase['phase']}: cores of nodes {rates['node_cores']:.1f}, workers {rates['worker_cores']:.1f}, routers {rates['router_cores']:.1f}; "
                  f"{rates['disk_write_mb_per_second']:.0f} MB/s written")
    print(f"violations {sum(rule['violation_count'] for rule in result['report']['rules'])}; broken guards {[guard['name'] for guard in result['guards'] if not guard['held']]}; "
          f"raw {result['raw_rate_mb_per_second_per_core']:.1f} MB/s per core")


def main() -> int:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(max_workers=256) as executor:
        result_path, phase_samples, profiles = Path(directory, "result.json"), {}, []
        end_events = {name: threading.Event() for name in PHASES}
        command = [os.environ["GENSWITCH_BINARY"], "bench", "rebuild", "--explain-tail", "--json-file", result_path, *sys.argv[1:]]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            try:
                for line in bench.stderr:
                    print(line, end="", file=sys.stderr)
                    if match := re.search(r"routers in (\S+) \(seed", line):
                        cluster_path = Path(match[1], "cluster/cluster.json")
                    for name, (first_line, last_line, file_pattern) in PHASES.items():
                        if first_line in line:
                            nodes = json.loads(cluster_path.read_text())["nodes"]
                            phase_samples[name] = executor.submit(sample_phase, nodes, file_pattern, end_events[name])
                        elif last_line in line:
                            end_events[name].set()
                    if PHASES["build"][0] in line:
                        profiles = [executor.submit(urllib.request.urlretrieve, f"http://{get_option(node, '--pprof-listen')}/debug/pprof/profile?seconds={PROFILE_SECONDS}",
                                                    f"{directory}/{index}.pprof") for index, node in enumerate(nodes)]
            finally:
                for event in end_events.values():
                    event.set()
        if bench.returncode:
            return bench.returncode
        for name, samples in phase_samples.items():
            print_phase(name, samples.result())
        print(f"  CPU time of the nodes in the first {PROFILE_SECONDS} s:", measure_stack_shares([profile.result()[0] for profile in profiles]))
        print_result(json.loads(result_path.read_text()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
