"""`import` must write a document of 2 MB through a TCP proxy that forwards 14 KB/s, since 64 KiB arrive every 5 s.

The socket buffers take the whole body at once, so the client sees no further progress. With --control, those buffers are small.
The case takes about 150 s, because the timeouts are fixed.
"""
import json
import pathlib
import socket

from bulk_line_support import SINGLE_NODE_FLAGS
from delaying_proxy import start_thread
from large_document_fails_on_slow_link import accept_connections
from local_cluster import log_event, run_case, start_cluster

DOCUMENT_BYTES = 2_000_000
BYTES_PER_SECOND = 14_000


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
        line = {"op": "put", "org": "acme", "id": "t-1", "version": 1, "body": "ticket, " * (DOCUMENT_BYTES // 8)}
        pathlib.Path(cluster.directory, "input.ndjson").write_text(json.dumps(line) + "\n")
        if is_control:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        start_thread(accept_connections, listener, int(cluster.routers[0].get_flag("--listen").split(":")[1]), BYTES_PER_SECOND)
        exit_code, output = cluster.run_command("import", "input.ndjson", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}", "--token", cluster.token)
        log_event("import:", exit_code, output, "GET:", cluster.send_request("GET", "/v1/orgs/acme/documents/t-1")[0])
        assert exit_code in (0, 4)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
