"""An import through a proxy that answers 429 to its first batch REFUSAL_COUNT times."""
import http.server
import json
import threading
from typing import Any

from local_cluster import Cluster

FILLER_COUNT, REFUSAL_COUNT = 2100, 10


def read_during_refused_import(cluster: Cluster, lines: list[dict[str, Any]], path: str) -> int:
    """Return the status of GET path at the last refusal of the batch that contains "printer". FILLER_COUNT lines exceed a batch."""
    read_statuses: list[int] = []

    class RefusingProxy(http.server.BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if b"printer" in body and len(read_statuses) < REFUSAL_COUNT:
                read_statuses.append(cluster.send_request("GET", path)[0])
                status, response = 429, {"code": "overloaded"}
            else:
                status, response = cluster.send_request(self.command, self.path, body or None)
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

        do_GET = do_POST = forward_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RefusingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        exit_code, output = cluster.run_command("import", "-", "--org", "acme", "--url", f"http://127.0.0.1:{proxy.server_port}", "--token", cluster.token,
                                                input="\n".join(map(json.dumps, lines)))
    assert exit_code == 0 and read_statuses[REFUSAL_COUNT - 1] in (200, 404), output
    return read_statuses[-1]
