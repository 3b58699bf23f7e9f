#!/usr/bin/env python3
"""Restart three nodes in turn, build a generation and cut over, under checked traffic and with a memory limit for each node.

Requires root, GENSWITCH_BINARY, and a TMPDIR on a disk. Exits with 1 after a wrong answer, an OOM kill or a slow second.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "checks/known_bugs/cases"))
from local_cluster import Cluster, Process, poll_until, start_cluster  # noqa: E402

IS_VERSION_1 = Path("/sys/fs/cgroup/memory/memory.limit_in_bytes").exists()
MAX_P99_NS = 150_000_000
SETTLE_SECONDS = 10


@contextlib.contextmanager
def create_cgroup(name: str, limit_mib: int) -> Iterator[Path]:
    cgroup = Path("/sys/fs/cgroup/memory" if IS_VERSION_1 else "/sys/fs/cgroup") / name
    cgroup.mkdir()
    try:
        (cgroup / ("memory.limit_in_bytes" if IS_VERSION_1 else "memory.max")).write_text(str(limit_mib << 20))
        yield cgroup
    finally:
        poll_until(lambda: not (cgroup / "cgroup.procs").read_text(), 60)
        cgroup.rmdir()


def count_oom_kills(cgroup: Path) -> int:
    lines = (cgroup / ("memory.oom_control" if IS_VERSION_1 else "memory.events")).read_text().splitlines()
    return int(dict(line.split() for line in lines)["oom_kill"])


def restart_node(cluster: Cluster, node: Process) -> None:
    node.stop_process(signal.SIGTERM)
    node.start_process()
    if not cluster.wait_until_healthy():
        raise RuntimeError(f"the cluster is unhealthy after a restart: see {node.log_path}")


def run_script(cluster: Cluster, bench_flags: list[str]) -> dict[str, Any]:
    """Return the result of `bench script`."""
    command = [os.environ["GENSWITCH_BINARY"], "bench", "script", "--data-dir", cluster.directory, "--profile", "standard", "--cores", "6", "--json", *bench_flags]
    progress_path = Path(cluster.directory) / "logs/bench.log"
    with progress_path.open("w") as progress_file, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=progress_file, text=True) as bench:

        def has_process_exited() -> bool:
            return bench.poll() is not None or any(node.has_exited() for node in cluster.nodes)

        def run_step(line: str) -> None:
            if not has_process_exited():
                print(line, file=bench.stdin, flush=True)
                poll_until(lambda: f'Finished "{line}"' in progress_path.read_text() or has_process_exited(), 3600)

        for line in ("traffic 3", f"wait {SETTLE_SECONDS}s warm-up", "wait 5s baseline", "wait 1s rolling restart"):
            run_step(line)
        for node in cluster.nodes:
            restart_node(cluster, node)
            time.sleep(SETTLE_SECONDS / 2)
        for line in ("build g2", "cutover g2", f"wait {SETTLE_SECONDS}s new generation"):
            run_step(line)
        output = bench.communicate("cancel\n")[0]
    if bench.returncode != 0:
        raise RuntimeError(f"bench script exited with {bench.returncode}:\n{progress_path.read_text()[-2000:]}")
    return json.loads(output)


def print_phases(result: dict[str, Any]) -> int:
    """Return the number of slow seconds after the warm-up."""
    steps, total_slow_count = sorted(result["steps"], key=lambda step: step["start_ns"])[2:], 0
    for step, end_ns in zip(steps, [*(step["start_ns"] for step in steps[1:]), float("inf")]):
        seconds = [second for second in result["report"]["seconds"] if step["start_ns"] <= second["start_ns"] + 1e9 < end_ns]
        slow_count = sum(second["queries"]["p99_ns"] > MAX_P99_NS or second["degraded_count"] > second["queries"]["count"] / 100 for second in seconds)
        p99s_ms = sorted(second["queries"]["p99_ns"] / 1e6 for second in seconds) or [0]
        print(f"{step['line']:28} {slow_count} of {len(seconds)} seconds slow; p99 of the median second {p99s_ms[len(p99s_ms) // 2]:.0f} ms, of the worst {p99s_ms[-1]:.0f} ms")
        total_slow_count += slow_count
    return total_slow_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `genswitch bench script`.")
    parser.add_argument("--limit-mib", type=int, default=960)
    parser.add_argument("--documents", default="750000", help="each has about 6.7 KB of text")
    arguments, bench_flags = parser.parse_known_args()
    os.environ.setdefault("GOMAXPROCS", "2")
    with contextlib.ExitStack() as stack:
        cgroups = [stack.enter_context(create_cgroup(f"genswitch-{os.getpid()}-{index}", arguments.limit_mib)) for index in range(3)]
        cluster = stack.enter_context(start_cluster("--nodes", "3", "--routers", "1"))
        stack.callback(lambda: print(f"OOM kills by node: {[count_oom_kills(cgroup) for cgroup in cgroups]}"))
        for node, cgroup in zip(cluster.nodes, cgroups):
            node.argv = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', str(cgroup), *node.argv]
            restart_node(cluster, node)
        slow_count = print_phases(run_script(cluster, ["--documents", arguments.documents, *bench_flags]))
        return int(slow_count > 0 or any(map(count_oom_kills, cgroups)))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
