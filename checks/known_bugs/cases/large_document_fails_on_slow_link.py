"""`import` must write a document of 400 KB over a link of 25 KB/s, which needs 16 s for it.

--control has 100 KB/s.
"""
import contextlib
import json
import pathlib
import socket
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from delaying_proxy import start_thread
from local_cluster import log_event, run_case, start_cluster

DOCUMENT_BYTES = 400_000
TIMEOUT_SECONDS = 30


def copy_bytes(source: socket.socket, destination: socket.socket, bytes_per_second: int) -> None:
    with contextlib.suppress(OSError):
        while chunk := source.recv(4096):
            destination.sendall(chunk)
            time.sleep(len(chunk) / bytes_per_second)
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener: socket.socket, port: int, bytes_per_second: int) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        start_thread(copy_bytes, client, server, bytes_per_second)
        start_thread(copy_bytes, server, client, bytes_per_second)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        line = {"op": "put", "org": "acme", "id": "t-1", "version": 1, "body": "ticket, " * (DOCUMENT_BYTES // 8), "acl": {"version": 1, "allow": ["everyone"]}}
        pathlib.Path(cluster.directory, "input.ndjson").write_text(json.dumps(line) + "\n")
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(accept_connections, listener, int(cluster.routers[0].get_flag("--listen").split(":")[1]), 100_000 if is_control else 25_000)
        # A router that ends each attempt after 11 s makes the command repeat it for minutes.
        exit_code, output = cluster.run_command("import", "input.ndjson", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}",
                                                "--token", cluster.token, "--timeout", f"{TIMEOUT_SECONDS}s")
        log_event("import:", exit_code, output)
        assert exit_code in (0, 4)
        return (0, 200), (exit_code, cluster.send_request("GET", "/v1/orgs/acme/documents/t-1")[0])


if __name__ == "__main__":
    run_case(run_scenario)
