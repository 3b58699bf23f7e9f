"""Erased data must leave a node's files in time, also while the node repeats a snapshot that an earlier erasure has interrupted.

The nodes run with --snapshot-mib-per-second 1, and one gets an empty disk. With --control, it keeps its disk.
"""
import contextlib
import os
import pathlib
import shutil
import signal
import sys
import time
import traceback

from local_cluster import log_event, poll_until, start_cluster

MIB = 1 << 20
TEXT_MIB, REWRITE_SECONDS = 260, 20


def find_files(cluster, nodes, marker):
    paths = []
    for node in nodes:
        assert not node.has_exited()
        for path in pathlib.Path(node.get_flag("--data-dir")).rglob("*"):
            with contextlib.suppress(OSError):
                if marker.encode() in path.read_bytes():
                    paths.append(str(path.relative_to(cluster.directory)))
    return sorted(paths)


def run_scenario(is_control):
    with start_cluster("--routers", "1", "--partitions", "2") as cluster:
        first_body, body = os.urandom(10).hex(), os.urandom(10).hex()
        cluster.put_document("t-1", 1, first_body, org="first")
        # The last 8 digits of a position are the partition's ID.
        partition_id = cluster.put_document("t-1", 1, body)["position"][-8:]
        large_org = next(org for org in map(str, range(40)) if cluster.put_document("t-1", 1, "ticket", org=org)["position"][-8:] != partition_id)
        punctuation = bytes(b"!#$%&()*+,-./:;<=>?@[]^`{|}~ '\"\\"[index % 32] for index in range(256))
        for index in range(TEXT_MIB):
            cluster.put_document(f"a-{index}", 1, os.urandom(MIB).translate(punctuation).decode(), org=large_org)
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
            node.argv += ["--snapshot-mib-per-second", "1"]
            node.start_process()
            assert cluster.wait_until_healthy()
        *intact_nodes, replaced_node = cluster.nodes
        text_bytes = sum(path.stat().st_size for path in pathlib.Path(intact_nodes[0].get_flag("--data-dir")).rglob("*") if "/text" in str(path))
        timeout_seconds = 60 + text_bytes // (2 * MIB) + REWRITE_SECONDS
        log_event(f"{text_bytes // MIB} MiB of compressed texts, timeout {timeout_seconds} s")
        assert text_bytes > 200 * MIB
        replaced_node.stop_process()
        if not is_control:
            shutil.rmtree(replaced_node.get_flag("--data-dir"))
        replaced_node.start_process()
        time.sleep(5)
        cluster.require_success("DELETE", "/v1/orgs/first")
        assert poll_until(lambda: not find_files(cluster, cluster.nodes, first_body) or time.sleep(2), timeout_seconds)
        assert find_files(cluster, intact_nodes, body)
        log_event("erasure:", cluster.require_success("DELETE", "/v1/orgs/acme"))
        poll_until(lambda: not find_files(cluster, cluster.nodes, body) or time.sleep(10), timeout_seconds)
        paths = find_files(cluster, cluster.nodes, body)
    log_event(f"files with the erased body: expected [], actual {paths}")
    return int(bool(paths))


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
