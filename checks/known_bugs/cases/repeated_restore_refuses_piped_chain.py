"""A restore of a chain from standard input must resume when the command is repeated after a failure.

The first pipe ends inside the increment, as after a failed download. With --control, it ends inside the full backup.
"""
import json
import pathlib
import tempfile

from local_cluster import log_event, poll_until, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        full_path, increment_path = pathlib.Path(directory, "full.ndjson"), pathlib.Path(directory, "increment.ndjson")
        source.put_document("t-1", 1, "ticket")
        assert source.run_command("export", str(full_path))[0] == 0
        source.put_document("t-1", 2, "ticket")
        position = json.loads(full_path.read_text().splitlines()[-1])["position"]
        assert source.run_command("export", str(increment_path), "--after", position)[0] == 0
        chain = full_path.read_text() + increment_path.read_text()
        exit_code, output = target.run_command("restore", "-", "--activate", input=(full_path.read_text() if is_control else chain)[:-30])
        log_event("truncated input:", exit_code, output)
        assert exit_code == 1 and "A repeated command resumes" in output
        exit_code, output = target.run_command("restore", "-", "--activate", input=chain)
        log_event("complete input:", exit_code, output)
        poll_until(lambda: target.summarize_search()[2:3] == ("stale=False",), 30)
        return (0, (200, "g1", "stale=False", [("t-1", 2)])), (exit_code, target.summarize_search())


if __name__ == "__main__":
    run_case(run_scenario)
