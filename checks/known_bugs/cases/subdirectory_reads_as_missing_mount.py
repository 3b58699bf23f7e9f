"""`backup create` must refuse a directory that has other content with exit code 3, and must not report a missing mount.

The URL names the parent of a repository. With --control, the directory has a file instead.
"""
import pathlib
import tempfile

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[int, int]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        if is_control:
            pathlib.Path(directory, "notes").touch()
        else:
            assert cluster.run_command("backup", "create", f"file://{directory}/search")[0] == 0
        exit_code, output = cluster.run_command("backup", "create", f"file://{directory}")
        log_event(output)
        return 3, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
