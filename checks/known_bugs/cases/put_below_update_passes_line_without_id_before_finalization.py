"""At cluster version 1, a put that raises only the text's version must not pass a failed set_acl without an id.

An attribute update of version 9 has arrived before the put of version 8. With --control, that update is omitted.
"""
import os

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster
from upgrade_support import upgrade_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "everyone"))]) == [200]
        if not is_control:
            assert send_lines(cluster, "acme", [{"op": "set_attributes", "id": "t-17", "version": 9, "attributes": {"status": "open"}}]) == [200]
        statuses = send_lines(cluster, "acme", [{"op": "set_acl"} | build_acl(2, "group:legal"), build_put(8, f"The password is {SECRET}.", acl=build_acl(1, "everyone"))])
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print("statuses:", statuses, "read as eve:", response)
        assert statuses[0] == 400
        return False, SECRET in str(response)


if __name__ == "__main__":
    run_case(run_scenario)
