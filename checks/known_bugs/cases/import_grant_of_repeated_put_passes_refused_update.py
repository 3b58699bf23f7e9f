"""An import of valid lines must not let the ACL of a put expose the attributes that an earlier update, which got 429, was to replace.

The put repeats the stored text, and is in the next batch. A proxy refuses the requests that have the update, as an overloaded router does.
With --control, the grant is a set_acl line, which awaits the update.
"""
import http.client
import http.server
import json
import subprocess
import threading
from pathlib import Path
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    overload_ended = threading.Event()
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        class RefusingProxy(http.server.BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, payload = 429, b'{"status": 429, "code": "overloaded", "detail": "the router has no capacity for further edits"}'
                if b'"set_attributes"' not in body or overload_ended.is_set():
                    connection = http.client.HTTPConnection(cluster.routers[0].get_flag("--listen"))
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    status, payload = response.status, response.read()
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(payload)

            do_GET = do_POST = forward_request

        stored_put = build_put(7, "A ticket", attributes={"password": "hunter2"})
        assert send_lines(cluster, "acme", [stored_put | {"acl": build_acl(1, "group:agents")}]) == [200]
        lines: list[dict[str, Any]] = [{"op": "set_attributes", "id": "t-17", "version": 8, "attributes": {"password": "redacted"}}]
        lines += [{"op": "put", "id": index, "version": 1, "body": "Filler"} for index in range(1999)]
        lines.append({"op": "set_acl", "id": "t-17"} | build_acl(2, "everyone") if is_control else stored_put | {"acl": build_acl(2, "everyone")})
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RefusingProxy) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            arguments = ["import", "changes.ndjson", "--org", "acme", "--url", f"http://127.0.0.1:{proxy.server_port}", "--token", cluster.token]
            with subprocess.Popen([f"{cluster.directory}/genswitch", *arguments], cwd=cluster.directory, stdout=subprocess.DEVNULL) as importer:
                # A fix may also hold the put back until the update is written.
                poll_until(lambda: cluster.require_success("GET", "/v1/orgs/acme/documents/t-17/acl")["version"] == 2, 15)
                answer = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "eve", "attributes": ["password"]})
                print("search as eve:", answer)
                overload_ended.set()
            assert importer.returncode == 0
            assert cluster.require_success("GET", "/v1/orgs/acme/documents/t-17?user=eve")["attributes"] == {"password": "redacted"}
        return False, "hunter2" in str(answer)


if __name__ == "__main__":
    run_case(run_scenario)
