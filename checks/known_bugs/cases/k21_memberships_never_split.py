"""K21: a partition that one organization's memberships fill to five times --split-mib must split.

--control fills it with documents of the size that a membership counts as.
"""
from local_cluster import poll_until, run_case, start_cluster

LINE_COUNT, BATCH_SIZE, MEMBERSHIP_BYTES = 20_000, 1000, 256
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def build_line(index: int, is_control: bool) -> dict[str, object]:
    if is_control:
        return {"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket".ljust(MEMBERSHIP_BYTES, ".")}
    return {"op": "add_member", "org": "acme", "group": f"team{index % 100}", "principal": f"user:u{index}", "version": 1}


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS, "--split-mib", "1") as cluster:
        for first_index in range(0, LINE_COUNT, BATCH_SIZE):
            cluster.write_bulk([build_line(index, is_control) for index in range(first_index, first_index + BATCH_SIZE)])
        is_split = poll_until(lambda: len(cluster.require_success("GET", "/v1/cluster")["partitions"]) > 1, 40)
        return "is_split=True", f"is_split={is_split}"


if __name__ == "__main__":
    run_case(run_scenario)
