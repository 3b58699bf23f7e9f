"""A text file of one stopped node loses its last 4 KiB. An erasure after its start must still remove a text from that file.

--control overwrites the same bytes with zeros.
"""
import contextlib
import os
import pathlib
import secrets
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster

DAMAGED_BYTES, ERASURE_TIMEOUT_SECONDS = 4096, 100


def find_files(directory: str, content: bytes) -> list[pathlib.Path]:
    paths = []
    for path in pathlib.Path(directory).rglob("*"):
        with contextlib.suppress(OSError):  # The path is a directory, or has been deleted.
            if content in path.read_bytes():
                paths.append(path)
    return paths


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        secret, node = secrets.token_hex(12), cluster.nodes[2]
        data_directory = node.get_flag("--data-dir")
        cluster.put_document("ticket", 1, f"ticket {secret}", org="leaving")
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": f"ticket {secrets.token_hex(400)}"} for index in range(2000)])
        # A start would index unsynced segments again, which repairs the texts.
        assert poll_until(lambda: [found for found in find_files(f"{data_directory}/state/replicas/segments", b"t1999") if not os.access(found, os.X_OK)], 90)
        node.stop_process(signal.SIGTERM)  # It flushes its store.
        (path,) = find_files(f"{data_directory}/state/replicas/store/texts", secret.encode())
        size = os.path.getsize(path)
        with open(path, "r+b") as text_file:
            text_file.seek(size - DAMAGED_BYTES)
            if is_control:
                text_file.write(bytes(DAMAGED_BYTES))
            else:
                text_file.truncate()
        node.start_process()
        assert cluster.wait_until_healthy()
        assert "fetched an unreadable text" not in open(node.log_path).read(), "the texts were repaired before the erasure"
        cluster.require_success("DELETE", "/v1/orgs/leaving")

        def list_remaining_files() -> list[str]:
            return [str(found.relative_to(data_directory)) for found in find_files(data_directory, secret.encode())]

        poll_until(lambda: not list_remaining_files(), ERASURE_TIMEOUT_SECONDS)
        log_event(f"file_bytes={size} check_exit_code={cluster.run_command('cluster', '--check')[0]}")
        for line in open(node.log_path):
            if "removed deleted data" in line or "level=ERROR" in line:
                log_event(line[:200].strip())
        return [], list_remaining_files()


if __name__ == "__main__":
    run_case(run_scenario)
