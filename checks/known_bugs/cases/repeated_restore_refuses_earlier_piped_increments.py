"""A repeated `restore -` whose pipe has only increments of an earlier release must skip those that the target has.

With --control, the exports are this release's.
"""
import json
import os
import pathlib

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster(*CLUSTER_FLAGS, binary=None if is_control else os.environ["GENSWITCH_A47F7D4_BINARY"]) as source, start_cluster(*CLUSTER_FLAGS) as target:
        paths = [pathlib.Path(source.directory, f"{index}.ndjson") for index in range(4)]
        flags: list[str] = []
        for version, path in enumerate(paths, 1):
            source.put_document("t-1", version, "ticket")
            assert source.run_command("export", str(path), *flags)[0] == 0
            flags = ["--after", json.loads(path.read_text().splitlines()[-1])["position"]]
        assert target.run_command("restore", str(paths[0]))[0] == 0
        increments = "".join(path.read_text() for path in paths[1:])
        # The first pipe breaks within the third increment.
        assert target.run_command("restore", "-", "--activate", input=increments[:-20])[0] == 1
        exit_code, output = target.run_command("restore", "-", "--activate", input=increments)
        log_event(output)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
