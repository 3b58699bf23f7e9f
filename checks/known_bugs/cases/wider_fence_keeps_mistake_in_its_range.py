"""A repair that exits with 0 must not leave a value from its range of mistaken versions in effect.

After a repair of one mistake, an earlier one arrives and wins. The operator widens the fence, as docs/repair.md describes.
With --control, the earlier mistake arrives after the fence has been widened.
"""
import json

from local_cluster import Cluster, log_event, run_case, start_cluster

STUCK_VERSION, EARLIER_VERSION = 1767225600000, 1767225500000
ACL_PATH = "/v1/orgs/acme/documents/salaries/acl"


def repair_acl(cluster: Cluster, min_stuck_version: int) -> int:
    line = json.dumps({"op": "set_acl", "version": 2, "allow": ["user:bob"]})
    exit_code, output = cluster.run_command("repair", "acme", "--document", "salaries", "--stuck-version", str(STUCK_VERSION),
                                            "--min-stuck-version", str(min_stuck_version), "--", "echo", line)
    log_event(f"repair with --min-stuck-version {min_stuck_version}:", exit_code, output)
    return exit_code


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        earlier_mistake = {"version": EARLIER_VERSION, "allow": ["user:ann"]}
        cluster.put_document("salaries", 1, "ticket", allow=["user:ann"])
        cluster.require_success("PUT", ACL_PATH, {"version": STUCK_VERSION, "allow": ["user:ann"]})
        assert repair_acl(cluster, STUCK_VERSION) == 0
        if not is_control:
            assert cluster.require_success("PUT", ACL_PATH, earlier_mistake)["result"] == "applied"
        exit_code = repair_acl(cluster, 1000000000)
        if is_control:
            assert cluster.send_request("PUT", ACL_PATH, earlier_mistake)[0] == 409
        log_event("search of ann:", cluster.summarize_search())
        is_readable = cluster.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")[0] == 200
        return "ann reads after exit code 0: False", f"ann reads after exit code 0: {exit_code == 0 and is_readable}"


if __name__ == "__main__":
    run_case(run_scenario)
