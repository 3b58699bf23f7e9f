"""Restored disks must not repeat the ID of a lost generation, even while recoveries have put IDs ahead of the clock.

The two creations must be a multiple of 65,536 ms apart, so several clusters try. With --control, they are 1 s apart.
"""
import concurrent.futures
import time

from local_cluster import ENGLISH_SCHEME, log_event, run_case, start_cluster

CLUSTER_COUNT, RECOVERY_COUNT, PERIOD_SECONDS = 6, 4, 65.536


def is_id_repeated(interval_seconds: float) -> bool:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        def create_generation(start_time: float) -> int:
            time.sleep(max(0, start_time - 0.1 - time.time()))
            cluster.require_success("GET", "/v1/generations")
            time.sleep(max(0, start_time - time.time()))
            return int(cluster.require_success("POST", "/v1/generations", {"name": "g2", "scheme": ENGLISH_SCHEME})["id"])

        node, router = cluster.nodes[0], cluster.routers[0]
        for _ in range(RECOVERY_COUNT):
            exit_code, output = cluster.run_command("recover", "--join", node.get_flag("--join"), "--credentials", f"{cluster.directory}/credentials", "--accept-data-loss")
            assert exit_code == 0, output
        node.save_disk()
        assert cluster.wait_until_healthy()
        start_time = time.time() + 1
        lost_id = create_generation(start_time)
        assert lost_id / 1000 > start_time + PERIOD_SECONDS, f"the ID {lost_id} is not ahead of the clock"
        router.stop_process()
        node.stop_process()
        node.restore_disk()
        node.remove_mark()
        node.start_process()
        router.start_process()
        assert cluster.wait_until_healthy()
        new_id = create_generation(start_time + interval_seconds)
        log_event(f"lost_id={lost_id} new_id={new_id}")
        return new_id == lost_id


def run_scenario(is_control: bool) -> tuple[str, str]:
    with concurrent.futures.ProcessPoolExecutor(CLUSTER_COUNT) as executor:
        repeated_count = sum(executor.map(is_id_repeated, [1 if is_control else PERIOD_SECONDS] * CLUSTER_COUNT))
    return "repeated_count=0", f"repeated_count={repeated_count}"


if __name__ == "__main__":
    run_case(run_scenario)
