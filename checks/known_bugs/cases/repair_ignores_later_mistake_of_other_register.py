"""A repair must stay unfinished if the other register keeps a version from --min-stuck-version on that the command does not print.

A source sends timestamps as versions: first for the ACL, and 5 ms later for a text. The redaction of that text is superseded.
The operator repairs the ACL, which admits a new reader. With --control, the text's mistake is 5 ms earlier instead.
"""
import json

from local_cluster import log_event, run_case, start_cluster

STUCK_VERSION = 1767225600000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def run_scenario(is_control: bool) -> tuple[dict[str, object], dict[str, object]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket", allow=["user:ann"])
        cluster.require_success("PUT", f"{DOCUMENT_PATH}/acl", {"version": STUCK_VERSION, "allow": ["user:ann"]})
        cluster.require_success("PUT", DOCUMENT_PATH, {"version": STUCK_VERSION + (-5 if is_control else 5), "body": "ticket with a password"})
        assert cluster.require_success("PUT", DOCUMENT_PATH, {"version": 3, "body": "ticket, redacted"})["result"] == "superseded"
        line = json.dumps({"op": "set_acl", "version": 3, "allow": ["user:ann", "user:bob"]})
        exit_code, output = cluster.run_command("repair", "acme", "--document", "t-1", "--stuck-version", str(STUCK_VERSION),
                                                "--min-stuck-version", "1000000000", "--", "echo", line)
        log_event(f"repair: exit_code={exit_code}", output)
        _, response = cluster.send_request("GET", f"{DOCUMENT_PATH}?user=bob")
        return {"exit_code": 4, "bob_reads": None}, {"exit_code": exit_code, "bob_reads": response.get("body")}


if __name__ == "__main__":
    run_case(run_scenario)
