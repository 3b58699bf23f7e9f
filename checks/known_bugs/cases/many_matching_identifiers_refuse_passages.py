"""A search with passages must be answered, also if one hit has millions of identifiers that its query may match.

With --control, that hit has 80 KB.
"""
from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("dump", 1, "0x0 " * (20_000 if is_control else 2_000_000))
        cluster.put_document("ticket", 1, "the register is 0x0")
        assert poll_until(lambda: len(cluster.summarize_search("0x0")[-1]) == 2, 60)
        status, response = cluster.send_request("POST", "/v1/orgs/acme/search", {"query": "0x0", "user": "ann", "passages": 1})
        log_event(status, response.get("detail"))
        assert status in (200, 413), response
        return 200, status


if __name__ == "__main__":
    run_case(run_scenario)
