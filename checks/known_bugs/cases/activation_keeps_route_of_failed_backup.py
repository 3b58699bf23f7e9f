"""`restore activate` must open the last complete backup with that backup's generations and route, also if a later one has failed to load.

Backup 1 has g2 active and g3 ready. Backup 2 follows the cutover to g3, and lacks a chunk. The operator returns to backup 1, as the runbook says.
--control omits the attempt to load backup 2.
"""
import glob
import os
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        url = f"file://{directory}/search"
        source.put_document("t-1", 1, "printers")
        source.build_generation("g2")
        source.require_success("POST", "/v1/generations/g2/cutover")
        source.build_generation("g3", {"analyzer": {"tokenizer": "unicode", "filters": ["lowercase"]}})
        assert source.run_command("backup", "create", url)[0] == 0
        expected = source.summarize_search("printer")
        source.require_success("POST", "/v1/generations/g3/cutover")
        source.require_success("DELETE", "/v1/generations/g2?force=true")
        source.put_document("t-2", 1, "text")
        assert source.run_command("backup", "create", url)[0] == 0
        os.remove(glob.glob(f"{directory}/search/chunks/backups/*2/*")[0])

        assert target.run_command("restore", url, "--backup", "1")[0] == 0
        if not is_control:
            assert target.run_command("restore", url)[0] == 1
        for arguments in ((url, "--backup", "1"), ("activate",)):
            exit_code, output = target.run_command("restore", *arguments)
            log_event("restore", *arguments, exit_code, output)
            assert exit_code == 0
        log_event(target.require_success("GET", "/v1/route"))
        return expected, target.summarize_search("printer")


if __name__ == "__main__":
    run_case(run_scenario)
