"""`restore URL --backup 1 --activate` must open with the generations and the route of backup 1, also if backup 2 has an erasure and has failed to load.

The target has backup 1. Backup 2 follows a cutover and an erasure, and lacks a chunk. The operator repeats the failed command once. --control omits the erasure.
"""
import glob
import os
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        url = f"file://{directory}/search"
        source.put_document("t-1", 1, "printers")
        source.put_document("t-1", 1, "ticket", org="shop")
        source.build_generation("g2")
        source.require_success("POST", "/v1/generations/g2/cutover")
        assert source.run_command("backup", "create", url)[0] == 0
        expected = source.summarize_search("printer")
        source.build_generation("g3", {"analyzer": {"tokenizer": "unicode", "filters": ["lowercase"]}})
        source.require_success("POST", "/v1/generations/g3/cutover")
        source.require_success("DELETE", "/v1/generations/g2?force=true")
        source.put_document("t-2", 1, "text")
        if not is_control:
            source.require_success("DELETE", "/v1/orgs/shop")
        assert source.run_command("backup", "create", url)[0] == 0
        os.remove(glob.glob(f"{directory}/search/chunks/backups/*2/*")[0])

        assert target.run_command("restore", url, "--backup", "1")[0] == 0
        for _ in range(2):
            exit_code, output = target.run_command("restore", url, "--activate")
            log_event("restore --activate:", exit_code, output)
            assert exit_code != 0
            time.sleep(2)
        exit_code, output = target.run_command("restore", url, "--backup", "1", "--activate")
        log_event("restore --backup 1 --activate:", exit_code, output)
        assert exit_code == 0
        log_event(target.require_success("GET", "/v1/route"))
        return expected, target.summarize_search("printer")


if __name__ == "__main__":
    run_case(run_scenario)
