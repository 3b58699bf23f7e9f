"""After a disk has been restored, `if_id` with a lost generation's ID must not match its successor, even if the controller's clock is late.

The IDs repeat if the clock has the same microsecond, modulo 65,536, at both creations. A clock that stands still forces that.
With --control, the node has the machine's clock.
"""
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from clock_support import restart_with_clock
from local_cluster import Cluster, log_event, run_case, start_cluster


def create_generation(cluster: Cluster, name: str, filters: list[str]) -> int:
    assert cluster.wait_until_healthy()
    cluster.build_generation(name, {"analyzer": {"tokenizer": "unicode", "filters": filters}})
    return cluster.require_success("GET", f"/v1/generations/{name}")["id"]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        node, router = cluster.nodes[0], cluster.routers[0]
        late_time = None if is_control else time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
        time.sleep(1)
        earlier_id = create_generation(cluster, "g2", [])
        node.save_disk()
        assert cluster.wait_until_healthy()
        restart_with_clock(node, late_time)
        lost_id = create_generation(cluster, "g3", ["lowercase", "stem_english"])
        assert is_control or lost_id - earlier_id <= 65_536, "the node's clock is not late"
        for process in node, router:
            process.stop_process()
        node.remove_mark()
        node.restore_disk()
        restart_with_clock(node, late_time)
        router.start_process()
        successor_id = create_generation(cluster, "g3", ["lowercase", "fold_unicode"])
        status, response = cluster.send_request("DELETE", f"/v1/generations/g3?if_id={lost_id}")
        log_event(f"{lost_id=} {successor_id=} {status=}")
        return "generation_gone", "dropped" if status in (200, 204) else response["code"]


if __name__ == "__main__":
    run_case(run_scenario)
