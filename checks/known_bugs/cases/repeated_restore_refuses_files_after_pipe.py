"""A repeated `restore - FILE...` must skip the files that the target has.

The pipe has the full backup, and files have the increments. With --control, the pipe has the whole chain.
"""
import json
import pathlib

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        paths = [pathlib.Path(source.directory, f"{index}.ndjson") for index in range(4)]
        flags: list[str] = []
        for version, path in enumerate(paths, 1):
            source.put_document("t-1", version, "ticket")
            assert source.run_command("export", str(path), *flags)[0] == 0
            flags = ["--after", json.loads(path.read_text().splitlines()[-1])["position"]]
        assert target.run_command("restore", *map(str, paths[:3]))[0] == 0
        piped_count = 4 if is_control else 1
        exit_code, output = target.run_command("restore", "-", *map(str, paths[piped_count:]), "--activate", input="".join(path.read_text() for path in paths[:piped_count]))
        log_event(output)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
