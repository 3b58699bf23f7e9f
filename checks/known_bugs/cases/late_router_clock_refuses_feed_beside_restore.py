"""The feed of one organization must continue while another is being restored, also if the router's clock is 30 s behind.

--control keeps the machine's clock. It needs qemu-user and libfaketime, as clock_support does.
"""
from bulk_line_support import SINGLE_NODE_FLAGS
from clock_support import restart_with_clock
from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[tuple[int, str | None], tuple[int, str | None]]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        restart_with_clock(cluster.routers[0], None if is_control else "-30")
        assert poll_until(lambda: cluster.send_request("GET", "/readyz")[0] == 200, 60)
        cluster.put_document("t-17", 1, "ticket")
        path = "/v1/changes?org=acme&after=" + cluster.require_success("GET", "/v1/changes?org=acme&after=")["next"]
        assert cluster.send_request("GET", path)[0] == 200

        assert poll_until(lambda: cluster.send_request("PUT", "/v1/restores/copy", {"org": "copy"})[0] in (200, 201), 20)
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/copy/documents/t-17")[1]["code"] == "restoring", 20)
        status, page = cluster.send_request("GET", path)
        log_event(path, status, page)
        return (200, None), (status, page.get("code"))


if __name__ == "__main__":
    run_case(run_scenario)
