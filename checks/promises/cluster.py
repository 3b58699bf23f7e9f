"""Starts a loopback cluster with `genswitch up`, and signals only that cluster's processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from http_client import Client, Json, is_readable


def wait_until(description: str, is_done: Callable[[], object], timeout_seconds: float = 90) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached within timeout_seconds={timeout_seconds}")
        time.sleep(0.2)


class Process:
    """One entry of cluster.json. A PID file descriptor keeps signals from reaching a reused PID."""

    def __init__(self, entry: Json, log_path: Path) -> None:
        self.entry = entry
        self.log_path = log_path
        self.pidfd = os.pidfd_open(entry["pid"])
        self.child: subprocess.Popen[bytes] | None = None

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        return is_readable(self.pidfd, timeout_seconds)

    def send_signal(self, signal_number: int) -> None:
        try:
            signal.pidfd_send_signal(self.pidfd, signal_number)
        except ProcessLookupError:
            pass

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(signal_number)
        if not self.has_exited(60):
            raise TimeoutError(f"{self.log_path.stem} did not exit within 60 s of signal {signal_number}")
        if self.child:
            self.child.wait()

    def get_mark_directory(self) -> Path:
        return Path(self.entry["argv"][self.entry["argv"].index("--mark-dir") + 1])

    def remove_mark(self) -> None:
        """Removes the node's volatile high-water mark, as a reboot does."""
        shutil.rmtree(self.get_mark_directory(), ignore_errors=True)

    def start_process(self) -> None:
        """Runs argv again, with an empty environment."""
        with self.log_path.open("ab") as log_file:
            self.child = subprocess.Popen(self.entry["argv"], env={}, cwd="/", stdout=log_file, stderr=log_file)
        os.close(self.pidfd)
        self.pidfd = os.pidfd_open(self.child.pid)


class Cluster:
    def __init__(self, binary: Path, data_directory: Path, flags: list[str]) -> None:
        self.binary = binary
        self.data_directory = data_directory
        self.flags = flags
        self.nodes: list[Process] = []
        self.routers: list[Process] = []

    def __enter__(self) -> "Cluster":
        self.start_cluster()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_cluster()
        for node in self.nodes:
            node.remove_mark()
            with contextlib.suppress(OSError):
                node.get_mark_directory().parent.rmdir()

    def start_cluster(self) -> None:
        self.data_directory.mkdir(parents=True, exist_ok=True)
        description_path = self.data_directory / "cluster.json"
        description_path.unlink(missing_ok=True)
        with (self.data_directory.parent / f"{self.data_directory.name}-up.log").open("ab") as log_file:
            self.supervisor = subprocess.Popen(
                [self.binary, "up", "--data-dir", self.data_directory, "--base-port", "0", *self.flags],
                stdout=log_file, stderr=log_file)
        try:
            wait_until("cluster.json", lambda: description_path.exists() or self.supervisor.poll() is not None)
            self.description: Json = json.loads(description_path.read_text())
        except BaseException:
            self.stop_cluster()
            raise
        self.nodes, self.routers = (
            [Process(entry, self.data_directory / "logs" / f"{role}{index + 1}.log")
             for index, entry in enumerate(self.description[role + "s"])] for role in ("node", "router"))
        self.clients = [Client(router.entry["url"], self.description["token"]) for router in self.routers]

    def stop_cluster(self) -> None:
        for process in self.nodes + self.routers:
            if process.child:
                process.stop_process()
        self.supervisor.terminate()
        self.supervisor.wait()

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments, "--data-dir", self.data_directory],
                              capture_output=True, text=True, timeout=150, check=False)

    def wait_until_healthy(self) -> None:
        wait_until("genswitch cluster --check", lambda: self.run_command("cluster", "--check").returncode == 0)
