"""One text is damaged on every replica. A node with a replaced disk is killed during its copy of the segments, and must finish indexing after its restart.

It must also do so with a restored store and an empty index directory. A kill leaves those if the copy that follows a restore has completed no file.
With --control, no text is damaged. LOG_COUNT adds documents, for a partition of over 64 KiB.
"""
import glob
import os
import secrets
import shutil
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit

LOG_COUNT = int(os.environ.get("LOG_COUNT", 2000))


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {word}")
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{number}", "version": 1, "body": secrets.token_hex(50)} for number in range(LOG_COUNT)])
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        for node in [] if is_control else cluster.nodes:
            flip_bit(node.get_flag("--data-dir"), word.encode())
        node = cluster.nodes[0]
        segment_directory = f"{node.get_flag('--data-dir')}/state/replicas/segments"
        staged_pattern, index_pattern = f"{segment_directory}/staged/1/*", f"{segment_directory}/1/*"
        for _ in range(8):
            node.stop_process(signal.SIGTERM)
            shutil.rmtree(node.get_flag("--data-dir"))
            node.start_process()
            deadline = time.monotonic() + 30
            while not glob.glob(staged_pattern) and not glob.glob(index_pattern):
                assert time.monotonic() < deadline
            node.stop_process()
            is_interrupted = not glob.glob(f"{index_pattern}/*.seg")
            node.start_process()
            if is_interrupted:
                break
            assert cluster.wait_until_healthy()
        assert is_interrupted

        def list_states() -> list[str]:
            return sorted(replica["state"] for replica in cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"])

        expected = ["follower", "follower", "leader"]
        if not poll_until(lambda: list_states() == expected, 20):
            return expected, list_states()

        node.stop_process(signal.SIGTERM)
        assert glob.glob(f"{index_pattern}/*.seg")
        for path in glob.glob(f"{index_pattern}/*"):
            os.remove(path)
        node.start_process()
        assert poll_until(lambda: not node.is_starting(), 30)
        poll_until(lambda: list_states() == expected, 20)
        log_event("cluster --check:", cluster.run_command("cluster", "--check")[0])
        return expected, list_states()


if __name__ == "__main__":
    run_case(run_scenario)
