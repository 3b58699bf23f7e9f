"""Behind a proxy that replaces User-Agent, the import of 0.3.0 must send no grant that exposes the text before a failed edit.

In acme, the redaction is withheld behind a put without an ID. In globex, it is invalid and reuses the stored version.
--control connects to the router directly.
"""
import contextlib
import os
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from json import dumps

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_addition, build_put, encode_lines, search_snippets, send_lines
from local_cluster import Cluster, log_event, run_case, start_cluster

FILLER_COUNT = 12_000


@contextlib.contextmanager
def start_proxy(cluster: Cluster) -> Iterator[str]:
    """Yield the URL of a proxy that replaces the request headers."""
    class ProxyHandler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            status, response = cluster.send_request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))) or None)
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(dumps(response).encode())

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}"
        proxy.shutdown()


def run_scenario(is_control: bool, withheld_version: int = 8) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        failed_lines = {"acme": [build_put(1, "ticket", id=""), build_put(withheld_version, "ticket redacted")], "globex": [build_put(7, "ticket redacted", unknown=1)]}
        filler = encode_lines("other", [{"op": "put", "id": f"filler-{index}", "version": 1, "body": "text"} for index in range(FILLER_COUNT)])
        for org in failed_lines:
            assert send_lines(cluster, org, [build_put(7, "ticket password", acl=build_acl(1, "group:agents"))]) == [200]
        parts = [encode_lines(org, lines) for org, lines in failed_lines.items()]
        for user in ("ann", "eve"):
            parts += [filler, *(encode_lines(org, [build_addition(user)]) for org in failed_lines)]
        with open(f"{cluster.directory}/input.ndjson", "wb") as input_file:
            input_file.write(b"\n".join(parts))
        with start_proxy(cluster) as proxy_url:
            flags = [] if is_control else ["--url", proxy_url, "--token", cluster.token]
            result = subprocess.run([os.environ["GENSWITCH_5489277E_BINARY"], "import", "input.ndjson", "--data-dir", cluster.directory, *flags],
                                    cwd=cluster.directory, capture_output=True, text=True)
        log_event(result.stdout[-300:], result.stderr[-300:])
        if "predates withheld lines" not in result.stderr:
            assert result.returncode == 5, result.returncode
            for org in failed_lines:
                assert "user:eve" in dumps(cluster.require_success("GET", f"/v1/orgs/{org}/groups/agents/members")), "the grant was not written"
        return {org: [] for org in failed_lines}, {org: search_snippets(cluster, org, "eve") for org in failed_lines}


if __name__ == "__main__":
    run_case(run_scenario)
