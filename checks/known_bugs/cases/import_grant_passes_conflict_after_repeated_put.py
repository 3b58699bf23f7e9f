"""A grant must await an earlier conflicting edit, even if a repetition of the stored put is between them.

Line 1 redacts t-17 but reuses the stored version. In a later batch, one line repeats the stored put, and the next allows everyone.
--control omits the repetition. --one-batch omits the 2,000 other lines, so that a router sees all three.
"""
import json
import sys
from pathlib import Path
from typing import Any

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        stored_put = {"op": "put", "id": "t-17", "version": 7, "body": "The password is hunter2."}
        cluster.put_document("t-17", 7, stored_put["body"], allow=["group:agents"])
        lines: list[dict[str, Any]] = [stored_put | {"body": "The password is redacted."}]
        lines += [{"id": index, "body": "A ticket", "allow": ["group:agents"]} for index in range(0 if "--one-batch" in sys.argv else 2000)]
        lines += [] if is_control else [stored_put]
        lines.append({"op": "set_acl", "id": "t-17", "version": 8, "allow": ["everyone"]})
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=90)
        assert exit_code == 5 and ("valid records were withheld" in output or cluster.require_success("GET", "/v1/orgs/acme/documents/t-17/acl")["version"] == 8), output
        print("GET as eve:", cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))
        return [], [document_id for document_id, _ in cluster.summarize_search("hunter2", "eve")[3]]


if __name__ == "__main__":
    run_case(run_scenario)
