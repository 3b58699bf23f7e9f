"""A creation in a registry of 1,000 tokens must remove no valid token, even if the clocks of the controller and the router are ahead.

The tokens expire in an hour, and both clocks are two hours ahead for one request. With --control, only the controller's is.
"""
from collections import Counter

from bulk_line_support import SINGLE_NODE_FLAGS
from clock_support import restart_with_clock
from local_cluster import log_event, poll_until, run_case, start_cluster

TOKEN_COUNT = 1000


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        tokens = [cluster.require_success("POST", "/v1/tokens", {"role": "search", "ttl_seconds": 3600}) for _ in range(TOKEN_COUNT)]
        processes = cluster.nodes if is_control else cluster.nodes + cluster.routers
        for process in processes:
            restart_with_clock(process, "+2h")
        assert cluster.wait_until_healthy()
        states = {token["state"] for token in cluster.require_success("GET", "/v1/tokens")["tokens"]}
        assert is_control or states == {"expired"}, states
        status, response = cluster.send_request("POST", "/v1/tokens", {"role": "search"})
        log_event("creation:", status, response.get("detail"))
        assert status not in (0, 503)
        for process in processes:
            restart_with_clock(process, None)
        assert cluster.wait_until_healthy()
        # Until the restarted node serves, the first tokens would get 503.
        assert poll_until(lambda: cluster.summarize_search(token=tokens[-1]["token"])[0] == 200, 60)
        statuses = Counter(cluster.summarize_search(token=token["token"])[0] for token in tokens)
        log_event(statuses)
        return {"refused_token_count": 0}, {"refused_token_count": statuses[401]}


if __name__ == "__main__":
    run_case(run_scenario)
