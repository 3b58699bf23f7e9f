"""One text is damaged on every replica. The erasure of another organization must still leave the files within a minute.

With --control, the text is intact on one replica.
"""
import contextlib
import pathlib
import secrets
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster

ERASURE_TIMEOUT_SECONDS = 90


def find_files(directory: str, content: bytes) -> list[pathlib.Path]:
    paths = []
    for path in pathlib.Path(directory).rglob("*"):
        with contextlib.suppress(OSError):  # The path is a directory, or has been deleted.
            if content in path.read_bytes():
                paths.append(path)
    return paths


def flip_bit(data_directory: str, content: bytes) -> None:
    paths = find_files(f"{data_directory}/state/replicas/store/texts", content)
    assert paths, "no text file has the content"
    for path in paths:
        with open(path, "r+b") as text_file:
            text_file.seek(text_file.read().find(content))
            text_file.write(bytes([content[0] ^ 1]))


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        damaged_word, secret = secrets.token_hex(12), secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {damaged_word}")
        cluster.put_document("ticket", 1, f"ticket {secret}", org="leaving")
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        directories = [node.get_flag("--data-dir") for node in cluster.nodes]
        for directory in directories[1 if is_control else 0:]:
            flip_bit(directory, damaged_word.encode())
        cluster.require_success("DELETE", "/v1/orgs/leaving")

        def list_remaining_files() -> list[str]:
            return [path.name for directory in directories for path in find_files(directory, secret.encode())]

        poll_until(lambda: not list_remaining_files(), ERASURE_TIMEOUT_SECONDS)
        log_event(f"check_exit_code={cluster.run_command('cluster', '--check')[0]}")
        return [], list_remaining_files()


if __name__ == "__main__":
    run_case(run_scenario)
