"""Faults that a user can cause with signals, file copies and the public commands."""

import random
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, Process, wait_until

FAULT_NAMES = ["kill_node", "kill_all", "pause_node", "pause_majority", "pause_router", "kill_router", "restart_node",
               "empty_disk", "old_disk", "old_disk_majority", "split_org", "drain_node", "reboot_all", "corrupt_file",
               "long_outage", "throttle_nodes"]


class FaultInjector:
    """Each inject_ method returns with every process running again."""

    def __init__(self, cluster: Cluster, split_counts: dict[str, int], seed: int) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"faults {seed}")
        self.split_counts = split_counts

    def inject_fault(self, name: str) -> None:
        getattr(self, f"inject_{name}")(self.generator.sample(self.cluster.nodes, len(self.cluster.nodes)))

    def sleep_randomly(self) -> None:
        time.sleep(self.generator.uniform(0.5, 3))

    def restart_processes(self, processes: list[Process], signal_number: int = signal.SIGKILL) -> None:
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.stop_process(0)
        self.sleep_randomly()
        for process in processes:
            process.start_process()

    def pause_processes(self, processes: list[Process]) -> None:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(self.generator.uniform(2, 4))
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def copy_disk(self, node: Process) -> Path:
        """Copies the data directory of the paused node, as a filesystem snapshot would."""
        copy_path = Path(node.entry["data_dir"] + ".old")
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        shutil.copytree(node.entry["data_dir"], copy_path)
        node.send_signal(signal.SIGCONT)
        return copy_path

    def replace_disk(self, node: Process, copy_path: Path | None) -> None:
        node.stop_process()
        shutil.rmtree(node.entry["data_dir"])
        if copy_path:
            copy_path.rename(node.entry["data_dir"])
        node.start_process()

    def inject_kill_node(self, nodes: list[Process]) -> None:
        self.restart_processes(nodes[:1])

    def inject_kill_all(self, nodes: list[Process]) -> None:
        self.restart_processes(nodes + self.cluster.routers)

    def inject_reboot_all(self, nodes: list[Process]) -> None:
        for node in nodes:
            node.stop_process()
            node.remove_mark()
        self.restart_processes(nodes)

    def inject_restart_node(self, nodes: list[Process]) -> None:
        self.restart_processes(nodes[:1], signal.SIGTERM)

    def inject_kill_router(self, _: list[Process]) -> None:
        self.restart_processes([self.generator.choice(self.cluster.routers)])

    def inject_pause_node(self, nodes: list[Process]) -> None:
        self.pause_processes(nodes[:1])

    def inject_pause_majority(self, nodes: list[Process]) -> None:
        self.pause_processes(nodes[:2])

    def inject_long_outage(self, nodes: list[Process]) -> None:
        """Outlasts the request timeout, so that writes end with an unknown outcome."""
        for node in nodes[:2]:
            node.send_signal(signal.SIGSTOP)
        time.sleep(11)
        nodes[0].send_signal(signal.SIGCONT)
        self.restart_processes(nodes[1:2])

    def inject_throttle_nodes(self, nodes: list[Process]) -> None:
        """Pauses nodes briefly and repeatedly, which widens races and delays indexing."""
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            paused_nodes = self.generator.sample(nodes, self.generator.randint(2, len(nodes)))
            for node in paused_nodes:
                node.send_signal(signal.SIGSTOP)
            time.sleep(self.generator.uniform(0.05, 0.3))
            for node in paused_nodes:
                node.send_signal(signal.SIGCONT)
            time.sleep(0.003)

    def inject_stall_processes(self, nodes: list[Process]) -> None:
        """Pauses one process at a time, so that writes commit between the rounds of a search, and reads are hedged."""
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            process = self.generator.choice(nodes + self.cluster.routers)
            process.send_signal(signal.SIGSTOP)
            time.sleep(self.generator.uniform(0.02, 0.2))
            process.send_signal(signal.SIGCONT)
            time.sleep(self.generator.uniform(0, 0.05))

    def inject_corrupt_file(self, nodes: list[Process]) -> None:
        """Inverts one byte in the written part of one data file."""
        nodes[0].stop_process()
        paths = sorted(path for path in Path(nodes[0].entry["data_dir"]).rglob("*")
                       if path.is_file() and path.stat().st_size > 4096)
        path = self.generator.choice(paths)
        content = bytearray(path.read_bytes())
        offset = self.generator.randrange(max(1, len(content.rstrip(b"\0"))))
        content[offset] ^= 0xFF
        path.write_bytes(content)
        print(f"    corrupted {path.relative_to(self.cluster.data_directory)} at offset {offset}", flush=True)
        nodes[0].start_process()

    def inject_pause_router(self, _: list[Process]) -> None:
        self.pause_processes([self.generator.choice(self.cluster.routers)])

    def inject_empty_disk(self, nodes: list[Process]) -> None:
        self.replace_disk(nodes[0], None)

    def inject_old_disk(self, nodes: list[Process]) -> None:
        copy_path = self.copy_disk(nodes[0])
        self.sleep_randomly()
        self.replace_disk(nodes[0], copy_path)

    def inject_old_disk_majority(self, nodes: list[Process]) -> None:
        """Leaves running only a node with an old disk and one that missed the same writes."""
        copy_path = self.copy_disk(nodes[0])
        nodes[1].stop_process()
        time.sleep(4)
        for node in nodes[2:]:
            node.send_signal(signal.SIGSTOP)
        self.replace_disk(nodes[0], copy_path)
        nodes[1].start_process()
        time.sleep(5)
        for node in nodes[2:]:
            node.send_signal(signal.SIGCONT)

    def inject_split_org(self, nodes: list[Process]) -> None:
        for org, count in self.split_counts.items():
            wait_until(f"split of org={org}", lambda: self.cluster.clients[0].send_request(
                "POST", f"/v1/orgs/{org}/split", {"partitions": count}).status == 200)
        self.restart_processes(nodes[:1])

    def inject_drain_node(self, nodes: list[Process]) -> None:
        result = self.cluster.run_command("node", "drain", nodes[0].entry["address"])
        if result.returncode != 0 or not nodes[0].has_exited(60):
            raise TimeoutError(f"drained node still runs: exit_code={result.returncode}, stderr={result.stderr}")
        self.replace_disk(nodes[0], None)
