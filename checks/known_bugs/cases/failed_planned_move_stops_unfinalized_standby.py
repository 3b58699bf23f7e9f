"""After a planned move has failed and its cause is repaired, `restore activate` must load the latest backup, or leave the standby closed.

The standby is upgraded from 5489277e, and one chunk is absent during the planned move's command. With --control, that upgrade is finalized.
"""
import glob
import os
import signal
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]
CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS, binary=PREVIOUS_BINARY) as primary, \
            start_cluster(*CLUSTER_FLAGS, binary=PREVIOUS_BINARY) as standby:
        upgrade_cluster(standby)
        if is_control:
            assert standby.run_command("upgrade", "finalize")[0] == 0
        url = f"file://{directory}/search"
        primary.put_document("salaries", 1, "ticket", allow=["user:ann"])
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        standby.nodes[0].send_signal(signal.SIGSTOP)  # The standby must not read the chunk before it is moved.
        primary.put_document("notes", 1, "text")
        assert primary.run_command("backup", "create", url)[0] == 0
        chunk_path = glob.glob(f"{directory}/search/chunks/backups/*2/*")[0]
        os.rename(chunk_path, f"{directory}/chunk")
        standby.nodes[0].send_signal(signal.SIGCONT)
        exit_code, output = standby.run_command("restore", url, "--backup", "2", "--activate")
        log_event("the planned move:", exit_code, output)
        if exit_code == 0:
            raise AssertionError("the standby has opened without the chunk")

        # The operator repairs the repository, postpones the move, and resumes the writes.
        os.rename(f"{directory}/chunk", chunk_path)
        primary.require_success("PUT", "/v1/orgs/acme/documents/salaries/acl", {"version": 2, "allow": []})
        assert primary.run_command("backup", "create", url)[0] == 0
        time.sleep(5)
        log_event("restore status:", standby.run_command("restore", "status")[1])
        exit_code, output = standby.run_command("restore", "activate")
        log_event("restore activate:", exit_code, output)
        if exit_code != 0:
            return "closed", "closed"
        return [], [hit["id"] for hit in standby.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann"})["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)
