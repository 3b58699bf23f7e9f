"""A failed `verify` must stay in `backup schedule`, and so raise GenswitchBackupFailing, until a `verify` succeeds.

The controller restarts while the chunk is still missing. --control omits the restart.
"""
import glob
import os
import signal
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
        os.remove(chunk_path)
        assert cluster.run_command("backup", "verify", url)[0] == 1 and is_damage_listed()
        if not is_control:
            cluster.nodes[0].stop_process(signal.SIGTERM)
            cluster.nodes[0].start_process()
        assert cluster.wait_until_healthy()
        return {"is_damage_listed": True}, {"is_damage_listed": is_damage_listed()}


if __name__ == "__main__":
    run_case(run_scenario)
