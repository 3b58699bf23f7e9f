"""`backup prune --keep 168h` must keep the backups of the last minute, although a later one was taken with a clock that was 30 days late.

The clock is correct again during the pruning. --control never changes it.
"""
import tempfile

from bulk_line_support import SINGLE_NODE_FLAGS
from clock_support import restart_with_clock
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        def run_backup_command(action: str, *flags: str) -> str:
            exit_code, output = cluster.run_command("backup", action, url, *flags)
            assert exit_code == 0, output
            return output

        url = f"file://{directory}/search"
        for version in 1, 2:
            cluster.put_document("t-1", version, "ticket")
            run_backup_command("create")
        for clock_offset, flags in (None if is_control else "-30d", []), (None, ["--full"]):
            restart_with_clock(cluster.nodes[0], clock_offset)
            assert cluster.wait_until_healthy(120)
            run_backup_command("create", *flags)
        run_backup_command("create")
        log_event(run_backup_command("list"))
        log_event(run_backup_command("prune", "--keep", "168h"))
        numbers = [backup["number"] for backup in cluster.require_success("GET", f"/v1/backups?url={url}")["backups"]]
        return [1, 2], [number for number in (1, 2) if number in numbers]


if __name__ == "__main__":
    run_case(run_scenario)
