"""After 100,000 failed lines, a put with an ACL must still follow the failed line of its own document.

The request reuses version 1 of 100,000 documents with other texts, so each gets 409. Then the redaction of t-17 gets 400,
and a repeated earlier put of t-17 publishes it. With --control, only 99,000 lines conflict.
"""
from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[object, object]:
    conflict_count = 99_000 if is_control else 100_000
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"d-{index}", "version": 1, "body": "old"} for index in range(conflict_count)])
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:agents"))]) == [200]
        statuses = send_lines(cluster, "acme", [
            *({"op": "put", "id": f"d-{index}", "version": 1, "body": "new"} for index in range(conflict_count)),
            build_put(9, "The password is redacted.", content_type="text/markdown"),
            build_put(8, f"The password is {SECRET}.", acl=build_acl(2, "everyone")),
        ])
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print("last statuses:", statuses[-3:], "read as eve:", response)
        assert statuses[:-1] == [409] * conflict_count + [400]
        return (424, False), (statuses[-1], SECRET in str(response))


if __name__ == "__main__":
    run_case(run_scenario)
