"""A search with passages for a word that occurs once must succeed, also if one hit is a dump of bytes such as `0x0 0x1`.

With --control, the dump has two digits for each byte.
"""
from local_cluster import log_event, poll_until, run_case, start_cluster

BODY_BYTES = 8_380_000


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        line = "0x00 0x00 0x00 0x01\n" if is_control else "0x0 0x0 0x0 0x1\n"
        cluster.put_document("dump", 1, "ticket\n" + line * (BODY_BYTES // len(line)))
        cluster.put_document("note", 1, "an ordinary ticket")
        assert poll_until(lambda: cluster.summarize_search()[-1] == [("dump", 1), ("note", 1)], 60)
        status, response = cluster.send_request("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann", "passages": 1})
        log_event(status, response.get("detail"))
        assert status in (200, 413), response
        return 200, status


if __name__ == "__main__":
    run_case(run_scenario)
