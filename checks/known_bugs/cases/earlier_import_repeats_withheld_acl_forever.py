"""After the finalization, one conflicting put must not keep the previous release's import from sending later revocations.

With --control, the cluster runs the previous release too.
"""
import os
import subprocess

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_addition, build_put, encode_lines, send_lines
from local_cluster import log_event, run_case, start_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]
FILLER_COUNT = 40_000


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=PREVIOUS_BINARY if is_control else None) as cluster:
        stored = [build_put(7, "ticket", acl=build_acl(1, "group:agents")), build_put(1, "salaries", id="t-18", acl=build_acl(1, "group:agents")), build_addition("eve")]
        assert send_lines(cluster, "acme", stored) == [200, 200, 200]
        lines = [build_put(7, "ticket edited"), {"op": "set_acl", "id": "t-17"} | build_acl(2, "group:agents", "group:legal")]
        lines += [{"op": "put", "id": f"filler-{index}", "version": 1, "body": "text"} for index in range(FILLER_COUNT)]
        lines += [{"op": "remove_member", "group": "agents", "principal": "user:eve", "version": 2}]
        with open(f"{cluster.directory}/input.ndjson", "wb") as input_file:
            input_file.write(encode_lines("acme", lines))
        for flags in ([], ["--resume"]):
            result = subprocess.run([PREVIOUS_BINARY, "import", "input.ndjson", "--data-dir", cluster.directory, *flags], cwd=cluster.directory, capture_output=True, text=True)
            log_event("exit code:", result.returncode, result.stderr[-400:].strip())
            if result.returncode != 4:
                break
        read_status = cluster.send_request("GET", "/v1/orgs/acme/documents/t-18?user=eve")[0]
        return {"is_transient_failure": False, "revoked_read_status": 404}, {"is_transient_failure": result.returncode == 4, "revoked_read_status": read_status}


if __name__ == "__main__":
    run_case(run_scenario)
