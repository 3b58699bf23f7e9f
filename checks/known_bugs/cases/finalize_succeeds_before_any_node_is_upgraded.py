"""With new routers and only nodes of the previous release, `upgrade finalize` must name a node and exit with 3.

--control also upgrades one of the nodes.
"""
import os
import shutil
import signal

from local_cluster import log_event, run_case, start_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_DABFCCC8_BINARY"]


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1", binary=PREVIOUS_BINARY) as cluster:
        os.replace(shutil.copy(os.environ["GENSWITCH_BINARY"], f"{cluster.directory}/genswitch.new"), f"{cluster.directory}/genswitch")
        for process in cluster.routers + (cluster.nodes[:1] if is_control else []):
            process.stop_process(signal.SIGTERM)
            process.start_process()
            assert cluster.wait_until_healthy()
        exit_code, output = cluster.run_command("upgrade", "finalize")
        log_event(output.splitlines()[-1])
        return 3, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
