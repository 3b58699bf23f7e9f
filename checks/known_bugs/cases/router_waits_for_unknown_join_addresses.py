"""A router must start although half of --join is an address that is silent, and that its cluster has never had.

With --control, that address is a third of --join.
"""
import socket

from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        [router] = cluster.routers
        addresses = [node.get_flag("--listen") for node in cluster.nodes[:2 if is_control else 1]]
        router.stop_process()
        router.set_flag("--join", ",".join([*addresses, f"127.0.0.1:{reservation.getsockname()[1]}"]))
        router.start_process()

        def get_state() -> str | None:
            status, response = cluster.send_request("GET", "/readyz")
            return "ready" if status == 200 else "waiting" if "remove them from --join" in response.get("detail", "") else None

        assert poll_until(get_state, 45)
        return "ready", str(get_state())


if __name__ == "__main__":
    run_case(run_scenario)
