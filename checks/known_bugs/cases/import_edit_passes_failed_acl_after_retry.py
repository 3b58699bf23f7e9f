"""An edit must not reach the readers that an earlier, failed ACL of the same import was to remove.

Line 1 moves t-17 from the agents to hr, with an ACL that conflicts. Line 2, in a later batch, adds a confidential text.
The only node is down when the import first sends line 1. --control leaves it running.
"""
import json
import os
import subprocess
import time

from local_cluster import run_case, start_cluster

OUTAGE_SECONDS = 15  # It exceeds the 10 s after which a router answers 503.


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-17", 7, "A ticket", allow=["group:agents"])
        cluster.require_success("PUT", "/v1/orgs/acme/groups/agents/members/user:ann?version=1")
        acl = {"version": 7, "allow": ["group:hr"]}
        lines = [{"op": "put", "id": "t-17", "version": 8, "body": "A ticket for hr", "acl": acl},
                 {"op": "put", "id": "t-17", "version": 9, "body": "The salary is confidential."}]
        with subprocess.Popen([f"{cluster.directory}/genswitch", "import", "-", "--org", "acme"], cwd=cluster.directory, text=True, stdin=subprocess.PIPE,
                              stderr=subprocess.PIPE, env=os.environ | {"GENSWITCH_DATA_DIR": cluster.directory}) as importer:
            assert importer.stdin
            time.sleep(1)  # The import reads the cluster's ID first.
            if not is_control:
                cluster.nodes[0].stop_process()
            for line in lines:
                print(json.dumps(line), file=importer.stdin, flush=True)
                time.sleep(1.5)  # A batch of a pipe ends after 1 s.
            if not is_control:
                time.sleep(OUTAGE_SECONDS)
                cluster.nodes[0].start_process()
            output = importer.communicate()[1]
        assert importer.returncode in (3, 5), importer.returncode
        assert "1 valid records were withheld" in output or cluster.require_success("GET", "/v1/orgs/acme/documents/t-17")["version"] == 9, output
        print("GET as ann:", cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=ann"))
        time.sleep(1)
        return [], [document_id for document_id, _ in cluster.summarize_search("salary", "ann")[3]]


if __name__ == "__main__":
    run_case(run_scenario)
