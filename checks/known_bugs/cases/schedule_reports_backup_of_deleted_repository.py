"""A schedule for an empty repository must take a first backup, and must not report one that does not exist.

The operator stops a schedule, deletes its repository, and sets a schedule for the same URL. With --control, the node restarts before that.
"""
import shutil
import signal
import tempfile

from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        url = f"file://{directory}/search"

        def count_backups() -> int:
            return len(cluster.require_success("GET", f"/v1/backups?url={url}")["backups"])

        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "schedule", url, "--every", "24h")[0] == 0
        assert poll_until(count_backups, 20)
        assert cluster.run_command("backup", "schedule", url, "--stop")[0] == 0
        shutil.rmtree(f"{directory}/search")
        if is_control:
            cluster.nodes[0].stop_process(signal.SIGTERM)
            cluster.nodes[0].start_process()
            assert cluster.wait_until_healthy()
        assert cluster.run_command("backup", "schedule", url, "--every", "24h")[0] == 0
        poll_until(count_backups, 20)
        log_event(cluster.run_command("backup", "schedule")[1])
        log_event(cluster.run_command("backup", "verify", url))
        return 1, count_backups()


if __name__ == "__main__":
    run_case(run_scenario)
