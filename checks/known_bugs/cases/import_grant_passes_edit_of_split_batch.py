"""A new member must not find the text that an earlier line of the same import failed to redact.

Line 1 is a redacting put that the router refuses. It is followed by tickets, each a put and a set_acl, and then an add_member.
The file has just under 2 MiB and under 2,000 lines, so it is one batch. --control has half as many tickets.
--conflict makes line 1 a version_conflict instead of an invalid line.
"""
import json
import sys
from typing import Any

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-17", 7, "The password is hunter2.", allow=["group:agents"])
        redaction: dict[str, Any] = {"op": "put", "org": "acme", "id": "t-17", "version": 8, "body": "The password is redacted."}
        lines = [redaction | ({"version": 7} if "--conflict" in sys.argv else {"content_type": "text/markdown"})]
        for index in range(1000, 1400 if is_control else 1815):
            lines.append({"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "The printer jams. " * 134})
            lines.append({"op": "set_acl", "org": "acme", "id": f"t-{index}", "version": 1, "allow": ["group:agents"]})
        lines.append({"op": "add_member", "org": "acme", "group": "agents", "principal": "user:eve", "version": 1})
        with open(f"{cluster.directory}/changes.ndjson", "w") as input_file:
            byte_count = input_file.write("".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines))
        exit_code, output = cluster.run_command("import", "changes.ndjson", timeout=90)
        print(f"{len(lines)} lines, {byte_count} bytes, exit code {exit_code}\n{output}")
        assert exit_code == 5 and ("1 valid records were withheld" in output or cluster.require_success("GET", "/v1/orgs/acme/users/eve/groups")["groups"])
        print("GET as eve:", cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))
        return [], [document_id for document_id, _ in cluster.summarize_search("hunter2", "eve")[3]]


if __name__ == "__main__":
    run_case(run_scenario)
