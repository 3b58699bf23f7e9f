"""`backup schedule` for a URL whose repository has been deleted must take a first backup.

The operator deletes the repository, and repeats the command, which creates it again. With --control, `--stop` precedes that.
"""
import shutil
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
        if is_control:
            assert cluster.run_command("backup", "schedule", url, "--stop")[0] == 0
        shutil.rmtree(f"{directory}/search")
        log_event(cluster.run_command("backup", "schedule", url, "--every", "24h"))
        poll_until(count_backups, 20)
        log_event(cluster.run_command("backup", "schedule")[1])
        return 1, count_backups()


if __name__ == "__main__":
    run_case(run_scenario)
