"""A path that --field PATH=- ignores must not make a hit invalid.

The hit has 70 chunks with a vector of 1,536 numbers each. --control omits the rule that ignores the vectors.
"""
import json
from pathlib import Path

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        source = {"title": "A manual", "chunks": [{"text": "Reset the token.", "vector": [0.25] * 1536}] * 70}
        Path(cluster.directory, "hits.ndjson").write_text(json.dumps({"_id": "17", "_source": source}))
        flags = ["--field", "chunks[*].text=body"] + ([] if is_control else ["--field", "chunks.vector=-"])
        exit_code, output = cluster.run_command("import", "hits.ndjson", "--org", "acme", "--allow", "everyone", *flags, timeout=90)
        print(output)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
