"""Every link has 800 ms of delay in each direction, so a read of a partition takes longer than the router's lease of 3 s. A token must still work.

With --control, the delay is 400 ms.
"""
import time

from local_cluster import log_event, poll_until, run_case
from slow_links_fail_readiness_check import IDLE_SECONDS, start_proxied_cluster

DOCUMENT_PATH = "/v1/orgs/acme/documents/ticket"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_proxied_cluster() as (cluster, proxy):
        token = cluster.require_success("POST", "/v1/tokens", {"name": "operator", "role": "admin"})["token"]
        cluster.require_success("GET", DOCUMENT_PATH, token=token)
        proxy.delay_seconds = 0.4 if is_control else 0.8
        time.sleep(IDLE_SECONDS)

        def is_served() -> bool:
            status, response = cluster.send_request("GET", DOCUMENT_PATH, token=token)
            log_event(status, response.get("detail"))
            assert status == 200 or "cannot confirm that the token" in response["detail"]
            return status == 200

        return {"is_served": True}, {"is_served": poll_until(is_served, 8)}


if __name__ == "__main__":
    run_case(run_scenario)
