"""A router's log must not hold a token that was passed in place of a generation's name.

--control passes a name.
"""
import pathlib
import signal

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        token = cluster.require_success("POST", "/v1/tokens", {"role": "admin"})["token"]
        assert cluster.send_request("DELETE", f"/v1/generations/{'g2' if is_control else token}")[0] in (400, 404)
        cluster.routers[0].stop_process(signal.SIGTERM)
        lines = pathlib.Path(cluster.routers[0].log_path).read_text().splitlines()
        assert any("admin action" in line and "generation" in line for line in lines), "the log has no audit entry of the request"
        return [], [line.replace(token, "<THE TOKEN>") for line in lines if token in line]


if __name__ == "__main__":
    run_case(run_scenario)
