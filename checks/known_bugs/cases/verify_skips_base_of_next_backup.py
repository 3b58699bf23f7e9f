"""`backup verify` reads every object, so it must report a damaged base that the next backup will start from.

The increments outgrow the first backup, so the schedule takes a base. One of its chunks is then truncated. --control leaves it intact.
"""
import base64
import glob
import os
import tempfile

from local_cluster import log_event, poll_until, run_case, start_cluster

# Each backup with one chunk costs 128 KiB, and a base is due above 64 MiB.
INCREMENT_COUNT = 520


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        repository = f"file://{directory}"
        # With a schedule, `create` leaves the base to it.
        assert cluster.run_command("backup", "schedule", repository, "--every", "24h")[0] == 0
        for version in range(1, INCREMENT_COUNT + 1):
            cluster.put_document("t-1", version, base64.b64encode(os.urandom(16)).decode())
            assert cluster.require_success("PUT", f"/v1/backup-tasks/task-{version}", {"action": "create", "url": repository}).get("backup")
        # A changed schedule starts its maintenance at once.
        assert cluster.run_command("backup", "schedule", repository, "--every", "23h")[0] == 0
        assert poll_until(lambda: glob.glob(f"{directory}/bases/*[0-9]"), 20)
        if not is_control:
            os.truncate(glob.glob(f"{directory}/chunks/bases/*/*")[0], 10)
        exit_code, output = cluster.run_command("backup", "verify", repository)
        log_event("backup verify:", exit_code, output)
        for arguments in ("create",), ("prune", "--keep", "0"), ("verify",):
            log_event("backup", *arguments, cluster.run_command("backup", *arguments, repository))
        return 0 if is_control else 1, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
