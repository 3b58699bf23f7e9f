"""`backup schedule` must print the failure of a `verify`, which raises GenswitchBackupFailing, until a `verify` succeeds.

With --control, no chunk is missing, and the list must have no failure.
"""
import glob
import os
import tempfile

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        def is_damage_listed() -> bool:
            exit_code, output = cluster.run_command("backup", "schedule")
            log_event(output)
            assert exit_code == 0 and url in output
            return "missing or damaged objects" in output

        url = f"file://{directory}/search"
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("backup", "schedule", url, "--every", "1h")[0] == 0
        (chunk_path,) = glob.glob(f"{directory}/search/chunks/*/*/*")
        moved_path = chunk_path if is_control else f"{directory}/chunk"
        os.rename(chunk_path, moved_path)
        assert cluster.run_command("backup", "verify", url)[0] == (0 if is_control else 1)
        actual = {"is_listed_after_verify": is_damage_listed()}
        os.rename(moved_path, chunk_path)
        assert cluster.run_command("backup", "verify", url)[0] == 0
        return {"is_listed_after_verify": not is_control, "is_listed_after_repair": False}, actual | {"is_listed_after_repair": is_damage_listed()}


if __name__ == "__main__":
    run_case(run_scenario)
