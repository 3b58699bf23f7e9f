"""A node that lacks one text file discards its whole store, and with it the last intact copy of a text in another file.

Every text is intact on some running voter. --control truncates the same file to 0 bytes instead, and all texts are repaired.
"""
import glob
import os
import signal
import time

from local_cluster import Process, log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT, FIRST_COLLECTION_SECONDS = 8000, 30
# The bytes are incompressible, so a text file has them verbatim.
MARKER = "q7Zk3Vw9Xp1Lm5Rt8Bn2Yc6Hd4Fj0Gs"


def list_text_files(node: Process) -> list[str]:
    return sorted(glob.glob(f"{node.get_flag('--data-dir')}/state/replicas/store/texts/*.text"))


def restart_with_flipped_bit(node: Process) -> None:
    node.stop_process(signal.SIGTERM)
    with open(list_text_files(node)[-1], "r+b") as text_file:
        text_file.seek(text_file.read().index(MARKER.encode()))
        text_file.write(bytes([ord(MARKER[0]) ^ 1]))
    node.start_process()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--partitions", "1") as cluster:
        node = cluster.nodes[0]
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"d{index}", "version": 1, "body": f"ticket {index}"} for index in range(DOCUMENT_COUNT)])
        assert cluster.wait_until_healthy()
        # A restart begins a second text file, which gets the marked text.
        node.stop_process(signal.SIGTERM)
        node.start_process()
        cluster.put_document("marked", 1, MARKER)
        assert cluster.wait_until_healthy()
        time.sleep(2)
        node.stop_process(signal.SIGTERM)
        paths = list_text_files(node)
        assert len(paths) > 1, paths
        if is_control:
            os.truncate(paths[0], 0)
        else:
            os.remove(paths[0])
        node.start_process()
        start_time = time.monotonic()
        # The other nodes verify their texts from 20 s after their start, which must be after the first collection of node.
        time.sleep(FIRST_COLLECTION_SECONDS - 14)
        for other in cluster.nodes[1:]:
            restart_with_flipped_bit(other)
            assert cluster.wait_until_healthy()
        assert time.monotonic() - start_time < FIRST_COLLECTION_SECONDS, "the restarts were too slow"
        time.sleep(start_time + FIRST_COLLECTION_SECONDS + 5 - time.monotonic())
        log_event("healthy:", cluster.wait_until_healthy())
        with open(node.log_path) as log_file:
            log_event([line[:220] for line in log_file if "rejoining under a new identity" in line])

        def read_marked_text() -> bool:
            status, response = cluster.send_request("GET", "/v1/orgs/acme/documents/marked")
            log_event(status, str(response)[:200])
            return status == 200 and response["body"] == MARKER

        is_readable = poll_until(read_marked_text, 20)
        log_event("files with the text:", [path for path in glob.glob(f"{cluster.directory}/node*/**/*.text", recursive=True) if MARKER.encode() in open(path, "rb").read()])
        return {"is_readable": True}, {"is_readable": is_readable}


if __name__ == "__main__":
    run_case(run_scenario)
