"""The released `import` must write the valid documents that follow one whose id has half of a surrogate pair, as it does with its own routers.

With --control, that id is empty, which is invalid too.
"""
import json
import os
import subprocess
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, run_case, start_cluster

DOCUMENT_COUNT = 5


def run_scenario(is_control: bool) -> tuple[object, object]:
    document_ids = ["" if is_control else "cut-\ud83d", *(f"d-{index}" for index in range(DOCUMENT_COUNT))]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        Path(cluster.directory, "dump.ndjson").write_text("".join(
            json.dumps({"id": document_id, "version": 1, "body": "A ticket", "allow": ["everyone"]}) + "\n" for document_id in document_ids))
        result = subprocess.run([os.environ["GENSWITCH_5489277E_BINARY"], "import", "dump.ndjson", "--org", "acme"], cwd=cluster.directory, timeout=60,
                                env=os.environ | {"GENSWITCH_DATA_DIR": cluster.directory}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        log_event(result.returncode, result.stdout)
        assert result.returncode in (3, 5)
        return [200] * DOCUMENT_COUNT, [cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=ann")[0] for document_id in document_ids[1:]]


if __name__ == "__main__":
    run_case(run_scenario)
