"""In a split organization, a revocation behind alternating ACLs and memberships must take about as long as behind sorted ones.

--control sends the ACLs before the members in both requests.
"""
import time

from bulk_line_support import build_acl, build_addition, build_put, search_snippets, send_lines
from local_cluster import log_event, run_case, start_cluster

PAIR_COUNT = 8000


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster("--nodes", "3", "--routers", "1", "--split-org", "acme=4") as cluster:
        def measure_request(version: int, is_alternating: bool) -> float:
            assert send_lines(cluster, "acme", [build_put(version, "ticket", acl=build_acl(version, "user:eve"))]) == [200]
            acls = [{"op": "set_acl", "id": f"{version}-{number}"} | build_acl(1, "group:agents") for number in range(PAIR_COUNT)]
            additions = [build_addition(f"{version}-{number}") for number in range(PAIR_COUNT)]
            lines = [line for pair in zip(acls, additions) for line in pair] if is_alternating else acls + additions
            start_time = time.monotonic()
            statuses = send_lines(cluster, "acme", [*lines, {"op": "set_acl", "id": "t-17"} | build_acl(version + 1)])
            duration = time.monotonic() - start_time
            log_event(f"is_alternating={is_alternating}: {duration:.1f} s, statuses {set(statuses)}")
            assert set(statuses) != {200} or not search_snippets(cluster, "acme", "eve")
            return duration if set(statuses) == {200} else float("inf")

        sorted_duration = measure_request(1, False)
        assert sorted_duration < float("inf")
        return True, measure_request(3, not is_control) < 4 * sorted_duration + 1


if __name__ == "__main__":
    run_case(run_scenario)
