"""An import must continue after refused lines, and end with the exit code 5, however many bytes those lines have.

The input has 12,000 tickets of 8 KB with an unknown field, and then a revocation. --control has 6,000 such tickets.
With --conflict, the tickets are valid, but the cluster has other texts at their version.
"""
import json
import subprocess
import sys
from pathlib import Path

from local_cluster import run_case, start_cluster

TIMEOUT_SECONDS = 90  # It exceeds the minute after which an import without progress exits with 4.


def run_scenario(is_control: bool) -> tuple[tuple[object, list[str]], tuple[object, list[str]]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-17", 1, "A confidential ticket")
        ticket_count, has_conflicts = 6_000 if is_control else 12_000, "--conflict" in sys.argv
        if has_conflicts:
            cluster.write_bulk([{"op": "put", "org": "acme", "id": str(index), "version": 1, "body": "An earlier text"} for index in range(ticket_count)])
        other_fields = {} if has_conflicts else {"priority": 1}
        with open(f"{cluster.directory}/tickets.ndjson", "w") as input_file:
            for index in range(ticket_count):
                print(json.dumps({"id": index, "body": "The printer jams. " * 450, "allow": ["group:agents"]} | other_fields), file=input_file)
            print(json.dumps({"op": "set_acl", "id": "t-17", "version": 2, "allow": []}), file=input_file)
        outcome: object
        try:
            outcome = cluster.run_command("import", "tickets.ndjson", "--org", "acme", timeout=TIMEOUT_SECONDS)[0]
        except subprocess.TimeoutExpired as error:
            outcome = f"still running after {TIMEOUT_SECONDS} s"
            print("output:", error.output)
        print("refused lines:", Path(cluster.directory, "tickets.ndjson.refused.ndjson").read_bytes().count(b"\n"))
        return (5, []), (outcome, [document_id for document_id, _ in cluster.summarize_search("confidential")[3]])


if __name__ == "__main__":
    run_case(run_scenario)
