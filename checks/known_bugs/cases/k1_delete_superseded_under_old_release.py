"""A confirmed repair must not revive a document whose delete 0.1.0 acknowledged as `superseded` while its register was stuck.

Erasing another organization truncates the log, which holds the only trace of that delete. --control omits the erasure.
"""
import glob
import os
import signal

from local_cluster import poll_until, run_case, start_cluster

STUCK_VERSION = 1767225600000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=os.environ["GENSWITCH_OLD_BINARY"]) as cluster:
        cluster.put_document("t-1", STUCK_VERSION, "ticket")
        cluster.require_success("DELETE", f"{DOCUMENT_PATH}?version=9")
        processes = cluster.routers + cluster.nodes
        for process in processes:
            process.stop_process(signal.SIGTERM)
        os.remove(f"{cluster.directory}/genswitch")
        os.symlink(os.path.abspath(os.environ["GENSWITCH_BINARY"]), f"{cluster.directory}/genswitch")
        old_segments = glob.glob(f"{cluster.nodes[0].get_flag('--data-dir')}/state/log/*.wal")
        assert old_segments
        for process in processes:
            process.start_process()
        assert cluster.wait_until_healthy()
        if not is_control:
            cluster.require_success("DELETE", "/v1/orgs/other")
            assert poll_until(lambda: not any(map(os.path.exists, old_segments)), 60)
        cluster.require_success("POST", "/v1/orgs/acme/repair", {
            "stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION, "write": {"op": "put", "id": "t-1", "version": 8, "body": "ticket"}})
        return "status=404", f"status={cluster.send_request('GET', DOCUMENT_PATH)[0]}"


if __name__ == "__main__":
    run_case(run_scenario)
