"""One default search must keep a node within the 1 GiB of docs/sizing.md, also if the match is followed by one long token that folding expands.

With --control, the search has no snippets.
"""
import json
import re
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster

MAX_MIB = 1024
LIGATURE_COUNT = 2_790_000


def read_peak_mib(pid: int) -> int:
    with open(f"/proc/{pid}/status") as status_file:
        return int(re.findall(r"VmHWM:\s*(\d+)", status_file.read())[0]) // 1024


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        node = cluster.nodes[0]
        node.stop_process(signal.SIGTERM)
        node.start_process()
        document = {"version": 1, "body": "ticket " + "\ufdfa" * LIGATURE_COUNT, "acl": {"version": 1, "allow": ["everyone"]}}
        cluster.require_success("PUT", "/v1/orgs/acme/documents/mail", json.dumps(document, ensure_ascii=False).encode())
        request = {"query": "ticket", "user": "ann"}
        assert poll_until(lambda: cluster.send_request("POST", "/v1/orgs/acme/search", request | {"snippets": False})[1].get("hits"), 60)
        initial_mib = read_peak_mib(node.child.pid)
        status, _ = cluster.send_request("POST", "/v1/orgs/acme/search", request | {"snippets": not is_control})
        peak_mib = read_peak_mib(node.child.pid)
        log_event(f"status={status} initial_mib={initial_mib} peak_mib={peak_mib}")
        expected = f"at most {MAX_MIB} MiB"
        return expected, expected if peak_mib <= MAX_MIB else f"{peak_mib} MiB"


if __name__ == "__main__":
    run_case(run_scenario)
