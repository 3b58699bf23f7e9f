#!/usr/bin/env python3
"""Measure backups, restores and a standby on one machine, and end with a failover. `genswitch bench script` sends and checks the traffic."""

import argparse
import contextlib
import datetime
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DISK_TEST_MIB = 512


class Cluster:
    """A running `genswitch up`."""

    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.manifest = json.loads((directory / "cluster.json").read_text())

    def run_command(self, *arguments: str) -> Any:
        result = subprocess.run([self.binary, *arguments, "--json", "--data-dir", self.directory], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"genswitch {arguments} exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def list_process_ids(self) -> list[int]:
        return [process["pid"] for process in self.manifest["nodes"] + self.manifest["routers"]]

    def measure_cpu_seconds(self) -> float:
        """Return the CPU time of the nodes and routers, without that of their index workers."""
        fields = [Path(f"/proc/{pid}/stat").read_text().split() for pid in self.list_process_ids()]
        return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")

    def time_command(self, label: str, *arguments: str) -> Any:
        start_time, start_cpu_seconds = time.monotonic(), self.measure_cpu_seconds()
        result = self.run_command(*arguments)
        size = f", {result['byte_count'] / 1e6:.0f} MB" if "byte_count" in result else ""
        print(f"{label}: {time.monotonic() - start_time:.2f} s, {self.measure_cpu_seconds() - start_cpu_seconds:.1f} CPU seconds{size}", flush=True)
        return result

    def send_search(self, org: str) -> None:
        request = urllib.request.Request(f"{self.manifest['routers'][0]['url']}/v1/orgs/{org}/search", b'{"query": "the", "user": "u1"}',
                                         {"Authorization": f"Bearer {self.manifest['token']}"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    command = [options.binary, "up", "--data-dir", directory, "--base-port", "0", "--nodes", str(options.nodes), "--json"]
    environment = os.environ | {"GOMAXPROCS": str(max(2, -(-options.cores // options.nodes)))}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment) as process:
        try:
            assert process.stdout and process.stdout.readline(), f"the cluster did not start: see {directory}/logs"
            cluster = Cluster(options.binary, directory)
            yield cluster
        finally:
            process.terminate()
    node_arguments = cluster.manifest["nodes"][0]["argv"]
    shutil.rmtree(Path(node_arguments[node_arguments.index("--mark-dir") + 1]).parent)
    shutil.rmtree(directory)


def measure_disk(path: Path) -> None:
    block, start_time = os.urandom(1 << 20), time.monotonic()
    with path.open("wb", buffering=0) as file:
        for _ in range(DISK_TEST_MIB):
            file.write(block)
        os.fsync(file.fileno())
    print(f"disk: {DISK_TEST_MIB * len(block) / 1e6 / (time.monotonic() - start_time):.0f} MB/s", flush=True)
    path.unlink()


def compare_with_export(options: argparse.Namespace, primary: Cluster, directory: Path) -> None:
    repository, export_file = directory / "idle", directory / "export.ndjson.zst"
    measure_disk(directory / "disk-test")
    primary.time_command("backup", "backup", "create", repository.as_uri())
    primary.time_command("verify", "backup", "verify", repository.as_uri())
    primary.time_command("export", "export", str(export_file))
    for label, source in [("restore of the backup", repository.as_uri()), ("restore of the export", str(export_file))]:
        with start_cluster(options, directory / "target") as target:
            target.time_command(label, "restore", source, "--activate")
    shutil.rmtree(repository)
    export_file.unlink()


def get_lag_seconds(restore: dict[str, Any], now: float) -> float:
    return now - datetime.datetime.fromisoformat(restore["backup_started_at"]).timestamp()


def sample_lag(standby: Cluster, seconds: float) -> None:
    lags, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        lags.append(get_lag_seconds(standby.run_command("restore", "status")[-1], time.time()))
        time.sleep(0.2)
    print(f"lag of the standby: median {sorted(lags)[len(lags) // 2]:.2f} s, maximum {max(lags):.2f} s", flush=True)


def run_failover(primary: Cluster, standby: Cluster, org: str) -> None:
    time.sleep(random.uniform(0, 2))  # The failure is at a random point of the schedule.
    for pid in primary.list_process_ids():
        os.kill(pid, signal.SIGKILL)
    failure_time = time.time()
    restore = standby.run_command("restore", "activate")
    standby.send_search(org)
    print(f"failover: lost {get_lag_seconds(restore, failure_time):.2f} s; searches worked after {time.time() - failure_time:.2f} s")


def run_benchmark(options: argparse.Namespace, directory: Path, resources: contextlib.ExitStack) -> None:
    primary, url = resources.enter_context(start_cluster(options, directory / "primary")), (directory / "repository").as_uri()
    progress_path = directory / "progress.log"
    bench = resources.enter_context(subprocess.Popen(
        [options.binary, "bench", "script", "--profile", "standard", "--data-dir", primary.directory, "--cores", str(options.cores), *options.bench_flags],
        stdin=subprocess.PIPE, stderr=resources.enter_context(progress_path.open("w")), text=True))

    def send_step(step: str) -> None:
        print(step, file=bench.stdin, flush=True)
        while f'Finished "{step}"' not in progress_path.read_text():
            assert bench.poll() is None, progress_path.read_text()
            time.sleep(0.05)

    send_step("recover")
    for _ in range(options.repeats):
        compare_with_export(options, primary, directory)
    if options.seconds == 0:
        return
    primary.run_command("backup", "create", url)
    standby = resources.enter_context(start_cluster(options, directory / "standby"))
    standby.run_command("restore", url, "--follow")
    send_step(f"traffic {options.cores}")
    send_step(f"wait {options.seconds}s without backups")
    send_step("wait 1ms full backup")
    primary.time_command("full backup under traffic", "backup", "create", url, "--full")
    primary.run_command("backup", "schedule", url, "--every", "2s")
    send_step("wait 3s schedule")
    sample_lag(standby, options.seconds)
    send_step("wait 1ms restore of an organization")
    primary.time_command("restore of an organization under traffic", "restore", url, "--org", options.org, "--as", "copy", "--activate")
    sample_lag(standby, options.seconds / 2)
    bench.communicate()
    assert bench.returncode == 0, progress_path.read_text()
    run_failover(primary, standby, options.org)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="genswitch")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--cores", type=int, default=24, help="sets the live load, and GOMAXPROCS")
    parser.add_argument("--repeats", type=int, default=3, help="idle comparisons with export")
    parser.add_argument("--seconds", type=int, default=20, help="length of each phase under traffic; 0 skips them")
    parser.add_argument("--org", default="org-00000", help="the organization to restore under traffic")
    parser.add_argument("bench_flags", nargs="*", help="after --, flags of `bench script`, such as --documents")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as resources:
        run_benchmark(options, Path(directory), resources)


if __name__ == "__main__":
    main()
