"""Readers of disjoint shards must share the feed's work. Together they must cost about as much as one reader of the whole feed.

One partition has 100 MB of text in ten organizations, and 16 readers each read one shard. --control uses one shard.
"""
import collections
import os
import random
import re
import string
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, run_case, start_cluster

DOCUMENT_COUNT = 12_000


def get_received_bytes(cluster: Cluster) -> int:
    """Return the bytes that the router has read, all from its sockets."""
    process_id = re.findall(r"Pid:\s+(\d+)", Path(f"/proc/{os.getpid()}/fdinfo/{cluster.routers[0].pidfd}").read_text())[0]
    return int(Path(f"/proc/{process_id}/io").read_text().split()[1])


def measure_readers(cluster: Cluster, shard_count: int) -> int:
    """Return the bytes that the router receives until every shard has caught up."""
    statuses: list[int] = []

    def count_changes(index: int) -> int:
        after, change_count = "", 0
        while True:
            status, page = cluster.send_request("GET", f"/v1/changes?shard={index}/{shard_count}&after={after}")
            statuses.append(status)
            if status != 200:
                assert status == 429, page
                time.sleep(1)
                continue
            after, change_count = page["next"], change_count + len(page["changes"])
            if page["caught_up"]:
                return change_count

    start_time, start_bytes = time.monotonic(), get_received_bytes(cluster)
    with ThreadPoolExecutor(shard_count) as executor:
        assert sum(executor.map(count_changes, range(shard_count))) == DOCUMENT_COUNT
    byte_count = get_received_bytes(cluster) - start_bytes
    print(f"{shard_count} readers: {time.monotonic() - start_time:.1f} s, {byte_count >> 20} MiB, statuses {dict(collections.Counter(statuses))}")
    return byte_count


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=6)) for _ in range(20_000)]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for start in range(0, DOCUMENT_COUNT, 300):
            cluster.write_bulk([{"op": "put", "org": f"org{start // 1200}", "id": str(index), "version": 1, "body": " ".join(generator.choices(words, k=1200))}
                                for index in range(start, start + 300)])
        whole_feed_bytes = measure_readers(cluster, 1)
        return True, measure_readers(cluster, 1 if is_control else 16) < 2 * whole_feed_bytes


if __name__ == "__main__":
    run_case(run_scenario)
